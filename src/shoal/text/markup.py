"""Splits a reply's text, as it comes, into thinking, content and calls of tools."""

import re
from collections.abc import Callable, Iterator, Sequence
from typing import Literal, NamedTuple

import msgspec

from shoal.text.envelope import ARGUMENTS, CLOSING, PLAIN_MEMBER, Envelope
from shoal.text.parameters import DSML, FUNCTION, OTHER_KEYS, TAGS, Kinds, ParameterReader
from shoal.text.schema.rules import Rules
from shoal.text.suiting import REPLY_STEPS
from shoal.text.unions import Choice, settled

THINK, END_THINK = "<think>", "</think>"
CALL_BEGIN, SEPARATOR = "<｜tool▁call▁begin｜>", "<｜tool▁sep｜>"
KIMI_CALL, KIMI_ARGUMENTS = "<|tool_call_begin|>", "<|tool_call_argument_begin|>"

CallStyle = Literal["json", "fenced", "bare", "numbered", "xml", "keyed", "invoked", "typed"]

# The grammar leaves a model no other way to begin a call, but for JSON, which is read as an `Envelope`.
_CALL_HEADS = {
    "json": re.compile(r'\{\s*"name"\s*:\s*"([^"]+)"\s*,\s*"arguments"\s*:(?=[\s{])'),
    "fenced": re.compile(rf"{SEPARATOR}\s*([^\s`]+)\s*```json"),
    "bare": re.compile(rf"{CALL_BEGIN}\s*([^\s<]+)\s*{SEPARATOR}"),
    "numbered": re.compile(rf"functions\.([^\s<]+):[0-9]+\s*{re.escape(KIMI_ARGUMENTS)}"),
    "xml": re.compile(f"{FUNCTION}([^>]+)>"),
    "keyed": re.compile(r"([^\s<]+)(?=\s*<)"),
    **dict.fromkeys(["invoked", "typed"], re.compile(r'name\s*=\s*"([^"]+)"\s*>')),
}
_ENVELOPE = re.compile(r"\{")
_ENVELOPE_OF_6 = re.compile(r'\{(?=\s*"arguments"\s*:\s*\{)')  # Any other call was found by its head.
XML_TAG = re.compile(r"</?\w+>")  # Words may name such an opener.
# After an opener, for the grammar too: what shows that it was only named, and an empty list of calls.
NO_CALL = r"[ \t\r\n]*([^ \t\r\n{\[<]|<\/)"
NO_CALLS = r"[ \t\r\n]*\[[ \t\r\n]*\]"
NO_NAME = "[^0-9A-Za-z_]"  # In the style "keyed", a tool's name follows its opener at once.
_NO_CALL, _NO_CALLS, _NO_NAME = map(re.compile, [NO_CALL, NO_CALLS, NO_NAME])
_NO_CALL_OF_5 = re.compile(r"\s*[^\s{[<]")
_FENCES = ("```json", "```JSON")
_UNDECIDED = re.compile(r"[ \t\r\n]*(<|\[[ \t\r\n]*)?")
# From a call's arguments to the end of its group of calls, in any format.
_END_OF_CALLS = re.compile(
    r"[\s}`]*+(?:(?:<｜tool▁call▁end｜>|<\|tool_call_end\|>)\s*)?"
    r"(?:(?:,\s*)?\]|</tool_call>|<｜tool▁calls▁end｜>|<\|tool_calls_section_end\|>)"
)
_ENDS_OF_CALLS = {
    "invoked": re.compile(r"\s*</minimax:tool_call>"),
    "typed": re.compile(rf"\s*</{DSML}function_calls>"),
}


