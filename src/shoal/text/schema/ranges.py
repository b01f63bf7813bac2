"""The numbers between two bounds."""

import math
from collections.abc import Iterator
from decimal import Decimal
from typing import NamedTuple

from shoal.text.schema.schemas import Case, Keywords

_INTEGER_FORMATS = {  # OpenAPI's.
    **{f"int{n}": Keywords(minimum=-(2 ** (n - 1)), maximum=2 ** (n - 1) - 1) for n in (8, 16, 32, 64)},
    **{f"uint{n}": Keywords(minimum=0, maximum=2**n - 1) for n in (8, 16, 32, 64)},
}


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


def range_of(case: Case, is_integer: bool = False) -> Range:
    case = case + [_INTEGER_FORMATS[each.format] for each in case if each.format in _INTEGER_FORMATS]
    lows = [bound for each in case for bound in _bounds(each.minimum, each.exclusiveMinimum)]
    highs = [bound for each in case for bound in _bounds(each.maximum, each.exclusiveMaximum)]
    return Range.within(lows, highs, is_integer)


def _bounds(included: float | None, excluded: float) -> Iterator[Bound]:
    if included is not None:
        yield Bound(Decimal(repr(included)), excluded is not True)
    if not isinstance(excluded, bool):
        yield Bound(Decimal(repr(excluded)), False)


def _next_integer(low: Bound) -> Bound:
    return Bound(Decimal(math.ceil(low.value) if low.is_included else math.floor(low.value) + 1), True)
