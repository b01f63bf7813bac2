"""Who is let in, and when. A chat waits here, holding no memory, until the fleet can read its prompt.

Only the budget's prompt tokens are in flight, so prompts finish in order, and not all late.
Short ones have their own queue and a quicker pace, and leave long ones a share. Batch work has a third,
and is preempted when another chat needs its memory.
"""

import heapq
import math
from collections.abc import Callable
from typing import NamedTuple

from shoal.engine.chat import Chat, Kind, Status, Turn
from shoal.engine.kv.first_starts import FirstStarts
from shoal.engine.kv.pages import Pages
from shoal.engine.kv.prefixes import Awaited
from shoal.engine.kv.sequence import pages_for
from shoal.engine.plan.budget import Budget
from shoal.engine.plan.deadlines import Deadlines, Outlook
from shoal.engine.plan.headroom import Headroom
from shoal.engine.plan.passes import Passes
from shoal.engine.plan.waiting_queue import WaitingQueue
from shoal.engine.rules import Rules
from shoal.wire.chat_messages import Queued


class Queues(NamedTuple):
    short: WaitingQueue
    long: WaitingQueue
    batch: WaitingQueue


class Admission:
    def __init__(
        self,
        rules: Rules,
        pages: Pages,
        passes: Passes,
        budget: Budget,
        on_too_late: Callable[[Chat, float, float], None],
    ) -> None:
        self.headroom, self.deadlines, self.first_starts = Headroom(rules), Deadlines(rules), FirstStarts()
        self._on_too_late = on_too_late
        self.due_at = math.inf  # When `admit` may be able to do more.
        self.lacks_memory = False  # At the last review.
        self.waiting: dict[Chat, float] = {}  # With when each was last told.
        self.recomputed_tokens = 0  # Whose KV was not here when a reply under way was let in.
        self._rules, self._pages, self._passes, self._budget = rules, pages, passes, budget
        self._queues: dict[str, Queues] = {}  # By version, so that one without holders holds up no other.
        self._stalled: dict[
            str, str
        ] = {}  # Versions whose running chats all lack a slice, with one of those.
        self._sharing: dict[Chat, Awaited] = {}  # They take no page of their prefix until it is all read.
        self._left_pages = 0  # That this call may still go through.
        self._kept: dict[bytes, tuple[float, Turn]] = {}  # For a retry, each with its expiry.
        self._running: set[Chat] = set()
        self._batch: dict[Chat, None] = {}  # The batch work that runs, the oldest first.
        self._passers: set[Chat] = set()  # Those that were let in while a due line lacked memory.
        pages.preempt = self._preempt

    @property
    def running(self) -> int:
        """Without batch work, as are all its other figures."""
        return len(self._running)

    @property
    def starting(self) -> int:
        """Those that wait for little but room."""
        return sum(len(queues.short.waiting) for queues in self._queues.values())

    @property
    def room(self) -> float:
        """How many more chats it would not refuse. Accounts take turns, so each that waits counts once."""
        if not self.headroom.is_overloaded:
            return math.inf
        waiting = {
            chat.request.in_queue_as for queues in self._queues.values() for chat in queues.short.waiting
        }
        return self.headroom.room(self.running + len(waiting))

    @property
    def backlog_tokens(self) -> int:
        return sum(queue.tokens_ahead(math.inf) + queue.flying_tokens for queue in self._chats_queues())

    @property
    def longest_wait_s(self) -> float:
        """For a prompt that came now."""
        return max(
            (self._time_s(queue, queue.tokens_ahead(math.inf)) for queue in self._chats_queues()), default=0
        )

    def note_start(self, chat: Chat, cached_tokens: int) -> None:
        prompt_id = chat.request.prompt_id or chat.request.key
        chat.cached_tokens = self.first_starts.note(chat.sequence, prompt_id, cached_tokens)

    def refusal_s(self, chat: Chat, now: float) -> float | None:
        """If the chat must be refused, when to try again."""
        if chat.ends_at == math.inf or chat.is_under_way:
            return None
        is_new = not chat.request.waited_s  # Otherwise another engine has taken it before.
        chat.turn = self._turn(chat, now)
        if is_new and self.headroom.is_overloaded:
            before = sum(other.turn <= chat.turn for other in self._queue(chat).waiting)
            if (room := min(self.headroom.room(self.running + before), self.room)) < 1:
                return self.headroom.wait_s(room)
        queue, awaited = self._queue(chat), self._pages.prefixes.awaited(chat.sequence)
        ahead = queue.tokens_ahead(chat.turn.due)
        wait_s = self._time_s(queue, ahead) if queue.is_held else self._least_time_s(queue, ahead)
        own_tokens = chat.sequence.known - awaited.end if awaited else queue.unshared_tokens(chat)
        outlook = self._outlook(chat, wait_s, own_tokens, now)
        is_full = self._budget.load > self._rules.full_load and self.running > self._rules.few_chats
        self.deadlines.on_new(chat, outlook, is_full, now)
        excess_s = self.deadlines.excess_s(chat, outlook, self._rules.booked_slack, now)
        if is_new:
            excess_s = max(excess_s, wait_s - self._rules.longest_wait_s)
        return self._refuse_if_late(excess_s, outlook)

    def enter(self, chat: Chat, now: float) -> None:
        """Lets it in, or gives it a place. Either way its listeners are told."""
        chat.turn = self._turn(chat, now)
        is_moving = chat.is_under_way and chat.uncomputed_tokens <= self._rules.chunk_tokens
        if is_moving and not chat.request.is_batch and self._let_in(chat, now):
            return
        self._kept.pop(chat.request.key, None)
        self.waiting[chat] = now
        self._join(chat, now)
        self.admit(now)
        if chat in self.waiting:
            self._tell(chat, self.wait_s(chat), now)

    def leave(self, chat: Chat, now: float) -> None:
        status, chat.status = chat.status, Status.OUTSIDE
        if self.waiting.pop(chat, None) is not None:
            self._kept[chat.request.key] = now + self._rules.place_kept_s, chat.turn
            if status is Status.AWAITS_PREFIX:
                del self._sharing[chat]
            else:
                self._queue(chat).leave(chat)
        elif status is Status.RUNNING:
            self._passes.stop(chat)
            self._pages.rest(chat.sequence, now)
            self._queue(chat).recount(chat)
            if chat.request.is_batch:
                del self._batch[chat]
            else:
                self._running.remove(chat)
                self._passers.discard(chat)
                self.headroom.on_end()
                read_s = (len(chat.sequence.given) - chat.cached_tokens) * self._fleets_token_s
                self.deadlines.on_end(chat, read_s + self._idle_flight_s, self.headroom.idle_gap_s, now)
        self._try_again()

    def wait_s(self, chat: Chat) -> float:
        queue = self._queue(chat)
        if chat.status is Status.AWAITS_PREFIX:
            return self._time_s(queue, max(chat.sequence.known - self._sharing[chat].reader.settled, 0))
        prefill_s = self._time_s(queue, queue.tokens_ahead(chat.turn.due) - queue.own_tokens[chat])
        return max(prefill_s, self._memory_waits_s(queue)[queue.place(chat)])

    def held_up_by(self, missing: dict[Chat, str]) -> dict[Chat, str]:
        """Takes note of the slices that running chats lack. Returns those that waiting ones stand behind."""
        moving = {chat.version.id for chat in (*self._running, *self._batch) if chat not in missing}
        self._stalled = {
            chat.version.id: name for chat, name in missing.items() if chat.version.id not in moving
        }
        if not missing:
            return {}
        by_queue = {
            queue: missing[next(iter(queue.flying))]
            for queue in self._every_queue()
            if queue.flying and queue.flying.keys() <= missing.keys()
        }
        for version, queues in self._queues.items():
            for queue in queues:
                if queue in by_queue or version in self._stalled:
                    queue.pace.on_slice_missing()
        return {
            chat: by_queue.get(self._queue(chat)) or self._stalled.get(chat.version.id, "")
            for chat in self.waiting
        }

    def admit(self, now: float) -> None:
        self.due_at, moved = math.inf, self._passes.moved
        while moved:
            chat = moved.pop()
            self._queue(chat).recount(chat)
        self._wake_sharers(now)
        self._left_pages, is_held = self._rules.turn_pages, False
        for short, long, _ in self._queues.values():
            is_held |= self._fill(long, now) | self._fill(short, now)
        if not is_held:
            self._budget.on_free()
        for queues in self._queues.values():
            self._fill(queues.batch, now)

    def review(self, elapsed_s: float, now: float) -> None:
        self._kept = {key: kept for key, kept in self._kept.items() if kept[0] >= now}
        self.lacks_memory = any(queue.lacks_memory for queue in self._chats_queues())
        self._budget.most_saved_tokens = self._tokens_to_save()
        stale_at, self._left_pages = now - self._rules.notice_period_s, self._rules.turn_pages
        for queue in self._every_queue():
            queue.review(elapsed_s, self._budget.allowances[queue.kind].most_flying_tokens)
            for (chat, ahead), memory_s in zip(
                queue.with_tokens_ahead(), self._memory_waits_s(queue), strict=True
            ):
                if self.waiting[chat] <= stale_at:
                    self._tell(chat, max(self._time_s(queue, ahead), memory_s), now)
                    self._refresh(chat, queue, now)
        for chat in self._sharing:
            if self.waiting[chat] <= stale_at:
                self._tell(chat, self.wait_s(chat), now)
        self._try_again()

    def retire(self, versions: set[str]) -> None:
        self._queues = {version: queues for version, queues in self._queues.items() if version in versions}

    def _wake_sharers(self, now: float) -> None:
        self._left_pages = self._rules.turn_pages
        for chat in [chat for chat, awaited in self._sharing.items() if awaited.is_over]:
            if self._is_turn_over():
                return
            del self._sharing[chat]
            self._reuse(chat, now)
            self._join(chat, now)

    def _refresh(self, chat: Chat, queue: WaitingQueue, now: float) -> None:
        """This keeps its prefix from being let go. What is known by now may suit another queue."""
        if self._left_pages <= 0:
            self._pages.keep(chat.sequence, now)
            return
        self._reuse(chat, now)
        if chat.uncomputed_tokens != chat.new_tokens or self._pages.prefixes.awaited(chat.sequence):
            queue.leave(chat)
            self._join(chat, now)
        else:
            queue.count_own_tokens(chat)

    def _is_turn_over(self) -> bool:
        """Then the next goes on at once."""
        if self._left_pages <= 0:
            self.due_at = -math.inf
        return self._left_pages <= 0

    def _fill(self, queue: WaitingQueue, now: float) -> bool:
        """Starts passes while the budget allows. Returns whether any is held."""
        rules, allowance = self._rules, self._budget.allowances[queue.kind]
        least_tokens = rules.chunk_tokens * (2, 1, 0)[queue.kind]  # These never wait for the budget.
        while queue.waiting or queue.unfed:
            opens_at = allowance.opens_at(queue.flying_tokens)
            is_owed = self._is_owed(queue)
            if opens_at > now and queue.flying_tokens >= least_tokens and not is_owed:
                self.due_at = min(self.due_at, opens_at)
                return True
            if not is_owed and self._passes.ready.is_backed_up(queue.kind):
                break
            if not (chat := self._next_to_prefill(queue, now)):
                break
            fed = self._passes.read(chat, is_owed)
            if is_owed or (queue.kind is Kind.BATCH and self._has_savings):
                self._budget.owed_batch_tokens -= fed
            queue.on_fed(chat, fed)
            allowance.spend(fed, now)
        return False

    def _is_owed(self, queue: WaitingQueue) -> bool:
        """Batch work has a small share however full the fleet is. Savings are spent a pass at a time."""
        is_waiting = self._has_savings and queue.flying_tokens > 0
        return queue.kind is Kind.BATCH and self._budget.owed_batch_tokens >= 1 and not is_waiting

    @property
    def _has_savings(self) -> bool:
        return self._budget.owed_batch_tokens > self._rules.chunk_tokens

    def _tokens_to_save(self) -> float:
        """A large line would hold its memory for hours at its share's pace. So it saves up, and then runs."""
        if not self._batch:
            firsts = [batch.waiting[0] for _, _, batch in self._queues.values() if batch.waiting]
            return max(map(self._price, firsts), default=0)
        saved_tokens = max(self._budget.owed_batch_tokens - self._rules.chunk_tokens, 0)
        return saved_tokens * (len(self._batch) == 1)

    def _next_to_prefill(self, queue: WaitingQueue, now: float) -> Chat | None:
        """A long prompt that waits for the trunk is not passed, since that would not be any quicker."""
        can_prefill = self._passes.can_prefill
        first = next(
            (chat for chat in queue.unfed if queue.kind is not Kind.SHORT or can_prefill(chat)), None
        )
        while (
            queue.waiting and not queue.lacks_memory and not (first and first.turn <= queue.waiting[0].turn)
        ):
            chat = queue.waiting[0]
            short, long, batch = self._queues[chat.version.id]
            is_due = self._is_due_line(chat)
            if queue is batch and not is_due and any(other.lacks_memory for other in self._chats_queues()):
                break
            if queue is not batch and not chat.is_under_way and self._would_keep_out_a_due_line(chat):
                break
            if self.running + 1 > self.headroom.most_chats and not (
                chat.is_under_way or self._is_owed(queue)
            ):
                break
            if queue is short and long.lacks_memory and self._is_starving(long) and not chat.is_under_way:
                break
            if queue is long and self._must_yield(long, short):
                queue.lacks_memory = True
                break
            if self._is_turn_over():
                break
            self._reuse(chat, now)
            if self._awaits_prefix(chat):
                queue.leave(chat)
            elif queue is short and self._kind(chat) is Kind.LONG:  # Its KV was taken while it waited.
                queue.leave(chat)
                self._join(chat, now)
                self._fill(long, now)
            elif (retry_after_s := self._late_refusal_s(chat, now)) is not None:
                self._on_too_late(chat, retry_after_s, now)
            elif (is_due or not self._is_another_versions_turn(chat)) and self._let_in(chat, now):
                queue.leave(chat)
                del self.waiting[chat]
                queue.passed_tokens = 0
                long.passed_tokens += long.lacks_memory * self._tokens_to_promise(chat)
                for other in self._short_of_memory():
                    if other is not short and other is not long:
                        other.passed_tokens += self._tokens_to_promise(chat)
                return chat
            else:
                queue.lacks_memory, chat.status = True, Status.NEEDS_MEMORY
        return first if first and can_prefill(first) else None

    def _late_refusal_s(self, chat: Chat, now: float) -> float | None:
        """At its turn. Others may have passed it, or the fleet may have slowed."""
        if chat.ends_at == math.inf or chat.has_started or chat.is_under_way:
            return None
        outlook = self._outlook(chat, 0.0, chat.uncomputed_tokens, now)
        excess_s = self.deadlines.excess_s(chat, outlook, 1.0, now)
        return self._refuse_if_late(excess_s, outlook)

    def _outlook(self, chat: Chat, wait_s: float, own_tokens: int, now: float) -> Outlook:
        queue, headroom, fleet = self._queue(chat), self.headroom, self._budget.fleet
        flight_s = max(queue.flight_s(now), queue.flying_tokens * self._fleets_token_s)
        prompt_s = self._least_time_s(queue, own_tokens) + fleet.layers * fleet.row_s
        gap_s = headroom.gap_with_s(self.running + 1)
        return Outlook(wait_s, max(flight_s - self._idle_flight_s, 0.0), prompt_s, gap_s, headroom.idle_gap_s)

    def _refuse_if_late(self, excess_s: float, outlook: Outlook) -> float | None:
        """Returns when to try again: once the prompts ahead of it have passed, or some reply has ended."""
        if excess_s <= 0:
            return None
        self.deadlines.on_refused()
        return min(excess_s, max(outlook.wait_s + outlook.flight_s, self.headroom.wait_s(0)))

    def _reuse(self, chat: Chat, now: float) -> None:
        """Scores that others have made are passed on as they come, or all would leave in one turn."""
        released = chat.token_buffer.released
        self._left_pages -= pages_for(chat.sequence.known)
        self._pages.reuse(chat.sequence, now)
        if chat.token_buffer.released > released:
            chat.tell()

    def _short_of_memory(self) -> list[WaitingQueue]:
        return [queue for queue in self._chats_queues() if queue.first_needs_memory]

    def _is_another_versions_turn(self, chat: Chat) -> bool:
        """All versions share the memory. One starving chat is first, so no two yield to each other."""
        starving = [queue.waiting[0] for queue in self._short_of_memory() if self._is_starving(queue)]
        first = min(
            (other for other in starving if other.version.id not in self._stalled),
            key=lambda other: (not other.is_under_way, other.turn.since),
            default=chat,
        )
        return first.version.id != chat.version.id

    def _is_starving(self, queue: WaitingQueue) -> bool:
        """Whether other queues must stop taking the memory that its first chat waits for."""
        if not queue.waiting:
            return False
        first = queue.waiting[0]
        is_passed = queue.passed_tokens * self._rules.long_share > self._tokens_to_promise(first)
        return is_passed or first.is_under_way

    def _is_due_line(self, chat: Chat) -> bool:
        """Batch work is owed all that it can be, and has no line to spend it on."""
        if self._batch or not chat.request.is_batch:
            return False
        return self._budget.owed_batch_tokens >= self._rules.chunk_tokens + self._price(chat)

    def _price(self, line: Chat) -> int:
        """What it must have saved before chats make room for it."""
        return 0 if self._is_small(line) else self._tokens_to_promise(line)

    def _due_line_without_memory(self) -> Chat | None:
        lines = (batch.waiting[0] for _, _, batch in self._queues.values() if batch.first_needs_memory)
        return next(filter(self._is_due_line, lines), None)

    def _would_keep_out_a_due_line(self, chat: Chat) -> bool:
        """Chats may pass it for as long as it will fit beside them, once the earlier ones have ended."""
        line = self._due_line_without_memory()
        return line is not None and sum(map(self._memory_share, (line, chat, *self._passers))) > 1

    def _memory_share(self, chat: Chat) -> float:
        return pages_for(self._tokens_to_promise(chat)) / pages_for(self._pages.room_tokens(chat.version))

    def _is_small(self, line: Chat) -> bool:
        return line.most_tokens <= self._rules.batch_line_share * self._pages.room_tokens(line.version)

    def _must_yield(self, long: WaitingQueue, short: WaitingQueue) -> bool:
        """The same the other way round. A chat with few new tokens may need the most memory of all."""
        if not short.first_needs_memory:
            return False
        return short.waiting[0].is_under_way or not self._is_starving(long)

    def _let_in(self, chat: Chat, now: float) -> bool:
        sequence = chat.sequence
        tokens, is_batch = self._tokens_to_promise(chat), chat.request.is_batch
        # Batch work leaves conversations their cache, but not at the cost of its share.
        may_evict = not is_batch or not self._batch or self._is_owed(self._queue(chat))
        if not (may_evict or self._pages.can_spare(sequence, tokens, now)):
            return False
        while not self._pages.run(sequence, tokens):
            if is_batch or self._is_last_line_kept(chat) or not self._preempt():
                return False
        chat.status, chat.has_started = Status.RUNNING, True
        if is_batch:
            self._batch[chat] = None
            self._passers.clear()
        else:
            self._running.add(chat)
            if self._due_line_without_memory():
                self._passers.add(chat)
        self.note_start(chat, min(sequence.settled, len(sequence.given)))
        if chat.is_under_way:
            self.recomputed_tokens += chat.uncomputed_tokens - 1
        chat.say_started()
        self._passes.begin(chat, now)
        queue = self._queue(chat)
        chat.is_quick = not is_batch and self._budget.may_be_quick(chat.new_tokens, queue.quick_tokens)
        queue.recount(chat)
        return True

    def _is_last_line_kept(self, chat: Chat) -> bool:
        """From a new chat, while its own savings or other chats' ends will soon make room for that."""
        if len(self._batch) != 1 or chat.is_under_way:
            return False
        (line,) = self._batch
        return (self._has_savings and not line.waiting_for) or (self._is_small(line) and bool(self._running))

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
        """The queue that suits what it still lacks, unless another chat is reading that."""
        if self._awaits_prefix(chat):
            return
        if chat.turn.kind is not self._kind(chat):
            chat.turn = self._turn(chat, now)
        if chat.status is not Status.NEEDS_MEMORY:
            chat.status = Status.QUEUED
        self._queue(chat).join(chat)

    def _awaits_prefix(self, chat: Chat) -> bool:
        if awaited := self._pages.prefixes.awaited(chat.sequence):
            chat.status, self._sharing[chat] = Status.AWAITS_PREFIX, awaited
        return bool(awaited)

    def _turn(self, chat: Chat, now: float) -> Turn:
        kind, request = self._kind(chat), chat.request
        if chat.version.id not in self._queues:
            self._queues[chat.version.id] = Queues(*map(WaitingQueue, Kind))
        if chat.is_under_way:
            return Turn(kind, 0.0, now)
        if (kept := self._kept.get(request.key)) and kept[1].kind is kind:
            return kept[1]
        queue, since = self._queues[chat.version.id][kind], now - request.waited_s
        due, tenant_due = queue.next_dues(request, self._tokens_to_promise(chat) - chat.sequence.settled)
        return Turn(kind, min(due, queue.due_of_later(since)) if request.waited_s else due, since, tenant_due)

    def _queue(self, chat: Chat) -> WaitingQueue:
        return self._queues[chat.version.id][chat.turn.kind]

    def _kind(self, chat: Chat) -> Kind:
        if chat.request.is_batch:
            return Kind.BATCH
        is_short = chat.is_under_way or chat.uncomputed_tokens <= self._budget.short_prompt_tokens
        return Kind.SHORT if is_short else Kind.LONG

    def _chats_queues(self) -> list[WaitingQueue]:
        return [queue for short, long, _ in self._queues.values() for queue in (short, long)]

    def _every_queue(self) -> list[WaitingQueue]:
        return [queue for queues in self._queues.values() for queue in queues]

    def _try_again(self) -> None:
        self.due_at = -math.inf
        for queue in self._every_queue():
            queue.lacks_memory = False

    def _tokens_to_promise(self, chat: Chat) -> int:
        """Tokens that a constraint holds are lost when a chat waits again, so it must get beyond them."""
        return min(chat.most_tokens, chat.sequence.known + self._rules.promised_tokens)

    def _time_s(self, queue: WaitingQueue, tokens: int) -> float:
        return tokens * max(queue.pace.token_s, self._fleets_token_s)

    def _least_time_s(self, queue: WaitingQueue, tokens: int) -> float:
        return tokens * max(queue.pace.least_token_s, self._fleets_token_s)

    @property
    def _fleets_token_s(self) -> float:
        return 1 / (self._budget.fleet.tokens_per_s or math.inf)

    @property
    def _idle_flight_s(self) -> float:
        """Prompts follow each other through the layers, so none waits for another's round trips."""
        fleet = self._budget.fleet
        return self._rules.idle_flight_decodes * max(self.headroom.idle_decode_s, fleet.layers * fleet.row_s)

    def _memory_waits_s(self, queue: WaitingQueue) -> list[float]:
        """For each place in it. While memory is short, a chat is taken to start as another ends."""
        waits_s = [0.0] * len(queue.waiting)
        if not queue.first_needs_memory:
            return waits_s
        most = self._rules.promised_tokens
        # For each running reply, in tokens: when it ends, and how long each that follows it will be.
        ends = sorted(
            (min(chat.most_tokens - chat.token_buffer.checked, most), min(chat.request.max_tokens, most))
            for chat in (*self._running, *self._batch)
        )
        for place in range(len(waits_s) if ends else 0):
            end, length = ends[0]
            heapq.heapreplace(ends, (end + length, length))
            waits_s[place] = end * self.headroom.gap_s
        return waits_s

    def _tell(self, chat: Chat, wait_s: float, now: float) -> None:
        self.waiting[chat] = now
        chat.say(lambda stream: Queued(stream, wait_s))
