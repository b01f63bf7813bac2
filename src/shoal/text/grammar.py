"""Which tokens a reply's constraint allows next. Other processes work that out: see `parsing`."""

import re
import threading
import time
from functools import cached_property, partial

import numpy as np
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.model.format import Model
from shoal.text.body import REPLY_REVISION
from shoal.text.dialect import dialect_of
from shoal.text.markup import END_THINK, THINK
from shoal.text.options import Options
from shoal.text.parsing.messages import IDLE_S, Ask, Mask, Tokens
from shoal.text.parsing.pool import Line, Lost, Parsers
from shoal.text.tokenizer import Text

# In a row, with no answer between. Processes may be killed from outside, or find no room to start.
MAX_LOSSES, MAX_FREEZES = 10, 3
FIRST_PAUSE_S = 0.01  # After a loss. It doubles with each.
WORN_MASKS = 64  # A process that is full after so many may have filled up with what it no longer needs.
TIMEOUT_S = 30.0  # For a process that neither answers nor runs into its limits.

Allowed = NDArray[np.bool_]

_TAIL_TOKENS = 8
_BLANK_TOKENS = 3  # In a row: a line break, indentation and a space. More would be padding.
_FIRST_KEY = re.compile(r'\{\s*"\Z')
_OPEN_ESCAPE = re.compile(r"(?<!\\)(?:\\\\)*\\\Z")
_UP_TO_UNESCAPED = re.compile(rb'((?:[^"\\\n\r\t]|\\["\\/bfnrtu])*)([\n\r\t]|\\(?=[^"\\/bfnrtu]))([^"\\]*)')
_ESCAPED = {b"\n": rb"\n", b"\r": rb"\r", b"\t": rb"\t", b"\\": rb"\\"}


class GrammarFailed(Exception):
    def __init__(self, cause: str = "") -> None:
        super().__init__("the schema is too intricate for its parser, so the reply cannot go on")
        self.cause = cause


class ParsersLost(Exception):
    def __init__(self) -> None:
        super().__init__("the processes that follow schemas keep being lost, or cannot be started")


class Vocabulary:
    """A version's tokens. The tokenizer is read at once, since its file may be damaged later."""

    def __init__(self, model: Model) -> None:
        self.model, self.text = model, Text(model)
        self.marks = (THINK, END_THINK, *dialect_of(self.text.chat_template).marks)
        self.spell = self.text.speller(self.marks)
        # A toy never stops by itself, so any special token stands in.
        self._grammar_ends = self.text.stop_tokens or sorted(self.text.special.values())[:1]
        size = model.manifest.architecture.vocab
        self.parsers = Parsers(partial(_tokens, self.text, self.marks, size, self._grammar_ends))

    @property
    def means_values(self) -> bool:
        """A toy's are noise, and it never ends one, so they may be pushed."""
        return bool(self.model.manifest.stop_tokens)

    def end_tokens(self, options: Options) -> list[int]:
        if options.ignore_eos:
            return []
        return [*self._grammar_ends, *options.stop_tokens] if options.grammar else self.text.stop_tokens

    def check(self, grammar: str) -> None:
        """May take seconds."""
        if not self._grammar_ends:
            raise BadInput("this model has no token that could end a constrained reply")
        try:
            Follower(self, Options(grammar=grammar)).allowed_after([])
        except GrammarFailed as failure:
            raise BadInput(f"the schema is not supported: {failure.cause}") from None

    def plainest(self, allowed: Allowed, reply: list[int], refused: int) -> Allowed:
        """For a toy, which is pushed: not on with a value that it had ended, nor to another character."""
        starts, wanted = self._first_bytes, self.text.spell(refused)
        tail, escapes = self.text.show(reply[-_TAIL_TOKENS:]), starts == ord("\\")
        if tail[-1:].isdigit() and self.may_end_number(allowed):
            plain = ~self.beginning_with(b"0123456789.eE")
        elif _FIRST_KEY.search(tail) and not allowed[escapes].any():  # A call's own keys have no escapes.
            plain = starts != ord("a")  # Its name comes before its arguments.
        elif allowed[escapes].any() and (escaping := allowed & self._escaping(tail, wanted)).any():
            plain = escaping
        elif (closing := allowed & self._keeping_to_quote(wanted)).any():
            plain = closing
        else:
            plain = ~escapes
        # White space is the only way to a digit in some vocabularies, and to a bracket for some models.
        if len(reply) >= _BLANK_TOKENS and self._blanks[reply[-_BLANK_TOKENS:]].all():
            plain = plain & ~self._blanks
        plain = plain & allowed
        return plain if plain.any() else allowed

    def beginning_with(self, first_bytes: bytes) -> Allowed:
        return np.isin(self._first_bytes, list(first_bytes))

    def may_end_number(self, allowed: Allowed) -> bool:
        return bool(allowed[self._first_bytes == ord("\n")].any())

    def allowed_bytes(self, allowed: Allowed, refused: int) -> int:
        """How many of this token's first bytes some allowed token begins with too."""
        if not (wanted := self.spell(refused)):
            return 0
        alike = np.flatnonzero(allowed & (self._first_bytes == wanted[0])).tolist()
        count = 0
        for spelling in map(self.spell, alike):
            while count < len(wanted) and spelling.startswith(wanted[: count + 1]):
                count += 1
        return count

    def _escaping(self, tail: str, wanted: bytes) -> Allowed:
        """In a string: the longest token that begins to spell a raw line break, tab or backslash as JSON."""
        written = b"\\" if _OPEN_ESCAPE.search(tail) else b""
        longest = np.zeros(len(self._first_bytes), np.bool_)
        if raw := _UP_TO_UNESCAPED.match(written + wanted):
            right = (raw[1] + _ESCAPED[raw[2]] + raw[3]).removeprefix(written)
            alike = np.flatnonzero(self._first_bytes == right[0]).tolist()
            starts = [token for token in alike if right.startswith(self.text.spell(token))]
            longest[sorted(starts, key=lambda token: len(self.text.spell(token)))[-1:]] = True
        return longest

    def _keeping_to_quote(self, wanted: bytes) -> Allowed:
        """The tokens that agree with this one up to its first quote, if it has one."""
        head, quote, _ = wanted.partition(b'"')
        kept = np.zeros(len(self._first_bytes), np.bool_)
        kept[self._by_head.get(head, []) if quote else []] = True
        return kept

    @cached_property
    def _first_bytes(self) -> NDArray[np.uint8]:
        tokens = range(self.model.manifest.architecture.vocab)
        return np.array([(self.text.spell(token) or b"\0")[0] for token in tokens], np.uint8)

    @cached_property
    def _blanks(self) -> Allowed:
        return np.array([self.text.spell(token).isspace() for token in range(len(self._first_bytes))])

    @cached_property
    def _by_head(self) -> dict[bytes, list[int]]:
        """The tokens that hold a quote, by what comes before it."""
        found: dict[bytes, list[int]] = {}
        for token in range(len(self._first_bytes)):
            head, quote, _ = self.text.spell(token).partition(b'"')
            if quote:
                found.setdefault(head, []).append(token)
        return found


