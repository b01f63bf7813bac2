"""What chats ask of each slot, and what dispatchers really wait for.

Capacities are only estimates, and a device gives its time to whichever of its slices needs it. So a slot
counts as short only while there is a *bottleneck*: a slot whose work waits far longer than its neighbours'.

A bottleneck slows every chat and so hides the slots that would be next, so all that are much fuller than the
mean get holders at once. If a whole cell waits, it takes a device from a stronger one.
"""

import math
from collections import defaultdict
from collections.abc import Hashable
from statistics import median_low

import numpy as np
from numpy.typing import NDArray

from shoal.market.catalogue import Catalogue, Slot
from shoal.market.rules import Rules
from shoal.wire.cluster_map import layer_of

IDLE_DEMAND = 0.01  # Keeps holders even before the first chat.
# In pieces for each slot: what a calibration weighs, what outweighs it, and what no idle time wears away.
CALIBRATION_PIECES, TELLING_PIECES, REMEMBERED_PIECES = 2.0, 30.0, 100.0
LEAD = 0.3  # So much of a replaced version's demand counts as the new one's, since downloads take time.
SHIFTING_SHARE = 0.1  # A wave goes on while so much of the demand has yet to pass to a new version.
MAX_UTILISATION = 1000.0
MAX_SCALE = 100.0
MEMORY_S = 300.0
KNOWN_AFTER_S = 2.0
NEARLY_FULL = 0.8  # Of a bottleneck's utilisation.
FAIR_EXCESS = 1.2  # Over the fleet's mean utilisation.
MISJUDGED = 1.25  # A slot that seems this much fuller than a bottleneck, and does not wait, is not.


