"""The line in which requests wait to be parsed, tokenized and bound, which is the dear part of taking one.

Only a few go in with each turn of the loop, and none while the store's queue is full. So a herd waits here,
where it costs nothing and can still be refused. Accounts take turns.

Only a herd is refused, and a herd is told by its number. A short line that stands still is waiting for the
store or for a core, so its requests keep their places until their deadlines.
"""

import asyncio
import contextlib
import itertools
import time
from collections import Counter, OrderedDict, deque
from collections.abc import Callable

from shoal.cluster.crowded_time import crowded_time
from shoal.cluster.strangers import has_room
from shoal.cluster.turnstile import Turnstile
from shoal.front import errors
from shoal.front.errors import ApiError
from shoal.front.queue.store_queue import store_queue

A_TURN, A_CROWDED_TURN = 8, 1
HERD = 128  # Requests in line together.
MAX_WAIT_S, WAIT_SHARE = 30.0, 0.75  # The share is of the time that a request has left.
MAX_WAITING_BYTES = 512 << 20
STORE_POLL_S = 0.01
ARRIVALS_A_TURN = 128
REFUSAL_KEPT_S = 0.5
PACE_GAPS, LONGEST_GAP_S = 128, 0.1  # The pace is that of so many. A pause counts as one long gap.
# A herd's arrival itself slows the pace. So a first look goes by the best pace, and a second by the real one.
BEST_EACH_S, SECOND_LOOK_S = 0.001, 4.0


def no_turn(wait_s: float = 0.0) -> ApiError:
    return errors.overloaded(wait_s, "More requests have come at once than this coordinator can take in time")


async def _comes_within(place: asyncio.Event, limit_s: float) -> bool:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(limit_s):
            await place.wait()
    return place.is_set()


class Intake:
    def __init__(
        self, is_port_crowded: Callable[[], bool], count_port_turns: Callable[[], int] | None = None
    ) -> None:
        """While requests wait at the port, hearing them comes first, since most need only a refusal.

        The line then goes by the port's full turns, each of which may take several of the loop's.
        """
        self._is_port_crowded = is_port_crowded
        self._count_port_turns, self._port_turns = count_port_turns or itertools.count().__next__, -1
        self._lines: OrderedDict[str, OrderedDict[asyncio.Event, None]] = OrderedDict()
        self._waiting = self._gone = self._bytes = 0
        self.has_herd = False  # The line has held `HERD` requests since one last found it empty.
        self._bytes_of = Counter[str]()
        self._gaps_s: deque[float] = deque(maxlen=PACE_GAPS)  # Between entries, since it was last empty.
        self._entered_s = 0.0
        self._left: int | None = None  # Of this turn's places. None if no turn has begun.
        self.arrivals = Turnstile(ARRIVALS_A_TURN)  # Thousands may have waited for one key's look-up.
        self._refused: tuple[str, float, float] = ("", 0.0, 0.0)  # The last: its key, its deadline, and when.

    def note_refusal(self, key: str, deadline_s: float) -> None:
        self._refused = key, deadline_s, time.monotonic()

    def refuse_alike(self, key: str, deadline_s: float) -> None:
        """While the port is behind, no work goes into a request like one that has just been refused."""
        last_key, last_deadline_s, last_s = self._refused
        is_alike = key == last_key and deadline_s <= last_deadline_s
        if is_alike and time.monotonic() - last_s < REFUSAL_KEPT_S and self._is_port_crowded():
            raise no_turn()

    async def enter(self, party: str, size_bytes: int, left_s: float) -> None:
        """Returns in its turn. In a herd, it is refused once the pace shows that this comes too late."""
        if not self._waiting:
            self.has_herd = False
        if self._left is None:
            self._begin_turn()
        if self._left and not self._waiting:
            self._left -= 1
            return
        ahead = min(self._waiting, (len(self._lines.get(party, ())) + 1) * len(self._lines))
        patience_s, number = min(WAIT_SHARE * left_s, MAX_WAIT_S), self._gone + ahead
        self._check_wait(number, BEST_EACH_S, patience_s)
        if not has_room(self._bytes_of[party], self._bytes, MAX_WAITING_BYTES):
            raise no_turn()
        place = asyncio.Event()
        self._lines.setdefault(party, OrderedDict())[place] = None
        self._waiting += 1
        if self._waiting >= HERD:
            self.has_herd = True
        self._hold(party, size_bytes)
        try:
            first_s = min(SECOND_LOOK_S, patience_s / 2)
            if not await _comes_within(place, first_s):
                self._check_wait(number, self._each_s, patience_s - first_s)
                if not await _comes_within(place, patience_s - first_s) and self.has_herd:
                    raise no_turn()
                await place.wait()
        finally:
            self._hold(party, -size_bytes)
            if not place.is_set():
                self._remove(party, place)

    @property
    def _each_s(self) -> float:
        return sum(self._gaps_s) / PACE_GAPS

    def _check_wait(self, number: int, each_s: float, most_s: float) -> None:
        if self.has_herd and (number - self._gone) * each_s > most_s:
            raise no_turn(min(self._waiting * each_s, MAX_WAIT_S))

    def _hold(self, party: str, size_bytes: int) -> None:
        self._bytes += size_bytes
        self._bytes_of[party] += size_bytes
        if not self._bytes_of[party]:
            del self._bytes_of[party]

    def _remove(self, party: str, place: asyncio.Event) -> None:
        del self._lines[party][place]
        self._waiting -= 1
        self._gone += 1
        if not self._lines[party]:
            del self._lines[party]

    def _begin_turn(self) -> None:
        loop = asyncio.get_running_loop()
        if store_queue().is_full:
            self._left = 0
            loop.call_later(STORE_POLL_S, self._end_turn)
        else:
            before, self._port_turns = self._port_turns, self._count_port_turns()
            self._left = A_CROWDED_TURN * (self._port_turns != before) if self._is_port_crowded() else A_TURN
            loop.call_soon(self._end_turn)
        while self._left and self._waiting:
            self._left -= 1
            party, line = next(iter(self._lines.items()))
            place = next(iter(line))
            self._lines.move_to_end(party)
            self._remove(party, place)
            now_s = time.monotonic()
            self._gaps_s.append(min(now_s - self._entered_s, LONGEST_GAP_S))
            self._entered_s = now_s
            place.set()
            if self._waiting and not self._left:
                crowded_time().note_turn()

    def _end_turn(self) -> None:
        if self._waiting:
            self._begin_turn()
        else:
            self._left = None
            self._gaps_s.clear()
