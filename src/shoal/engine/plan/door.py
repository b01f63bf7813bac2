"""Who is let in, and when. A chat waits here, holding no memory, until the fleet can read its prompt.

Only a window of prompt tokens is in flight, enough to keep the fleet busy. So prompts finish in order,
and not all late. Short ones have their own lane, and leave long ones a share.
"""

import itertools
import math
from collections import OrderedDict

from shoal.engine.kv.pages import Pages
from shoal.engine.plan.chat import Chat
from shoal.engine.plan.headroom import Headroom
from shoal.engine.plan.lane import Lane, Place
from shoal.engine.plan.scheduler import Scheduler
from shoal.engine.remote.gauge import Gauge
from shoal.engine.rules import Rules
from shoal.wire.chat_messages import Queued, Started

LEAST_WINDOW_PASSES = 8
SPARE_UNITS = 2.0  # With less than this waiting at any layer, the fleet has time to spare.


class Door:
    def __init__(self, rules: Rules, pages: Pages, scheduler: Scheduler) -> None:
        self.headroom = Headroom(rules)
        self.engines = 1  # Those that share the fleet.
        self.running = 0
        self.recomputed_tokens = 0  # Whose KV was not here when a reply under way was let in.
        self._rules, self._pages, self._scheduler = rules, pages, scheduler
        self._gauge = Gauge()
        self._shares = 1.0  # How many engines' shares of the fleet's window this one uses.
        # By version, so that one without holders holds up no other. The short lane, then the long.
        self._lanes: dict[str, tuple[Lane, Lane]] = {}
        self._sharing: list[Place] = []  # They wait for a prefix that another chat is computing.
        self._kept: OrderedDict[bytes, tuple[float, Lane, float]] = OrderedDict()  # Until when, where, due.
        self._turns = itertools.count(1)

    @property
    def waiting(self) -> int:
        return len(self._sharing) + sum(len(lane.places) for lane in self._every_lane())

    @property
    def room(self) -> float:
        starting = sum(len(short.places) for short, _ in self._lanes.values())
        return self.headroom.most_chats - self.running - starting

    @property
    def backlog_tokens(self) -> int:
        return sum(lane.tokens_ahead(math.inf) + lane.flying_tokens for lane in self._every_lane())

    @property
    def longest_wait_s(self) -> float:
        """For a prompt that came now."""
        return max(
            (self._wait_s(lane, lane.tokens_ahead(math.inf)) for lane in self._every_lane()), default=0
        )

    @property
    def is_holding(self) -> bool:
        """Whether prompts wait for the fleet, or give way to replies."""
        return self.headroom.window_share < 1 or any(
            lane.places and not lane.lacks_memory for lane in self._every_lane()
        )

    @property
    def window_tokens(self) -> float:
        gauge, rules = self._gauge, self._rules
        fleets = gauge.tokens_per_s * gauge.layers * rules.window_units * gauge.unit_s
        least = rules.pass_tokens * gauge.layers
        return max(max(fleets, least) * self._shares / self.engines, rules.pass_tokens * LEAST_WINDOW_PASSES)

    def refusal_s(self, chat: Chat) -> float | None:
        """If the chat must be refused, when to try again."""
        request = chat.request
        if request.patience_s == math.inf or chat.tape.picks:
            return None
        if self.room < 1:
            return self.room_in_s()
        lane = self._lane_of(chat)
        wait_s = self._wait_s(lane, lane.tokens_ahead(self._due(lane, chat)))
        excess_s = wait_s - min(request.patience_s, self._rules.longest_wait_s)
        return excess_s if excess_s > 0 and wait_s > 0 else None

    def room_in_s(self) -> float:
        return self.headroom.wait_s(self.running + self.waiting) if self.room < 1 else 0.0

    def enter(self, chat: Chat, now: float) -> None:
        """Lets it in, or gives it a place. Either way its listeners are told."""
        lane = self._lane_of(chat)
        place = Place(chat, lane, self._due(lane, chat))
        self._kept.pop(chat.request.key, None)
        if self._pages.prefixes.is_being_read(chat.sequence):
            self._sharing.append(place)
        elif not (self._is_moving(chat) and self._let_in(chat, lane, now)):
            lane.join(place)
            self.admit(now)
        if not chat.sequence.running:
            self._tell(place, self.wait_s(chat), now)

    def leave(self, chat: Chat, now: float) -> None:
        for lane in self._lanes.get(chat.version.id, ()):
            if chat in lane.reading:
                lane.reading.remove(chat)
            if not chat.sequence.running and (place := lane.leave(chat)):
                self._kept[chat.request.key] = now + self._rules.place_kept_s, lane, place.due
        if chat.sequence.running:
            self._scheduler.stop(chat)
            self._pages.rest(chat.sequence, now)
            self.running -= 1
            self.headroom.on_end()
        else:
            self._sharing = [place for place in self._sharing if place.chat is not chat]
        self._try_again()

    def wait_s(self, chat: Chat) -> float:
        for lane in self._lanes[chat.version.id]:
            for place, ahead in lane.with_tokens_ahead():
                if place.chat is chat:
                    return self._wait_s(lane, ahead)
        return self._sharing_wait_s(chat)

    def admit(self, now: float) -> None:
        self._scheduler.prompts_moved = False
        self._end_sharing(now)
        window = self.window_tokens
        for short, long in self._lanes.values():
            for lane in short, long:
                lane.reading = [chat for chat in lane.reading if chat.sequence.settled < chat.read_until]
            left = max(window - short.flying_tokens, window * self._rules.long_share)
            self._fill(long, max(left * self.headroom.window_share, self._rules.pass_tokens), long, now)
            self._fill(short, window, long, now)

    def review(self, gauge: Gauge, stride_s: float, elapsed_s: float, now: float) -> None:
        self._gauge = gauge
        self.headroom.review(gauge, stride_s, self.running, elapsed_s)
        self._review_shares(elapsed_s)
        while self._kept and next(iter(self._kept.values()))[0] < now:
            self._kept.popitem(last=False)
        stale_at = now - self._rules.notice_period_s
        for lane in self._every_lane():
            lane.count_time(elapsed_s, self.window_tokens)
            for place, ahead in list(lane.with_tokens_ahead()):
                if place.told_at <= stale_at:
                    self._tell(place, self._wait_s(lane, ahead), now)
                    self._look_again(place, now)
        for place in self._sharing:
            if place.told_at <= stale_at:
                self._tell(place, self._sharing_wait_s(place.chat), now)
        self._try_again()

    def retire(self, versions: set[str]) -> None:
        self._lanes = {version: lanes for version, lanes in self._lanes.items() if version in versions}

    def _fill(self, lane: Lane, window: float, long: Lane, now: float) -> None:
        """Feeds the prompts that are in, in order, and lets the next in when all are fed."""
        room = window - lane.flying_tokens
        index = 0
        while room > 0 and (index < len(lane.reading) or self._let_first_in(lane, long, now)):
            for chat in lane.reading[index:]:
                index += 1
                while chat.fed < chat.read_until and room > 0 and (fed := self._scheduler.read(chat)):
                    lane.count_fed(fed)
                    room -= fed
                # The trunk may be behind. Short prompts are soon through it, but a long one is waited for.
                unfed = max(chat.read_until - chat.fed, 0)
                room = 0 if unfed and lane is long else room - unfed

    def _let_first_in(self, lane: Lane, long: Lane, now: float) -> bool:
        """Returns whether the lane has moved."""
        if not lane.places or lane.lacks_memory:
            return False
        chat = lane.places[0].chat
        if self.running + 1 > self.headroom.most_chats and not chat.tape.picks:
            return False
        if lane is not long and self._is_starving(long):
            return False
        self._pages.reuse(chat.sequence, now)
        if self._pages.prefixes.is_being_read(chat.sequence):
            self._sharing.append(lane.places.pop(0))
            return True
        lane.lacks_memory = not self._let_in(chat, lane, now)
        if lane.lacks_memory:
            return False
        lane.pop()
        if lane is not long and long.lacks_memory:
            long.passed_tokens += self._tokens_to_promise(chat)
        return True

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
        chat.turn = self._is_long(lane, chat), next(self._turns)
        if tape.picks:
            self.recomputed_tokens += chat.unread_tokens - 1
        chat.say(lambda stream: Started(stream, chat.cached_tokens))
        lane.reading.append(chat)
        self._scheduler.begin(chat, now)
        return True

    def _end_sharing(self, now: float) -> None:
        sharing, self._sharing = self._sharing, []
        for place in sharing:
            chat = place.chat
            self._pages.reuse(chat.sequence, now)
            if self._pages.prefixes.is_being_read(chat.sequence):
                self._sharing.append(place)
            else:
                self._join_again(place)

    def _look_again(self, place: Place, now: float) -> None:
        """Keeps its prefix from being let go. If more of that is known by now, it may have become short."""
        chat = place.chat
        self._pages.reuse(chat.sequence, now)
        if self._is_long(place.lane, chat) and self._lane_of(chat) is not place.lane:
            place.lane.leave(chat)
            self._join_again(place)

    def _join_again(self, place: Place) -> None:
        lane = self._lane_of(place.chat)
        if lane is not place.lane:
            place.lane, place.due = lane, self._due(lane, place.chat)
        lane.join(place)

    def _is_long(self, lane: Lane, chat: Chat) -> bool:
        return lane is self._lanes[chat.version.id][1]

    def _review_shares(self, elapsed_s: float) -> None:
        """An engine takes more than its share while its prompts wait and the fleet has time to spare."""
        gauge = self._gauge
        if gauge.unit_s:
            held = any(lane.places or lane.unfed_tokens for lane in self._every_lane())
            is_spare = gauge.backlog_s < SPARE_UNITS * gauge.unit_s
            step = min(elapsed_s / (gauge.layers * gauge.unit_s), 1)
            self._shares += step if held and is_spare else -step
            self._shares = min(max(self._shares, 1), self.engines)

    def _try_again(self) -> None:
        self._scheduler.prompts_moved = True
        for lane in self._every_lane():
            lane.lacks_memory = False

    def _every_lane(self) -> list[Lane]:
        return [lane for lanes in self._lanes.values() for lane in lanes]

    def _lane_of(self, chat: Chat) -> Lane:
        short, long = self._lanes.setdefault(chat.version.id, (Lane(), Lane()))
        return short if chat.unread_tokens <= self._rules.short_prompt_tokens else long

    def _is_moving(self, chat: Chat) -> bool:
        """Whether it is a reply under way that lacks next to nothing."""
        return bool(chat.tape.picks) and chat.unread_tokens <= self._rules.pass_tokens

    def _due(self, lane: Lane, chat: Chat) -> float:
        if chat.tape.picks:
            return 0.0
        _, kept_lane, due = self._kept.get(chat.request.key, (0.0, None, 0.0))
        if kept_lane is lane:
            return due
        return lane.next_due(chat.request.account, self._tokens_to_promise(chat) - chat.sequence.settled)

    def _tokens_to_promise(self, chat: Chat) -> int:
        return min(chat.most_tokens, chat.tape.checked + self._rules.promised_tokens)

    def _wait_s(self, lane: Lane, tokens_ahead: int) -> float:
        quickest_s = 1 / self._gauge.tokens_per_s if self._gauge.tokens_per_s else 0.0
        return tokens_ahead * max(lane.token_s, quickest_s)

    def _sharing_wait_s(self, chat: Chat) -> float:
        return self._wait_s(self._lane_of(chat), chat.unread_tokens)

    def _tell(self, place: Place, wait_s: float, now: float) -> None:
        place.told_at = now
        place.chat.say(lambda stream: Queued(stream, wait_s))
