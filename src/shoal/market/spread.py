"""Spreads the devices of each size over the cells: evenly by number, and evenly by round trip.

A token waits at each layer for its nearest few large holders. So a device goes where it has the fewest
rivals of its size, and one that is further away than the device counts as only part of a rival.
"""

import math
from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from shoal.market.devices import Device

NEAREST_S = 0.002
CLASS_RATIO = 1.15
FARTHEST = 39

_CLASSES = np.arange(FARTHEST + 1)
# [a holder's class, a device's class]: the square of the ratio of their round trips, at most 1.
_RIVALRY = np.minimum(1.0, CLASS_RATIO ** (2.0 * (_CLASSES[None, :] - _CLASSES[:, None])))


def distance_class(rtt_s: float) -> int:
    if rtt_s <= 0:
        return FARTHEST
    return min(FARTHEST, round(math.log(max(rtt_s, NEAREST_S) / NEAREST_S, CLASS_RATIO)))


class Spread:
    def __init__(self) -> None:
        self._rivals: dict[tuple[int, int], NDArray[np.float64]] = defaultdict(lambda: np.zeros(FARTHEST + 1))

    def count(self, device: Device, sign: int) -> None:
        if device.cell is not None and device.size_class > 1:
            self._rivals[device.size_class, device.cell] += sign * _RIVALRY[device.distance]

    def rivals(self, size_class: int, cell: int, distance: int = FARTHEST) -> float:
        """For the farthest device, that is simply their number."""
        return self._rivals[size_class, cell].item(distance)