def _tokens(text: Text, marks: tuple[str, ...], size: int, ends: list[int]) -> Tokens:
    return Tokens(list(map(text.speller(marks), range(size))), ends, REPLY_REVISION)


class Follower:
    """Follows a reply through its grammar, backwards too."""

    def __init__(self, vocabulary: Vocabulary, options: Options) -> None:
        self._parsers, self._grammar = vocabulary.parsers, options.grammar
        self._ends = vocabulary.end_tokens(options)
        self._size = vocabulary.model.manifest.architecture.vocab
        self._lock = threading.Lock()
        self._line: Line | None = None
        self._losses = self._freezes = 0
        self._given = 0  # Masks, by this line.
        self._again_s = 0.0  # When to ask again, if the line was lost.
        # The last question: the masks after each beginning of this reply, from a length of `_first` on.
        self._reply: list[int] = []
        self._first = 1
        self._asked_s = 0.0
        self._masks: list[Mask | None] = []  # None if nobody could be asked.

    def is_ready(self, reply: list[int], first: int) -> bool:
        """Whether it knows what may follow each beginning of `reply`, from this length on. It never waits."""
        if not self._lock.acquire(blocking=False):
            return False
        try:
            return self._advance(reply, first)
        finally:
            self._lock.release()

    def allowed_after(self, reply: list[int]) -> Allowed | None:
        """None if the reply has left the grammar, as a wrong draft can."""
        if not set(self._ends).isdisjoint(reply):
            return None
        with self._lock:
            while not self._advance(reply, len(reply)):
                if self._line:
                    self._line.wait(TIMEOUT_S)
                else:
                    time.sleep(FIRST_PAUSE_S)
            mask = self._masks[len(reply) - self._first]
        if mask is None:
            raise ParsersLost
        if mask.failure:
            raise GrammarFailed(mask.failure)
        if not mask.bits:
            return None
        packed = np.frombuffer(mask.bits, np.uint8)
        allowed = np.unpackbits(packed, count=self._size, bitorder="little").view(np.bool_)
        allowed[self._ends] = allowed[self._ends[:1]]
        return allowed

    @property
    def _missing(self) -> int:
        return len(self._reply) + 1 - self._first - len(self._masks)

    def _advance(self, reply: list[int], first: int) -> bool:
        if self._missing:
            self._listen()
        if not self._missing and not (first >= self._first and reply == self._reply[: len(reply)]):
            self._ask(reply, first)
            self._listen()
        return not self._missing

    def _ask(self, reply: list[int], first: int) -> None:
        kept = min(first, len(self._reply))
        if self._line is None or time.monotonic() - self._asked_s > IDLE_S / 2:
            self._line, kept, self._given = self._parsers.open(self._grammar), 0, 0
        elif reply[:kept] != self._reply[:kept]:
            kept = next(at for at in range(kept) if reply[at] != self._reply[at])
        self._reply, self._first, self._masks, self._asked_s = reply.copy(), first, [], time.monotonic()
        self._line.ask(Ask(kept, reply[kept:], self._missing))

    def _listen(self) -> None:
        if not self._line:
            if time.monotonic() < self._again_s:
                return
            self._ask(self._reply, self._first)
        assert self._line
        try:
            for mask in self._line.masks():
                self._take(mask)
                if not (self._missing and self._line):
                    return
            if time.monotonic() - self._asked_s < TIMEOUT_S:
                return
            if self._parsers.are_computing():  # On a crowded core, to begin again would never end.
                self._asked_s = time.monotonic()
                return
            self._parsers.start_over()
            self._freezes += 1
        except Lost:
            pass
        self._line, self._again_s = None, time.monotonic() + FIRST_PAUSE_S * 2**self._losses
        self._losses += 1
        if self._losses >= MAX_LOSSES or self._freezes >= MAX_FREEZES:
            self._give_up(None)

    def _take(self, mask: Mask) -> None:
        self._losses = self._freezes = 0
        if not mask.failure:
            self._masks.append(mask)
            self._given += 1
        elif mask.is_full and self._given >= WORN_MASKS:
            self._line = None
        else:
            self._give_up(mask)

    def _give_up(self, failure: Mask | None) -> None:
        """Only on this question, which may rest on a wrong draft or on a lie."""
        self._line, self._losses, self._freezes = None, 0, 0
        self._masks += [failure] * self._missing
