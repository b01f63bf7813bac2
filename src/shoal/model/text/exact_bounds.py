"""A body's decimals are read as floats. A bound that this would round gets its digits in a key beside it."""

import re
from decimal import Decimal
from typing import Self

from shoal.model.text.fields import Json

_BOUNDS = "minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"
_PREFIX = "x-exact-"
_FLOAT_DIGITS = 17  # As many as any program prints of a float.
_DECIMAL = r"-?[0-9]{1,400}+\.[0-9]{1,400}+(?:[eE][-+]?[0-9]{1,3})?+(?![0-9])"
_LONG_BOUND = re.compile(rf'"({"|".join(_BOUNDS)})"\s*+:\s*+(?=[-.0-9]{{19}})({_DECIMAL})'.encode())


class _Exact(float):
    """Bounds are compared by their `repr`."""

    written: str

    def __new__(cls, written: str) -> Self:
        exact = super().__new__(cls, written)
        exact.written = written
        return exact

    def __repr__(self) -> str:
        return self.written


def with_exact_bounds(body: bytes) -> bytes:
    def noted(bound: re.Match[bytes]) -> bytes:
        is_long = len(bytes(Decimal(bound[2].decode()).as_tuple().digits).rstrip(b"\0")) > _FLOAT_DIGITS
        return bound[0] + b',"%s%s":"%s"' % (_PREFIX.encode(), bound[1], bound[2]) * is_long

    return _LONG_BOUND.sub(noted, body)


def exact_bounds(schema: Json) -> dict[str, float]:
    notes = {name: str(schema[_PREFIX + name]) for name in _BOUNDS if _PREFIX + name in schema}
    exact = {name: _Exact(text) for name, text in notes.items() if re.fullmatch(_DECIMAL, text)}
    return {name: bound for name, bound in exact.items() if bound == schema.get(name)}
