"""A constraint gives a reply its shape, but never changes a value that the model has begun.

A number's sign, digits and end are the model's, and so are a string's characters and a list's length.
If the grammar refuses one of those, the reply ends with `ValueRefused`. If it refuses anything else, such as
a key, a bracket or the first token of an enum's word, the model is pushed to a token that is allowed.
"""

import codecs
import contextlib
import copy
import json
import re
from decimal import Decimal
from typing import Any

from shoal.model.text.constraints import Constraint
from shoal.model.text.cursor import Cursor, Path
from shoal.model.text.grammar import Allowed, Vocabulary
from shoal.model.text.limits import (
    Fields,
    boolean_limits,
    digit_limits,
    enum_limits,
    key_limits,
    kind_limits,
    list_limits,
    number_limits,
    string_limits,
)
from shoal.model.text.markup import Splitter
from shoal.model.text.parsing.schemas import Keywords
from shoal.model.text.steps import Steps

_NUMBER_START = re.compile("[-0-9.\u2212]")
# A word, an empty string, a bound as in <5, or a part of a character, such as Unicode's minus sign.
_NO_PLAIN_NUMBER = re.compile('[A-Za-z"<>\ufffd]')
_NUMBER_IN_TEXT = re.compile(r"-?[0-9]*\.?[0-9]+(?:[eE][-+]?[0-9]{1,3})?")
_DIGITS = re.compile("[0-9]+")
_QUOTED_MINUS = re.compile(r"[\"'$(]+-")
# Null, None, NaN or a list. One value in its place would be made up.
_NO_SINGLE_VALUE = re.compile(r"(?:n|nil|null|none|nan)\b|\[", re.IGNORECASE)
_BOOLEAN = re.compile(r"(?:t|true|yes|f|false|no)\b", re.IGNORECASE)
# What the model may write after a value that it has ended: punctuation, a comment, a fence, a tag or nothing.
_AFTER_VALUE = re.compile(r"\s*(?:[,}\]`#<]|//|/\*|\n|\Z)")
# Anything else after a quote shows that it belongs to the string, as in href="#top".
_AFTER_STRING = re.compile(r"\s*(?:[,}\]\n]|\Z)|\s+(?:#|//|/\*)")
_LONGEST_NAME = 200


class ValueRefused(Exception):
    """Its message names the field and its limits, and quotes no value."""


