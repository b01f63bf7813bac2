"""A reply's last tokens may be heading for what its constraint rules out. Then they are taken back.

Between 0 and 1, an 8 may begin 8e-5 or 80. A 0 may begin 0.7 or 007. Where no tool may be called, a `<` may
begin XML or a call. Only later tokens tell, so the model goes on by itself, and nobody sees these tokens
until that is known.

A reply may be taken over after any token, even within a number, and `max_tokens` may keep any that are held.
So what is learned by taking tokens back may steer only the one token that replaces them. Neither that nor
how many tokens are shown may decide whether the model looks ahead at a later one.
"""

import bisect
import itertools
import math
import re
from collections.abc import Sequence
from fractions import Fraction

import regex

from shoal.model.arithmetic import Floats
from shoal.model.text.grammar import Allowed, Vocabulary
from shoal.model.text.options import Options

MOST_TOKENS = 48  # In doubt at once.
MOST_AHEAD = 24  # Characters of a number that has left its grammar.
MOST_WASTED = 64  # Tokens, at one position. Then the model is pushed on with what it has.
MOST_ROUNDED = Fraction(1, 4)  # Half of the coarsest usual step that has decimals.
# How far a token's logit may be below the best, if the model could mean it.
NEAR_EXPONENT, NEAR_TAG = 9.0, 2.5

_BOUND = re.compile(r'(?:inimum|aximum)":')
_NUMBER = re.compile(rb"(?<=[\s:,\[-])[1-9][0-9.]*(?:[eE][+-]?[0-9]*)?\Z")
_WHOLE_NUMBER = re.compile(rb"(?<=[\s:,\[-])[0-9]+\Z")
_DECIMAL = re.compile(rb"(?<=[\s:,\[-])[0-9]+(?:\.[0-9]*)?\Z")
_FRACTION = re.compile(rb"(?<=[\s:,\[-])(0|[1-9][0-9]*)/([0-9]*)\Z")
_SCALED = re.compile(rb"(?<=[\s:,\[-])[1-9][0-9]*\.0[eE]-0*\Z")
_PADDED = re.compile(rb"0[0-9]")
_SCHEME = re.compile(rb'(?<=")[a-zA-Z][a-zA-Z0-9+.-]*\Z')
_NEARLY_ONE_DIGIT = re.compile(rb"[1-9]\.|1[0-9]{2}")  # 5.5 may end as 5, and 100% as 1, but not 15%.
_PERCENTAGE = re.compile(rb"[1-9][0-9](?![0-9])")  # Two digits can be stuck only under a bound below 10.
_DIGITS = b"0123456789"
_EACH_DIGIT = [b"%d" % digit for digit in range(10)]
_IN_NUMBERS = _DIGITS + b".eE+-"

# A `tool` has to be one that the model knows of. As a tag, a name of one word is more likely an answer.
_FIRST_CALL = rb"""(?<=(?:\A|</think>)\s*)(?:
    <[|/ ]?(?P<tag>(?:[a-z]+_)*(?:tool(?:call|[^a-z]) | function(?:call|[_=-]))
        | (?P<tool>\w+[_.-][\w.-]+)[\s/>(])
    | \[?tool_call[>\[\]]
    | (?:<\w+>\s*)? (?:\[\s*)? \{\s*"(?:
        (?:name|function|tool)"\s*:\s*"(?P<tool>[^"]+)"\s*,\s*"(?:arguments|parameters)
        | arguments"\s*:\s*\{.*?"name"\s*:\s*"(?P<tool>[^"]+)
    )"
)"""
# A thought may draft one. A token `calls` names an element, unless JSON follows.
_LATER_CALL = rb"<\|?tool[ _-]?call(?: (?!s) | s[^>/\s] | s>?\s*[\[{] )"


