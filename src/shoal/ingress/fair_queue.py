"""A fair queue of fixed slots. Whatever waits at a public port, or for a front, waits in one. No I/O.

- A party may hold only as many slots as it leaves free, so the next party finds some at once.
- Parties that wait take turns, and each keeps its own order.
- Every other turn goes to the party that came last. A herd of many addresses then delays only those who
  come while it does, and nobody waits more than twice as long for it.
- A party that is not due yet, since it has had its share of the core, rests until it is.
"""

import heapq
import itertools
import math
from collections import Counter, OrderedDict
from collections.abc import Callable, Hashable
from typing import Generic, TypeVar

P = TypeVar("P", bound=Hashable)
T = TypeVar("T", bound=Hashable)


def has_room(own: int, taken: int, most: int) -> bool:
    """Of `most` places, one party may hold as many as it leaves free. So the next always finds some."""
    return own < most - taken


class FairQueue(Generic[P, T]):
    def __init__(self, slots: int, due_s: Callable[[P], float] = lambda party: -math.inf) -> None:
        self.lines: dict[P, OrderedDict[T, None]] = {}  # None is empty.
        self.waiting = 0  # The sum of their lengths.
        self._slots, self._due_s = slots, due_s
        self._held = Counter[P]()
        self._taken = 0  # The sum of those, and at most `slots` unless that has just been lowered.
        # A party with a line is either in the round or resting.
        self._round: OrderedDict[P, None] = OrderedDict()
        self._resting: list[tuple[float, int, P]] = []  # A heap, by when they are due.
        self._newcomers: dict[P, None] = {}  # Those of the round that have had no turn.
        self._is_newcomers_turn = True
        self._ties = itertools.count()

    @property
    def next_due_s(self) -> float:
        return self._resting[0][0] if self._resting else math.inf

    @property
    def is_contended(self) -> bool:
        """Whether a party waits that is not resting."""
        return bool(self._round)

    def resize(self, slots: int) -> None:
        self._slots = slots

    def try_take(self, party: P, now_s: float) -> bool:
        """Takes a slot, if the party need not wait for one."""
        if party in self.lines or not self._has_room(party) or self._due_s(party) > now_s:
            return False
        self._hold(party)
        return True

    def join(self, party: P, item: T) -> None:
        if party not in self.lines:
            self.lines[party] = OrderedDict()
            self._round[party] = self._newcomers[party] = None
        if item not in self.lines[party]:
            self.lines[party][item] = None
            self.waiting += 1

    def leave(self, party: P, item: T) -> None:
        del self.lines[party][item]
        self.waiting -= 1
        if not self.lines[party]:
            del self.lines[party]
            self._round.pop(party, None)
            self._newcomers.pop(party, None)

    def take_next(self, now_s: float) -> tuple[P, T] | None:
        """Gives a slot to the next that may have one. After a `release`, call it until there is none."""
        while self.next_due_s <= now_s:
            if (rested := heapq.heappop(self._resting)[2]) in self.lines:
                self._round[rested] = None
        while (party := self._next_party()) is not None:
            self._newcomers.pop(party, None)
            if (due_s := self._due_s(party)) > now_s:
                del self._round[party]
                heapq.heappush(self._resting, (due_s, next(self._ties), party))
                continue
            self._round.move_to_end(party)
            self._is_newcomers_turn = not self._is_newcomers_turn
            item = next(iter(self.lines[party]))
            self.leave(party, item)
            self._hold(party)
            return party, item
        return None

    def release(self, party: P) -> None:
        self._taken -= 1
        self._held[party] -= 1
        if not self._held[party]:
            self._held.pop(party)

    def _next_party(self) -> P | None:
        if self._taken >= self._slots:
            return None
        first = reversed(self._newcomers) if self._is_newcomers_turn else ()
        return next(filter(self._has_room, itertools.chain(first, self._round)), None)

    def _has_room(self, party: P) -> bool:
        return has_room(self._held.get(party, 0), self._taken, self._slots)

    def _hold(self, party: P) -> None:
        self._held[party] = self._held.get(party, 0) + 1
        self._taken += 1
