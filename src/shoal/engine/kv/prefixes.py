"""Finds the pages that a sequence need not compute: those that are known, and those that soon will be."""

from bisect import bisect_left, insort
from operator import attrgetter

from shoal.engine.kv.sequence import Sequence, SharedPage, pages_for
from shoal.model.trunk.forward import PAGE_TOKENS

_tokens_of = attrgetter("tokens")


class Prefixes:
    def __init__(self) -> None:
        self._after: dict[bytes, list[SharedPage]] = {}  # By prefix, and then in the order of their tokens.
        self._readers: dict[bytes, Sequence] = {}  # Who is computing the page that completes a prefix.

    def find(self, sequence: Sequence) -> tuple[SharedPage | None, int]:
        """The page that takes the sequence furthest beyond what it has settled, and how far that is."""
        index = sequence.settled // PAGE_TOKENS
        start = index * PAGE_TOKENS
        # The last token is always computed, since its logits are needed.
        wanted = sequence.tape.tokens[start : min(start + PAGE_TOKENS, sequence.tape.checked - 1)]
        pages = self._after.get(sequence.prefix(index), [])
        place = bisect_left(pages, wanted, key=_tokens_of)
        best, furthest = None, sequence.settled
        for page in pages[max(place - 1, 0) : place + 1]:
            end = start + common_length(page.tokens, wanted)
            if end > furthest:
                best, furthest = page, end
        return best, furthest

    def publish(self, sequence: Sequence) -> None:
        """Lets others find all that it has settled."""
        for index in reversed(range(pages_for(sequence.settled))):
            page, start = sequence.pages[index], index * PAGE_TOKENS
            end = min(start + PAGE_TOKENS, sequence.settled)
            if len(page.tokens) >= end - start:
                break
            self.withdraw(page)
            page.prefix, page.tokens = sequence.prefix(index), sequence.tape.tokens[start:end]
            insort(self._after.setdefault(page.prefix, []), page, key=_tokens_of)

    def withdraw(self, page: SharedPage) -> None:
        if page.tokens:
            pages = self._after[page.prefix]
            del pages[pages.index(page, bisect_left(pages, page.tokens, key=_tokens_of))]
            if not pages:
                del self._after[page.prefix]

    def claim(self, sequence: Sequence) -> None:
        """It is about to compute the rest of its tokens."""
        for page in range(sequence.settled // PAGE_TOKENS, sequence.tape.checked // PAGE_TOKENS):
            self._readers.setdefault(sequence.prefix(page + 1), sequence)

    def unclaim(self, sequence: Sequence) -> None:
        for page in range(sequence.tape.checked // PAGE_TOKENS):
            prefix = sequence.prefix(page + 1)
            if self._readers.get(prefix) is sequence:
                del self._readers[prefix]

    def is_being_read(self, sequence: Sequence) -> bool:
        """Whether another is computing the whole of the next page that this one lacks."""
        page = sequence.settled // PAGE_TOKENS
        end = (page + 1) * PAGE_TOKENS
        reader = self._readers.get(sequence.prefix(page + 1)) if end < sequence.tape.checked else None
        return reader is not None and reader.settled < end


def common_length(some: list[int], others: list[int]) -> int:
    if some == others:
        return len(some)
    pairs = enumerate(zip(some, others, strict=False))
    return next((at for at, (one, other) in pairs if one != other), min(len(some), len(others)))
