"""A call's arguments as some models write them, each between tags, and as the JSON that they stand for.

    <arg_key>path</arg_key><arg_value>a.txt</arg_value>

A string has no quotes and no escapes, so only the tool's schema, or else a tag, tells "5" from 5. Any other
value is JSON, or one of Python's three words.
"""

import copy
import functools
import json
import re
from collections.abc import Collection
from typing import Literal, NamedTuple

import regex

from shoal.text.cursor import Cursor
from shoal.text.earlier_calls import members_of

FUNCTION, END_FUNCTION = "<function=", "</function>"
DSML = "｜DSML｜"  # One token of DeepSeek's.
OTHER_KEYS = ">"  # No key can hold this.
PADDED = "padded"  # Among a key's types: neither white space nor Python's spelling makes a value a string.
UNSETTLED = "unsettled"  # Likewise: it is read as a string, and gets its type once its call is whole.
PYTHONS_WORDS = {"True": "true", "False": "false", "None": "null"}

Kinds = dict[str, tuple[str, ...]]  # The JSON types that each key of one tool may have, and `OTHER_KEYS`.

# Where a string would do too, a value has another type only if it reads so, or for the last two begins so.
_JSON_WORDS = {
    "null": "null",
    "boolean": "true|false",
    "integer": "-?(0|[1-9][0-9]*)",
    "number": r"-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][-+]?[0-9]{1,3})?",  # A hash may have a longer exponent.
}
_WORDS_OF_BOTH = _JSON_WORDS | {"null": "null|None", "boolean": "[tT]rue|[fF]alse"}
_BRACKETS = {"array": r'\[[ \t\r\n]*[-0-9"{tfn\[\]]', "object": r'\{[ \t\r\n]*["}]'}


class Tags(NamedTuple):
    before_key: str
    after_key: tuple[str, ...]  # White space may stand between them.
    end: str  # Of a value.
    closing: str  # Of the call.
    is_pythons: bool = False  # The model is shown True and None, and each value on lines of its own.
    is_typed: bool = False  # After the key comes `true">` for a string, or else `false">`.

    def words(self, kinds: Collection[str]) -> dict[str, str]:
        return _WORDS_OF_BOTH if self.is_pythons or PADDED in kinds else _JSON_WORDS

    @property
    def line_break(self) -> str:
        """One at each end of a value belongs to the tags."""
        return "\n" * self.is_pythons

    @property
    def not_in_keys(self) -> str:
        return "".join({OTHER_KEYS: None, self.after_key[0][0]: None})

    def no_string(self, kinds: Collection[str]) -> str:
        """A pattern for the beginning of a value that has one of these types, and so is not a string."""
        before, after = (r"[ \t\r\n]*",) * 2 if PADDED in kinds else ("", r"\n?" * self.is_pythons)
        end, spellings = after + self.end.replace("/", r"\/"), self.words(kinds)
        words = [f"({spellings[kind]}){end}" for kind in kinds if kind in spellings]
        return "|".join(
            before + each for each in words + [_BRACKETS[kind] for kind in kinds if kind in _BRACKETS]
        )

    def holds_tag(self, value: str) -> bool:
        """Whether an argument opens in this string. Then a closing tag is missing, or another doubled."""
        opening = rf"{self.before_key}[^<{self.not_in_keys}\n]*+" + r"\s*+".join(self.after_key)
        is_doubled = len(self.after_key) > 1 and value.lstrip().startswith(self.after_key[-1])
        return is_doubled or bool(re.search(opening, value))

    def write(self, arguments: str) -> str:
        """From JSON."""
        return "".join(self._member(key, value) for key, value in members_of(arguments).items())

    def _member(self, key: str, value: object) -> str:
        is_raw = isinstance(value, str) or (self.is_pythons and not isinstance(value, dict | list))
        kind = f'{_to_json(isinstance(value, str))}">' if self.is_typed else ""
        text = self.line_break + (str(value) if is_raw else _to_json(value)) + self.line_break
        return f"{self.before_key}{key}{''.join(self.after_key)}{kind}{text}{self.end}\n"


# By the style of calls: Qwen3-Coder's, GLM's, MiniMax's, and DeepSeek V3.2's.
TAGS = {
    "xml": Tags("<parameter=", (">",), "</parameter>", END_FUNCTION, is_pythons=True),
    "keyed": Tags("<arg_key>", ("</arg_key>", "<arg_value>"), "</arg_value>", "</tool_call>"),
    "invoked": Tags('<parameter name="', ('">',), "</parameter>", "</invoke>"),
    "typed": Tags(
        f'<{DSML}parameter name="', ('" string="',), f"</{DSML}parameter>", f"</{DSML}invoke>", is_typed=True
    ),
}


@functools.cache
def _next_tag(tags: Tags) -> re.Pattern[str]:
    after, kind = r"\s*".join(tags.after_key), '(true|false)">' if tags.is_typed else "()"
    return re.compile(rf"\s*(?:{tags.before_key}([^{tags.not_in_keys}]*){after}{kind}|{tags.closing})")


def _to_json(value: object) -> str:
    return json.dumps(value, ensure_ascii=False)


class ParameterReader:
    """Turns one call's parameters into JSON as they come. A grammar has seen to it that they are valid."""

    def __init__(self, tags: Tags, kinds: Kinds) -> None:
        self.state: Literal["tag", "break", "value", "string", "json", "end tag", "over"] = "tag"
        self.key: str | None = None  # The last.
        self.is_string = False  # The last value.
        self._tags, self._kinds = tags, kinds
        self._cursor = Cursor()  # In a value that is JSON.

    def __copy__(self) -> "ParameterReader":
        other = ParameterReader(self._tags, self._kinds)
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
                return "", text.removeprefix(self._tags.line_break)
            case "value":
                text = self._begin_value(text)
                return '"' if self.is_string else "", text
            case "string":
                return self._string(text)
            case "json":
                return self._json(text)
            case "end tag" if self._tags.end in text:
                self.state = "tag"
                return "", text.partition(self._tags.end)[2]
        return "", text

    def _tag(self, text: str) -> tuple[str, str]:
        if not (tag := _next_tag(self._tags).match(text)):
            return "", text
        is_first, rest = self.key is None, text[tag.end() :]
        if tag[1] is None:
            self.state = "over"
            return "{}" if is_first else "}", rest
        self.state, self.key, self.is_string, self._cursor = "break", tag[1], tag[2] == "true", Cursor()
        return f"{'{' if is_first else ', '}{_to_json(self.key)}: ", rest

    def _begin_value(self, text: str) -> str:
        if self.is_string or ("string" in self.kinds and not self._tags.is_typed):
            pattern = "" if self.is_string else self._tags.no_string(self.kinds)
            other = regex.match(pattern, text, partial=True) if pattern else None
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
        tags = self._tags
        value, end, rest = text.partition(tags.end)
        if end:
            self.state = "tag"
            return _to_json(value.removesuffix(tags.line_break))[1:], rest
        before, bracket, after = text.rpartition("<")
        value = before if bracket and tags.end.startswith(bracket + after) else text
        value = value.removesuffix(tags.line_break)
        return _to_json(value)[1:-1], text[len(value) :]

    def _json(self, text: str) -> tuple[str, str]:
        cursor = self._cursor
        for at, character in enumerate(text):
            if character in "< \t\r\n" and not (cursor.container or cursor.is_in_quotes):
                self.state = "end tag"
                return text[:at], text[at:]
            cursor.feed(character)
        return text, ""
