"""What a reply is held to: its schema, and its strict tools' parameters. `parsing` makes a grammar of it."""

from collections.abc import Iterable
from typing import Any

import msgspec

from shoal.text.chat_types import Function
from shoal.text.dialect import Dialect
from shoal.text.fields import Json
from shoal.text.markup import Markup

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


class Constraint(msgspec.Struct, frozen=True):
    content: Shape | None
    tools: dict[str, Shape]  # Those that may be called.
    is_parallel: bool
    key_order: list[str]
    dialect: Dialect
    markup: Markup
    stops: list[str] = []  # Any text may follow one of these after a whole value, since it is cut off.
    blank_stops: list[str] = []  # Of white space and fences. After a whole value, they end the reply.
    may_add_words: bool = True  # After a call.
    is_loose: bool = True  # It takes the spellings of `reading`, and words around calls. Not so for a toy.

    @property
    def requires_call(self) -> bool:
        return bool(self.tools) and not (self.content or self.markup.calls_anywhere)

    def pack(self) -> str:
        return msgspec.json.encode(self).decode()

    @staticmethod
    def unpack(packed: str) -> "Constraint":
        return msgspec.json.decode(packed, type=Constraint)


class Outline(msgspec.Struct, frozen=True):
    """Of a packed `Constraint`, as much as its reply's reader needs. Its schemas may be large."""

    content: tuple[msgspec.Raw, bool] | None
    markup: Markup

    @staticmethod
    def unpack(packed: str) -> "Outline":
        return msgspec.json.decode(packed, type=Outline)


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