class Place:
    """The first character that the grammar refuses of a token, and where in the JSON that would stand."""

    def __init__(
        self,
        fields: Fields,
        tool: str,
        cursor: Cursor,
        wish: str,
        may_end_number: bool,
        is_begun: bool = False,
    ) -> None:
        self._fields, self._tool, self._cursor = fields, tool, cursor
        self._may_end_number = may_end_number
        # Earlier tokens hold a part of this string. An enum's word would then be chosen by its spelling.
        self._is_begun = is_begun
        self.wish = wish  # From that character on. Empty if the model wants to end its reply.

    def refusal(self) -> ValueRefused | None:
        """None if another token here would change no value."""
        path = self._cursor.path
        for depth, parts in enumerate(self._fields.along(path)[:-1]):
            if (limits := enum_limits(parts, (list, dict))) and self._changes_member:
                return _refusal(self._tool, path[:depth], limits)
        if self._cursor.container and (limits := self._limits_of_container()):
            return _refusal(self._tool, path[:-1], limits)
        if limits := self._limits_of_value():
            return _refusal(self._tool, path, limits)
        return None

    def refusal_of_number(self) -> ValueRefused:
        return _refusal(self._tool, self._cursor.path, self._number_limits())

    def check_quoted(self, text: str) -> None:
        """The model wants a quote here, and then this text."""
        parts = self._parts()
        is_number = number_limits(parts) and re.match("[-+$.0-9]", text)
        if not (is_number or (boolean_limits(parts) and _BOOLEAN.match(text))):
            raise _refusal(self._tool, self._cursor.path, kind_limits(parts))

    @property
    def is_before_number(self) -> bool:
        return self._is_before_value and bool(number_limits(self._parts()))

    @property
    def is_in_string(self) -> bool:
        return self._cursor.state == "string"

    @property
    def needs_next_token(self) -> bool:
        """Only that tells "30" or "true" from "unknown", and whether a number goes on as in 1,250."""
        if self.wish == '"':
            return self.is_before_number or (self._is_before_value and bool(boolean_limits(self._parts())))
        return self.wish == "," and self._cursor.state == "word" and self._cursor.written[-1].isdigit()

    @property
    def _is_before_value(self) -> bool:
        cursor = self._cursor
        lacks_colon = cursor.container and not cursor.container.is_list and ":" not in cursor.gap
        return cursor.state == "before" and not lacks_colon

    @property
    def _is_at_joint(self) -> bool:
        """Of an enum's word that is not whole yet, as if the model wants sci-fi for scifi."""
        begun = self._cursor.written[1:]
        return self.wish.startswith(("-", "_", " ")) and not any(
            begun in (part.enum or []) for part in self._parts()
        )

    @property
    def _changes_member(self) -> bool:
        """Of a list or an object that an enum lists whole."""
        cursor = self._cursor
        if self.is_in_string:
            return self._is_begun or any(map(str.isdigit, cursor.written + self.wish))
        is_in_list = bool(cursor.container and cursor.container.is_list)
        return bool(self._limits_of_value()) or (
            (is_in_list or self._is_before_value) and not self.wish.isspace()
        )

    def _limits_of_value(self) -> str:
        cursor, wish = self._cursor, self.wish
        is_number = bool(_NUMBER_START.match(cursor.written))
        goes_on = "\n" not in cursor.gap and not _AFTER_VALUE.match(wish)
        match cursor.state:
            case "before" if self._is_before_value and _NUMBER_START.match(wish):
                return number_limits(self._parts())
            case "before" if self._is_before_value and _NO_SINGLE_VALUE.match(wish):
                parts = self._parts()
                if cursor.container or (wish == "null" and not self._tool):  # Else it may begin prose.
                    return kind_limits(parts)
                return number_limits(parts) or string_limits(parts) or boolean_limits(parts)
            case "before" if self._is_before_value and _NO_PLAIN_NUMBER.match(word := wish.removeprefix('"')):
                parts = self._parts()
                is_other_word = cursor.container and not _BOOLEAN.match(word)
                return number_limits(parts) or (boolean_limits(parts) if is_other_word else "")
            case "string" if self._is_begun and not self._is_at_joint:
                return string_limits(self._parts()) or enum_limits(self._parts(), str)
            case "string" if wish[:1].isdigit() or cursor.written[-1].isdigit():
                return string_limits(self._parts()) or digit_limits(self._parts())
            case "string":
                return string_limits(self._parts())
            case "word" if is_number and not self._may_end_number:
                return self._number_limits()
            case "word" | "after" if is_number and goes_on and not wish.startswith('"'):
                return self._number_limits()
            case "after" if cursor.written.startswith('"') and not _AFTER_STRING.match(cursor.gap + wish):
                is_chosen = any(part.enum for part in self._parts())
                return "" if is_chosen else "a string whose own quotes are escaped"
            case "before key" if is_number and cursor.gap == "," and wish[:1].isdigit():
                return self._number_limits()
        return ""

    def _limits_of_container(self) -> str:
        cursor, container, wish = self._cursor, self._cursor.container, self.wish.lstrip(" \t\r\n")
        assert container
        if cursor.state == "string" or (self.wish and not wish):
            return ""
        parts, closes = self._fields.at(cursor.path[:-1]), wish[:1] in ("", "]", "}")
        is_after = cursor.state in ("word", "after")
        count, adds = container.commas + is_after, wish.startswith(",") if is_after else not closes
        if container.is_list:
            if closes and count and not is_after:
                return list_limits(parts) or "a list with no comma after its last item"
            is_full = any(
                count == part.maxItems or (part.items is False and count == len(part.prefixItems))
                for part in parts
            )
            is_short = any(count < part.minItems for part in parts)
            return list_limits(parts) if (adds and is_full) or (closes and is_short) else ""
        if cursor.state == "key":  # One that the schema does not list is the model's, as a string is.
            listed = (key for part in parts for key in [*part.properties, *part.required])
            is_free = not any(key.startswith(cursor.written[1:]) for key in listed)
            return key_limits(parts) if is_free and self._fields.limits_keys(parts) else ""
        is_full = cursor.state != "before" and any(count == part.maxProperties for part in parts)
        is_short = any(count < part.minProperties for part in parts)
        return key_limits(parts) if (adds and is_full) or (closes and is_short) else ""

    def _number_limits(self) -> str:
        return number_limits(self._parts()) or "a number"

    def _parts(self) -> list[Keywords]:
        return self._fields.at(self._cursor.path)


