"""A constraint never changes a fact. **Its grammar judges a reply, and forces only a fixed opening.**

After that, each token is the model's own draw or its likeliest, or the reply ends with `ValueRefused`.
"""

import codecs
import re
from collections.abc import Collection
from functools import cached_property

from shoal.model.text.constraints import Constraint
from shoal.model.text.grammar import Allowed, Vocabulary
from shoal.model.text.limits import Fields, ValueRefused
from shoal.model.text.markup import END_THINK
from shoal.model.text.reading import Reading
from shoal.model.text.stray_calls import REACH, ends_in_call
from shoal.model.text.validity import Validity, has_long_steps

__all__ = ["Facts", "ValueRefused"]

_NO_CALL = "what the model wrote is not a call, in its own format, of a tool that it may call"
_NO_TOOLS_ARGUMENTS = "what the model wrote before a call's name suits no tool: it must be valid arguments"
_UNWANTED_CALL = "the model wrote a call, though it may call no tool"
_NO_ANSWER = "the model ended its reply in a thought, with no valid answer"
_NO_TEXT = "the model wrote a special token, or bytes that are no text"
_GAP_TOKENS = 16  # Enough for a closing fence and the white space around it.
_GAP = " \t\r\n`"


class _Tokens(Reading):
    """A reply so far."""

    def __init__(self, constraint: Constraint) -> None:
        super().__init__(constraint.markup, constraint.content is not None)
        self.tokens: list[int] = []
        self.valid_values = 0  # So many of its whole values have passed their last check.
        self._decoder = codecs.getincrementaldecoder("utf-8")(errors="replace")

    def feed_bytes(self, spelling: bytes) -> None:
        self.feed(self._decoder.decode(spelling))


class Facts:
    """Each answer follows from its arguments alone, so whoever takes a reply over gets the same."""

    def __init__(self, vocabulary: Vocabulary, grammar: str, uncalled: Collection[str] = ()) -> None:
        self._vocabulary, self._constraint = vocabulary, Constraint.unpack(grammar)
        self._reading, self._has_long_steps = _Tokens(self._constraint), has_long_steps(grammar)
        tools, content = self._constraint.tools, self._constraint.content
        self._shapes = tools | ({"": content} if content else {})
        self._known_tools = {*tools, *uncalled}

    def is_in_value(self, reply: list[int], drawn: int) -> bool:
        """Whether another token in place of this one would change a number or a string that is under way."""
        reading = self._read(reply)
        cursor, tags = reading.cursor, reading.splitter.parameters
        if cursor.state == "word" or (cursor.state == "string" and cursor.written != '"'):
            return True
        if tags and tags.state == "value" and reading.splitter.held.strip():
            return True
        return bool(self._shapes and re.search(rb"[-0-9]", self._vocabulary.spell(drawn)))

    def opening(self, reply: list[int], token: int, allowed: Allowed) -> int:
        """The next token of an opening that the request demands. This one stays if it keeps to that."""
        constraint, reading = self._constraint, self._read(reply)
        splitter, wanted = reading.splitter, self._vocabulary.spell(token)
        if splitter.is_thinking or splitter.calls or (allowed[token] and not splitter.has_reached_calls):
            return token
        if constraint.content and constraint.tools:
            has_begun = splitter.has_reached_calls or (reading.content + splitter.held).strip()
            return token if has_begun or not self._bracket else self._vocabulary.first_token(self._bracket)
        if not constraint.opening:
            return token
        shown = b"".join(map(self._vocabulary.spell, reply)).rpartition(END_THINK.encode())[2]
        for mark in constraint.markup.openers:
            shown = shown.replace(mark.encode(), constraint.markup.openers[0].encode())
        if not (rest := _rest_after(shown, constraint.opening.encode())):
            return token
        keeps_to_it = _rest_after(wanted, rest) is not None or _rest_after(rest, wanted) is not None
        return token if allowed[token] and keeps_to_it else self._vocabulary.first_token(rest)

    def is_over(self, reply: list[int], refused: int) -> bool:
        """Of a reply that may end here: whether the request has asked for nothing of what follows."""
        constraint, splitter = self._constraint, self._read(reply).splitter
        if splitter.calls:
            return not constraint.is_parallel
        before = b"".join(map(self._vocabulary.spell, reply[-_GAP_TOKENS:])).decode(errors="replace")
        after = self._vocabulary.spell(refused).decode(errors="replace")
        gap = before[len(before.rstrip(_GAP)) :] + after.removesuffix(after.lstrip(_GAP))
        return any(stop in gap for stop in constraint.blank_stops)

    def check(self, reply: list[int], token: int, is_end: bool) -> None:
        """Of a token that the grammar allows. Each value is held to its schema once more when it is whole."""
        if not (self._vocabulary.means_values or self._has_long_steps):
            return
        reading = self._read(reply if is_end else [*reply, token])
        if is_end:
            reading.finish()
            self._reading = _Tokens(self._constraint)
        values = list(zip(reading.names, reading.arguments, strict=True))
        if self._constraint.content and not values:
            values = [("", reading.content)]
        elif self._vocabulary.means_values:
            self._check_words(reading, is_end)
        cursor, is_unnamed = reading.cursor, reading.splitter.unnamed_arguments is not None
        is_whole = is_end or is_unnamed or (cursor.state == "after" and not cursor.container)
        for tool, text in values[reading.valid_values : None if is_whole else -1]:
            if not (shape := self._shapes.get(tool)):
                raise ValueRefused(_NO_CALL)
            Validity(shape, tool, self._vocabulary.means_values).check(text, self._has_long_steps)
            reading.valid_values += 1
        if is_end and self._constraint.opening and not values:
            raise ValueRefused(_NO_ANSWER)

    def refusal_at(self, allowed: Allowed, reply: list[int], token: int) -> ValueRefused:
        """For a token that the grammar refuses."""
        spelling, taken = self._vocabulary.spell(token), self._vocabulary.allowed_bytes(allowed, token)
        reading, self._reading = self._read(reply), _Tokens(self._constraint)
        reading.feed_bytes(spelling[:taken])
        splitter, tools = reading.splitter, list(self._constraint.tools)
        if splitter.is_thinking:
            return ValueRefused(_NO_TEXT if spelling else _NO_ANSWER)
        if not self._shapes:
            return ValueRefused(_UNWANTED_CALL if b">" in spelling else _NO_TEXT)
        if splitter.unnamed_arguments is not None:
            if len(tools) > 1:
                return ValueRefused(_NO_TOOLS_ARGUMENTS)
            tool: str | None = tools[0]
        else:
            tool = reading.names[-1] if reading.names else None if splitter.has_reached_calls else ""
        if tool is None or tool not in self._shapes:
            return ValueRefused(_NO_CALL)
        may_end_number = not taken and self._vocabulary.may_end_number(allowed)
        return _refusal(Fields(self._shapes[tool].schema, tool), reading, spelling[taken:], may_end_number)

    def _check_words(self, reading: Reading, is_end: bool) -> None:
        """No call, and no rest of one, may pass for content."""
        if ends_in_call(reading.content + "\n" * is_end, self._known_tools):
            raise ValueRefused(_NO_CALL if self._constraint.tools else _UNWANTED_CALL)
        dialect = self._constraint.dialect
        after = reading.content[max(reading.content_before_calls, len(reading.content) - REACH) :]
        signs = {'"arguments"', '{"name"', *dialect.marks}.difference(dialect.openers)
        if any(sign in after for sign in signs):
            raise ValueRefused(_NO_CALL)

    @cached_property
    def _bracket(self) -> bytes:
        kinds = Fields(self._shapes[""].schema).kinds()
        return b"{" if "object" in kinds else b"[" if "array" in kinds else b""

    def _read(self, reply: list[int]) -> _Tokens:
        if reply[: len(self._reading.tokens)] != self._reading.tokens:
            self._reading = _Tokens(self._constraint)
        new = reply[len(self._reading.tokens) :]
        self._reading.feed_bytes(b"".join(map(self._vocabulary.spell, new)))
        self._reading.tokens += new
        return self._reading


