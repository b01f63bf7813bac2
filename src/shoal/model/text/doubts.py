"""Some tokens are told only by those that follow. Nobody sees them until then, and they may be taken back.

Where no tool may be called, a `<` may begin XML or a call. Under a schema, the model may finish its answer
outside its grammar, and the mended answer is then dictated (see `facts`). A short string with limits is held
from an unlucky draw on: if it breaks them, that draw goes.

A reply may be taken over after any token that has a digest. So what is learned by taking tokens back steers
only the one token that replaces them, or else a whole `Dictation`, in which only the last token has a digest.
"""

import bisect
import itertools
from collections.abc import Sequence
from typing import NamedTuple

import regex

from shoal.model.text.constraints import Constraint
from shoal.model.text.facts import SHORT_STRING
from shoal.model.text.grammar import Allowed, Vocabulary
from shoal.model.text.markup import Splitter
from shoal.model.text.options import Options

MOST_TOKENS = 48  # Of what may be a call.
MOST_WASTED = 64  # Tokens, in trying other tags after one `<`. Then that goes too.
NEAR_TAG = 2.5  # How far a token's logit may be below the best, if the model could mean it.

_OPEN_STRING = regex.compile(rb'"(?:[^"\\]|\\.?)*+', regex.DOTALL)
# Between a call's tag and its tool's name: JSON, or only punctuation and keywords.
_TO_NAME = rb"""(?: \W*\{[^<]*?" | \W+ (?:(?:name|function|invoke)\W+)* )"""
# Arguments that come first may be too long to hold, so they stand for the name.
_CALLED = rb"""(?: %s \L<tools>\W | \W*\{ (?:\W*type\W+function\W+)? \s*"arguments" )""" % _TO_NAME
# As a tag, a tool's name of one word is more likely an answer. `<no_tool>` stands in place of a call.
_CALL = rb"""<tool[ _-]?calls? %s | (?<=(?:\A|</think>)\s*)(?:
    <[|/ ]?(?: (?:[a-z]+_)*(?:tool|function(?=call|[_=-]))\w* %s | \L<long_names>[\s/>(] )
    | \[?tool_call(?=[>\[\]]) %s
    | <tool_call>\W*\{\s*"name"\s*:\s*"(?P<any_name>[^"]+)"
    | <(?P<any_name>no_tool)
    | (?:<\w+>\s*)? (?:\[\s*)? \{\s*"(?:
        (?:name|function|tool)"\s*:\s*"\L<tools>"\s*,\s*"(?:arguments|parameters)
        | arguments"\s*:\s*\{.*?"name"\s*:\s*"\L<tools>
    )"
)""" % (_CALLED, _CALLED, _CALLED)


class Dictation(NamedTuple):
    """The rest of a reply, with its end. It is held until the grammar has taken all of it."""

    position: int
    tokens: list[int]
    tools: list[str]  # One for each of the reply's calls.
    digest: bytes  # Of all the logits of the model's own answer.

    @property
    def positions(self) -> range:
        return range(self.position, self.position + len(self.tokens))


class TakeBack(Exception):
    """The token at this position, and all after it, go. The new one may not begin with `start`."""

    def __init__(self, position: int, start: bytes, wasted: int, dictation: Dictation | None = None) -> None:
        self.position, self.start, self.wasted, self.dictation = position, start, wasted, dictation
        self.kept = 0  # So many tokens were out of doubt by then, and may have been shown.


class _Tail:
    """The text of a reply's last tokens."""

    def __init__(self, vocabulary: Vocabulary, tokens: Sequence[int], start: int, end: int) -> None:
        self._first, self.end = max(start, end - MOST_TOKENS), end
        spellings = [b"\n" if self._first == start else b"\0"]  # What stands before them.
        spellings += map(vocabulary.spell, tokens[self._first : end])
        self.text = b"".join(spellings)
        self._ends = list(itertools.accumulate(map(len, spellings)))

    def position(self, offset: int) -> int:
        return self._first + bisect.bisect_right(self._ends, offset) - 1

    def taking_back(self, offset: int, is_whole: bool = False) -> TakeBack:
        """The token that holds this byte. It rules out all that agree with it so far, or wholly."""
        index = bisect.bisect_right(self._ends, offset)
        start = self.text[self._ends[index - 1] : self._ends[index] if is_whole else offset + 1]
        return TakeBack(self.position(offset), start.lstrip(), len(self._ends) - index)


