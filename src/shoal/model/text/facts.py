"""A constraint gives a reply its shape, but never changes a value in silence.

When the grammar refuses the token that the model wants, the model looks ahead: it writes on by itself, to the
end of its answer or for `MOST_TOKENS`. That is taken back, and is what it has `Meant`. From there the reply
is held, and **goes on only once it is shown to have every value of that text**. Whatever can't be read
(`lookahead`) or matched (`meant`) ends the reply with `ValueRefused`.

Only prose around the answer is no value. And within a string or a number there is no need to look ahead:
a refused character must come next as an escape, or not at all.
"""

import codecs
import copy
import re

import regex

from shoal.model.text.constraints import Constraint
from shoal.model.text.cursor import Cursor, Path, path_in
from shoal.model.text.grammar import Allowed, Vocabulary
from shoal.model.text.limits import (
    Fields,
    boolean_limits,
    enum_limits,
    enum_words,
    is_scalar,
    key_limits,
    kind_limits,
    list_limits,
    number_limits,
)
from shoal.model.text.lookahead import (
    ESCAPED,
    Lost,
    Said,
    Undecided,
    continues_string,
    read,
    text_before,
)
from shoal.model.text.markup import Splitter
from shoal.model.text.meant import Meant, Rewrite, without_others
from shoal.model.text.steps import Steps

SHORT_STRING = 100  # Bytes. A longer one is not held, so that it streams.

_DIGIT = r"\d(?!\d*[.)] )"  # Not of a numbered list.
_SIGN = r"[-\u2212+$€£<>.\udc80-\udcff]"  # Or a part of a character.
_VALUE = regex.compile(rf"""{_SIGN}*{_DIGIT}|["'{{]|\[[^A-Z]|(?:true|false|null)\b""")
_SCALAR = regex.compile(rf"{_VALUE.pattern}|(?!```)\W{{0,4}}{_DIGIT}")
_SENTENCE = re.compile(r"""["'](?:[^\s"\[{]+\s+){3}""")
_BARE_STRING = re.compile(r"(?!```|<|#+ |.*:\s)\S+(?: +\S+){0,2} *(?:\n|\Z)")  # More words are prose.
_LATE_ARGUMENT = regex.compile(r'[\s,]*\{?\s*"(?!(?:name|arguments|parameters|type|id)")([^"\n]*)"')
_NEXT_ITEM = re.compile(rb",\s*[^\s\]}]")
_NOTHING = re.compile(r"[\s,\]}]*[/#\[]?")
_ANOTHER_VALUE = re.compile(r"""[\s\]}]*(?:[,{"'0-9]|\[[^A-Z])""")
_PROSE_AFTER_SCALAR = re.compile(r"\s*(?:`|<\D|#\s|//|/\*)|\s*\n(?:\s*\n\s*[^\W\d]|\s*[*A-Z])")
_LONGEST_SPELLING = 40  # Of a value that may be spelled in another way. A part of one shows nothing.
_LONGEST_NAME = 200


class ValueRefused(Exception):
    """Its message names the field and its limits, and quotes no value."""