def _refusal(fields: Fields, reading: Reading, refused: bytes, may_end_number: bool) -> ValueRefused:
    """It names the field in which the reading stands, or the list or object that can't go on so."""
    cursor, tags = reading.cursor, reading.splitter.parameters
    if tags and not tags.is_in_brackets:
        return fields.refusal([] if tags.state in ("tag", "over") else [tags.key or ""])
    if fields.tool and not cursor.container and cursor.state == "after":
        return ValueRefused(_NO_CALL)
    if not cursor.container and cursor.state == "after":
        return fields.refusal([], "a single JSON value, with no other text")
    if reading.is_after_comma and cursor.container:  # Unless a key follows, it is the value's, as in 1,250.
        return fields.refusal(cursor.path[: -1 if cursor.container.is_list or refused[:1] == b'"' else None])
    may_end = cursor.state != "string" and (cursor.state != "word" or may_end_number)
    is_between = may_end and refused[:1] in (b",", b"]", b"}")
    if cursor.state == "after" and cursor.written.startswith('"') and refused and not is_between:
        return fields.refusal(cursor.path, "one value, whose own quotes are escaped")
    is_unwanted = "key" in cursor.state or any(part.maxItems == 0 for part in fields.at(cursor.path[:-1]))
    return fields.refusal(cursor.path[:-1] if is_between or is_unwanted else cursor.path)


def _rest_after(shown: bytes, whole: bytes) -> bytes | None:
    """None unless `whole` begins as `shown` does, but for white space."""
    dense = b"".join(shown.split())
    if not b"".join(whole.split()).startswith(dense):
        return None
    ends = [0, *(found.end() for found in re.finditer(rb"\S", whole))]
    rest, blank = whole[ends[len(dense)] :], shown[len(shown.rstrip()) :]
    return rest.removeprefix(blank) if rest.startswith(blank) else rest.lstrip()
