"""A fair queue of fixed slots. Whatever waits at a public port, or for a front, waits in one. No I/O.

- A tenant may hold only as many slots as it leaves free, so the next tenant finds some at once.
- Tenants that wait take turns, and each keeps its own order.
- Every other turn goes to the tenant that came last. A herd of many addresses then delays only those who
  come while it does, and nobody waits more than twice as long for it.
- A tenant that is not due yet, since it has had its share of the core, rests until it is.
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
    """Of `most` places, one tenant may hold as many as it leaves free. So the next always finds some."""
    return own < most - taken


class FairQueue(Generic[P, T]):
    def __init__(self, slots: int, due_s: Callable[[P], float] = lambda tenant: -math.inf) -> None:
        self.lines: dict[P, OrderedDict[T, None]] = {}  # None is empty.
        self.waiting = 0  # The sum of their lengths.
        self._slots, self._due_s = slots, due_s
        self._held = Counter[P]()
        self._taken = 0  # The sum of those, and at most `slots` unless that has just been lowered.
        # A tenant with a queue is either in the round or resting.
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
        """Whether a tenant waits that is not resting."""
        return bool(self._round)

    def resize(self, slots: int) -> None:
        self._slots = slots

    def try_take(self, tenant: P, now_s: float) -> bool:
        """Takes a slot, if the tenant need not wait for one."""
        if tenant in self.lines or not self._has_room(tenant) or self._due_s(tenant) > now_s:
            return False
        self._hold(tenant)
        return True

    def join(self, tenant: P, item: T) -> None:
        if tenant not in self.lines:
            self.lines[tenant] = OrderedDict()
            self._round[tenant] = self._newcomers[tenant] = None
        if item not in self.lines[tenant]:
            self.lines[tenant][item] = None
            self.waiting += 1

    def leave(self, tenant: P, item: T) -> None:
        del self.lines[tenant][item]
        self.waiting -= 1
        if not self.lines[tenant]:
            del self.lines[tenant]
            self._round.pop(tenant, None)
            self._newcomers.pop(tenant, None)

    def take_next(self, now_s: float) -> tuple[P, T] | None:
        """Gives a slot to the next that may have one. After a `release`, call it until there is none."""
        while self.next_due_s <= now_s:
            if (rested := heapq.heappop(self._resting)[2]) in self.lines:
                self._round[rested] = None
        while (tenant := self._next_tenant()) is not None:
            self._newcomers.pop(tenant, None)
            if (due_s := self._due_s(tenant)) > now_s:
                del self._round[tenant]
                heapq.heappush(self._resting, (due_s, next(self._ties), tenant))
                continue
            self._round.move_to_end(tenant)
            self._is_newcomers_turn = not self._is_newcomers_turn
            item = next(iter(self.lines[tenant]))
            self.leave(tenant, item)
            self._hold(tenant)
            return tenant, item
        return None

    def release(self, tenant: P) -> None:
        self._taken -= 1
        self._held[tenant] -= 1
        if not self._held[tenant]:
            self._held.pop(tenant)

    def _next_tenant(self) -> P | None:
        if self._taken >= self._slots:
            return None
        first = reversed(self._newcomers) if self._is_newcomers_turn else ()
        return next(filter(self._has_room, itertools.chain(first, self._round)), None)

    def _has_room(self, tenant: P) -> bool:
        return has_room(self._held.get(tenant, 0), self._taken, self._slots)

    def _hold(self, tenant: P) -> None:
        self._held[tenant] = self._held.get(tenant, 0) + 1
        self._taken += 1
