"""What dispatchers really wait for: a slot that holds up its cell, or a cell that holds up the model."""

from collections.abc import Hashable
from statistics import median_low

from shoal.market.catalogue import Catalogue, Slot
from shoal.market.rules import Rules


class Waits:
    def __init__(self, rules: Rules) -> None:
        self._rules = rules
        self.forget()

    def __bool__(self) -> bool:
        return bool(self.slots or self.cells)

    def forget(self) -> None:
        self.slots: list[Slot] = []
        self.cells: list[int] = []
        self.longest_s = 0.0
        self._lasted_s: dict[Hashable, float] = {}

    def lasted_s(self, slot: Slot) -> float:
        return max(self._lasted_s.get(slot, 0.0), self._lasted_s.get(slot.cell, 0.0))

    def measure(self, catalogue: Catalogue, elapsed_s: float, believed: bool) -> None:
        """A wait counts if it is long, stands out from its neighbours' and lasts."""
        rules = self._rules
        by_cell = {
            cell: median_low([slot.wait for slot in slots]) for cell, slots in catalogue.by_cell.items()
        }
        usual = min(by_cell.values(), default=0.0)
        waiting: list[Hashable] = [cell for cell, wait in by_cell.items() if self._stands_out(wait, usual)]
        for slot in catalogue.slots:
            if self._stands_out(slot.wait, by_cell[slot.cell]):
                waiting.append(slot)
            slot.wait = 0.0
        before = self._lasted_s if believed else {}
        self._lasted_s = {
            each: min(lasted_s, rules.wait_s) / 2 for each, lasted_s in before.items() if lasted_s > 1
        }
        self._lasted_s |= {each: before.get(each, 0.0) + elapsed_s for each in waiting if believed}
        lasting = [each for each, lasted_s in self._lasted_s.items() if lasted_s >= rules.wait_s]
        self.slots = [each for each in lasting if isinstance(each, Slot)]
        self.cells = [each for each in lasting if isinstance(each, int)]
        self.longest_s = max(self._lasted_s.values(), default=0.0)

    def _stands_out(self, wait: float, usual: float) -> bool:
        return wait > max(self._rules.wait_round_trips, self._rules.wait_over_median * usual)
