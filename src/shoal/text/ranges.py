"""The numbers between two bounds."""

import math
from decimal import Decimal
from typing import NamedTuple


class Bound(NamedTuple):
    value: Decimal
    is_included: bool

    def mirrored(self) -> "Bound":
        return Bound(self.value.copy_negate(), self.is_included)

    def shifted(self, places: int) -> "Bound":
        sign, digits, exponent = self.value.as_tuple()  # Arithmetic would round it.
        return Bound(Decimal((sign, digits, int(exponent) + places)), self.is_included)


class Range(NamedTuple):
    low: Bound | None
    high: Bound | None

    @classmethod
    def within(cls, lows: list[Bound], highs: list[Bound], is_integer: bool = False) -> "Range":
        if is_integer:
            lows = [_next_integer(bound) for bound in lows]
            highs = [_next_integer(bound.mirrored()).mirrored() for bound in highs]
        low = max(lows, key=lambda bound: (bound.value, not bound.is_included), default=None)
        return cls(low, min(highs, default=None))

    def holds(self, value: Decimal) -> bool:
        point = Bound(value, True)
        return not (Range(self.low, point).is_empty or Range(point, self.high).is_empty)

    @property
    def is_empty(self) -> bool:
        low, high = self
        if low is None or high is None:
            return False
        return low.value > high.value if low.is_included and high.is_included else low.value >= high.value


def _next_integer(low: Bound) -> Bound:
    return Bound(Decimal(math.ceil(low.value) if low.is_included else math.floor(low.value) + 1), True)
