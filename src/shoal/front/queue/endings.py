"""When each open request is ended, should it not have finished.

Ending one takes time too, so a front could not keep thousands of deadlines that fall together. Each request
that leaves the line therefore books a moment that has room: its own, or one a little later and still well
before its deadline, or else an earlier one. With none it is refused.
"""

import asyncio
import contextlib
import itertools
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator

from shoal.cluster.strangers import has_room
from shoal.front import errors
from shoal.front.errors import ApiError

SLOT_S, A_SLOT = 0.05, 50
LATER_SHARE = 0.4  # Of the time by which the error is sent ahead of the deadline.
EARLIER_SHARE, MAX_EARLIER_S = 0.1, 20.0  # The share is of the time that the request has.


def too_many_at_once() -> ApiError:
    return errors.overloaded(cause="More requests have their deadline at one moment than can be kept")


class _Slot:
    def __init__(self) -> None:
        self.taken = 0
        self.parties = Counter[str]()

    def has_room(self, party: str) -> bool:
        """One key's herd takes half of the places, and the next key's half of the rest."""
        return has_room(self.parties[party], self.taken, 2 * A_SLOT)


class Endings:
    def __init__(self) -> None:
        self._slots: dict[int, _Slot] = {}

    @contextlib.contextmanager
    def booked(
        self, party: str, ends_s: float, spare_s: float, end: Callable[[bool], None]
    ) -> Iterator[None]:
        """`spare_s` lies between `ends_s` and the deadline. `end` is told whether it is called early."""
        booking = _Booking(self, party, ends_s, spare_s, end)
        try:
            yield
        finally:
            booking.cancel()

    def take(self, party: str, numbers: Iterable[int]) -> int | None:
        for number in numbers:
            if number not in self._slots:
                self._slots[number] = _Slot()
            if (slot := self._slots[number]).has_room(party):
                slot.taken += 1
                slot.parties[party] += 1
                return number
        return None

    def free(self, party: str, number: int) -> None:
        slot = self._slots[number]
        slot.taken -= 1
        slot.parties[party] -= 1
        if not slot.parties[party]:
            del slot.parties[party]
        if not slot.taken:
            del self._slots[number]


class _Booking:
    """Holds one slot, and a timer for it, until it is cancelled."""

    def __init__(
        self, endings: Endings, party: str, ends_s: float, spare_s: float, end: Callable[[bool], None]
    ) -> None:
        self._endings, self._party, self._ends_s, self._end = endings, party, ends_s, end
        self._own = int(ends_s / SLOT_S)
        self._last = self._own + int(LATER_SHARE * spare_s / SLOT_S)
        first = self._own - int(min(EARLIER_SHARE * (ends_s - time.monotonic()), MAX_EARLIER_S) / SLOT_S)
        if (slot := self._take_after(first - 1)) is None:
            raise too_many_at_once()
        self._hold(slot)

    def cancel(self) -> None:
        self._timer.cancel()
        self._endings.free(self._party, self._slot)

    def _take_after(self, slot: int) -> int | None:
        later, earlier = range(self._own, self._last + 1), range(self._own - 1, slot, -1)
        return self._endings.take(self._party, itertools.chain(later, earlier))

    def _hold(self, slot: int) -> None:
        delay_s = self._ends_s + (slot - self._own) * SLOT_S - time.monotonic()
        self._slot, self._timer = slot, asyncio.get_running_loop().call_later(delay_s, self._strike)

    def _strike(self) -> None:
        is_early = self._slot < self._own
        # Those who had the better moments have mostly finished by now.
        if is_early and (better := self._take_after(self._slot)) is not None:
            self._endings.free(self._party, self._slot)
            self._hold(better)
        else:
            self._end(is_early)
