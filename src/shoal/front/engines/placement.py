"""Which engine one chat tries next. No I/O."""

from shoal.front.engines.choice import Wish, choose, mirror_of
from shoal.front.engines.links import Engines, RemoteEngine
from shoal.wire.chat_messages import Start


class Placement:
    def __init__(self, engines: Engines, start: Start, opening: bytes, copies: list[str | None]) -> None:
        self.copies = copies  # The engine that last had the chat, and its mirror. Either may be unknown.
        self.passed: set[RemoteEngine] = set()  # Those that it has left since it last made progress.
        self.busy_for_s: list[float] = []  # What those that were too busy have said, since one last took it.
        self._engines, self._start, self._opening = engines, start, opening

    def pick(self, length: int, wish: Wish) -> tuple[RemoteEngine, str | None] | None:
        """An engine with memory for `length` tokens, and its mirror. None once all have been tried."""
        able = self._able(length)
        able = [engine for engine in able if not engine.is_stranded] or able
        untried = [engine for engine in able if engine not in self.passed]
        if not untried:
            return None
        copies = [engine for name in self.copies for engine in untried if engine.name == name]
        # Admission has let the request in, so even an engine that reports no room is asked.
        engine = copies[0] if copies else choose(untried, wish, self._start.is_batch) or untried[0]
        return engine, copies[1].name if len(copies) > 1 else mirror_of(engine, untried, wish)

    @property
    def has_a_choice(self) -> bool:
        """Of several engines, of which none is known to have the chat."""
        untried = [engine.name for engine in self._engines.reached if engine not in self.passed]
        return len(untried) > 1 and not any(name in untried for name in self.copies)

    def mirror_for(self, engine: RemoteEngine, length: int) -> str | None:
        able = self._able(length)
        ranked = self._engines.ranked(self._opening)
        return mirror_of(engine, [each for each in ranked if each is engine or each in able])

    def are_all_stranded(self, length: int) -> bool:
        return all(engine.is_stranded for engine in self._able(length))

    def _able(self, length: int) -> list[RemoteEngine]:
        ranked = self._engines.ranked(self._opening)
        return [engine for engine in ranked if engine.fits(self._start.version, length)]
