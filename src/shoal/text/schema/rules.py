"""A grammar in llguidance's dialect of Lark, as it is put together."""

import json
import re
from collections.abc import Iterable

from llguidance import LLMatcher, LLParserLimits, LLTokenizer

# Work is counted, not timed, so that every machine makes the same grammar of one schema.
MAX_STEPS = 150_000
_CHARACTERS_A_STEP = 16
_MOST_TRIES = 500  # Of whether a terminal matches anything. Each takes milliseconds.

# Enough for any indentation, and too little for a model to pad its reply until it runs out of tokens.
_SPACE = r"/[ \t]{0,4}((\r?\n){1,2}[ \t]{0,64})?/"
NO_TEXT = '"0" & "1"'

# Generous, since the process has limits of its own. A verbose error would quote the reply.
LIMITS = LLParserLimits(
    max_items_in_row=100_000,
    step_max_items=5_000_000,
    initial_lexer_fuel=5_000_000,
    step_lexer_fuel=5_000_000,
    verbose_errors=False,
)
_OPTIONS = '%llguidance {"no_forcing": true}'
_BYTES = LLTokenizer("byte")


class Unsupported(Exception):
    """A part of a schema can't be enforced. The message says why."""


class TooIntricate(Exception):
    pass


class Rules:
    def __init__(self, most_steps: int = MAX_STEPS) -> None:
        self._most_steps = most_steps
        # Without forcing, a mask is just the tokens that keep the text valid, however the model splits it.
        self._lines = [_OPTIONS, f"SPACE: {_SPACE}"]
        self._terminals: dict[str, str] = {}
        self._bodies: dict[str, str] = {}
        self._tried: dict[str, bool] = {}
        self._names = self._steps = 0

    def text(self) -> str:
        return "\n".join(self._lines)

    def spend(self, steps: int = 1) -> None:
        self._steps += steps
        if self._steps > self._most_steps:
            raise TooIntricate("it is too large")

    def new_name(self) -> str:
        self._names += 1
        return f"r{self._names}"

    def define(self, name: str, body: str) -> None:
        self.spend(1 + len(body) // _CHARACTERS_A_STEP)
        self._lines.append(f"{name}: {body}")

    def rule(self, body: str) -> str:
        self.define(name := self.new_name(), body)
        return name

    def terminal(self, body: str) -> str:
        if body not in self._terminals:
            self._terminals[body] = name = self.new_name().upper()
            self._bodies[name] = body
            self.define(name, body)
        return self._terminals[body]

    def either(self, terminals: Iterable[str]) -> str:
        return self.terminal(" | ".join(terminals))

    def both(self, terminals: list[str]) -> str:
        return terminals[0] if len(terminals) == 1 else self.terminal(" & ".join(terminals))

    def matches_any(self, terminal: str, lead: str = "") -> bool:
        """Of a string whose demands each can be met. A reply that needs one with no text is at a dead end.

        One that may be empty, or begin with a space, needs a `lead`: a terminal to stand before it.
        """
        if self._bodies[terminal] == NO_TEXT:
            return False
        if terminal not in self._tried and "&" in self._bodies[terminal] and len(self._tried) < _MOST_TRIES:
            self._tried[terminal] = self._try(self.terminal(f"{lead} {terminal}") if lead else terminal)
        return self._tried.get(terminal, True)

    def matcher(self, terminal: str) -> LLMatcher:
        """Of bytes. It takes a space too, so that it is never empty."""
        lines, unseen = {}, [terminal]
        while unseen:
            if (name := unseen.pop()) not in lines:
                lines[name] = f"{name}: {self._bodies[name]}"
                unseen += re.findall(r"\bR\d+\b", self._bodies[name])
        grammar = "\n".join([_OPTIONS, f'start: {terminal} | " "', *lines.values()])
        return LLMatcher(_BYTES, grammar, log_level=0, limits=LIMITS)

    def _try(self, terminal: str) -> bool:
        matcher = self.matcher(terminal)
        starts = int.from_bytes(matcher.compute_bitmask(), "little")
        if matcher.is_error():
            raise Unsupported(matcher.get_error().splitlines()[0])
        return starts != 1 << ord(" ")


def exactly(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)


def repeated(item: str, least: int, most: int | None) -> str:
    return '""' if most == 0 else f"{item}{{{least},{'' if most is None else most}}}"
