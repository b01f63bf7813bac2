"""What chats ask of each slot, and what dispatchers really wait for.

Capacities are only estimates, and a device gives its time to whichever of its slices needs it. So a slot
counts as short only while there is a *bottleneck*: a slot whose work waits far longer than its neighbours'.

A bottleneck slows every chat and so hides the slots that would be next, so all that are much fuller than the
mean get holders at once. If a whole cell waits, it takes a device from a stronger one.
"""

import math
from collections.abc import Hashable
from statistics import median_low

import numpy as np
from numpy.typing import NDArray

from shoal.market.catalogue import Catalogue, Slot
from shoal.market.rules import Rules

IDLE_DEMAND = 0.01  # Keeps holders even before the first chat.
MAX_UTILISATION = 1000.0
MAX_SCALE = 100.0
MEMORY_S = 300.0
NEARLY_FULL = 0.8  # Of a bottleneck's utilisation.
MISJUDGED = 1.25  # A slot that seems this much fuller than a bottleneck, and does not wait, is not.


class Demand:
    def __init__(self, rules: Rules) -> None:
        self.mean = 0.0  # Pieces a second, for each slot.
        self.usual = 0.0  # The highest mean of the last minutes.
        self._scale = (
            1.0  # From demand to what prices assume. It outlasts a bottleneck, or moves would be undone.
        )
        self._rules = rules
        self.forget_waits()

    @property
    def unmet(self) -> bool:
        return bool(self.bottlenecks or self.weak_cells)

    def forget_waits(self) -> None:
        self.bottlenecks: list[Slot] = []
        self.weak_cells: list[int] = []  # Whose slots all wait, far longer than another cell's.
        self.longest_wait_s = 0.0
        self._waited_s: dict[Hashable, float] = {}

    def waited_s(self, slot: Slot) -> float:
        return max(self._waited_s.get(slot, 0.0), self._waited_s.get(slot.cell, 0.0))

    def measure(self, catalogue: Catalogue, elapsed_s: float, window_s: float) -> None:
        """Fold in what dispatchers have reported in the last `elapsed_s`."""
        weight = min(1.0, elapsed_s / window_s)
        self._follow_waits(catalogue, elapsed_s)
        for slot in catalogue.slots:
            slot.measured_demand += weight * (slot.asked / elapsed_s - slot.measured_demand)
            slot.asked = slot.wait = 0.0
        self.mean = sum(slot.measured_demand for slot in catalogue.slots) / catalogue.version_slots
        self._scale = max(1.0, self._scale * math.exp(-elapsed_s / MEMORY_S))
        self.usual *= math.exp(-elapsed_s / MEMORY_S)
        self.usual = max(self.usual, self.mean)

    def assume(self, slots: list[Slot]) -> NDArray[np.bool_]:
        """Sets the demand that each slot's price assumes. Returns which may take holders from others."""
        rules = self._rules
        for slot in slots:
            floor = 1.0 if slot.filling else 0.0 if slot.draining else rules.demand_floor
            slot.demand = max(slot.measured_demand, floor * max(self.mean, IDLE_DEMAND))
        short = np.zeros(len(slots), dtype=bool)
        if self.bottlenecks:
            seeming = np.array([utilisation(slot.demand, slot.live_capacity) for slot in slots])
            full = max(seeming.item(slot.index) for slot in self.bottlenecks)
            urgent = math.sqrt(rules.urgent_price / rules.load_weight)
            self._scale = urgent / max(self._aim(slots, full, urgent), 1 / MAX_SCALE)
            short[seeming <= MISJUDGED * full] = True
        for slot in slots:
            slot.demand *= self._scale
        return short

    def _aim(self, slots: list[Slot], full: float, urgent: float) -> float:
        """The utilisation above which a slot is urgent.

        A bottleneck slows every chat, which hides the slots that would be next. So all are brought near the
        fleet's mean, unless they would have room to spare even at the usual demand.
        """
        mean = utilisation(sum(slot.demand for slot in slots), sum(slot.capacity for slot in slots))
        roomy = urgent * self.mean / self.usual if self.usual else urgent
        return min(NEARLY_FULL * full, max(roomy, math.sqrt(self._rules.move_gain) * mean))

    def _follow_waits(self, catalogue: Catalogue, elapsed_s: float) -> None:
        """A wait counts if it is long, stands out from its neighbours' and lasts. One lull is forgiven."""
        by_cell = {
            cell: median_low([slot.wait for slot in slots]) for cell, slots in catalogue.by_cell.items()
        }
        shortest = min(by_cell.values(), default=0.0)
        waiting: list[Hashable] = [cell for cell, wait in by_cell.items() if self._stands_out(wait, shortest)]
        waiting += [slot for slot in catalogue.slots if self._stands_out(slot.wait, by_cell[slot.cell])]
        before, wait_s = self._waited_s, self._rules.wait_s
        self._waited_s = {
            each: min(waited_s, wait_s) / 2 for each, waited_s in before.items() if waited_s > 1
        }
        self._waited_s |= {each: before.get(each, 0.0) + elapsed_s for each in waiting}
        lasting = [each for each, waited_s in self._waited_s.items() if waited_s >= wait_s]
        self.bottlenecks = [each for each in lasting if isinstance(each, Slot)]
        self.weak_cells = [each for each in lasting if isinstance(each, int)]
        self.longest_wait_s = max(self._waited_s.values(), default=0.0)

    def _stands_out(self, wait: float, usual: float) -> bool:
        return wait > max(self._rules.wait_round_trips, self._rules.wait_over_usual * usual)


def utilisation(demand: float, capacity: float) -> float:
    return demand / max(capacity, demand / MAX_UTILISATION) if demand else 0.0
