"""Spreads whole-layer holders over the layers: evenly by number, and evenly by round trip.

A token waits at each layer for its nearest few such holders. So a device goes where it has the fewest
rivals, and a holder that is further away than the device counts as only part of a rival.
"""

import math

import numpy as np
from numpy.typing import NDArray

from shoal.market.catalogue import RETIRED, Catalogue, Shelf, carried

NEAREST_S = 0.002
CLASS_RATIO = 1.15
CLASSES = 40
DRAINING_WEIGHT = 0.05  # At least; a draining version keeps more while its chats still run.
MOVE_RATIO, MOVE_MARGIN = 1.1, 0.5

_CLASSES = np.arange(CLASSES)
# [a device's class, a holder's class]: the square of the ratio of their round trips, at most 1.
_RIVALRY = np.minimum(1.0, CLASS_RATIO ** (2.0 * (_CLASSES[:, None] - _CLASSES[None, :])))


def distance_class(rtt_s: float) -> int:
    if rtt_s <= 0:
        return CLASSES - 1
    return min(CLASSES - 1, round(math.log(max(rtt_s, NEAREST_S) / NEAREST_S, CLASS_RATIO)))


class Spread:
    def __init__(self, catalogue: Catalogue) -> None:
        self._rivals = np.zeros((CLASSES, 0))
        self.restock(catalogue)

    def restock(self, catalogue: Catalogue) -> None:
        self._catalogue = catalogue
        self._rivals = carried(self._rivals, catalogue.shelves_before)
        self._weights = np.ones(len(catalogue.shelves))
        self.reweigh()

    def count(self, shelf: Shelf, distance: int, sign: int) -> None:
        if shelf.index != RETIRED:
            self._rivals[:, shelf.index] += sign * _RIVALRY[:, distance]

    def reweigh(self) -> None:
        """Share each cell's holders between its versions."""
        for shelves in self._catalogue.shelves_by_cell.values():
            weights = [_weight(shelf) for shelf in shelves]
            for shelf, weight in zip(shelves, weights, strict=True):
                self._weights[shelf.index] = weight / sum(weights)

    def crowding(self, distance: int) -> NDArray[np.float64]:
        """By shelf, if a device of this class joined it."""
        crowding: NDArray[np.float64] = (self._rivals[distance] + 1) / self._weights
        return crowding

    def better(self, home: Shelf, distance: int, inherited: bool) -> Shelf | None:
        """A shelf that is clearly less crowded than the device's own. In a rollout, one of its own cell."""
        catalogue = self._catalogue
        crowding = self.crowding(distance)
        if len(catalogue.shelves) > len(catalogue.by_cell):
            best = min(catalogue.shelves_by_cell[home.cell], key=lambda shelf: crowding[shelf.index])
        else:
            best = catalogue.shelves[crowding.argmin()]
            # A new leader classes every round trip afresh, so an even layout looks uneven to it. It
            # undoes its predecessor's choices only where the numbers are uneven too: those have no noise.
            if inherited and not self._is_clearly_better(best, home, CLASSES - 1):
                return None
        return best if self._is_clearly_better(best, home, distance) else None

    def _is_clearly_better(self, shelf: Shelf, home: Shelf, distance: int) -> bool:
        staying = (self._rivals[distance, home.index] - MOVE_MARGIN) / self._weights[home.index]
        return bool(staying > MOVE_RATIO * self.crowding(distance)[shelf.index])


def _weight(shelf: Shelf) -> float:
    draining = [slot.demand for slot in shelf.slots if slot.draining]
    if not draining:
        return 1.0
    busiest = max(slot.demand for slot in shelf.slots)
    return max(DRAINING_WEIGHT, min(1.0, sum(draining) / len(draining) / busiest) if busiest else 0.0)
