"""Parts of a pattern, as terminals. What a part with `^` or `$` in it matches depends on where it stands."""

import itertools
from collections.abc import Iterable
from functools import reduce
from typing import NamedTuple

from shoal.text.schema.rules import Rules, repeated

Place = tuple[bool, bool]  # Whether it is known to start where the string does, and to end where that does.

_INSIDE, _WHOLE = (False, False), (True, True)
_PLACES = _INSIDE, (False, True), (True, False), _WHOLE
_NOTHING = '""'


class Part(NamedTuple):
    terminals: dict[Place, str | None]  # None where it can't match.
    may_be_empty: dict[Place, bool]

    @classmethod
    def of(cls, terminal: str, may_be_empty: bool = False) -> "Part":
        return cls(dict.fromkeys(_PLACES, terminal), dict.fromkeys(_PLACES, may_be_empty))

    @classmethod
    def anchor(cls, side: int) -> "Part":
        holds = {place: place[side] for place in _PLACES}
        return cls({place: _NOTHING if holds[place] else None for place in _PLACES}, holds)

    @property
    def is_free(self) -> bool:
        return None not in self.terminals.values() and len(set(self.terminals.values())) == 1


START, END = Part.anchor(0), Part.anchor(1)


class Parts:
    def __init__(self, rules: Rules) -> None:
        self._rules = rules

    def choice(self, parts: list[Part]) -> Part:
        return Part(
            {place: self._either(part.terminals[place] for part in parts) for place in _PLACES},
            {place: any(part.may_be_empty[place] for part in parts) for place in _PLACES},
        )

    def row(self, parts: list[Part]) -> Part:
        joined: list[Part] = []
        for is_free, alike in itertools.groupby(parts, lambda part: part.is_free):
            run = list(alike)
            if is_free:
                terminal = self._rules.terminal(" ".join(str(part.terminals[_INSIDE]) for part in run))
                run = [Part.of(terminal, all(part.may_be_empty[_INSIDE] for part in run))]
            joined += run
        return reduce(self._pair, joined) if joined else Part.of(_NOTHING, True)

    def times(self, part: Part, least: int, most: int | None) -> Part:
        empty = {place: not least or part.may_be_empty[place] for place in _PLACES}
        if part.is_free or most == 0:
            terminal = repeated(str(part.terminals[_INSIDE]), least, most)
            return Part.of(self._rules.terminal(terminal), empty[_INSIDE])

        def ways(place: Place) -> Iterable[str | None]:
            first, last, inner = (place[0], False), (False, place[1]), part.terminals[_INSIDE]
            needed = 0 if empty[first] or empty[last] else least
            yield _NOTHING if empty[place] else None
            yield part.terminals[place] if needed <= 1 else None
            if most != 1 and (inner or needed <= 2):
                between = repeated(inner, max(needed - 2, 0), most and most - 2) if inner else _NOTHING
                yield _joined(part.terminals[first], between, part.terminals[last])

        return Part({place: self._either(ways(place)) for place in _PLACES}, empty)

    def found(self, part: Part, anything: str) -> str | None:
        """The texts in which it matches somewhere."""
        terminals, ways = part.terminals, []
        for starts, ends in _PLACES:
            looser = [terminals[False, ends]] * starts + [terminals[starts, False]] * ends
            if (terminal := terminals[starts, ends]) not in looser:
                ways.append(_joined(*[anything] * (not starts), terminal, *[anything] * (not ends)))
        return self._either(ways)

    def _pair(self, left: Part, right: Part) -> Part:
        empty = {place: left.may_be_empty[place] and right.may_be_empty[place] for place in _PLACES}

        def ways(place: Place) -> Iterable[str | None]:
            first, last = (place[0], False), (False, place[1])
            yield _joined(left.terminals[first], right.terminals[last])
            # Beside an empty neighbour, a part stands at that end of the string too.
            if left.may_be_empty[first] and right.terminals[place] != right.terminals[last]:
                yield right.terminals[place]
            if right.may_be_empty[last] and left.terminals[place] != left.terminals[first]:
                yield left.terminals[place]
            if place == _WHOLE and empty[place]:
                yield _NOTHING

        return Part({place: self._either(ways(place)) for place in _PLACES}, empty)

    def _either(self, ways: Iterable[str | None]) -> str | None:
        found = dict.fromkeys(filter(None, ways))
        return self._rules.either(found) if found else None


def _joined(*terminals: str | None) -> str | None:
    return None if None in terminals else " ".join(map(str, terminals))
