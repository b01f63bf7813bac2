"""A constraint never changes a fact. **Its grammar judges an answer, and never chooses a token of one.**

When the grammar refuses the model's likeliest token, the model finishes its answer by itself. That answer is
the truth. The rest of the reply is built from it by `mending`, and dictated. If it can't be read, or if the
grammar refuses what was built, the reply ends with `ValueRefused`.
"""

import codecs
import re
from collections.abc import Sequence

from shoal.model.text.constraints import Constraint
from shoal.model.text.cursor import Cursor
from shoal.model.text.grammar import Allowed, Vocabulary
from shoal.model.text.limits import Fields, ValueRefused, number_limits
from shoal.model.text.markup import Splitter
from shoal.model.text.mending import Mender, Unmendable, answer_start, no_call, rest_after
from shoal.model.text.steps import Steps

__all__ = ["SHORT_STRING", "Facts", "ValueRefused"]

SHORT_STRING = 100  # Bytes. A longer one is not held, so that it streams.
_PADDING_TOKENS = 128  # So many blank ones in a row might never end.
_SPACING_TOKENS = 4  # A stop string may be among those that the grammar has still allowed.
_LONGEST_MARK = 100  # Characters, with a tool's name. A part of one can't be read, though the whole can.


class _Reading:
    """A reply so far."""

    def __init__(self, constraint: Constraint) -> None:
        self.tokens: list[int] = []
        self.splitter = Splitter(constraint.markup)
        self.content = ""  # Only if a schema holds it.
        self.names: list[str] = []
        self.arguments: list[str] = []  # One for each name.
        self._cursor = Cursor()  # In the last named call's arguments, or else in the content.
        self._unnamed = "", Cursor()
        self._has_json_content = constraint.content is not None
        self._decoder = codecs.getincrementaldecoder("utf-8")(errors="replace")

    @property
    def begun(self) -> bytes:
        """Of a character that is not whole yet."""
        return self._decoder.getstate()[0]

    @property
    def cursor(self) -> Cursor:
        if (text := self.splitter.unnamed_arguments) is None:
            return self._cursor
        fed, cursor = self._unnamed if text.startswith(self._unnamed[0]) else ("", Cursor())
        cursor.feed(text[len(fed) :])
        self._unnamed = text, cursor
        return cursor

    def feed(self, spelling: bytes, is_last: bool = False) -> None:
        parts = self.splitter.feed(self._decoder.decode(spelling))
        for kind, text in parts + (self.splitter.finish() if is_last else []):
            if kind == "call":
                self._cursor = Cursor()
                self.names.append(text)
                self.arguments.append("")
            elif kind == "arguments":
                self._cursor.feed(text)
                self.arguments[-1] += text
            elif kind == "content" and self._has_json_content:
                self.content += text
                self._cursor.feed(text)


