"""A call's arguments as Qwen3-Coder writes them, each between tags, and as the JSON that they stand for.

    <parameter=path>
    a.txt
    </parameter>

A string has no quotes and no escapes, so only the tool's schema tells "5" from 5. Any other value is JSON,
or one of Python's three words. One line break at each end belongs to the tags.
"""

import copy
import json
import re
from collections.abc import Collection
from typing import Literal

import regex

from shoal.model.text.chat_types import Arguments
from shoal.model.text.cursor import Cursor

FUNCTION, END_FUNCTION = "<function=", "</function>"
PARAMETER, END_PARAMETER = "<parameter=", "</parameter>"
OTHER_KEYS = ">"  # No key can hold this.
PADDED = "padded"  # Among a key's types: white space around a value does not make it a string.
PYTHONS_WORDS = {"True": "true", "False": "false", "None": "null"}

Kinds = dict[str, tuple[str, ...]]  # The JSON types that each key of one tool may have, and `OTHER_KEYS`.

# Where a string would do too, a value has another type only if it reads so, or for the last two begins so.
WORDS = {
    "null": "null|None",
    "boolean": "[tT]rue|[fF]alse",
    "integer": "-?(0|[1-9][0-9]*)",
    "number": r"-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][-+]?[0-9]+)?",
}
_BRACKETS = {"array": r'\[[ \t\r\n]*[-0-9"{tfn\[\]]', "object": r'\{[ \t\r\n]*["}]'}

_NEXT_TAG = re.compile(rf"\s*(?:{PARAMETER}([^>]*)>|{END_FUNCTION})")


def no_string(kinds: Collection[str]) -> str:
    """A pattern for the beginning of a value that has one of these types, and so is not a string."""
    before, after = (r"[ \t\r\n]*",) * 2 if PADDED in kinds else ("", r"\n?")
    words = [rf"({WORDS[kind]}){after}<\/parameter>" for kind in kinds if kind in WORDS]
    return "|".join(
        before + each for each in words + [_BRACKETS[kind] for kind in kinds if kind in _BRACKETS]
    )


def as_parameters(arguments: str) -> str:
    """From JSON. The arguments of a call that was cut short stay as they are."""
    if isinstance(members := Arguments(arguments).parsed(), str):
        return f"{members}\n"
    return "".join(f"{PARAMETER}{key}>\n{_text(value)}\n{END_PARAMETER}\n" for key, value in members.items())


def _text(value: object) -> str:
    return _to_json(value) if isinstance(value, dict | list) else str(value)


def _to_json(value: object) -> str:
    return json.dumps(value, ensure_ascii=False)


class ParameterReader:
    """Turns one call's parameters into JSON as they come. A grammar has seen to it that they are valid."""

    def __init__(self, kinds: Kinds) -> None:
        self.state: Literal["tag", "break", "value", "string", "json", "end tag", "over"] = "tag"
        self.key: str | None = None  # The last.
        self.is_string = False  # The last value.
        self._kinds = kinds
        self._cursor = Cursor()  # In a value that is JSON.

    def __copy__(self) -> "ParameterReader":
        other = ParameterReader(self._kinds)
        vars(other).update(vars(self), _cursor=copy.copy(self._cursor))
        return other

    @property
    def kinds(self) -> tuple[str, ...]:
        """That the last key's value may have."""
        return self._kinds.get(self.key or "", self._kinds[OTHER_KEYS])

    @property
    def is_in_brackets(self) -> bool:
        return self._cursor.container is not None

    def read(self, text: str) -> tuple[str, str]:
        """The JSON that is certain, and the rest of the text, which must come again."""
        made, state = [], None
        while state != self.state:
            state = self.state
            piece, text = self._step(text) if text else ("", "")
            made.append(piece)
        return "".join(made), text

    def _step(self, text: str) -> tuple[str, str]:
        match self.state:
            case "tag":
                return self._tag(text)
            case "break":
                self.state = "value"
                return "", text.removeprefix("\n")
            case "value":
                text = self._begin_value(text)
                return '"' if self.is_string else "", text
            case "string":
                return self._string(text)
            case "json":
                return self._json(text)
            case "end tag" if END_PARAMETER in text:
                self.state = "tag"
                return "", text.partition(END_PARAMETER)[2]
        return "", text

    def _tag(self, text: str) -> tuple[str, str]:
        if not (tag := _NEXT_TAG.match(text)):
            return "", text
        is_first, rest = self.key is None, text[tag.end() :]
        if tag[1] is None:
            self.state = "over"
            return "{}" if is_first else "}", rest
        self.state, self.key, self.is_string, self._cursor = "break", tag[1], False, Cursor()
        return f"{'{' if is_first else ', '}{_to_json(self.key)}: ", rest

    def _begin_value(self, text: str) -> str:
        if "string" in self.kinds:
            other = regex.match(pattern, text, partial=True) if (pattern := no_string(self.kinds)) else None
            if not other:
                self.state, self.is_string = "string", True
            if not other or other.partial:
                return text
        value = text.lstrip()
        if any(word.startswith(value) for word in PYTHONS_WORDS):
            return text
        self.state = "json"
        word = next(filter(value.startswith, PYTHONS_WORDS), "")
        return PYTHONS_WORDS.get(word, "") + value.removeprefix(word)

    def _string(self, text: str) -> tuple[str, str]:
        value, end, rest = text.partition(END_PARAMETER)
        if end:
            self.state = "tag"
            return _to_json(value.removesuffix("\n"))[1:], rest
        before, bracket, after = text.rpartition("<")
        value = (before if bracket and END_PARAMETER.startswith(bracket + after) else text).removesuffix("\n")
        return _to_json(value)[1:-1], text[len(value) :]

    def _json(self, text: str) -> tuple[str, str]:
        cursor = self._cursor
        for at, character in enumerate(text):
            if character in "< \t\r\n" and not (cursor.container or cursor.is_in_quotes):
                self.state = "end tag"
                return text[:at], text[at:]
            cursor.feed(character)
        return text, ""
