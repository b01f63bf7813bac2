"""What each prompt found cached at its first start. A later one also finds its own work, which is no hit."""

from collections import OrderedDict

from shoal.engine.kv.sequence import FirstStart, Sequence

MOST_KEPT = 50_000  # About 10 MB. They outlive their sequences, since others may hold those pages.


class FirstStarts:
    def __init__(self) -> None:
        self._cached_tokens: OrderedDict[bytes, int] = OrderedDict()  # By prompt id, the oldest first.

    def note(self, sequence: Sequence, prompt_id: bytes, cached_tokens: int) -> int:
        """Returns how many of those were not its own work."""
        sequence.first_start = sequence.first_start or self.keep(FirstStart(prompt_id, cached_tokens))
        return sequence.first_start.cached_tokens

    def keep(self, start: FirstStart) -> FirstStart:
        """Also of another engine, whose work is copied to this one."""
        first = self._cached_tokens.setdefault(start.prompt_id, start.cached_tokens)
        if len(self._cached_tokens) > MOST_KEPT:
            self._cached_tokens.popitem(last=False)
        return start._replace(cached_tokens=min(first, start.cached_tokens))