class Markup(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Which marks in one reply mean something."""

    thinking: Literal["no", "may", "begun"] = "no"  # "begun": the prompt ends with the opening mark.
    openers: tuple[str, ...] = ()  # Any of these begins the calls.
    # Otherwise they can only stand before the content. Some answers of revision 6 say "among words".
    calls_anywhere: bool | Literal["among words"] = False
    style: CallStyle = "json"
    is_mid_thought: bool = False  # The thinking that has begun has words already.
    may_draft_calls: bool = False  # In its thinking. Answers of before revision 2 were split without.
    parameters: dict[str, Kinds] = {}  # By tool, in a style with tags.
    choices: dict[str, list[Choice]] = {}  # Of the tools in which a key's type depends on the other keys.
    schemas: dict[str, str] = {}  # Of those tools, as JSON, unless one is too long to go by.
    keeps_edges: bool = False  # The content's first indentation, and its last "<". Since revision 10.
    drops_cut_mark: bool = False  # The part of `END_THINK` that ends a cut reply. Since revision 5.
    has_preface: bool = False  # Words before a required call or the JSON answer. They count as thinking.
    brackets: str = ""  # Any of these ends the preface, and begins the answer.
    as_of: Literal[5, 6] | None = (
        None  # The earlier revision whose rules apply. Those before 5 had its rules.
    )


NO_MARKUP = Markup()


class TextPart(NamedTuple):
    kind: Literal["reasoning", "content", "call", "arguments"]
    text: str  # Of a call, its function's name.


_State = Callable[["Splitter"], Iterator[TextPart]]  # A bound method would make a reference cycle.


class Splitter:
    """What may turn out to be a mark, or the white space before one, is held back until that is known."""

    def __init__(self, markup: Markup, is_verbatim: bool = False) -> None:
        """If it `is_verbatim`, words after a call have just the white space that the model wrote."""
        self.calls = 0
        self.content_spans: list[range] = []  # Where in the text the content so far stands.
        self.parameters: ParameterReader | None = None  # Of the last call, in a style with tags.
        self.envelopes: list[Envelope] = []  # The closed ones, in the style "json". One for each call.
        self._envelope: Envelope | None = None
        self._fed = 0
        self._markup, self._is_verbatim = markup, is_verbatim
        self._has_thought, self._gap = False, ""
        self._held = ""
        self._early = ""  # Arguments that can't be streamed: their call has no name yet, or has had some.
        self._is_over = self._is_cut = False
        # White space after a mark is dropped.
        self._trims = markup.thinking == "begun" and not markup.is_mid_thought
        self._trims_lines = False  # Only whole lines of it.
        self._choices: list[Choice] = []  # Of the call that is under way.
        self._schema, self._rules = "", Rules(REPLY_STEPS) if markup.choices else None
        self._unsettled = ""  # Its arguments so far, if it has some.
        self._depth, self._in_string, self._escaped = 0, False, False
        first = {
            "no": Splitter._before_content,
            "may": Splitter._before_thinking,
            "begun": Splitter._thinking,
        }
        self._state: _State = first[markup.thinking]

    @property
    def held(self) -> str:
        return self._held

    @property
    def unnamed_arguments(self) -> str | None:
        """So far, if they are being written before their call's name, or once more."""
        if self._state == Splitter._early_arguments:
            return self._early
        envelope = self._envelope
        return (
            envelope.arguments[-1] if envelope and envelope.arguments and not envelope.is_streamed else None
        )

    @property
    def held_arguments(self) -> str | None:
        """So far, if they can't be streamed yet."""
        return self._unsettled or self.unnamed_arguments

    @property
    def is_thinking(self) -> bool:
        return self._state in (Splitter._thinking, Splitter._only_thinking)

    @property
    def is_in_preface(self) -> bool:
        return self._state == Splitter._preface

    @property
    def is_in_arguments(self) -> bool:
        return self._state in (Splitter._arguments, Splitter._parameters, Splitter._early_arguments)

    @property
    def is_at_content(self) -> bool:
        return not (self.is_thinking or self.is_in_preface or self.has_reached_calls)

    @property
    def has_reached_calls(self) -> bool:
        return self._state in (
            Splitter._before_call,
            Splitter._arguments,
            Splitter._parameters,
            Splitter._early_arguments,
            Splitter._members,
        )

    def feed(self, text: str) -> list[TextPart]:
        self._held, self._fed = self._held + text, self._fed + len(text)
        parts: list[TextPart] = []
        state, left = None, 0
        while (state, left) != (self._state, len(self._held)):
            state, left = self._state, len(self._held)
            if self._trims:
                self._held = self._held.lstrip()
                self._trims = not self._held
            if self._trims_lines:
                blank = self._held.removesuffix(self._held.lstrip())
                self._held = self._held[blank.rfind("\n") + 1 :]
                self._trims_lines = not self._held.strip()
                if self._trims_lines:
                    break
            parts += (part for part in state(self) if part.text)
            self._has_thought |= bool(parts) and parts[-1].kind == "reasoning"
        return parts

    def finish(self, is_cut: bool = False) -> list[TextPart]:
        self._is_over, self._is_cut = True, is_cut
        return self.feed("")

    def _before_thinking(self) -> Iterator[TextPart]:
        self._branch([THINK], Splitter._thinking, Splitter._before_content)
        yield from ()

    def _thinking(self) -> Iterator[TextPart]:
        """A thought may name or draft a call. It is one only if the reply ends there."""
        markup = self._markup
        openers = markup.openers if markup.calls_anywhere or markup.may_draft_calls else ()
        is_no_call = END_THINK in self._held or self._is_cut
        if markup.as_of == 5:
            first = _first_of(openers, self._held)
            is_no_call |= not markup.calls_anywhere
            is_no_call |= bool(first and _NO_CALL_OF_5.match(self._held, first[0] + len(first[1])))
        if markup.may_draft_calls and is_no_call:
            self._state = Splitter._only_thinking
            return
        yield TextPart("reasoning", self._text_until([END_THINK, *openers]))

    def _only_thinking(self) -> Iterator[TextPart]:
        yield TextPart("reasoning", self._text_until([END_THINK]))

    def _before_content(self) -> Iterator[TextPart]:
        markup = self._markup
        if markup.has_preface:
            self._state, self._gap = Splitter._preface, "\n\n" * self._has_thought
        elif markup.calls_anywhere and markup.as_of != 5:
            self._state = Splitter._content
        else:
            self._branch(markup.openers, Splitter._before_call, Splitter._content)
        yield from ()

    def _preface(self) -> Iterator[TextPart]:
        if words := self._text_until([*self._markup.openers, *self._markup.brackets]):
            yield TextPart("reasoning", self._after_gap(words))
        if not self.is_in_preface:
            self._gap = ""

    def _content(self) -> Iterator[TextPart]:
        openers = self._markup.openers if self._markup.calls_anywhere or self.calls else ()
        at, text = self._fed - len(self._held), self._text_until(openers)
        if text:
            spans, start = self.content_spans, at
            if spans and (spans[-1].stop == at or self._markup.as_of):
                start = spans.pop().start
            elif spans and not self._is_verbatim:
                self._gap = " "
            spans.append(range(start, at + len(text)))
            yield TextPart("content", self._after_gap(text))

    def _after_gap(self, words: str) -> str:
        """What stood apart stays apart."""
        gap, self._gap = self._gap, ""
        return words if words[0].isspace() else gap + words

    def _before_call(self) -> Iterator[TextPart]:
        ending = _ENDS_OF_CALLS.get(self._markup.style, _END_OF_CALLS)
        if self.calls and self._markup.as_of != 5 and (end := ending.match(self._held)):
            self._end_calls(end.end())
            return
        markup = self._markup
        head = _CALL_HEADS[markup.style].search(self._held)
        opening = (_ENVELOPE_OF_6 if markup.as_of else _ENVELOPE).search(self._held)
        if opening and markup.style == "json" and not (head and head.start() < opening.start()):
            self._held, self._state, self._envelope = (
                self._held[opening.end() :],
                Splitter._members,
                Envelope(),
            )
        elif head:
            yield self._begin_call(head[1], head.end())

    def _end_calls(self, end: int) -> None:
        self._held, self._state = self._held[end:], Splitter._content
        self._trims = not (self.content_spans or self._is_verbatim)

    def _begin_call(self, name: str, start: int) -> TextPart:
        self._held, self._state, self._trims = self._held[start:], Splitter._arguments, True
        if tags := TAGS.get(self._markup.style):
            kinds = self._markup.parameters.get(name, {OTHER_KEYS: ("string",)})
            self._state, self.parameters = Splitter._parameters, ParameterReader(tags, kinds)
            self._choices = self._markup.choices.get(name, [])
            self._schema = self._markup.schemas.get(name, "")
        self.calls += 1
        return TextPart("call", name)

    def _arguments(self) -> Iterator[TextPart]:
        yield TextPart("arguments", self._take_object())

    def _parameters(self) -> Iterator[TextPart]:
        assert self.parameters
        arguments, self._held = self.parameters.read(self._held)
        if self._choices:
            assert self._rules
            arguments, self._unsettled = "", self._unsettled + arguments
            if self.parameters.state == "over":
                tags = TAGS[self._markup.style]
                arguments = settled(self._unsettled, self._choices, tags, self._schema, self._rules)
            elif self._is_over:
                arguments = self._unsettled
            self._unsettled *= not arguments
        if self.parameters.state == "over":
            self._state = Splitter._before_call
            if self._markup.style == "keyed":  # Each call stands alone.
                self._end_calls(0)
        yield TextPart("arguments", arguments)

    def _members(self) -> Iterator[TextPart]:
        envelope = self._envelope
        assert envelope
        if key := ARGUMENTS.match(self._held):
            has_had_some = envelope.filled and self._markup.as_of != 5  # Then a second try counted.
            if envelope.name and not (envelope.is_streamed or has_had_some):
                envelope.is_streamed = True
                yield self._begin_call(envelope.name, key.end())
            elif (value := self._held[key.end() :].lstrip()).startswith("{"):
                self._held, self._state, self._early = value, Splitter._early_arguments, ""
        elif member := PLAIN_MEMBER.match(self._held):
            self._take(member.end())
            if member[1] == '"name"':
                envelope.name = member[2][1:-1]
            else:
                envelope.strays.append((member[1][1:-1], member[2]))
        elif closing := CLOSING.match(self._held):
            self._held, self._state, self._envelope = self._held[closing.end() :], Splitter._before_call, None
            if envelope.name and envelope.arguments and not envelope.is_streamed:
                self._held = (envelope.filled or envelope.arguments)[0] + self._held
                yield self._begin_call(envelope.name, 0)
            self.envelopes += [envelope] * (len(self.envelopes) < self.calls)

    def _early_arguments(self) -> Iterator[TextPart]:
        assert self._envelope
        self._early += self._take_object()
        if self._state == Splitter._members:
            self._envelope.arguments.append(self._early)
        yield from ()

    def _take_object(self) -> str:
        end = next((at + 1 for at, character in enumerate(self._held) if self._closes(character)), None)
        if end:
            self._state = Splitter._members if self._envelope else Splitter._before_call
        return self._take(end or len(self._held))

    def _closes(self, character: str) -> bool:
        """Whether this is the last character of the arguments' object."""
        if self._in_string:
            self._in_string = self._escaped or character != '"'
            self._escaped = not self._escaped and character == "\\"
            return False
        self._in_string = character == '"'
        self._depth += (character == "{") - (character == "}")
        return character == "}" and not self._depth

    def _branch(self, marks: Sequence[str], marked: _State, unmarked: _State) -> None:
        start = self._held.lstrip()
        if mark := next(filter(start.startswith, marks), None):
            self._held, self._state, self._trims = start.removeprefix(mark), marked, True
        elif self._is_over or not any(mark.startswith(start) for mark in marks):
            self._state = unmarked

    def _text_until(self, exits: Sequence[str]) -> str:
        held = self._held
        if found := _first_of(exits, held):
            return self._text_before(*found)
        if self._is_cut and self._markup.drops_cut_mark and END_THINK in exits:
            thought, opening, rest = held.rpartition("<")
            self._held = thought.rstrip() if opening and END_THINK.startswith(opening + rest) else held
        # After a call, white space and the part of a mark that a cut leaves are no content.
        if (self._is_over and not self.calls) or not exits:
            return self._take(len(held))
        is_whole = self._is_over and not self._is_cut and self._markup.keeps_edges
        if is_whole and not (held + ">").endswith(tuple(exits)):  # Else it ended as a second call began.
            return self._take(len(held.rstrip()))
        tails = range(max(len(held) - max(map(len, exits)), 0), len(held) + 1)
        end = next(at for at in tails if any(mark.startswith(held[at:]) for mark in exits))
        return self._take(len(_before_fence(held[:end]) if self.is_in_preface else held[:end].rstrip()))

    def _text_before(self, at: int, mark: str) -> str:
        """An opener is passed only once it is known whether calls follow. Otherwise it is text."""
        held, end, may_be_none = self._held, at + len(mark), self._markup.as_of != 5
        is_keyed = self._markup.style == "keyed"
        if mark == END_THINK:
            self._state = Splitter._before_content
            self._trims, self._trims_lines = not self._markup.keeps_edges, self._markup.keeps_edges
        elif mark in self._markup.brackets:
            self._state = Splitter._content
            return _before_fence(self._take(at))
        elif may_be_none and not is_keyed and (empty := _NO_CALLS.match(held, end)):
            end = empty.end()
            if self.is_thinking and not self._markup.as_of:
                return self._take(end)
        elif (
            may_be_none
            and XML_TAG.fullmatch(mark)
            and ((_NO_NAME if is_keyed else _NO_CALL).match(held, end) or self._ends_with_words(end))
        ):
            return self._take(end)
        elif not self._is_over and (
            _UNDECIDED.fullmatch(held, end) or (self.is_thinking and self._markup.may_draft_calls)
        ):
            return self._take(len(held[:at].rstrip()))
        else:
            self._state, self._trims = Splitter._before_call, True
        self._held = held[end:]
        return held[:at].rstrip()

    def _ends_with_words(self, end: int) -> bool:
        return self._is_over and not (self._is_cut or self.calls or self._held[end:].strip())

    def _take(self, count: int) -> str:
        taken, self._held = self._held[:count], self._held[count:]
        return taken


def _first_of(marks: Sequence[str], text: str) -> tuple[int, str] | None:
    return min(((text.index(mark), mark) for mark in marks if mark in text), default=None)


def _before_fence(words: str) -> str:
    """Less the white space at their end, and the Markdown fence that may be opening there."""
    words = words.rstrip()
    starts = (fence[:length] for length in range(len(_FENCES[0]), -1, -1) for fence in _FENCES)
    return words.removesuffix(next(filter(words.endswith, starts))).rstrip()