class Place:
    """Where in the JSON a token was refused."""

    def __init__(
        self, fields: Fields, start: Cursor, is_call: bool, begun: bytes, allowed: bytes, refused: bytes
    ) -> None:
        """Before the token, the reply had got to `start` and to the `begun` bytes of a character."""
        self._fields, self._start, self._begun, self._refused = fields, start, begun, refused
        self._before, self._is_call, self._token = text_before(start), is_call, allowed + refused
        self.cursor = copy.copy(start)  # Before the token's first refused byte.
        self.cursor.feed((begun + allowed).decode(errors="ignore"))
        self.parts = fields.at(self.cursor.path)
        self.may_add = False  # As in `Meant`.

    @property
    def is_after_comma(self) -> bool:
        """A push from here would begin a member that the model had not wanted."""
        return self.cursor.state == "before key" and "," in self.cursor.gap

    def judge(self, ahead: bytes, has_ended: bool, is_cut: bool = False) -> Rewrite | None:
        """The model wrote this, from the refused token on. Raises `ValueRefused` or `Undecided`.

        None if it has begun no answer.
        """
        if self._is_amid_value:
            ahead, has_ended = self._token, False
        text = self._before + (self._begun + ahead).decode(errors="surrogateescape")
        if not self._before and self._is_prose(text.lstrip(), has_ended or is_cut):
            return None
        if _NEXT_ITEM.match(ahead, len(self._token) - len(self._refused)) and self._is_list_full:
            raise refusal_for(self._fields, Lost(self.cursor.path[:-1]))  # It may run on until `max_tokens`.
        try:
            wanted = self._wanted(text, has_ended, is_cut)
        except Lost as lost:
            raise refusal_for(self._fields, lost) from None
        return Rewrite(Meant(self._fields, wanted, self.may_add), self._before, self._begun)

    def _wanted(self, text: str, has_ended: bool, is_cut: bool) -> Said:
        said, rest = read(text, has_ended)
        last = said.last
        if self._is_amid_value:
            if self._refused[0] >= ord(" ") and not self.cursor.is_escaped:
                raise Lost(self.cursor.path)
        elif said.is_whole:
            self._check_rest(said, rest, has_ended or is_cut)
        elif not (has_ended or is_cut):
            raise Undecided
        elif not last.is_whole and len(last.text) < _LONGEST_SPELLING:
            last.kind = ""
        return said

    @property
    def _is_amid_value(self) -> bool:
        if self.cursor.state == "word":
            return self._refused[:1].isdigit()
        return self.cursor.state == "string" and bool(self._refused) and not enum_words(self.parts)

    @property
    def _is_list_full(self) -> bool:
        container, parts = self.cursor.container, self._fields.at(self.cursor.path[:-1])
        count = container.commas + 1 if container and not self.cursor.is_in_quotes else -1
        return any(part.maxItems == count for part in parts)

    def _is_prose(self, text: str, is_over: bool) -> bool:
        found = (_SCALAR if is_scalar(self.parts) else _VALUE).match(text, partial=not is_over)
        if found and found.partial:
            raise Undecided
        if not is_scalar(self.parts):
            return not found or bool(_SENTENCE.match(text))
        is_word = number_limits(self.parts) or boolean_limits(self.parts)
        return not (found or (text[:1].isalnum() if is_word else _BARE_STRING.match(text)))

    def _check_rest(self, said: Said, rest: str, is_over: bool) -> None:
        """What follows the answer may be neither a part of it, nor another."""
        string, is_inside = self._start.last_string, self._start.container
        if string and continues_string(("}" if is_inside else string.after) + rest, is_over):
            raise Lost(path_in(string.container), ESCAPED)
        if self._is_call and (late := _LATE_ARGUMENT.match(rest, partial=not is_over)):
            if late.partial:
                raise Undecided
            if late[1] in self._fields.keys([]).listed:
                raise Lost([], "a single object")
        if self._is_call or (is_over and _NOTHING.fullmatch(rest)):
            return
        if _NOTHING.fullmatch(rest):
            raise Undecided
        if said.kind in ("list", "object"):
            if _ANOTHER_VALUE.match(rest):
                raise Lost([], f"a single value: {kind_limits(self._fields.at([]))}".removesuffix(": "))
        elif not _PROSE_AFTER_SCALAR.match(rest):
            raise Lost([], ESCAPED if said.kind == "string" else "")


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

    def is_in_json(self, reply: list[int]) -> bool:
        return bool(self._fields and self._json_at_end(reply))

    def place(self, allowed: Allowed, reply: list[int], refused: int) -> Place:
        found = self._json_at_end(reply)
        assert found
        spelling, taken = self._vocabulary.spell(refused), self._vocabulary.allowed_bytes(allowed, refused)
        is_call = self._reading.splitter.has_reached_calls
        place = Place(*found, is_call, self._reading.begun, spelling[:taken], spelling[taken:])
        place.may_add = bool(self.second_try(reply)) and not place.is_after_comma  # Its first may have more.
        return place

    def is_in_quotes(self, reply: list[int]) -> bool:
        found = self._json_at_end(reply)
        return bool(found and found[1].is_in_quotes)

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
            fields = self._fields[tool]
            others = {key for name in self._constraint.tools for key in self._fields[name].keys([]).listed}
            try:
                wanted = without_others(read(draft)[0], fields, others)
            except Lost as lost:
                raise refusal_for(fields, lost) from None
            self._drafts = {(tool, draft): Meant(fields, wanted, may_add=True)}
        return Rewrite(self._drafts[tool, draft], reading.arguments[-1], reading.begun)

    def limited_string(self, reply: list[int]) -> bytes:
        """From its quote on, if the reply ends amid a string that a short one could break the limits of."""
        if not (self._has_limited_strings and (found := self._json_at_end(reply))):
            return b""
        fields, cursor = found
        parts = fields.at(cursor.path) if cursor.state == "string" else []
        if any(part.pattern or part.format or 0 < (part.maxLength or 0) <= SHORT_STRING for part in parts):
            return cursor.written.encode() + self._reading.begun
        return b""

    def may_have_pattern(self, reply: list[int]) -> bool:
        """Whether the reply ends amid a string that a tool would hold to one, before any tool is named."""
        if not self._has_limited_strings or len(self._constraint.tools) < 2:
            return False
        if (reading := self._read(reply)).splitter.unnamed_arguments is None:
            return False
        cursor = reading.unnamed_cursor()
        parts = (part for fields in self._fields.values() for part in fields.at(cursor.path))
        return cursor.state == "string" and any(part.pattern for part in parts)

    def for_push(self, place: Place, allowed: Allowed, plain: Allowed) -> Allowed:
        """The choices in place of prose. They may begin a number or a list that is not allowed."""
        vocabulary = self._vocabulary
        has_numbers = number_limits(place.parts) and (allowed & vocabulary.number_starts).any()
        return plain | vocabulary.list_starts | (vocabulary.number_starts if has_numbers else False)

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


def refusal_for(fields: Fields, lost: Lost) -> ValueRefused:
    levels = fields.along(lost.path)
    for depth, parts in enumerate(levels):
        if listed := enum_limits(parts, (list, dict)):
            return _refusal(fields, lost.path[:depth], listed)
    limits = lost.limits or list_limits(levels[-1]) or key_limits(levels[-1]) or kind_limits(levels[-1])
    return _refusal(fields, lost.path, limits or "valid JSON")


def _refusal(fields: Fields, path: Path, limits: str) -> ValueRefused:
    tool = fields.tool
    name = "".join(f"[{step}]" if isinstance(step, int) else f".{step}" for step in path).removeprefix(".")
    field = f"'{name[-_LONGEST_NAME:]}'" if path else "the arguments" if tool else "the answer"
    call = f" in its call of '{tool}'" if tool else ""
    return ValueRefused(f"what the model wrote for {field}{call} breaks the schema: it must be {limits}")
