"""Who is let in, and when. A chat waits here, holding no memory, until the fleet can read its prompt.

Only a window of prompt tokens is in flight, so prompts finish in order, and not all late.
Short ones have their own lane and a quicker pace, and leave long ones a share. Batch work has a third,
and is preempted when another chat needs its memory.
"""

import math
from typing import NamedTuple

from shoal.engine.chat import Chat, Kind, Status, Turn
from shoal.engine.kv.pages import Pages
from shoal.engine.plan.budget import Budget
from shoal.engine.plan.lane import Lane
from shoal.engine.plan.passes import Passes
from shoal.engine.rules import Rules
from shoal.wire.chat_messages import Queued


class Lanes(NamedTuple):
    short: Lane
    long: Lane
    batch: Lane


class Door:
    def __init__(self, rules: Rules, pages: Pages, passes: Passes, budget: Budget) -> None:
        self.due_at = math.inf  # When `admit` may be able to do more.
        self.running = 0  # Without batch work, as are all its other figures.
        self.lacks_memory = False  # At the last review.
        self.waiting: dict[Chat, float] = {}  # With when each was last told.
        self.recomputed_tokens = 0  # Whose KV was not here when a reply under way was let in.
        self._rules, self._pages, self._passes, self._budget = rules, pages, passes, budget
        self._lanes: dict[str, Lanes] = {}  # By version, so that one without holders holds up no other.
        self._sharing: list[Chat] = []  # Those that await a prefix.
        self._kept: dict[bytes, tuple[float, Turn]] = {}  # For a retry, each with its expiry.
        self._batch: dict[Chat, None] = {}  # The batch work that runs, the oldest first.
        pages.preempt = self._preempt

    @property
    def starting(self) -> int:
        """Those that wait for little but room."""
        return sum(len(lanes.short.waiting) for lanes in self._lanes.values())

    @property
    def room(self) -> float:
        """How many more chats it would not refuse."""
        headroom = self._budget.headroom
        return headroom.most_chats - self.running - self.starting if headroom.is_overloaded else math.inf

    @property
    def backlog_tokens(self) -> int:
        return sum(lane.tokens_ahead(math.inf) + lane.flying_tokens for lane in self._chats_lanes())

    @property
    def longest_wait_s(self) -> float:
        """For a prompt that came now."""
        return max(
            (self._time_s(lane, lane.tokens_ahead(math.inf)) for lane in self._chats_lanes()), default=0
        )

    def refusal_s(self, chat: Chat, now: float) -> float | None:
        """If the chat must be refused, when to try again."""
        patience_s = chat.request.patience_s
        if patience_s == math.inf or chat.is_under_way:
            return None
        if self.room < 1:
            return self._budget.headroom.wait_s(self.room)
        chat.turn = self._turn(chat, now)
        lane = self._lane(chat)
        wait_s = self._time_s(lane, lane.tokens_ahead(chat.turn.due))
        excess_s = wait_s - max(min(patience_s, self._rules.longest_wait_s), 0)
        return excess_s if excess_s > 0 else None

    def enter(self, chat: Chat, now: float) -> None:
        """Lets it in, or gives it a place. Either way its listeners are told."""
        chat.turn = self._turn(chat, now)
        is_moving = chat.is_under_way and chat.unread_tokens <= self._rules.pass_tokens
        if is_moving and not chat.request.is_batch and self._let_in(chat, now):
            return
        self._kept.pop(chat.request.key, None)
        self.waiting[chat] = now
        self._join(chat, now)
        self.admit(now)
        if chat.status is not Status.RUNNING:
            self._tell(chat, self.wait_s(chat), now)

    def leave(self, chat: Chat, now: float) -> None:
        status, chat.status = chat.status, Status.OUTSIDE
        if self.waiting.pop(chat, None) is not None:
            self._kept[chat.request.key] = now + self._rules.place_kept_s, chat.turn
            if status is Status.AWAITS_PREFIX:
                self._sharing.remove(chat)
            else:
                self._lane(chat).leave(chat)
        elif status is Status.RUNNING:
            self._passes.stop(chat)
            self._pages.rest(chat.sequence, now)
            self._lane(chat).recount(chat)
            if chat.request.is_batch:
                del self._batch[chat]
            else:
                self.running -= 1
                self._budget.headroom.on_end()
        self._try_again()

    def wait_s(self, chat: Chat) -> float:
        lane = self._lane(chat)
        if chat.status is Status.AWAITS_PREFIX:
            return self._time_s(lane, chat.unread_tokens)
        return self._time_s(lane, lane.tokens_ahead(chat.turn.due) - chat.new_tokens)

    def admit(self, now: float) -> None:
        self.due_at, moved = math.inf, self._passes.moved
        while moved:
            chat = moved.pop()
            self._lane(chat).recount(chat)
        sharing, self._sharing = self._sharing, []
        for chat in sharing:
            self._reuse(chat, now)
            self._join(chat, now)
        is_held = False
        for short, long, _ in self._lanes.values():
            is_held |= self._fill(long, short.flying_tokens, now) | self._fill(short, 0, now)
        if not is_held:
            self._budget.window.on_free()
        for lanes in self._lanes.values():
            self._fill(lanes.batch, 0, now)

    def review(self, elapsed_s: float, now: float) -> None:
        self._kept = {key: kept for key, kept in self._kept.items() if kept[0] >= now}
        self.lacks_memory = any(lane.lacks_memory for lane in self._chats_lanes())
        stale_at = now - self._rules.notice_period_s
        for lane in self._every_lane():
            lane.review(elapsed_s, self._budget.allowance(lane.kind).tokens)
            for chat, ahead in lane.with_tokens_ahead():
                if self.waiting[chat] <= stale_at:
                    self._tell(chat, self._time_s(lane, ahead), now)
                    # This keeps its prefix from being let go. If more is known by now, it may be short.
                    self._reuse(chat, now)
                    if chat.unread_tokens < chat.new_tokens:
                        lane.leave(chat)
                        self._join(chat, now)
        for chat in self._sharing:
            if self.waiting[chat] <= stale_at:
                self._tell(chat, self.wait_s(chat), now)
        self._try_again()

    def retire(self, versions: set[str]) -> None:
        self._lanes = {version: lanes for version, lanes in self._lanes.items() if version in versions}

    def _fill(self, lane: Lane, beside_tokens: int, now: float) -> bool:
        """Starts passes while the window allows, beside others in flight. Returns whether any is held."""
        rules, allowance = self._rules, self._budget.allowance(lane.kind)
        least_tokens = rules.pass_tokens * (2, 1, 0)[lane.kind]  # These never wait for the window.
        taken_tokens = min(beside_tokens, (1 - rules.long_share) * allowance.tokens)
        while lane.waiting or lane.unfed:
            opens_at = allowance.opens_at(taken_tokens + lane.flying_tokens)
            if opens_at > now and lane.flying_tokens >= least_tokens:
                self.due_at = min(self.due_at, opens_at)
                return True
            if not (chat := self._next_to_read(lane, now)):
                break
            fed = self._passes.read(chat)
            lane.on_fed(chat, fed)
            allowance.spend(fed, now)
        return False

    def _next_to_read(self, lane: Lane, now: float) -> Chat | None:
        """A long prompt that waits for the trunk is not passed, since that would not be any quicker."""
        can_read = self._passes.can_read
        first = next((chat for chat in lane.unfed if lane.kind is not Kind.SHORT or can_read(chat)), None)
        while lane.waiting and not lane.lacks_memory and not (first and first.turn <= lane.waiting[0].turn):
            chat = lane.waiting[0]
            short, long, batch = self._lanes[chat.version.id]
            if lane is batch and any(other.lacks_memory for other in self._chats_lanes()):
                break
            if self.running + 1 > self._budget.headroom.most_chats and not chat.is_under_way:
                break
            if lane is short and long.lacks_memory and self._is_starving(long) and not chat.is_under_way:
                break
            if lane is long and self._must_yield(long, short):
                lane.lacks_memory = True
                break
            self._reuse(chat, now)
            if self._pages.prefixes.is_being_read(chat.sequence):
                lane.leave(chat)
                self._await_prefix(chat)
            elif self._let_in(chat, now):
                lane.leave(chat)
                del self.waiting[chat]
                lane.passed_tokens = 0
                long.passed_tokens += long.lacks_memory * self._tokens_to_promise(chat)
                return chat
            else:
                lane.lacks_memory, chat.status = True, Status.NEEDS_MEMORY
        return first if first and can_read(first) else None

    def _reuse(self, chat: Chat, now: float) -> None:
        """Scores that others have made are passed on as they come, or all would leave in one turn."""
        released = chat.tape.released
        self._pages.reuse(chat.sequence, now)
        if chat.tape.released > released:
            chat.tell()

    def _is_starving(self, long: Lane) -> bool:
        """Whether short chats must stop taking the memory that the first long one waits for."""
        if not long.waiting:
            return False
        first = long.waiting[0]
        is_passed = long.passed_tokens * self._rules.long_share > self._tokens_to_promise(first)
        return is_passed or first.is_under_way

    def _must_yield(self, long: Lane, short: Lane) -> bool:
        """The same the other way round. A chat with few new tokens may need the most memory of all."""
        if not (short.waiting and short.waiting[0].status is Status.NEEDS_MEMORY):
            return False
        return short.waiting[0].is_under_way or not self._is_starving(long)

    def _let_in(self, chat: Chat, now: float) -> bool:
        sequence = chat.sequence
        tokens, is_batch = self._tokens_to_promise(chat), chat.request.is_batch
        if is_batch and not self._pages.can_spare(sequence, tokens, now):
            return False
        while not self._pages.run(sequence, tokens):
            if is_batch or not self._preempt():
                return False
        chat.status = Status.RUNNING
        if is_batch:
            self._batch[chat] = None
        else:
            self.running += 1
        chat.cached_tokens = min(sequence.settled, len(sequence.given))
        if chat.is_under_way:
            self.recomputed_tokens += chat.unread_tokens - 1
        chat.say_started()
        self._passes.begin(chat, now)
        self._lane(chat).recount(chat)
        return True

    def _preempt(self) -> bool:
        """The newest batch work waits again. Its checked tokens stay, and its KV if there is room."""
        if not self._batch:
            return False
        chat = next(reversed(self._batch))
        since = chat.sequence.used_at
        self.leave(chat, since)
        self.waiting[chat] = -math.inf
        self._join(chat, since)
        return True

    def _join(self, chat: Chat, now: float) -> None:
        """The lane that suits what it still lacks, unless another chat is reading that."""
        if self._pages.prefixes.is_being_read(chat.sequence):
            self._await_prefix(chat)
            return
        if chat.turn.kind is not self._kind(chat):
            chat.turn = self._turn(chat, now)
        if chat.status is not Status.NEEDS_MEMORY:
            chat.status = Status.QUEUED
        self._lane(chat).join(chat)

    def _await_prefix(self, chat: Chat) -> None:
        chat.status = Status.AWAITS_PREFIX
        self._sharing.append(chat)

    def _turn(self, chat: Chat, now: float) -> Turn:
        kind, request = self._kind(chat), chat.request
        if chat.version.id not in self._lanes:
            self._lanes[chat.version.id] = Lanes(*map(Lane, Kind))
        if chat.is_under_way:
            return Turn(kind, 0.0, now)
        if (kept := self._kept.get(request.key)) and kept[1].kind is kind:
            return kept[1]
        lane, since = self._lanes[chat.version.id][kind], now - request.waited_s
        due = lane.next_due(request.in_line_as, self._tokens_to_promise(chat) - chat.sequence.settled)
        return Turn(kind, min(due, lane.due_of_later(since)) if request.waited_s else due, since)

    def _lane(self, chat: Chat) -> Lane:
        return self._lanes[chat.version.id][chat.turn.kind]

    def _kind(self, chat: Chat) -> Kind:
        if chat.request.is_batch:
            return Kind.BATCH
        return Kind.LONG if chat.unread_tokens > self._rules.short_prompt_tokens else Kind.SHORT

    def _chats_lanes(self) -> list[Lane]:
        return [lane for short, long, _ in self._lanes.values() for lane in (short, long)]

    def _every_lane(self) -> list[Lane]:
        return [lane for lanes in self._lanes.values() for lane in lanes]

    def _try_again(self) -> None:
        self.due_at = -math.inf
        for lane in self._every_lane():
            lane.lacks_memory = False

    def _tokens_to_promise(self, chat: Chat) -> int:
        return min(chat.most_tokens, chat.sequence.known + self._rules.promised_tokens)

    def _time_s(self, lane: Lane, tokens: int) -> float:
        tokens_per_s = self._budget.window.gauge.tokens_per_s
        return tokens * max(lane.token_s, 1 / tokens_per_s if tokens_per_s else 0.0)

    def _tell(self, chat: Chat, wait_s: float, now: float) -> None:
        self.waiting[chat] = now
        chat.say(lambda stream: Queued(stream, wait_s))