class _Reading:
    """A reply so far."""

    def __init__(self, constraint: Constraint) -> None:
        self.tokens: list[int] = []
        self.splitter = Splitter(constraint.markup)
        self.cursor = Cursor()  # In the last call's arguments, or else in the content.
        self.content = ""  # Only if a schema holds it.
        self.names: list[str] = []
        self.arguments: list[str] = []  # One for each name.
        self._has_json_content = constraint.content is not None
        self._decode = codecs.getincrementaldecoder("utf-8")(errors="replace").decode

    def feed(self, spelling: bytes, is_last: bool = False) -> None:
        parts = self.splitter.feed(self._decode(spelling))
        for kind, text in parts + (self.splitter.finish() if is_last else []):
            if kind == "call":
                self.cursor = Cursor()
                self.names.append(text)
                self.arguments.append("")
            elif kind == "arguments":
                self.cursor.feed(text)
                self.arguments[-1] += text
            elif kind == "content" and self._has_json_content:
                self.content += text
                self.cursor.feed(text)


class Facts:
    """Each verdict follows from the reply and one token, so whoever takes a reply over comes to the same."""

    def __init__(self, vocabulary: Vocabulary, constraint: Constraint) -> None:
        self._vocabulary, self._constraint = vocabulary, constraint
        self._reading = _Reading(constraint)
        shapes = constraint.tools | ({"": constraint.content} if constraint.content else {})
        self._fields = {tool: Fields(shape.schema) for tool, shape in shapes.items()}

    def place(self, allowed: Allowed, reply: list[int], refused: int) -> Place | None:
        """None outside the JSON that a schema holds, and for a character that only needs its escape."""
        if not (found := self._json_at_end(reply)):
            return None
        fields, tool, cursor = found
        spelling, taken = self._vocabulary.spell(refused), self._vocabulary.allowed_bytes(allowed, refused)
        is_begun = cursor.state == "string" and cursor.written != '"'
        cursor.feed(spelling[:taken].decode(errors="ignore"))
        if cursor.state in ("key", "string") and self._vocabulary.can_escape(allowed, reply, refused):
            return None
        wish = spelling[taken:].decode(errors="replace")
        may_end_number = not taken and self._vocabulary.may_end_number(allowed)
        return Place(fields, tool, cursor, wish, may_end_number, is_begun)

    def for_push(self, place: Place, allowed: Allowed, plain: Allowed) -> Allowed:
        """The choices in place of a refused token. They may begin any number, allowed or not."""
        vocabulary = self._vocabulary
        if place.is_before_number and _QUOTED_MINUS.match(place.wish):
            return vocabulary.number_starts & vocabulary.starting([b"-"])
        if place.is_before_number and (allowed & vocabulary.number_starts).any():
            return plain | vocabulary.number_starts
        if (
            place.is_in_string
            and not place.wish
            and (closing := allowed & vocabulary.beginning_with(b'"')).any()
        ):
            return closing
        return plain

    def check_held(self, reply: list[int], following: int) -> None:
        """The reply's last token was let through since its place `needs_next_token`."""
        held, after = map(self._vocabulary.spell, (reply[-1], following))
        if held != b",":
            self._place_after(reply).check_quoted(after.decode(errors="replace"))
        elif after[:1].isdigit():
            raise self._place_after(reply[:-1]).refusal_of_number()

    def _place_after(self, reply: list[int]) -> Place:
        found = self._json_at_end(reply)
        assert found
        return Place(*found, wish="", may_end_number=True)

    def check_drafts(self, reply: list[int]) -> None:
        """Arguments that came before their tool's name, and did not suit it, were written again."""
        if not self._constraint.tools:
            return
        reading = self._read(reply)
        for number, draft in reading.splitter.drafts.items():
            with contextlib.suppress(RecursionError):
                first, second = (
                    json.loads(text, parse_int=Decimal, parse_float=Decimal)
                    for text in (draft, reading.arguments[number - 1])
                )
                self._compare(reading.names[number - 1], [], first, second)

    def check_steps(self, reply: list[int]) -> None:
        """Of a whole reply. Calls in an open thought show only once it has ended."""
        reading = _Reading(self._constraint)
        reading.feed(b"".join(map(self._vocabulary.spell, reply)), is_last=True)
        for tool, text in list(zip(reading.names, reading.arguments, strict=True)) or [("", reading.content)]:
            fields = self._fields.get(tool)
            if fields and (path := Steps(fields.root).first_miss(text)) is not None:
                raise _refusal(tool, path, number_limits(fields.at(path)) or "simple enough to check")

    def _compare(self, tool: str, path: Path, first: Any, second: Any) -> None:
        if first == second:
            return
        parts, limits = self._fields[tool].at(path), ""
        match first, second:
            case _, list() | dict() if listed := enum_limits(parts, (list, dict)):
                limits = listed
            case dict(), dict():
                for key in filter(second.__contains__, first):
                    self._compare(tool, [*path, key], first[key], second[key])
            case list(), list() if len(first) == len(second):
                for index, pair in enumerate(zip(first, second, strict=True)):
                    self._compare(tool, [*path, index], *pair)
            case list(), list():
                limits = list_limits(parts)
            case list() | None, _:
                limits = kind_limits(parts)
            case Decimal(), Decimal():
                limits = number_limits(parts)
            case str(), Decimal() if second not in _numbers_in(first):
                limits = number_limits(parts)
            case str(), bool() if first.lower() not in (("true", "yes") if second else ("false", "no")):
                limits = boolean_limits(parts)
            case Decimal(), str() if _DIGITS.search(second) and first not in _numbers_in(second):
                limits = kind_limits(parts)
            case str() | Decimal(), str() if _DIGITS.findall(str(first)) not in ([], _DIGITS.findall(second)):
                limits = string_limits(parts) or digit_limits(parts)
            case str(), str():
                limits = string_limits(parts)
        if limits:
            raise _refusal(tool, path, limits)

    def _json_at_end(self, reply: list[int]) -> tuple[Fields, str, Cursor] | None:
        """Its schema, its tool's name if it has one, and a cursor that the caller may move."""
        reading, tools = self._read(reply), list(self._constraint.tools)
        splitter, tool = reading.splitter, reading.names[-1] if reading.names else ""
        if splitter.unnamed_arguments is not None:  # Among several tools, no schema holds them yet.
            fields, tool = (self._fields[tools[0]], tools[0]) if len(tools) == 1 else (Fields({}), "")
            return fields, tool, Cursor(splitter.unnamed_arguments)
        if splitter.is_thinking or (splitter.has_reached_calls and not tool) or tool not in self._fields:
            return None
        return self._fields[tool], tool, copy.copy(reading.cursor)

    def _read(self, reply: list[int]) -> _Reading:
        if reply[: len(self._reading.tokens)] != self._reading.tokens:
            self._reading = _Reading(self._constraint)
        new = reply[len(self._reading.tokens) :]
        self._reading.feed(b"".join(map(self._vocabulary.spell, new)))
        self._reading.tokens += new
        return self._reading


def _numbers_in(text: str) -> list[Decimal]:
    return [Decimal(number) for number in _NUMBER_IN_TEXT.findall(re.sub("[,$]", "", text))]


def _refusal(tool: str, path: Path, limits: str) -> ValueRefused:
    name = "".join(f"[{step}]" if isinstance(step, int) else f".{step}" for step in path).removeprefix(".")
    field = f"'{name[-_LONGEST_NAME:]}'" if path else "the arguments" if tool else "the answer"
    call = f" in its call of '{tool}'" if tool else ""
    return ValueRefused(f"what the model wrote for {field}{call} breaks the schema: it must be {limits}")
