"""Random choices that try everything once before anything twice, since each miss may cost a timeout."""

from collections.abc import Callable, Iterable


class Turns:
    def __init__(self, choose: Callable[[list[str]], str]) -> None:
        self._choose, self._tried = choose, set[str]()

    def next_of(self, items: Iterable[str]) -> str:
        if (candidates := set(items)) <= self._tried:
            self._tried.clear()
        self._tried.add(chosen := self._choose(sorted(candidates - self._tried)))
        return chosen
