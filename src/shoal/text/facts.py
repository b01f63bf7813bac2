"""A constraint never changes a fact. **Its grammar judges a reply, and hides nothing that the model writes.**

Each token is the model's own draw or its likeliest, or the reply ends with `ValueRefused`. Only
`Facts.is_over` makes an exception.
"""

import codecs
import json
import re
from collections.abc import Collection

from msgspec.structs import replace

from shoal.text.constraints import Constraint
from shoal.text.dialect import LISTED
from shoal.text.doubt import doubt_about
from shoal.text.grammar import Allowed, Vocabulary
from shoal.text.limits import Fields, ValueRefused
from shoal.text.markup import END_THINK, Splitter
from shoal.text.options import Options
from shoal.text.reading import Reading
from shoal.text.stray_calls import REACH, ends_in_call, ends_with_list, has_head, has_rest_of_json
from shoal.text.validity import Validity, has_long_steps

__all__ = ["Facts", "ValueRefused"]

_NO_CALL = "what the model wrote is not a call, in its own format, of a tool that it may call"
_NO_TOOLS_ARGUMENTS = "what the model wrote before a call's name suits no tool: it must be valid arguments"
_UNWANTED_CALL = "the model wrote a call, though it may call no tool"
_NO_ANSWER = "the model ended its reply in a thought, with no valid answer"
_NO_REQUIRED_CALL = "the model made no call, though 'tool_choice' requires one"
_ONLY_WORDS = "the model ended its reply with neither a call nor an answer in the response format"
_CALL_ACROSS_THOUGHT = f"the model wrote {END_THINK} within a call that it began in its thought"
_UNCLOSED = "what the model wrote for '{}' is not a call: it left a value unclosed, or opened one twice"
_NO_TEXT = "the model wrote a special token, or bytes that are no text"
_GAP_TOKENS = 16  # Enough for a closing fence and the white space around it.
_CALL_TOKENS = 256  # Enough for the marks between two calls and their white space, byte by byte.
_GAP = " \t\r\n`"


