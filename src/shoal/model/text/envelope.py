"""The JSON object around a call's name and arguments. A model may put more in it, which is left out."""

import re
from typing import Any

from shoal.model.text.fields import Json

STRAY_KEY = r'"[A-Za-z0-9_.-]+"'  # For the grammar too. With an escape, it could spell "name".
_STRING = r'"(?:[^"\\]|\\.)*+"'
_WORD, _EMPTY = r"[-+.\w]++(?=[\s,}])", r"[{\[][\s,]*[}\]]"
PLAIN_MEMBER = re.compile(rf"\s*,?\s*({STRAY_KEY})\s*:\s*({_STRING}|{_WORD}|{_EMPTY})")
ARGUMENTS = re.compile(r'\s*,?\s*"arguments"\s*:(?=[\s{])')
CLOSING = re.compile(r"\s*\}")
_PIECE = re.compile(rf"{_STRING}|\S")


class Envelope:
    def __init__(self) -> None:
        self.name = ""
        self.arguments: list[str] = []  # Each time that they were given, but for those that are streamed.
        self.stray_keys: list[str] = []
        self.is_streamed = False

    @property
    def filled(self) -> list[str]:
        return [text for text in self.arguments if text[1:-1].strip()]


def doubt_about(envelope: Envelope, arguments: str, schema: Json) -> str | None:
    """Nothing may be left out that the model could have meant as an argument."""
    if any(_PIECE.findall(text) != _PIECE.findall(arguments) for text in envelope.filled):
        return f"the model gave its call of '{envelope.name}' two different sets of arguments"
    is_map = schema.get("additionalProperties") or schema.get("patternProperties")
    if envelope.stray_keys and (is_map or not _listed_keys(schema).isdisjoint(envelope.stray_keys)):
        return f"the model wrote a parameter of '{envelope.name}' outside the call's arguments"
    return None


def _listed_keys(schema: Json) -> set[str]:
    keys: set[str] = set()
    unseen: list[Any] = [schema]
    while unseen:
        value = unseen.pop()
        if isinstance(value, list):
            unseen += value
        elif isinstance(value, dict):
            unseen += value.values()
            keys.update(listed if isinstance(listed := value.get("properties"), dict) else ())
    return keys