class Doubts:
    """What was taken back follows from the logits alone, so whoever takes a reply over finds it out again."""

    def __init__(self, vocabulary: Vocabulary, options: Options, reply_start: int) -> None:
        self.shown = reply_start  # So many tokens stay, even if going back makes them look doubtful again.
        self._vocabulary, self._reply_start = vocabulary, reply_start
        self._grammar, self._tools = options.grammar, [name.encode() for name in options.uncalled]
        self._call = self._compiled(_CALL) if self._tools else None
        # No text has this byte, so only a call's beginning matches it, in part.
        self._open_call = self._compiled(rb"(?:%s)\xff" % _CALL) if self._tools else None
        self._ruled_out: dict[int, list[TakeBack]] = {}
        self._wasted: dict[int, int] = {}
        # Replies whose last token left the grammar. Some may rest on wrong drafts or lies, and never match.
        self._departures: tuple[list[int], ...] = ()
        # Likewise those whose last token was an unlucky draw in a string, with that string so far.
        self._unlucky: dict[tuple[int, ...], bytes] = {}
        self.dictation: Dictation | None = None

    def kept(self, tokens: Sequence[int], length: int) -> int:
        """How many of the first `length` tokens will stay, whatever follows."""
        if length <= self.shown:
            return length
        if self._open_call:
            return self._kept(self._tail(tokens, length))
        if self.dictation:
            return min(length, self.dictation.position)
        departure = self.departure(tokens, length)
        kept = length if departure is None else departure
        kept = self.first_unlucky(tokens, kept) or kept
        for reply in list(self._unlucky):  # A pick may add or remove one meanwhile.
            if self._reply_start + len(reply) <= kept:
                self._unlucky.pop(reply, None)
        return kept

    def forget_draws(self, reply: list[int]) -> None:
        """What was noted of any draw after this reply may have rested on a lie."""
        for each in list(self._unlucky):
            if list(each[:-1]) == reply:
                self._unlucky.pop(each, None)

    def note_unlucky(self, reply: list[int], string: bytes) -> None:
        self._unlucky[tuple(reply)] = string

    def first_unlucky(self, tokens: Sequence[int], length: int) -> int | None:
        """Its position, if the first `length` tokens end amid a short string that has one."""
        positions = []
        for reply, string in self._unlucky.copy().items():
            end = self._reply_start + len(reply)
            if end <= length and tuple(tokens[self._reply_start : end]) == reply:
                whole = string + self.spell(tokens[end:length])
                if len(whole) <= SHORT_STRING + 1 and _OPEN_STRING.fullmatch(whole):
                    positions.append(end - 1)
        return min(positions, default=None)

    def depart(self, reply: list[int]) -> None:
        self._departures += (reply,)

    def departure(self, tokens: Sequence[int], length: int) -> int | None:
        """The position from which the first `length` tokens are outside the grammar."""
        for reply in self._departures:
            end = self._reply_start + len(reply)
            if end <= length and list(tokens[self._reply_start : end]) == reply:
                return end - 1
        return None

    def spell(self, tokens: Sequence[int]) -> bytes:
        """A token without text, such as the reply's end, reads as a line break."""
        return b"".join(self._vocabulary.spell(token) or b"\n" for token in tokens)

    def take_back(self, taken: TakeBack) -> None:
        self._departures, self.dictation = (), taken.dictation
        position, earlier, self.shown = taken.position, self._ruled_out, max(self.shown, taken.kept)
        wasted = taken.wasted + sum(count for at, count in self._wasted.items() if at >= position)
        self._wasted = {at: count for at, count in self._wasted.items() if at < position} | {position: wasted}
        self._ruled_out = {
            at: earlier.get(at, []) + [taken.with_traceback(None)] * (at == position) for at in self._wasted
        }

    def tries(self, position: int) -> int:
        return len(self._ruled_out.get(position, []))

    def left(self, allowed: Allowed, position: int) -> Allowed:
        """The allowed tokens that have not been tried here."""
        if not (tries := self._ruled_out.get(position)):
            return allowed
        left = allowed & ~self._vocabulary.starting([each.start for each in tries if each.start])
        return left if left.any() else allowed

    def check_push(self, tokens: Sequence[int], position: int, shortfall: float) -> None:
        """The model is to be pushed to a token whose logit is so far below the best."""
        if self._open_call and self.tries(position) and shortfall > NEAR_TAG:
            tail = self._tail(tokens, position)  # It has no other tag in mind, so the `<` goes too.
            if (found := self._open_call.search(tail.text, partial=True)) and found[0]:
                self._try(tail.taking_back(found.start()), tail)

    def check(self, tokens: Sequence[int], position: int, token: int) -> None:
        """The model is to write this token."""
        if not self._call:
            return
        tail = self._tail(tokens, position)
        text = tail.text + (self._vocabulary.spell(token) or b"\n")
        for call in self._call.finditer(text, overlapped=True):
            if call.start() < len(tail.text) < call.end() and not self._is_quoted(call, tokens, position):
                if call[0].startswith(b"<") and call.start() + 1 < len(tail.text):
                    tag = tail.taking_back(call.start() + 1, is_whole=True)
                    if self._wasted.get(tag.position, 0) < MOST_WASTED:
                        self._try(tag, tail)
                self._try(tail.taking_back(call.start()), tail)

    def _is_quoted(self, call: regex.Match[bytes], tokens: Sequence[int], position: int) -> bool:
        """A thought may draft a call. And a name that is no tool's is made up, unless the prompt has it."""
        prompt, reply = (
            b"".join(map(self._vocabulary.spell, part))
            for part in (tokens[: self._reply_start], tokens[self._reply_start : position])
        )
        splitter = Splitter(Constraint.unpack(self._grammar).markup)
        splitter.feed(reply.decode(errors="replace"))
        return splitter.is_thinking or bool(call["any_name"] and call["any_name"] in prompt)

    def _kept(self, tail: _Tail) -> int:
        assert self._open_call
        found = self._open_call.search(tail.text, partial=True)
        return max(tail.position(found.start()), self.shown) if found and found[0] else tail.end

    def _try(self, taken: TakeBack, tail: _Tail) -> None:
        taken.kept = self._kept(tail)
        if taken.position >= taken.kept:
            raise taken

    def _tail(self, tokens: Sequence[int], length: int) -> _Tail:
        return _Tail(self._vocabulary, tokens, self._reply_start, length)

    def _compiled(self, pattern: bytes) -> regex.Pattern[bytes]:
        flags = regex.VERBOSE | regex.IGNORECASE | regex.DOTALL
        long_names = [name for name in self._tools if not name.isalnum()] or [b"\xff"]
        return regex.compile(pattern, flags, tools=self._tools, long_names=long_names)
