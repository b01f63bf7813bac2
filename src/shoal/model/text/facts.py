"""A constraint gives a reply its shape, but never changes a value that the model has begun.

A number's sign, digits and end are the model's, and so are a string's characters and a list's length.
If the grammar refuses one of those, the reply ends with `ValueRefused`. If it refuses anything else, such as
a key, a bracket or the first token of an enum's word, the model is pushed to a token that is allowed.

Where the refused token does not tell which it is, the model looks ahead: it writes on by itself, and that is
then taken back. A value that it wrote so, or before its call had a name, is `Meant`, and must come again.
"""

import codecs
import copy
import re

from shoal.model.text import lookahead
from shoal.model.text.constraints import Constraint
from shoal.model.text.cursor import Cursor, Path, path_in
from shoal.model.text.grammar import Allowed, Vocabulary
from shoal.model.text.limits import (
    Fields,
    boolean_limits,
    digit_limits,
    enum_limits,
    enum_words,
    is_list,
    is_scalar,
    key_limits,
    kind_limits,
    list_limits,
    number_limits,
    string_limits,
)
from shoal.model.text.markup import Splitter
from shoal.model.text.meant import Meant, Rewrite, Several
from shoal.model.text.parsing.schemas import Keywords
from shoal.model.text.steps import Steps

SHORT_STRING = 100  # Bytes. A longer one is not held, so that it streams.

# What the model may write after a value that it has ended: punctuation, a comment, a fence, a tag or nothing.
_AFTER_VALUE = re.compile(r"\s*(?:[,}\]`#<]|//|/\*|\n|\Z)")
# Anything else after a quote shows that it belongs to the string, as in href="#top".
_AFTER_STRING = re.compile(r"\s*(?:[,}\]\n]|\Z)|\s+(?:#|//|/\*)")
_NO_VALUE = re.compile(r"\s*(?:[,}\]]|\Z)")
_JSON_LIST = re.compile(r"\[\s*(?:[-0-9\"'\[{]|\Z)")
_ESCAPED = "a string whose own quotes are escaped"
_LITERALS = ("true", "false", "null")
_LONGEST_NAME = 200


class ValueRefused(Exception):
    """Its message names the field and its limits, and quotes no value."""