class Facts:
    """Each answer follows from its arguments alone, so whoever takes a reply over gets the same."""

    def __init__(self, vocabulary: Vocabulary, constraint: Constraint) -> None:
        self._vocabulary, self._constraint = vocabulary, constraint
        self._reading = _Reading(constraint)
        shapes = constraint.tools | ({"": constraint.content} if constraint.content else {})
        self._fields = {tool: Fields(shape.schema, tool) for tool, shape in shapes.items()}
        self._mender = Mender(constraint, self._fields)
        self._has_limited_strings = bool(re.search('"(?:pattern|format|maxLength|enum)"', constraint.pack()))

    def is_in_answer(self, reply: list[int], token: int) -> bool:
        """Whether this refused token belongs to JSON or to calls, and not to a thought or to free text."""
        splitter, markup = self._read(reply).splitter, self._constraint.markup
        if not self._fields or splitter.is_thinking:
            return bool(self._fields) and token in self._vocabulary.model.manifest.stop_tokens
        text = splitter.held + self._vocabulary.spell(token).decode(errors="replace")
        opens_calls = any(mark in text for mark in markup.openers)
        return not markup.calls_anywhere or splitter.has_reached_calls or opens_calls

    def opening(self, reply: list[int], token: int, allowed: Allowed) -> int:
        """A required call's opening is written for the model. This token stays if it keeps to that."""
        if not (opening := self._constraint.opening.encode()):
            return token
        splitter, spell = self._read(reply).splitter, self._vocabulary.spell
        if splitter.is_thinking or splitter.calls or (allowed[token] and not splitter.has_reached_calls):
            return token
        text = self._text(reply)
        text = text[answer_start(text, self._constraint.markup) :]
        for mark in self._constraint.markup.openers:
            text = text.replace(mark, self._constraint.markup.openers[0])
        shown = text.encode(errors="surrogateescape")
        rest, wanted = rest_after(shown, opening), spell(token)
        if not rest:
            return token
        keeps_to_it = rest_after(wanted, rest) is not None or rest_after(rest, wanted) is not None
        return token if allowed[token] and keeps_to_it else self._vocabulary.tokens_of(rest)[0]

    def refusal_at(
        self, allowed: Allowed, reply: list[int], token: int, tools: Sequence[str]
    ) -> ValueRefused:
        """For a token that the grammar refuses. `tools` has the tool of each call."""
        reading, refused = self._up_to_refused(allowed, reply, token)
        cursor, splitter = reading.cursor, reading.splitter
        number = splitter.calls - (splitter.unnamed_arguments is None)
        if (fields := self._fields.get(tools[max(number, 0)] if tools else "")) is None:
            return no_call()
        if (tags := splitter.parameters) and not tags.is_in_brackets:
            return fields.refusal([] if tags.state in ("tag", "over") else [tags.key or ""])
        if tools and not cursor.container and cursor.state == "after":
            return no_call()
        if (
            refused[:1] in (b"]", b"}")
            and "before" in cursor.state
            and cursor.container
            and cursor.container.commas
        ):
            return fields.refusal(cursor.path[:-1], "a list or an object with no comma at its end")
        is_whole_token = refused == self._vocabulary.spell(token)
        may_end = cursor.state != "word" or (is_whole_token and self._vocabulary.may_end_number(allowed))
        is_between = cursor.state != "string" and may_end and refused[:1] in (b",", b"]", b"}")
        is_unwanted = "key" in cursor.state or any(part.maxItems == 0 for part in fields.at(cursor.path[:-1]))
        return fields.refusal(cursor.path[:-1] if is_between or is_unwanted else cursor.path)

    def is_doomed(self, allowed: Allowed, reply: list[int], token: int) -> bool:
        """No spelling can help if a string's character or end, a digit, or a further item is refused."""
        reading, refused = self._up_to_refused(allowed, reply, token)
        cursor = reading.cursor
        if cursor.state == "string":
            return refused[:1] >= b" " and not cursor.is_escaped
        is_in_list = bool(cursor.container and cursor.container.is_list)
        return (cursor.state == "word" and refused[:1].isdigit()) or (is_in_list and refused[:1] == b",")

    def tools_called(self, reply: list[int]) -> list[str] | None:
        """None while the last call's name is yet to come."""
        reading, tools = self._read(reply), list(self._constraint.tools)
        if reading.splitter.unnamed_arguments is None:
            return reading.names
        return reading.names + tools if len(tools) == 1 else None

    def has_stopped(self, reply: list[int]) -> bool:
        """Whether a stop string has ended the model's own answer."""
        has_stop = any(
            stop in self._text(reply[-len(stop.encode()) - _SPACING_TOKENS :])
            for stop in self._constraint.stops
        )
        return has_stop and self._mender.stop_in(self._text(reply)) is not None

    def check_readable(self, reply: list[int]) -> None:
        """Of an answer that the model is still writing, so that it does not go on in vain."""
        if (
            sum(self._vocabulary.spell(token).isspace() for token in reply[-_PADDING_TOKENS:])
            == _PADDING_TOKENS
        ):
            raise ValueRefused("what the model wrote breaks the schema: it runs on in white space")
        text = self._text(reply)
        try:
            self._mender.mend(text)
        except Unmendable as error:
            if error.at < len(text) - _LONGEST_MARK:
                raise error.refusal from None

    def mended(self, kept: list[int], own: list[int]) -> tuple[list[int], list[str]]:
        """The tokens in place of those that ended the model's own answer, and the tool of each call."""
        try:
            text, tools = self._mender.mend(self._text(kept + own))
        except Unmendable as error:
            raise error.refusal from None
        rest = rest_after(b"".join(map(self._vocabulary.spell, kept)), text.encode(errors="surrogateescape"))
        # If its mending would change what is kept, the grammar says where the model's own text breaks it.
        return own if rest is None else self._vocabulary.tokens_of(rest), tools

    def limited_string(self, reply: list[int]) -> bytes:
        """From its quote on, if the reply ends amid a string that a short one could break the limits of."""
        if not self._has_limited_strings or (reading := self._read(reply)).cursor.state != "string":
            return b""
        called, cursor = self.tools_called(reply), reading.cursor
        tools = self._constraint.tools if called is None else called[-1:] or [""]
        for part in (part for tool in tools for part in self._fields[tool].at(cursor.path)):
            if part.pattern or part.format or part.enum or 0 < (part.maxLength or 0) <= SHORT_STRING:
                return cursor.written.encode() + reading.begun
        return b""

    def check_steps(self, reply: list[int]) -> None:
        """Of a whole reply. Calls in an open thought show only once it has ended."""
        reading = _Reading(self._constraint)
        reading.feed(b"".join(map(self._vocabulary.spell, reply)), is_last=True)
        for tool, text in list(zip(reading.names, reading.arguments, strict=True)) or [("", reading.content)]:
            fields = self._fields.get(tool)
            if fields and (path := Steps(fields.root).first_miss(text)) is not None:
                raise fields.refusal(path, number_limits(fields.at(path)) or "simple enough to check")

    def _up_to_refused(self, allowed: Allowed, reply: list[int], token: int) -> tuple[_Reading, bytes]:
        """The reply before the token's first refused byte, and the token from there."""
        spelling, taken = self._vocabulary.spell(token), self._vocabulary.allowed_bytes(allowed, token)
        reading = _Reading(self._constraint)
        reading.feed(b"".join(map(self._vocabulary.spell, reply)) + spelling[:taken])
        return reading, spelling[taken:]

    def _text(self, reply: list[int]) -> str:
        """A token without text reads as a byte that no valid text has."""
        spellings = (self._vocabulary.spell(token) or b"\xff" for token in reply)
        return b"".join(spellings).decode(errors="surrogateescape")

    def _read(self, reply: list[int]) -> _Reading:
        if reply[: len(self._reading.tokens)] != self._reading.tokens:
            self._reading = _Reading(self._constraint)
        new = reply[len(self._reading.tokens) :]
        self._reading.feed(b"".join(map(self._vocabulary.spell, new)))
        self._reading.tokens += new
        return self._reading
