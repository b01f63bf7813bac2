"""A schema of a response or of a tool's parameters, and whether it is enforced."""

from collections.abc import Iterable
from typing import Any

import msgspec

from shoal.text.chat_types import Function
from shoal.text.fields import Json

TRACKED_KEYS = 64  # A grammar can remember so many of an object's keys.

_NO_PARAMETERS: Json = {"additionalProperties": False}


class Shape(msgspec.Struct, frozen=True, array_like=True):
    schema: Json
    is_strict: bool  # Otherwise it is a tool's, which takes any object as its arguments.

    @classmethod
    def of(cls, function: Function) -> "Shape":
        """Its arguments are an object, and never null."""
        given = function.parameters or _NO_PARAMETERS
        schema = {key: value for key, value in given.items() if key not in ("nullable", "x-nullable")}
        return cls(schema | {"type": "object"}, bool(function.strict))

    @property
    def enforced(self) -> "Shape":
        return self if self.is_strict else _ANY_OBJECT


_ANY_OBJECT = Shape({"type": "object"}, True)


def key_order(shapes: Iterable[Shape]) -> list[str]:
    """The keys of strict objects that require too many to remember. They must come in this order."""
    keys: list[str] = []
    unseen: list[Any] = [shape.schema for shape in shapes if shape.is_strict]
    while unseen:
        value = unseen.pop()
        if isinstance(value, list):
            unseen += value
        elif isinstance(value, dict):
            unseen += value.values()
            required = value.get("required")
            if isinstance(required, list) and len(required) > TRACKED_KEYS:
                keys += (key for key in required if isinstance(key, str))
    return list(dict.fromkeys(keys))