class _Tokens(Reading):
    """A reply so far."""

    def __init__(self, constraint: Constraint) -> None:
        super().__init__(constraint.markup, constraint.content is not None)
        self.tokens: list[int] = []
        self.valid_values = 0  # So many of its whole values have passed their last check.
        self.valid_envelopes = 0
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
        self._own_ends = vocabulary.end_tokens(Options(grammar=grammar))
        self._valid: set[tuple[str, str]] = set()  # It outlasts a rollback, which begins the reading anew.

    def is_in_value(self, reply: list[int], drawn: int) -> bool:
        """Whether another token in place of this one would change a number or a string that is under way."""
        reading = self._read(reply)
        cursor, tags = reading.cursor, reading.splitter.parameters
        if cursor.state == "word" or (cursor.state == "string" and cursor.written != '"'):
            return True
        if tags and tags.state == "value" and reading.splitter.held.strip():
            return True
        return bool(self._shapes and re.search(rb"[-0-9]", self._vocabulary.spell(drawn)))

    def ends_after_words(self, reply: list[int], drawn: int) -> bool:
        """Whether the model is done, and has begun neither the call nor the answer that it owes."""
        return drawn in self._own_ends and self._read(reply).splitter.is_in_preface

    def is_over(self, allowed: Allowed, reply: list[int], refused: int) -> bool:
        """Of a reply that may end here: whether the request has asked for nothing of what follows."""
        constraint, splitter = self._constraint, self._read(reply).splitter
        if splitter.calls:
            return not constraint.is_parallel and self._begins_call(allowed, reply, refused)
        before, after = self._shown(reply[-_GAP_TOKENS:]), self._shown([refused])
        gap = before[len(before.rstrip(_GAP)) :] + after.removesuffix(words := after.lstrip(_GAP))
        # The grammar takes no words here, so a stop string that has some can only be seen to begin.
        rests = [gap[at:] + words for at in range(len(gap) + 1)]
        return any(
            rest.startswith(stop) or (words and stop.startswith(rest))
            for stop in constraint.blank_stops
            for rest in rests
        )

    def check(self, reply: list[int], token: int, is_end: bool) -> None:
        """Of a token that the grammar allows. Each value is held to its schema once more when it is whole."""
        if not (self._vocabulary.means_values or self._has_long_steps):
            return
        reading = self._read(reply if is_end else [*reply, token])
        is_in_thought = reading.splitter.is_thinking
        if is_end:
            reading.finish()
            self._reading = _Tokens(self._constraint)
            self._check_thought(reply, reading)
        values = list(zip(reading.names, reading.arguments, strict=True))
        self._check_preface(reading)
        if self._constraint.content and not (values or reading.splitter.has_reached_calls):
            values = [("", reading.content)]
        elif self._vocabulary.means_values:
            self._check_words(reading, is_end)
        cursor, is_unnamed = reading.cursor, reading.splitter.unnamed_arguments is not None
        is_whole = is_end or is_unnamed or (cursor.state == "after" and not cursor.container)
        for tool, text in values[reading.valid_values : None if is_whole else -1]:
            if not (shape := self._shapes.get(tool)):
                raise ValueRefused(_NO_CALL)
            if (tool, text) not in self._valid:
                validity = Validity(shape, tool, self._vocabulary.means_values)
                validity.check(text, self._has_long_steps, tool in self._constraint.markup.choices)
                self._check_strings(tool, text)
                self._valid.add((tool, text))
            reading.valid_values += 1
        for envelope in reading.splitter.envelopes[reading.valid_envelopes :]:
            tool, text = values[reading.valid_envelopes]
            if doubt := doubt_about(envelope, text, self._shapes[tool].schema):
                raise ValueRefused(doubt)
            reading.valid_envelopes += 1
        if is_end and self._constraint.requires_call and not values:
            raise ValueRefused(_NO_ANSWER if is_in_thought else _NO_REQUIRED_CALL)
        if is_end and self._constraint.content and not values:
            raise ValueRefused(_NO_CALL)

    def refusal_at(self, allowed: Allowed, reply: list[int], token: int) -> ValueRefused:
        """For a token that the grammar refuses."""
        spelling, taken = self._vocabulary.spell(token), self._vocabulary.allowed_bytes(allowed, token)
        reading, self._reading = self._read(reply), _Tokens(self._constraint)
        reading.feed_bytes(spelling[:taken])
        splitter, tools = reading.splitter, list(self._constraint.tools)
        if splitter.is_thinking:
            return ValueRefused(_NO_TEXT if spelling else _NO_ANSWER)
        if (
            token in self._own_ends
            and self._constraint.requires_call
            and not (splitter.calls or splitter.has_reached_calls)
        ):
            return ValueRefused(_NO_REQUIRED_CALL)
        if splitter.is_in_preface:
            return ValueRefused(_ONLY_WORDS if token in self._own_ends else _NO_CALL)
        if not self._shapes:
            return ValueRefused(_UNWANTED_CALL if b">" in spelling else _NO_TEXT)
        if splitter.unnamed_arguments is not None:
            if not (reading.cursor.container or any(self._shapes[each].is_strict for each in tools)):
                return ValueRefused(_NO_CALL)
            if len(tools) > 1:
                return ValueRefused(_NO_TOOLS_ARGUMENTS)
            tool: str | None = tools[0]
        else:
            tool = reading.names[-1] if reading.names else None if splitter.has_reached_calls else ""
        if tool is None or tool not in self._shapes:
            return ValueRefused(_NO_CALL)
        may_end_number = not taken and self._vocabulary.may_end_number(allowed)
        fields = Fields(self._shapes[tool].enforced.schema, tool)
        return _refusal(fields, reading, spelling[taken:], may_end_number)

    def _check_words(self, reading: Reading, is_end: bool) -> None:
        """No call, and no rest of one, may pass for content."""
        content, tools, dialect = reading.content, self._constraint.tools, self._constraint.dialect
        is_stray = ends_in_call(content + "\n" * is_end, self._known_tools)
        if tools:
            is_stray |= has_head(content, dialect.style, tools, max(len(content) - REACH, 0))
        if is_stray or (is_end and dialect == LISTED and ends_with_list(content, tools)):
            raise ValueRefused(_NO_CALL if tools else _UNWANTED_CALL)
        self._check_signs(reading.content[max(reading.content_before_calls, len(reading.content) - REACH) :])

    def _check_signs(self, words: str) -> None:
        dialect = self._constraint.dialect
        has_mark = any(mark in words for mark in dialect.marks if mark not in dialect.openers)
        if has_mark or has_rest_of_json(words, self._known_tools):
            raise ValueRefused(_NO_CALL)

    def _check_strings(self, tool: str, arguments: str) -> None:
        """No argument or call may pass for a part of the value before it."""
        tags = self._constraint.dialect.tags
        if tool and tags and self._vocabulary.means_values:
            members = json.loads(arguments, object_pairs_hook=list, parse_int=len)
            if any(isinstance(value, str) and tags.holds_tag(value) for _, value in members):
                raise ValueRefused(_UNCLOSED.format(tool))

    def _check_preface(self, reading: Reading) -> None:
        """No call may pass for words, or begin in them and pass for the answer."""
        words, answer = reading.preface, reading.content[:REACH]
        self._check_signs(words[-REACH:])
        texts = words + "\n" * (not reading.splitter.is_in_preface), words + answer, answer
        if words and any(ends_in_call(text, self._known_tools) for text in texts):
            raise ValueRefused(_NO_CALL)

    def _check_thought(self, reply: list[int], reading: Reading) -> None:
        """The rest of a call must not pass for content, because its arguments closed the thought."""
        markup = self._constraint.markup
        if markup.thinking == "no":
            return
        thought, closing, _ = self._shown(reply).partition(END_THINK)
        if not closing and self._constraint.tools and self._vocabulary.means_values:
            self._check_open_thought(thought)
        if not closing or (start := max(map(thought.rfind, markup.openers), default=-1)) < 0:
            return
        whole, draft = Splitter(markup), Splitter(replace(markup, thinking="no"))
        whole.feed(thought)
        last = draft.feed(thought[start:])[-1:]
        has_trailed_off = any(kind == "arguments" and not text.startswith("{") for kind, text in last)
        if whole.is_thinking and draft.is_in_arguments and (draft.parameters or not has_trailed_off):
            draft.feed(closing + reading.content[: reading.content_before_calls])
            if not draft.is_in_arguments:
                raise ValueRefused(_CALL_ACROSS_THOUGHT)

    def _check_open_thought(self, reply: str) -> None:
        """A call in a thought that was never closed is meant, so none may pass for thinking."""
        splitter = Splitter(self._constraint.markup)
        parts = splitter.feed(reply) + splitter.finish()
        thought = "".join(text for kind, text in parts if kind == "reasoning")
        dialect, tools = self._constraint.dialect, self._known_tools
        if has_head(thought, dialect.style, tools) or (dialect == LISTED and ends_with_list(thought, tools)):
            raise ValueRefused(_NO_CALL)

    def _begins_call(self, allowed: Allowed, reply: list[int], refused: int) -> bool:
        """Whether a further call is what the grammar refuses."""
        dialect, spelling = self._constraint.dialect, self._vocabulary.spell(refused)
        taken = self._vocabulary.allowed_bytes(allowed, refused)
        dense = b"".join(
            b"".join([*map(self._vocabulary.spell, reply[-_CALL_TOKENS:]), spelling[:taken]]).split()
        )
        before, after = dense.decode(errors="replace"), spelling[taken:].lstrip()
        mark, closed, _ = dialect.before_name.partition(">")
        if closed and before.endswith(mark + closed):
            return True
        if dialect.style != "json" and before.endswith("<"):  # So far, it might have closed a named tag.
            before, after = before[:-1], b"<"
        openers = tuple(filter(None, [*dialect.openers, "".join(dialect.between.split())]))
        starts = b"{", b"[", b"<", dialect.before_name.strip()[:1].encode()
        return before.removesuffix("[").endswith(openers) and after.startswith(starts)

    def _shown(self, tokens: list[int]) -> str:
        return b"".join(map(self._vocabulary.spell, tokens)).decode(errors="replace")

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