class Demand:
    def __init__(self, rules: Rules) -> None:
        self.mean = 0.0  # Pieces a second, for each slot.
        self._draining_share = 0.0  # Of that, what replaced versions ask for.
        self.usual = 0.0  # The highest mean of the last minutes.
        self.measured_s = 0.0  # Since every dispatcher was first heard.
        self._scale = (
            1.0  # From demand to what prices assume. It outlasts a bottleneck, or moves would be undone.
        )
        self._rules = rules
        self.begin_version(is_calibrated=False)
        self.forget_waits()

    @property
    def is_known(self) -> bool:
        """Until then, a new leader would take the fleet for idle."""
        return self.measured_s >= KNOWN_AFTER_S

    @property
    def unmet(self) -> bool:
        return bool(self.bottlenecks or self.weak_cells)

    @property
    def is_in_wave(self) -> bool:
        """Whether holders may move for load."""
        return self._calm_s < self._rules.wave_s

    def begin_version(self, is_calibrated: bool) -> None:
        # By layer: the pieces, for each slot, that its heats rest on.
        self._evidence = defaultdict[int, float](lambda: CALIBRATION_PIECES if is_calibrated else 0.0)

    def forget_waits(self) -> None:
        self.bottlenecks: list[Slot] = []
        self.weak_cells: list[int] = []  # Whose slots all wait, far longer than another cell's.
        self.longest_wait_s = 0.0
        self._calm_s = math.inf  # Since the last bottleneck.
        self._waited_s: dict[Hashable, float] = {}

    def waited_s(self, slot: Slot) -> float:
        return max(self._waited_s.get(slot, 0.0), self._waited_s.get(slot.cell, 0.0))

    def measure(self, catalogue: Catalogue, elapsed_s: float, window_s: float) -> None:
        """Fold in what dispatchers have reported in the last `elapsed_s`."""
        weight = min(1.0, elapsed_s / window_s)
        self._follow_waits(catalogue, elapsed_s)
        self._correct_heats(catalogue.slots, weight)
        for slot in catalogue.slots:
            slot.measured_demand += weight * (slot.asked / elapsed_s - slot.measured_demand)
            slot.draining_demand += weight * (slot.draining_asked / elapsed_s - slot.draining_demand)
            slot.asked = slot.draining_asked = slot.wait = 0.0
        self.mean = sum(slot.measured_demand for slot in catalogue.slots) / catalogue.version_slots
        draining = sum(slot.draining_demand for slot in catalogue.slots) / catalogue.version_slots
        self._draining_share = draining / max(self.mean, IDLE_DEMAND)
        self._scale = max(1.0, self._scale * math.exp(-elapsed_s / MEMORY_S))
        self.usual *= math.exp(-elapsed_s / MEMORY_S)
        self.usual = max(self.usual, self.mean)

    def assumed_heat(self, slot: Slot) -> float:
        return max(slot.heat, self._rules.demand_floor)

    def assume(self, slots: list[Slot]) -> NDArray[np.bool_]:
        """Sets the demand that each slot's price assumes. Returns which may take holders from others."""
        rules = self._rules
        for slot in slots:
            slot.demand = self._assumed(slot)
        short = np.zeros(len(slots), dtype=bool)
        if self.is_in_wave:
            seeming = np.array([utilisation(slot.demand, slot.live_capacity) for slot in slots])
            full = max((seeming.item(slot.index) for slot in self.bottlenecks), default=math.inf)
            urgent = rules.urgent_utilisation
            self._scale = urgent / max(self._aim(slots, full, urgent), 1 / MAX_SCALE)
            short[seeming <= MISJUDGED * full] = True
        for slot in slots:
            slot.demand *= max(1.0, self._scale) if slot.filling else self._scale
        return short

    def _assumed(self, slot: Slot) -> float:
        mean = max(self.mean, IDLE_DEMAND)
        if slot.draining:
            return slot.measured_demand
        if slot.incoming:
            return self.assumed_heat(slot) * mean
        # Nobody moves ahead of the demand until measurement has borne the new version's heats out.
        kept = 1 - LEAD * min(1.0, self._evidence[layer_of(slot.cell)] / TELLING_PIECES) ** 2
        serving = (1 - kept * self._draining_share) * slot.heat * mean
        return max(serving + kept * slot.draining_demand, self._rules.demand_floor * mean)

    def _aim(self, slots: list[Slot], full: float, urgent: float) -> float:
        """The utilisation above which a slot is urgent.

        A bottleneck slows every chat, which hides the slots that would be next. So all are brought near the
        fleet's mean, unless they would have room to spare even at the usual demand.
        """
        mean = utilisation(sum(slot.demand for slot in slots), sum(slot.capacity for slot in slots))
        roomy = urgent * self.mean / self.usual if self.usual else urgent
        return min(NEARLY_FULL * full, max(roomy, FAIR_EXCESS * mean))

    def _correct_heats(self, slots: list[Slot], forgotten_share: float) -> None:
        """By the serving version alone. A bottleneck slows all of its slices alike, but no other's."""
        layers = defaultdict(list)
        for slot in slots:
            if slot.takes_requests:
                layers[layer_of(slot.cell)].append((slot, slot.asked - slot.draining_asked))
        for layer, counts in layers.items():
            if (mean := sum(pieces for _, pieces in counts) / len(counts)) <= 0:
                continue
            known = self._evidence[layer]
            evidence = mean + max(min(known, REMEMBERED_PIECES), known * (1 - forgotten_share))
            self._evidence[layer] = evidence
            for slot, pieces in counts:
                slot.heat += (pieces - mean * slot.heat) / evidence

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
        is_shifting = self.is_in_wave and self._draining_share > SHIFTING_SHARE
        self._calm_s = 0.0 if self.bottlenecks or is_shifting else self._calm_s + elapsed_s
        self.weak_cells = [each for each in lasting if isinstance(each, int)]
        self.longest_wait_s = max(self._waited_s.values(), default=0.0)

    def _stands_out(self, wait: float, usual: float) -> bool:
        return wait > max(self._rules.wait_round_trips, self._rules.wait_over_usual * usual)


def utilisation(demand: float, capacity: float) -> float:
    return demand / max(capacity, demand / MAX_UTILISATION) if demand else 0.0
