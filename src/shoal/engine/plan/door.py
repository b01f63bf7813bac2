"""Who is let in, and when. A chat waits here, holding no memory, until the fleet can read its prompt.

Only a window of prompt tokens is in flight, so prompts finish in order, and not all late.
Short ones have their own lane, and leave long ones a share.
"""

import itertools
import math
from collections import OrderedDict
from typing import NamedTuple

from shoal.engine.chat import Chat, PromptOrder
from shoal.engine.kv.pages import Pages
from shoal.engine.plan.headroom import Headroom, Strides
from shoal.engine.plan.lane import Lane, Place
from shoal.engine.plan.scheduler import Scheduler
from shoal.engine.plan.window import PromptWindow
from shoal.engine.remote.gauge import FleetUnits
from shoal.engine.rules import Rules
from shoal.wire.chat_messages import Queued, Started


class Lanes(NamedTuple):
    short: Lane
    long: Lane


class KeptPlace(NamedTuple):
    until: float
    lane: Lane
    due: float


class Door:
    def __init__(self, rules: Rules, pages: Pages, scheduler: Scheduler) -> None:
        self.headroom = Headroom(rules)
        self.window = PromptWindow(rules)
        self.due_at = math.inf  # When `admit` may be able to do more.
        self.running = 0
        self.recomputed_tokens = 0  # Whose KV was not here when a reply under way was let in.
        self._rules, self._pages, self._scheduler = rules, pages, scheduler
        self._lanes: dict[str, Lanes] = {}  # By version, so that one without holders holds up no other.
        self._places: dict[Chat, Place] = {}
        self._sharing: list[Place] = []  # They wait, outside their lanes, for a prefix that is being read.
        self._kept: OrderedDict[bytes, KeptPlace] = OrderedDict()
        self._serials = itertools.count(1)

    @property
    def waiting(self) -> int:
        return len(self._places)

    @property
    def room(self) -> float:
        """How many more chats it would not refuse."""
        headroom = self.headroom
        return headroom.most_chats - self.running - self._starting() if headroom.is_overloaded else math.inf

    @property
    def room_in_s(self) -> float:
        return self.headroom.wait_s(self.room)

    @property
    def backlog_tokens(self) -> int:
        return sum(lane.tokens_ahead(math.inf) + lane.flying_tokens for lane in self._every_lane())

    @property
    def longest_wait_s(self) -> float:
        """For a prompt that came now."""
        return max(
            (self._time_s(lane, lane.tokens_ahead(math.inf)) for lane in self._every_lane()), default=0
        )

    @property
    def is_holding(self) -> bool:
        """Whether prompts wait for the fleet."""
        return any(lane.places and not lane.lacks_memory for lane in self._every_lane())

    def refusal_s(self, chat: Chat) -> float | None:
        """If the chat must be refused, when to try again."""
        patience_s = chat.request.patience_s
        if patience_s == math.inf or chat.tape.picks:
            return None
        if self.room < 1:
            return self.room_in_s
        lane = self._lane_of(chat)
        wait_s = self._time_s(lane, lane.tokens_ahead(self._due(lane, chat)))
        excess_s = wait_s - max(min(patience_s, self._rules.longest_wait_s), 0)
        return excess_s if excess_s > 0 else None

    def enter(self, chat: Chat, now: float) -> None:
        """Lets it in, or gives it a place. Either way its listeners are told."""
        lane = self._lane_of(chat)
        is_moving = chat.tape.picks and chat.unread_tokens <= self._rules.pass_tokens
        if is_moving and self._let_in(chat, lane, now):
            return
        place = self._places[chat] = Place(chat, lane, self._due(lane, chat))
        self._kept.pop(chat.request.key, None)
        self._join(place)
        self.admit(now)
        if not chat.sequence.running:
            self._tell(place, self.wait_s(chat), now)

    def leave(self, chat: Chat, now: float) -> None:
        if place := self._places.pop(chat, None):
            self._kept[chat.request.key] = KeptPlace(now + self._rules.place_kept_s, place.lane, place.due)
            if place in self._sharing:
                self._sharing.remove(place)
            else:
                place.lane.leave(place)
        elif chat.sequence.running:
            self._scheduler.stop(chat)
            self._pages.rest(chat.sequence, now)
            self._recount(chat)
            self.running -= 1
            self.headroom.on_end()
        self._try_again()

    def wait_s(self, chat: Chat) -> float:
        place = self._places[chat]
        if place in self._sharing:
            return self._time_s(place.lane, chat.unread_tokens)
        return self._time_s(place.lane, place.lane.tokens_ahead(place.due) - place.tokens)

    def admit(self, now: float) -> None:
        self.due_at = math.inf
        moved = self._scheduler.moved
        while moved:
            self._recount(moved.pop())
        self._end_sharing(now)
        for short, long in self._lanes.values():
            self._fill(long, self.window.long_tokens(short.flying_tokens, self.headroom.window_share), now)
            self._fill(short, self.window.tokens, now)

    def review(self, gauge: FleetUnits, strides: Strides, elapsed_s: float, now: float) -> None:
        self.headroom.review(gauge, strides, self.running, self._starting(), elapsed_s)
        self.window.review(gauge, any(lane.places or lane.unfed for lane in self._every_lane()), elapsed_s)
        while self._kept and next(iter(self._kept.values())).until < now:
            self._kept.popitem(last=False)
        stale_at = now - self._rules.notice_period_s
        for lane in self._every_lane():
            lane.review(elapsed_s, self.window.tokens)
            for place, ahead in lane.with_tokens_ahead():
                if place.told_at <= stale_at:
                    self._tell(place, self._time_s(lane, ahead), now)
                    self._look_again(place, now)
        for place in self._sharing:
            if place.told_at <= stale_at:
                self._tell(place, self._time_s(place.lane, place.chat.unread_tokens), now)
        self._try_again()

    def retire(self, versions: set[str]) -> None:
        self._lanes = {version: lanes for version, lanes in self._lanes.items() if version in versions}

    def _fill(self, lane: Lane, window: float, now: float) -> None:
        """Feeds the prompts that are in, in order, and lets the next in when all are fed."""
        waiting = 0  # Tokens of prompts that are in, but whose last passes still wait for the trunk.
        chats = lane.unfed.copy()
        while lane.flying_tokens + waiting < window:
            chat = chats.pop(0) if chats else self._let_first_in(lane, now)
            if chat is None:
                return
            while chat.fed < chat.read_until and lane.flying_tokens < window:
                if not (fed := self._scheduler.read(chat)):
                    break
                lane.count_fed(fed)
                lane.recount(chat)
            waiting += max(chat.read_until - chat.fed, 0)
            if waiting and lane.is_long:
                return

    def _let_first_in(self, lane: Lane, now: float) -> Chat | None:
        while lane.places and not lane.lacks_memory:
            place, chat = lane.places[0], lane.places[0].chat
            long = self._lanes[chat.version.id].long
            if self.running + 1 > self.headroom.most_chats and not chat.tape.picks:
                break
            if lane is not long and self._is_starving(long):
                break
            self._pages.reuse(chat.sequence, now)
            if self._pages.prefixes.is_being_read(chat.sequence):
                lane.leave(place)
                self._sharing.append(place)
            elif self._let_in(chat, lane, now):
                lane.serve(self._places.pop(chat))
                if long.lacks_memory:
                    long.passed_tokens += self._tokens_to_promise(chat)
                return chat
            else:
                lane.lacks_memory = True
        return None

    def _is_starving(self, long: Lane) -> bool:
        """Whether short chats must stop taking the memory that the first long one waits for."""
        if not (long.lacks_memory and long.places):
            return False
        return long.passed_tokens * self._rules.long_share > self._tokens_to_promise(long.places[0].chat)

    def _let_in(self, chat: Chat, lane: Lane, now: float) -> bool:
        sequence, tape = chat.sequence, chat.tape
        if not self._pages.run(sequence, self._tokens_to_promise(chat)):
            return False
        self.running += 1
        chat.cached_tokens = min(sequence.settled, tape.prompt_tokens)
        chat.turn = PromptOrder(lane.is_long, next(self._serials))
        if tape.picks:
            self.recomputed_tokens += chat.unread_tokens - 1
        chat.say(lambda stream: Started(stream, chat.cached_tokens))
        self._scheduler.begin(chat, now)
        lane.recount(chat)
        return True

    def _join(self, place: Place) -> None:
        """The lane that suits what it still lacks, unless another chat is reading that."""
        if self._pages.prefixes.is_being_read(place.chat.sequence):
            self._sharing.append(place)
            return
        lane = self._lane_of(place.chat)
        if lane is not place.lane:
            place.lane, place.due = lane, self._due(lane, place.chat)
        lane.join(place)

    def _end_sharing(self, now: float) -> None:
        sharing, self._sharing = self._sharing, []
        for place in sharing:
            self._pages.reuse(place.chat.sequence, now)
            self._join(place)

    def _look_again(self, place: Place, now: float) -> None:
        """Keeps its prefix from being let go. If more of that is known by now, it may have become short."""
        self._pages.reuse(place.chat.sequence, now)
        if place.chat.unread_tokens < place.tokens:
            place.lane.leave(place)
            self._join(place)

    def _recount(self, chat: Chat) -> None:
        self._lanes[chat.version.id][chat.turn.is_long].recount(chat)

    def _try_again(self) -> None:
        self.due_at = -math.inf
        for lane in self._every_lane():
            lane.lacks_memory = False

    def _starting(self) -> int:
        return sum(len(lanes.short.places) for lanes in self._lanes.values())

    def _every_lane(self) -> list[Lane]:
        return [lane for lanes in self._lanes.values() for lane in lanes]

    def _lane_of(self, chat: Chat) -> Lane:
        if chat.version.id not in self._lanes:
            self._lanes[chat.version.id] = Lanes(Lane(is_long=False), Lane(is_long=True))
        return self._lanes[chat.version.id][chat.unread_tokens > self._rules.short_prompt_tokens]

    def _due(self, lane: Lane, chat: Chat) -> float:
        if chat.tape.picks:
            return 0.0
        kept = self._kept.get(chat.request.key)
        if kept and kept.lane is lane:
            return kept.due
        return lane.next_due(chat.request.account, self._tokens_to_promise(chat) - chat.sequence.settled)

    def _tokens_to_promise(self, chat: Chat) -> int:
        return min(chat.most_tokens, chat.tape.checked + self._rules.promised_tokens)

    def _time_s(self, lane: Lane, tokens: int) -> float:
        tokens_per_s = self.window.gauge.tokens_per_s
        return tokens * max(lane.token_s, 1 / tokens_per_s if tokens_per_s else 0.0)

    def _tell(self, place: Place, wait_s: float, now: float) -> None:
        place.told_at = now
        place.chat.say(lambda stream: Queued(stream, wait_s))
