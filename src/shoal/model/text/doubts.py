"""Some tokens are told only by those that follow. Nobody sees them until then, and they may be taken back.

Where no tool may be called, a `<` may begin XML or a call. After an object's last number, a comma may lead to
a key that the schema lacks, or go on as in 1,250. A refused quote may begin "30", "true" or "unknown".

A reply may be taken over after any token, and `max_tokens` may keep any that are held.
So what is learned by taking tokens back may steer only the one token that replaces them.
"""

import bisect
import itertools
from collections.abc import Sequence

import regex

from shoal.model.text.constraints import Constraint
from shoal.model.text.grammar import Allowed, Vocabulary
from shoal.model.text.markup import Splitter
from shoal.model.text.options import Options

MOST_TOKENS = 48  # In doubt at once.
MOST_WASTED = 64  # Tokens, in trying other tags after one `<`. Then that goes too.
NEAR_TAG = 2.5  # How far a token's logit may be below the best, if the model could mean it.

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


class TakeBack(Exception):
    """The token at this position, and all after it, go. The new one may not begin with `start`."""

    def __init__(self, position: int, start: bytes, wasted: int) -> None:
        self.position, self.start, self.wasted = position, start, wasted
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
        self._guards_numbers = bool(options.grammar) and vocabulary.means_values
        self._call = self._compiled(_CALL) if self._tools else None
        # No text has this byte, so only a call's beginning matches it, in part.
        self._open_call = self._compiled(rb"(?:%s)\xff" % _CALL) if self._tools else None
        self._ruled_out: dict[int, list[TakeBack]] = {}
        self._wasted: dict[int, int] = {}

    def kept(self, tokens: Sequence[int], length: int) -> int:
        """How many of the first `length` tokens will stay, whatever follows."""
        if length <= self.shown:
            return length
        if self._open_call:
            return self._kept(self._tail(tokens, length))
        if not self._guards_numbers:
            return length
        before, last = (self._vocabulary.spell(tokens[at]) for at in (length - 2, length - 1))
        is_held = last.endswith(b'"') or (last == b"," and before[-1:].isdigit())
        return length - 1 if is_held else length

    def take_back(self, taken: TakeBack) -> None:
        position, earlier, self.shown = taken.position, self._ruled_out, max(self.shown, taken.kept)
        wasted = taken.wasted + sum(count for at, count in self._wasted.items() if at >= position)
        self._wasted = {at: count for at, count in self._wasted.items() if at < position} | {position: wasted}
        self._ruled_out = {
            at: earlier.get(at, []) + [taken.with_traceback(None)] * (at == position) for at in self._wasted
        }

    def has_tried(self, position: int) -> bool:
        return position in self._ruled_out

    def left(self, allowed: Allowed, position: int) -> Allowed:
        """The allowed tokens that have not been tried here."""
        if not (tries := self._ruled_out.get(position)):
            return allowed
        left = allowed & ~self._vocabulary.starting([each.start for each in tries if each.start])
        return left if left.any() else allowed

    def check_push(self, tokens: Sequence[int], position: int, shortfall: float) -> None:
        """The model is to be pushed to a token whose logit is so far below the best."""
        if self._open_call and self.has_tried(position) and shortfall > NEAR_TAG:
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