class Place:
    """The first character that the grammar refuses of a token, and where in the JSON that would stand."""

    def __init__(
        self, fields: Fields, start: Cursor, begun: bytes, allowed: bytes, wish: str, may_end_number: bool
    ) -> None:
        """Before the token, the reply had got to `start` and to the `begun` bytes of a character."""
        self._fields, self._start, self._begun = fields, start, begun
        self._cursor = copy.copy(start)
        self._cursor.feed((begun + allowed).decode(errors="ignore"))
        self._may_end_number, self._allowed_bytes = may_end_number, len(allowed)
        self.wish = wish  # From that character on. Empty if the model wants to end its reply.

    def refusal(self) -> ValueRefused | None:
        """None unless it is plain already that another token here would change a value."""
        path = self._cursor.path
        for depth, parts in enumerate(self._fields.along(path)[:-1]):
            if (limits := enum_limits(parts, (list, dict))) and self._changes_member:
                return _refusal(self._fields, path[:depth], limits)
        if self._cursor.container and (limits := self._limits_of_container()):
            return _refusal(self._fields, path[:-1], limits)
        if limits := self._limits_of_value():
            return _refusal(self._fields, path, limits)
        return None

    @property
    def needs_lookahead(self) -> bool:
        if self._begins_value or self._is_in_listed_word:
            return True
        try:
            return bool(self.wish and self._goes_on(self.wish, is_over=False))
        except lookahead.Undecided:
            return True

    def judge(self, ahead: bytes, is_over: bool) -> Rewrite | None:
        """The model wrote this, from the refused token on. Raises `ValueRefused` or `Undecided`."""
        cursor, text = self._cursor, ahead[self._allowed_bytes :].decode(errors="replace")
        is_item, kind = bool(cursor.container and cursor.container.is_list), Meant
        if self._is_in_listed_word:
            text = self._start.written + (self._begun + ahead).decode(errors="replace")
        elif not self._begins_value:
            if refusal := self._goes_on(text, is_over):
                raise refusal
            return None
        text = text.lstrip()
        is_whole_list = not cursor.container and text.startswith("[")
        if is_whole_list and not _JSON_LIST.match(text):  # It began prose or a tag.
            return None
        value = lookahead.value_of(text, is_over, is_item)
        if is_whole_list and not is_scalar(self._parts()):
            if value == []:  # Nothing is lost if the answer begins anew.
                return None
            if value is ... or (len(value) > 1 and not self._fields.may_hold_list()):
                raise refusal_at(self._fields, [])
            kind = Several
        meant = kind(self._fields, cursor.path, value, may_choose=not self._is_in_listed_word)
        return Rewrite(meant, self._start, self._begun)

    @property
    def is_before_value(self) -> bool:
        cursor = self._cursor
        lacks_colon = cursor.container and not cursor.container.is_list and ":" not in cursor.gap
        return cursor.state == "before" and not lacks_colon

    @property
    def is_before_number(self) -> bool:
        return self.is_before_value and bool(number_limits(self._parts()))

    @property
    def is_before_answer(self) -> bool:
        return self.is_before_value and not self._cursor.container

    @property
    def is_in_string(self) -> bool:
        return self._cursor.state == "string"

    @property
    def is_in_quotes(self) -> bool:
        return self._cursor.is_in_quotes

    @property
    def _begins_value(self) -> bool:
        if not self.is_before_value or _NO_VALUE.match(self.wish):
            return False
        if self._cursor.container or self.wish.lstrip().startswith(("[", "null")):
            return True
        is_word = self.is_before_number or boolean_limits(self._parts())
        starts = r'[-\w."<>]' if is_word else '[-0-9"]'  # Anything else may begin prose.
        return is_scalar(self._parts()) and bool(re.match(starts, self.wish.lstrip()))

    @property
    def _is_begun(self) -> bool:
        """Earlier tokens hold a part of this string. An enum's word would then be chosen by its spelling."""
        return self._start.state == "string" and (self._start.written != '"' or bool(self._begun))

    @property
    def _is_in_listed_word(self) -> bool:
        is_same_string = self.is_in_string and self._start.container is self._cursor.container
        return self._is_begun and is_same_string and bool(enum_words(self._parts()))

    def _goes_on(self, text: str, is_over: bool) -> ValueRefused | None:
        """If this text belongs to the last value, which seemed to have ended."""
        cursor = self._cursor
        if cursor.state == "word" and lookahead.continues_number(text, is_over):
            return _refusal(self._fields, cursor.path, self._number_limits())
        if cursor.last_string and lookahead.continues_string(cursor.last_string.after + text, is_over):
            return _refusal(self._fields, path_in(cursor.last_string.container), _ESCAPED)
        return None

    @property
    def _changes_member(self) -> bool:
        """Of a list or an object that an enum lists whole."""
        cursor = self._cursor
        if self.is_in_string:
            return self._is_begun or any(map(str.isdigit, cursor.written + self.wish))
        is_in_list = bool(cursor.container and cursor.container.is_list)
        return bool(self._limits_of_value()) or (
            (is_in_list or self.is_before_value) and not self.wish.isspace()
        )

    def _limits_of_value(self) -> str:
        cursor, wish = self._cursor, self.wish
        is_number = bool(re.match("[-0-9]", cursor.written))
        goes_on = "\n" not in cursor.gap and not _AFTER_VALUE.match(wish)
        another = r"\s*[,{0-9]" if is_number else r"\s*[,{\[]" if is_list(self._parts()) else r"\s*[,{]"
        match cursor.state:
            case "string" if self._is_in_listed_word:
                return "" if wish else enum_limits(self._parts(), str)
            case "string" if re.match(r"[-\u2212.<>\d]", wish) or cursor.written[-1].isdigit():
                return string_limits(self._parts()) or digit_limits(self._parts())
            case "string":
                is_chosen = any(part.enum for part in self._parts())
                return string_limits(self._parts()) or ("" if is_chosen or not wish else "a valid string")
            case "word" if is_number and not self._may_end_number:
                return self._number_limits()
            case "word" | "after" if is_number and goes_on and not wish.startswith('"'):
                return self._number_limits()
            case "word" if not is_number and cursor.written not in _LITERALS:
                return kind_limits(self._parts()) or "valid JSON"
            case "word" | "after" if cursor.written in _LITERALS and goes_on and re.match(r"\s*[\w/|]", wish):
                return kind_limits(self._parts()) or "valid JSON"
            case "after" if cursor.written.startswith('"') and not _AFTER_STRING.match(cursor.gap + wish):
                is_chosen = any(part.enum for part in self._parts())
                return "" if is_chosen else _ESCAPED
            case "after" if not (cursor.container or self._fields.tool) and re.match(another, wish):
                return f"a single value: {kind_limits(self._parts())}".removesuffix(": ")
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
            if re.match(r"[\[{]" if is_after else ",", wish) or (
                "\n" in cursor.gap and is_after and wish[:1].isdigit()
            ):
                return list_limits(parts) or "a list with one comma between its items"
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
        self._unnamed = "", Cursor()
        self._has_json_content = constraint.content is not None
        self._decoder = codecs.getincrementaldecoder("utf-8")(errors="replace")

    @property
    def begun(self) -> bytes:
        """Of a character that is not whole yet."""
        return self._decoder.getstate()[0]

    def unnamed_cursor(self) -> Cursor:
        """In arguments that come before their call's name."""
        text, (fed, cursor) = self.splitter.unnamed_arguments or "", self._unnamed
        if not text.startswith(fed):
            fed, cursor = "", Cursor()
        cursor.feed(text[len(fed) :])
        self._unnamed = text, cursor
        return cursor

    def feed(self, spelling: bytes, is_last: bool = False) -> None:
        parts = self.splitter.feed(self._decoder.decode(spelling))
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
        self._fields = {tool: Fields(shape.schema, tool) for tool, shape in shapes.items()}
        self._has_limited_strings = bool(re.search('"(?:pattern|format|maxLength)"', constraint.pack()))
        self._drafts: dict[tuple[str, str], Meant] = {}  # Only the last, by its tool and its text.

    def place(self, allowed: Allowed, reply: list[int], refused: int) -> Place | None:
        """None outside the JSON that a schema holds, and for a character that only needs its escape."""
        if not (found := self._json_at_end(reply)):
            return None
        spelling, taken = self._vocabulary.spell(refused), self._vocabulary.allowed_bytes(allowed, refused)
        if found[1].state == "before" and spelling[: taken + 1].strip().isalpha() and spelling[taken:]:
            taken = 0  # A word is judged whole, though "nine" begins as "null" does.
        wish = spelling[taken:].decode(errors="replace")
        may_end_number = not taken and self._vocabulary.may_end_number(allowed)
        place = Place(*found, self._reading.begun, spelling[:taken], wish, may_end_number)
        return None if place.is_in_quotes and self._vocabulary.can_escape(allowed, reply, refused) else place

    def second_try(self, reply: list[int]) -> Rewrite | None:
        """If the reply ends amid arguments that had come before their tool's name, and did not suit it."""
        if not self._constraint.tools:
            return None
        reading = self._read(reply)
        draft = reading.splitter.drafts.get(reading.splitter.calls)
        if draft is None or not reading.cursor.container:
            return None
        tool = reading.names[-1]
        if (tool, draft) not in self._drafts:
            self._drafts = {
                (tool, draft): Meant(self._fields[tool], [], lookahead.value_of(draft, True, False))
            }
        return Rewrite(self._drafts[tool, draft], copy.copy(reading.cursor), reading.begun)

    def limited_string(self, reply: list[int]) -> bytes:
        """From its quote on, if the reply ends amid a string that a short one could break the limits of."""
        if not (self._has_limited_strings and (found := self._json_at_end(reply))):
            return b""
        fields, cursor = found
        parts = fields.at(cursor.path) if cursor.state == "string" else []
        if any(part.pattern or part.format or 0 < (part.maxLength or 0) <= SHORT_STRING for part in parts):
            return cursor.written.encode() + self._reading.begun
        return b""

    def for_push(self, place: Place, allowed: Allowed, plain: Allowed) -> Allowed:
        """The choices in place of a refused token. They may begin a number or a list that is not allowed."""
        vocabulary = self._vocabulary
        if place.is_before_answer:
            plain = plain | vocabulary.list_starts
        if place.is_before_number and (allowed & vocabulary.number_starts).any():
            return plain | vocabulary.number_starts
        if (
            place.is_in_string
            and not place.wish
            and (closing := allowed & vocabulary.beginning_with(b'"')).any()
        ):
            return closing
        return plain

    def check_steps(self, reply: list[int]) -> None:
        """Of a whole reply. Calls in an open thought show only once it has ended."""
        reading = _Reading(self._constraint)
        reading.feed(b"".join(map(self._vocabulary.spell, reply)), is_last=True)
        for tool, text in list(zip(reading.names, reading.arguments, strict=True)) or [("", reading.content)]:
            fields = self._fields.get(tool)
            if fields and (path := Steps(fields.root).first_miss(text)) is not None:
                raise _refusal(fields, path, number_limits(fields.at(path)) or "simple enough to check")

    def _json_at_end(self, reply: list[int]) -> tuple[Fields, Cursor] | None:
        """Its schema, and a cursor that the caller may keep."""
        reading, tools = self._read(reply), list(self._constraint.tools)
        splitter, tool = reading.splitter, reading.names[-1] if reading.names else ""
        if splitter.unnamed_arguments is not None:  # Among several tools, no schema holds them yet.
            fields = self._fields[tools[0]] if len(tools) == 1 else Fields({})
            cursor = copy.copy(reading.unnamed_cursor())
        elif splitter.is_thinking or (splitter.has_reached_calls and not tool) or tool not in self._fields:
            return None
        else:
            fields, cursor = self._fields[tool], copy.copy(reading.cursor)
        cursor.pass_over(splitter.held)
        return fields, cursor

    def _read(self, reply: list[int]) -> _Reading:
        if reply[: len(self._reading.tokens)] != self._reading.tokens:
            self._reading = _Reading(self._constraint)
        new = reply[len(self._reading.tokens) :]
        self._reading.feed(b"".join(map(self._vocabulary.spell, new)))
        self._reading.tokens += new
        return self._reading


def refusal_at(fields: Fields, path: Path) -> ValueRefused:
    """For a value that can't be written as the model meant it."""
    levels = fields.along(path)
    for depth, parts in enumerate(levels):
        if listed := enum_limits(parts, (list, dict)):
            return _refusal(fields, path[:depth], listed)
    return _refusal(fields, path, list_limits(levels[-1]) or kind_limits(levels[-1]) or "valid JSON")


def _refusal(fields: Fields, path: Path, limits: str) -> ValueRefused:
    tool = fields.tool
    name = "".join(f"[{step}]" if isinstance(step, int) else f".{step}" for step in path).removeprefix(".")
    field = f"'{name[-_LONGEST_NAME:]}'" if path else "the arguments" if tool else "the answer"
    call = f" in its call of '{tool}'" if tool else ""
    return ValueRefused(f"what the model wrote for {field}{call} breaks the schema: it must be {limits}")
