"""Whether a client's pattern matches somewhere in a text, in counted steps.

`regex` may backtrack for hours, and its timeout would give two fronts two answers. llguidance takes an
unchecked pattern only in a process that can be lost. Here each part of a pattern maps the places at which it
may start to those at which it may end, as the bits of an integer.
"""

import functools
import operator
from collections.abc import Callable

from shoal.text.schema.patterns import read_pattern, runs_of
from shoal.text.schema.rules import Rules, Unsupported

_STEPS_AN_ATOM, _STEPS_AN_ATOMS_CHARACTER = 40, 3  # To compile it.
_PLACES_A_STEP, _TRIES_A_STEP, _CHARACTERS_A_STEP = 4096, 50, 10

_Part = Callable[[int], int]


def is_found(pattern: str, text: str, rules: Rules) -> bool | None:
    """Raises `TooIntricate`. None for a pattern that no grammar takes."""
    rules.spend(1 + len(pattern) + (len(pattern) // 100) ** 2)  # An unclosed bracket is read to the end.
    search, end = _Search(text, rules), 1 << len(text)
    anchors = (lambda starts: starts & 1), (lambda starts: starts & end)
    try:
        whole: _Part = read_pattern(pattern, functools.cache(search.one), anchors, search)
    except Unsupported:
        return None
    return bool(whole(2 * end - 1))


class _Atom:
    def __init__(self, places: int) -> None:
        self.places = places

    def __call__(self, starts: int) -> int:
        return (starts & self.places) << 1

    def any_number(self, starts: int) -> int:
        """A sum's carry passes along each run."""
        return ((starts & self.places) + self.places) ^ self.places | starts


class _Search:
    def __init__(self, text: str, rules: Rules) -> None:
        self._text, self._rules, self._steps = text, rules, 1 + len(text) // _PLACES_A_STEP

    def one(self, flags: str, atom: str) -> _Part:
        if len(atom) == 1 and atom not in ".[\\" and "i" not in flags:
            taken = {atom}
        else:
            self._rules.spend(_STEPS_AN_ATOM + _STEPS_AN_ATOMS_CHARACTER * len(atom))
            self._rules.spend(len(atom) * len(self._alphabet) // _TRIES_A_STEP)
            taken = {each for run in runs_of(flags, atom).finditer(self._alphabet) for each in run[0]}
        self._rules.spend(len(self._text) // _TRIES_A_STEP + len(self._alphabet) // _CHARACTERS_A_STEP)
        bits = {ord(each): "01"[each in taken] for each in self._alphabet}
        return _Atom(int("0" + self._text[::-1].translate(bits), 2))

    def choice(self, parts: list[_Part]) -> _Part:
        return lambda starts: functools.reduce(operator.or_, [self._ends(part, starts) for part in parts])

    def row(self, parts: list[_Part]) -> _Part:
        return lambda starts: functools.reduce(lambda at, part: at and self._ends(part, at), parts, starts)

    def times(self, part: _Part, least: int, most: int | None) -> _Part:
        def repeated(starts: int) -> int:
            for _ in range(least):
                if starts == (starts := self._ends(part, starts)):
                    break
            if most is None and isinstance(part, _Atom):
                return part.any_number(starts)
            reached = new = starts
            for _ in range(len(self._text) if most is None else most - least):
                if not (new := self._ends(part, new) & ~reached):
                    break
                reached |= new
            return reached

        return repeated

    def _ends(self, part: _Part, starts: int) -> int:
        self._rules.spend(self._steps)
        return part(starts)

    @functools.cached_property
    def _alphabet(self) -> str:
        self._rules.spend(len(self._text) // _TRIES_A_STEP)
        return "".join(dict.fromkeys(self._text))
