"""Decimals are read as floats. A bound or constant that this rounds gets its digits in a key beside it."""

import contextlib
import json
import re
from decimal import Decimal, InvalidOperation
from typing import Any, Self

import msgspec

from shoal.text.fields import Json

_BOUNDS = "minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"
_PREFIX = "x-exact-"
_FLOAT_DIGITS = 17  # As many as any program prints of a float.
_DECIMAL = r"-?[0-9]{1,400}+\.[0-9]{1,400}+(?:[eE][-+]?[0-9]{1,3})?+(?![0-9])"
_LONG_BOUND = re.compile(rf'"({"|".join(_BOUNDS)})"\s*+:\s*+(?=[-.0-9]{{19}})({_DECIMAL})'.encode())
_FLAT_LIST = r'\[(?:[^\]\[{"]++|"(?:[^"\\]++|\\.)*+")*+\]'
_CONSTANTS = re.compile(rf'"(enum|const)"\s*+:\s*+({_DECIMAL}|{_FLAT_LIST})'.encode())
_NESTED = re.compile(rf'"const"\s*+:\s*+[\[{{]|"enum"\s*+:\s*+(?!{_FLAT_LIST})\['.encode())
_BY_NAME = "properties", "patternProperties", "$defs", "definitions"  # Their keys are no keywords.
_LONG_DECIMAL = re.compile(rf'(?<![-.0-9"])(?=[-.0-9]{{19}}){_DECIMAL}'.encode())
_MAY_ROUND = re.compile(rb"[:,\[]\s*+-?(?:[.0-9]{16}|[.0-9]++[eE]-[0-9]{3})")
_to_json = json.JSONEncoder(ensure_ascii=False).encode


class Exact(float):
    """Numbers are compared by their `repr`."""

    written: str

    def __new__(cls, written: str) -> Self:
        exact = super().__new__(cls, written)
        exact.written = written
        return exact

    def __repr__(self) -> str:
        return self.written

    def is_integer(self) -> bool:
        return Decimal(self.written) == int(self)

    def __int__(self) -> int:
        return int(Decimal(self.written))


def with_exact_bounds(body: bytes, with_constants: bool = True) -> bytes:
    def noted(found: re.Match[bytes]) -> bytes:
        if not any(_is_long(each.decode()) for each in _LONG_DECIMAL.findall(found[2])):
            return found[0]
        return found[0] + f',"{_PREFIX}{found[1].decode()}":{json.dumps(found[2].decode())}'.encode()

    if not _LONG_DECIMAL.search(body):
        return body
    body = _LONG_BOUND.sub(noted, body)
    return _CONSTANTS.sub(noted, body) if with_constants else body


def with_exact_nested(body: bytes) -> Json | None:
    """The decoded body, if it has a long decimal within a constant list or object.

    In the text, such a `const` looks like a property of that name.
    """
    if not (_NESTED.search(body) and _LONG_DECIMAL.search(body)):
        return None
    given: Json = json.loads(body, parse_float=_number)
    unseen: list[Any] = [given]
    is_noted = False
    while unseen:
        schema = unseen.pop()
        unseen += schema if isinstance(schema, list) else []
        for name, value in list(schema.items()) if isinstance(schema, dict) else []:
            if name not in ("enum", "const"):
                unseen += value.values() if name in _BY_NAME and isinstance(value, dict) else [value]
            elif _PREFIX + name not in schema and (text := exact_json(value)) != _to_json(value):
                schema[_PREFIX + name], is_noted = text, True
    return json.loads(_to_json(given)) if is_noted else None  # With plain floats again.


def exact_float(written: str) -> float:
    """It keeps its digits, if a float would round them."""
    try:
        is_kept = Decimal(repr(plain := float(written))) == Decimal(written)
    except InvalidOperation:
        is_kept = False
    return plain if is_kept else Exact(written)


def has_exact(value: object) -> bool:
    members = value.values() if isinstance(value, dict) else value if isinstance(value, list) else ()
    return isinstance(value, Exact) or any(map(has_exact, members))


def has_long_decimal(body: bytes) -> bool:
    """Whether it may have a number that a float would round."""
    return bool(_MAY_ROUND.search(body))


def exact_json(value: object) -> str:
    """Only its `repr` has all the digits of a long decimal."""
    if isinstance(value, dict):
        return "{" + ", ".join(f"{_to_json(key)}: {exact_json(each)}" for key, each in value.items()) + "}"
    if isinstance(value, list):
        return f"[{', '.join(map(exact_json, value))}]"
    return repr(value) if isinstance(value, float) else _to_json(value)


def exact_bounds(schema: Json) -> Json:
    exact: Json = {}
    for name in (*_BOUNDS, "enum", "const"):
        text = schema.get(_PREFIX + name)
        if isinstance(text, str) and (name not in _BOUNDS or re.fullmatch(_DECIMAL, text)):
            with contextlib.suppress(ValueError, RecursionError):  # A client may send such a key itself.
                if json.loads(text) == schema.get(name):
                    exact[name] = without_notes(json.loads(text, parse_float=_number))
    return exact


def has_notes(schema: object) -> bool:
    """It reads the bytes, since a walk over every large schema would hold up a front."""
    return _PREFIX.encode() in msgspec.json.encode(schema)


def without_notes(constant: object) -> object:
    """A constant may look like a schema, and so have got notes that are no part of it."""
    if isinstance(constant, dict):
        notes = {_PREFIX + name for name in exact_bounds(constant)}
        return {key: without_notes(each) for key, each in constant.items() if key not in notes}
    return list(map(without_notes, constant)) if isinstance(constant, list) else constant


def _number(text: str) -> float:
    is_long = len(text) > _FLOAT_DIGITS and re.fullmatch(_DECIMAL, text) and _is_long(text)
    return Exact(text) if is_long else float(text)


def _is_long(decimal: str) -> bool:
    return len(bytes(Decimal(decimal).as_tuple().digits).rstrip(b"\0")) > _FLOAT_DIGITS