class TakeBack(Exception):
    """The token at this position, and all after it, go. The new one may not begin with `start`."""

    def __init__(self, position: int, start: bytes, wasted: int) -> None:
        self.position, self.start, self.wasted = position, start, wasted
        self.kept = 0  # So many tokens were out of doubt by then, and may have been shown.
        self.wanted = b""  # It should begin with this, if that is allowed,
        self.nearness = math.inf  # and its logit is no further below the best.
        self.whole = b""  # The old number returns unless the new one is this, with decimals,
        self.quotient: Fraction | None = None  # or is rounded from this.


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
        self._tools = {name.encode() for name in options.uncalled}
        self._has_values = bool(options.grammar) and not self._tools
        self._has_bounds = bool(_BOUND.search(options.grammar))
        self._has_uris = '"format":"uri"' in options.grammar
        values = _DECIMAL, _FRACTION, *[_NUMBER] * self._has_bounds, *[_SCHEME] * self._has_uris
        self._open_value = re.compile(b"|".join(each.pattern for each in values))
        calls = _FIRST_CALL if vocabulary.text.can_think else _FIRST_CALL + b"|" + _LATER_CALL
        self._call = _compiled(calls) if self._tools else None
        # No text has this byte, so only a call's beginning matches it, in part.
        self._open_call = _compiled(rb"(?:%s)\xff" % calls) if self._tools else None
        self._ruled_out: dict[int, list[TakeBack]] = {}
        self._wasted: dict[int, int] = {}

    def kept(self, tokens: Sequence[int], length: int) -> int:
        """How many of the first `length` tokens will stay, whatever follows."""
        if length <= self.shown or not (self._has_values or self._tools):
            return length
        return self._kept(self._tail(tokens, length))

    def take_back(self, taken: TakeBack) -> None:
        position, earlier, self.shown = taken.position, self._ruled_out, max(self.shown, taken.kept)
        wasted = taken.wasted + sum(count for at, count in self._wasted.items() if at >= position)
        self._wasted = {at: count for at, count in self._wasted.items() if at < position} | {position: wasted}
        self._ruled_out = {
            at: earlier.get(at, []) + [taken.with_traceback(None)] * (at == position) for at in self._wasted
        }

    def left(self, allowed: Allowed, logits: Floats, tokens: Sequence[int], position: int) -> Allowed:
        """The allowed tokens that have not been tried here. A first digit gives way only to another."""
        if not (tries := self._ruled_out.get(position)):
            return allowed
        starting, last = self._vocabulary.starting, tries[-1]
        left = allowed & ~starting([each.start for each in tries if each.start])
        wanted = left & starting([last.wanted] if last.wanted else [])
        if last.wanted.isdigit():
            wanted &= ~starting([last.wanted + digit for digit in _EACH_DIGIT])
        if not wanted.any() and len(last.wanted) > 1:  # This vocabulary has to spell it.
            wanted = left & starting([last.wanted[:1]])
        if wanted.any() and float(logits.max() - logits[wanted].max()) <= last.nearness:
            return wanted
        if last.start and self._has_bounds and not _NUMBER.search(self._tail(tokens, position).text):
            left &= starting(_EACH_DIGIT)
        return left if left.any() else allowed

    def looks_ahead(self, allowed: Allowed | None, tokens: Sequence[int], position: int, token: int) -> bool:
        """Whether the model may write this outside its grammar, to show a number that will then go."""
        if not self._has_values or (allowed is not None and allowed[token]):
            return False
        tail = self._tail(tokens, position)
        ways = self._follows_fraction, self._follows_padding, self._follows_zeros
        return any(follows(allowed, tail, token) for follows in ways)

    def _follows_fraction(self, allowed: Allowed | None, tail: _Tail, token: int) -> bool:
        """Only its denominator tells how its decimals begin."""
        wish = self._vocabulary.spell(token)
        if allowed is not None:
            number = self._cut_number(allowed, tail, token) or self._stuck_number(allowed, tail)
            if not (number and wish == b"/" and len(number[0]) < MOST_AHEAD):
                return False
            return bool(_FRACTION.search(tail.text + wish)) and tail.end not in self._ruled_out
        if fraction := _FRACTION.search(tail.text):
            if wish.isdigit() and len(fraction[0]) < MOST_AHEAD:
                return True
            quotient = Fraction(int(fraction[1]), int(fraction[2] or 0) or 1)
            whole, rest = divmod(quotient, 1)
            wanted = b"%d" % whole if rest else b""  # 120/60 is more likely a pair than a way to write 2.
            self._begin_anew(wanted, fraction, tail, whole=wanted, quotient=quotient)
            slash = tail.taking_back(fraction.end(1))  # It can't be begun anew, so its first number stays.
            slash.start = b""
            raise slash
        return False

    def _follows_padding(self, allowed: Allowed | None, tail: _Tail, token: int) -> bool:
        """A number whose first token is such as 007, where a vocabulary has those."""
        wish = self._vocabulary.spell(token)
        if allowed is not None:
            number = _WHOLE_NUMBER.search(tail.text + wish)
            return (
                bool(number and number[0] == wish and _PADDED.match(wish)) and tail.end not in self._ruled_out
            )
        if number := _WHOLE_NUMBER.search(tail.text):
            first = tail.taking_back(number.start(), is_whole=True).start
            if _PADDED.match(first):
                if wish.isdigit() and len(number[0]) < MOST_AHEAD:
                    return True
                self._begin_anew(number[0].lstrip(b"0")[: len(first)] or b"0", number, tail)
        return False

    def _follows_zeros(self, allowed: Allowed | None, tail: _Tail, token: int) -> bool:
        """Leading zeros that are a token each."""
        zeros, digits = _WHOLE_NUMBER.search(tail.text), self._vocabulary.spell(token)
        if not zeros or zeros[0].strip(b"0"):
            return False
        if allowed is not None and not self._cut_number(allowed, tail, token):
            return False
        if digits.isdigit() and digits.strip(b"0"):
            self._begin_anew(digits.lstrip(b"0"), zeros, tail)
        elif digits.isdigit() and len(zeros[0]) < MOST_AHEAD:
            # Zeros that the grammar took, as in an exponent, would only be written again.
            return allowed is None or len(zeros[0]) == 1
        if allowed is None and len(zeros[0]) > 1:  # It is a zero, so the first stays.
            second = tail.taking_back(zeros.start() + 1)
            second.start, second.wanted = b"", b"." if digits.startswith(b".") else b""
            raise second
        return False

    def for_push(self, left: Allowed, tokens: Sequence[int], position: int, refused: int) -> Allowed:
        """A number that is out of bounds gets an exponent or goes. It neither gains nor loses a digit."""
        if not self._has_values:
            return left
        tail = self._tail(tokens, position)
        if _SCALED.search(tail.text):  # No exponent that it meant will do, so it was likely a percentage.
            fitting = left & self._vocabulary.beginning_with(b"2")
        elif not (self._has_bounds or self._is_padded(left)):
            return left
        elif self._stuck_number(left, tail):
            fitting = left & self._vocabulary.beginning_with(b"e")
        elif self._cut_number(left, tail, refused) and self._vocabulary.spell(refused)[:1].isdigit():
            fitting = left & self._vocabulary.beginning_with(_DIGITS)
        else:
            return left
        return fitting if fitting.any() else left

    def check_push(
        self, left: Allowed, tokens: Sequence[int], position: int, refused: int, token: int, shortfall: float
    ) -> None:
        """The model is to be pushed to `token`, whose logit is so far below the best."""
        if self._has_values:
            tail, wish = self._tail(tokens, position), self._vocabulary.spell(refused)
            is_near_exponent = self._vocabulary.spell(token).startswith(b"e") and shortfall <= NEAR_EXPONENT
            if self._has_bounds and not is_near_exponent and (number := self._stuck_number(left, tail)):
                self._take_number_back(number, tail, wish)
            elif (number := self._cut_number(left, tail, refused)) and number[0] == b"1" and wish != b"/":
                self._begin_anew(b"0", number, tail, shortfall, whole=b"0")
            elif self._has_uris and wish[:1] in (b'"', b"/") and (host := self._open_scheme(left, tail)):
                self._begin_anew(b"http", host, tail)
            elif not self._is_rounded(tail, refused, token):
                self._undo_fraction(tail)
        elif self._open_call and position in self._ruled_out and shortfall > NEAR_TAG:
            tail = self._tail(tokens, position)  # It has no other tag in mind, so the `<` goes too.
            if (found := self._open_call.search(tail.text, partial=True)) and found[0]:
                self._try(tail.taking_back(found.start()), tail)

    def check_fraction(
        self, allowed: Allowed, tokens: Sequence[int], position: int, wished: int, token: int
    ) -> None:
        """The model is to write `token`, which is the one that it wished for unless it was pushed."""
        if not (self._has_values and self._ruled_out):
            return
        tail = self._tail(tokens, position)
        # Only at its point can an integer be told from a number that will be rounded.
        is_whole = tail.text.endswith(b".") and self._next_bytes(allowed) == b"0"
        is_decimal = self._vocabulary.spell(token)[:1] in (b".", *_EACH_DIGIT)
        if is_whole or not (is_decimal or self._is_rounded(tail, wished, token)):
            self._undo_fraction(tail)

    def check(self, tokens: Sequence[int], position: int, token: int) -> None:
        """The model is to write this token."""
        if not self._call:
            return
        tail = self._tail(tokens, position)
        text = tail.text + self._vocabulary.spell(token)
        for call in self._call.finditer(text, overlapped=True):
            if call.start() < len(tail.text) < call.end() and call["tool"] in (None, *self._tools):
                if call["tag"] and call.start("tag") < len(tail.text):
                    self._try(tail.taking_back(call.start("tag"), is_whole=True), tail)
                self._try(tail.taking_back(call.start()), tail)

    def _next_bytes(self, allowed: Allowed) -> bytes:
        return bytes(sorted(self._vocabulary.first_bytes(allowed)))

    def _is_padded(self, allowed: Allowed) -> bool:
        """Whether zeros would only put off an exponent, as after 20.0 where 0.2 is listed."""
        return self._next_bytes(allowed) == b"0Ee"

    def _is_rounded(self, tail: _Tail, wished: int, token: int) -> bool:
        """Whether a fraction has decimals that its step has no room for, as 0.001 under one of 0.01."""
        number, spell = _DECIMAL.search(tail.text), self._vocabulary.spell
        if not (number and number[0].rstrip(b"0").endswith(b".") and spell(wished)[:1].isdigit()):
            return False
        written = Fraction((number[0] + (spell(token) if spell(token).isdigit() else b"")).decode())
        tries = self._ruled_out.get(tail.position(number.start()), [])
        return all(abs(written - each.quotient) <= MOST_ROUNDED for each in tries if each.quotient)

    def _stuck_number(self, allowed: Allowed, tail: _Tail) -> re.Match[bytes] | None:
        """One that can't end here, and has or may get an exponent."""
        if number := _NUMBER.search(tail.text):
            following = self._vocabulary.first_bytes(allowed)
            if following.issubset(_IN_NUMBERS) and ord("e") in following.union(number[0].lower()):
                return number
        return None

    def _cut_number(self, allowed: Allowed, tail: _Tail, token: int) -> re.Match[bytes] | None:
        """A whole number that may end here, but not go on with this digit or as a fraction."""
        wish = self._vocabulary.spell(token)
        if allowed[token] or tail.end in self._ruled_out or not (wish[:1].isdigit() or wish == b"/"):
            return None
        may_end = ord("\n") in self._vocabulary.first_bytes(allowed)  # So it is not in a string.
        return _WHOLE_NUMBER.search(tail.text) if may_end else None

    def _open_scheme(self, allowed: Allowed, tail: _Tail) -> re.Match[bytes] | None:
        """All of a string so far, if it needs a colon before it may end."""
        following = self._vocabulary.first_bytes(allowed)
        return _SCHEME.search(tail.text) if ord(":") in following and following.isdisjoint(b'"/') else None

    def _begin_anew(
        self,
        wanted: bytes,
        value: re.Match[bytes],
        tail: _Tail,
        nearness: float = math.inf,
        whole: bytes = b"",
        quotient: Fraction | None = None,
    ) -> None:
        """Once. If what is wanted won't do, the model writes the same value again."""
        taken = tail.taking_back(value.start())
        taken.start, taken.wanted, taken.nearness, taken.whole = b"", wanted, nearness, whole
        taken.quotient = quotient
        if taken.position not in self._ruled_out:
            self._try(taken, tail)

    def _undo_fraction(self, tail: _Tail) -> None:
        """A fraction was begun anew, and gets no decimals, as in an integer. The old number returns."""
        if number := _DECIMAL.search(tail.text):
            taken = tail.taking_back(number.start())
            tries = self._ruled_out.get(taken.position, [])
            whole, _, decimals = number[0].partition(b".")
            if len(tries) == 1 and tries[0].whole and not (whole == tries[0].whole and decimals.strip(b"0")):
                taken.start = b""
                self._try(taken, tail)

    def _take_number_back(self, number: re.Match[bytes], tail: _Tail, wish: bytes) -> None:
        offsets = [0, 1] if _NEARLY_ONE_DIGIT.match(number[0]) else [0]
        is_own = tail.position(number.start()) not in self._ruled_out
        for offset in reversed(offsets) if is_own else offsets:
            taken = tail.taking_back(number.start() + offset)
            taken.wanted = b"0" if _PERCENTAGE.match(number[0]) or wish == b"/" else b""
            self._try(taken, tail)

    def _kept(self, tail: _Tail) -> int:
        if self._open_call:
            found = self._open_call.search(tail.text, partial=True)
        else:
            found = self._open_value.search(tail.text)
        return max(tail.position(found.start()), self.shown) if found and found[0] else tail.end

    def _try(self, taken: TakeBack, tail: _Tail) -> None:
        taken.kept = self._kept(tail)
        if taken.position >= taken.kept and self._wasted.get(taken.position, 0) < MOST_WASTED:
            raise taken

    def _tail(self, tokens: Sequence[int], length: int) -> _Tail:
        return _Tail(self._vocabulary, tokens, self._reply_start, length)


def _compiled(pattern: bytes) -> regex.Pattern[bytes]:
    return regex.compile(pattern, regex.VERBOSE | regex.IGNORECASE | regex.DOTALL)
