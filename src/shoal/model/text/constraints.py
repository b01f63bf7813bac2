"""What a reply is held to: its schema and its tools' parameters. `parsing` makes a grammar of it."""

import re
from collections.abc import Iterable
from typing import Any

import msgspec

from shoal.model.text.chat_types import Function, Message
from shoal.model.text.dialect import Dialect
from shoal.model.text.fields import Json
from shoal.model.text.markup import Markup

TRACKED_KEYS = 64  # A grammar can remember so many of an object's keys.

_NO_PARAMETERS = {"additionalProperties": False}
# As in 3e-4, 3 x 10^-4, 10⁻⁴ and 0.00003, or in words.
_EXPONENTS = re.compile(
    r"(?<![\w.-])-?\d(\.\d+)?e[-+]?\d{1,3}(?![\w-])|10 ?(\^|\*\*[-(\d]|[⁻⁰¹²³⁴-⁹])|\b0\.0000\d*[1-9]"
    r"|(scientific|exponential|\be)[ -]notation|\bexponents?\b|\b(ten|10) to the\b",
    re.IGNORECASE,
)
_TAG = re.compile(r"</?[a-z][\w:-]*[\s/>]", re.IGNORECASE)
_BEGINS_WITH_TAG = re.compile(r"\s*<(?!think|tool|function)[a-z!?]", re.IGNORECASE)
_TAGS_BY_NAME = re.compile(r"\b(x?html|xml|svg|ssml|jsx|tags?)\b", re.IGNORECASE)


class Shape(msgspec.Struct, frozen=True, array_like=True):
    schema: Json
    is_strict: bool  # Only then is it refused for what can't be enforced.

    @classmethod
    def of(cls, function: Function) -> "Shape":
        return cls((function.parameters or _NO_PARAMETERS) | {"type": "object"}, bool(function.strict))


class Constraint(msgspec.Struct, frozen=True):
    content: Shape | None
    tools: dict[str, Shape]  # Those that may be called.
    is_parallel: bool
    key_order: list[str]
    dialect: Dialect
    markup: Markup
    expects_exponents: bool = True
    spells_opener: bool = False  # The model begins its calls with several tokens.
    expects_tags: bool = False

    def pack(self) -> str:
        return msgspec.json.encode(self).decode()

    @staticmethod
    def unpack(packed: str) -> "Constraint":
        return msgspec.json.decode(packed, type=Constraint)


def shows_exponents(prompt: str) -> bool:
    return bool(_EXPONENTS.search(prompt))


def asks_for_tags(messages: list[Message]) -> bool:
    """A system message has to name them, since many are only laid out in tags."""
    last = [each["content"] for each in messages if each["role"] == "user"][-1:]
    standing = [each["content"] for each in messages if each["role"] == "system"]
    answers = [each["content"] for each in messages if each["role"] == "assistant" and each["content"]]
    if answers and _BEGINS_WITH_TAG.match(answers[-1]):
        return True
    return any(map(_TAG.search, last)) or any(map(_TAGS_BY_NAME.search, last + standing))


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
