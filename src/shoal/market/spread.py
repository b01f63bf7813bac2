"""Spreads devices that hold several slices over the cells, so that every layer gets its share of the best.

A device is placed before its speed is known. So it goes where it has the fewest rivals: those of its size,
and again those that also have its memory, or its network. A token waits at each layer for its nearest few
large holders, so one that is further away than the device counts as only part of a rival of its size.
"""

import math
from collections import Counter, defaultdict
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.market.devices import Device

NEAREST_S = 0.002
CLASS_RATIO = 1.15
FARTHEST = 39
LARGE_CLASS = 4  # Eight slices or more.

_CLASSES = np.arange(FARTHEST + 1)
# [a holder's class, a device's class]: the square of the ratio of their round trips, at most 1.
_RIVALRY = np.minimum(1.0, CLASS_RATIO ** (2.0 * (_CLASSES[None, :] - _CLASSES[:, None])))


def _distance_class(rtt_s: float) -> int:
    if rtt_s <= 0:
        return FARTHEST
    return min(FARTHEST, round(math.log(max(rtt_s, NEAREST_S) / NEAREST_S, CLASS_RATIO)))


class _Place(NamedTuple):
    cell: int
    size_class: int
    distance: int
    likenesses: tuple[int, str]  # Its memory, as a power of two, and its network.


class Spread:
    def __init__(self) -> None:
        self.large: dict[Device, None] = {}  # Those with a home, and room for many slices.
        self._places: dict[Device, _Place] = {}
        self._rivals: dict[tuple[int, int], NDArray[np.float64]] = defaultdict(lambda: np.zeros(FARTHEST + 1))
        self._alike: Counter[tuple[int, int, int | str]] = Counter()

    def follow(self, device: Device) -> None:
        """Count the device at its home, and no longer at the last."""
        if place := self._places.pop(device, None):
            self._count(place, -1)
            self.large.pop(device, None)
        if device.cell is not None and device.size_class > 1:
            self._places[device] = _place(device, device.cell)
            self._count(self._places[device], 1)
            if device.size_class >= LARGE_CLASS:
                self.large[device] = None

    def crowding(self, device: Device, cells: list[int]) -> list[float]:
        _, size, distance, (memory, network) = _place(device, 0)
        alike = self._alike.get
        return [
            self._rivals[cell, size].item(distance)
            + alike((cell, size, memory), 0)
            + alike((cell, size, network), 0)
            for cell in cells
        ]

    def _count(self, place: _Place, sign: int) -> None:
        self._rivals[place.cell, place.size_class] += sign * _RIVALRY[place.distance]
        for likeness in place.likenesses:
            key = place.cell, place.size_class, likeness
            self._alike[key] += sign
            if not self._alike[key]:
                del self._alike[key]


def _place(device: Device, cell: int) -> _Place:
    likenesses = device.budget_bytes.bit_length(), device.network.name
    return _Place(cell, device.size_class, _distance_class(device.rtt_s), likenesses)
