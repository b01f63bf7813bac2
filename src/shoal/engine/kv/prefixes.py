"""Finds the pages that a sequence need not compute: those that are known, and those that soon will be."""

from bisect import bisect_left, insort
from collections import Counter
from operator import attrgetter
from typing import NamedTuple

from shoal.engine.kv.sequence import Sequence, SharedPage, pages_for
from shoal.engine.rules import LEAST_AWAITED_TOKENS
from shoal.model.trunk.forward import PAGE_TOKENS
from shoal.model.trunk.sampling import FIRST_DIGEST
from shoal.text import page_hashes
from shoal.text.sampler import Pick
from shoal.wire.chat_messages import FindPrefixes, FoundPrefixes, Match

_tokens_of = attrgetter("tokens")


class Awaited(NamedTuple):
    """The sequence that is computing a prefix, and where that ends."""

    reader: Sequence
    end: int

    @property
    def is_over(self) -> bool:
        return self.reader.settled >= self.end or not self.reader.running


class Prefixes:
    def __init__(self) -> None:
        self._after: dict[bytes, list[SharedPage]] = {}  # By prefix, and then in the order of their tokens.
        self._edges: dict[bytes, set[SharedPage]] = {}  # By opening. Only their first tokens are public.
        # Who is computing the page that completes a prefix. By account, since a wait tells of that chat.
        self._readers: dict[tuple[str, bytes], Sequence] = {}
        self._tags = Counter[bytes]()  # Of the pages that others may use.
        self._expected = Counter[bytes]()  # The tags of all chats' prompts, read or not, and of their keys.

    def expect(self, sequence: Sequence) -> None:
        self._expected.update(sequence.sought_as)

    def stop_expecting(self, sequence: Sequence) -> None:
        page_hashes.discount(self._expected, sequence.sought_as)

    def answer(self, question: FindPrefixes) -> FoundPrefixes:
        """It tells only of the asking account."""
        matches = {}
        for place, tags in enumerate(map(page_hashes.unpack_tags, question.prompts)):
            for last in reversed(range(len(tags))):
                if tags[last] in self._tags or tags[last] in self._expected:
                    matches[place] = Match(last + 1, self._expected[tags[last]])
                    break
        return FoundPrefixes(question.number, matches)

    def find(self, sequence: Sequence) -> tuple[SharedPage | None, int]:
        """The page that takes the sequence furthest beyond what it has settled, and how far that is."""
        page, end = self._furthest(
            sequence, sequence.token_buffer.tokens, sequence.settled, sequence.token_buffer.checked
        )
        public = min(sequence.public, sequence.token_buffer.checked - 1)
        is_at_edge = sequence.settled // PAGE_TOKENS == sequence.public // PAGE_TOKENS
        if is_at_edge and end < public and (edges := self._edges.get(sequence.opening)):
            return next(iter(edges)), public
        return page, end

    def recall_scores(self, sequence: Sequence) -> None:
        """Puts those of a scored prompt's tokens in its buffer that another sequence has scored."""
        token_buffer, given = sequence.token_buffer, sequence.given
        while True:
            page, end = self._furthest(sequence, given, token_buffer.checked, len(given))
            if page is None:
                return
            picks = [
                Pick(given[at], FIRST_DIGEST, page.scores[at % PAGE_TOKENS])
                for at in range(token_buffer.checked, end)
            ]
            token_buffer.restore(picks, len(token_buffer.picks))

    def _furthest(
        self, sequence: Sequence, tokens: list[int], has: int, known: int
    ) -> tuple[SharedPage | None, int]:
        index = has // PAGE_TOKENS
        start = index * PAGE_TOKENS
        # The last token is always computed, since its logits are needed.
        wanted = tokens[start : min(start + PAGE_TOKENS, known - 1)]
        pages = self._after.get(sequence.prefix(index), [])
        place = bisect_left(pages, wanted, key=_tokens_of)
        best, furthest = None, has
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
            page.prefix, page.tokens = sequence.prefix(index), sequence.token_buffer.tokens[start:end]
            if sequence.is_scored:
                picks, first = sequence.token_buffer.picks, sequence.token_buffer.prompt_tokens
                page.scores = [picks[at - first].scores if at >= first else b"" for at in range(start, end)]
            insort(self._after.setdefault(page.prefix, []), page, key=_tokens_of)
            page.tag = sequence.tag(index)
            self._tags[page.tag] += 1
            if start < sequence.public <= end and sequence.public % PAGE_TOKENS:
                page.opening = sequence.opening
                self._edges.setdefault(page.opening, set()).add(page)

    def withdraw(self, page: SharedPage) -> None:
        if page.opening:
            self._edges[page.opening].remove(page)
            if not self._edges[page.opening]:
                del self._edges[page.opening]
        if page.tokens:
            page_hashes.discount(self._tags, [page.tag])
            pages = self._after[page.prefix]
            del pages[pages.index(page, bisect_left(pages, page.tokens, key=_tokens_of))]
            if not pages:
                del self._after[page.prefix]

    def claim(self, sequence: Sequence) -> None:
        """It is about to compute the rest of its tokens."""
        for page in range(sequence.settled // PAGE_TOKENS, sequence.known // PAGE_TOKENS):
            self._readers.setdefault(_claim(sequence, page + 1), sequence)

    def unclaim(self, sequence: Sequence) -> None:
        for page in range(sequence.known // PAGE_TOKENS):
            claim = _claim(sequence, page + 1)
            if self._readers.get(claim) is sequence:
                del self._readers[claim]

    def awaited(self, sequence: Sequence) -> Awaited | None:
        """If another is computing enough of what this one lacks next."""
        page = (sequence.settled + 1) // PAGE_TOKENS
        start, end = page * PAGE_TOKENS, (page + 1) * PAGE_TOKENS
        reader = self._readers.get(_claim(sequence, page + 1)) if end < sequence.known else None
        if reader is None and (reader := self._readers.get(_claim(sequence, page))):
            # A system prompt seldom ends with a page.
            end = min(end, len(reader.given) - 1, len(sequence.given) - 1)
            end = start + common_length(reader.given[start:end], sequence.given[start:end])
            if end - sequence.settled < LEAST_AWAITED_TOKENS:
                return None
        if reader is None or reader.settled >= end or (reader.is_batch and not sequence.is_batch):
            return None
        reader.is_awaited = True
        if not sequence.is_scored:  # That passes its scores on as they come, or all would leave in one turn.
            pages = range(page + 1, min(sequence.known - 1, reader.known) // PAGE_TOKENS + 1)
            shared = bisect_left(pages, True, key=lambda at: reader.prefix(at) != sequence.prefix(at))
            end = max(end, (page + shared) * PAGE_TOKENS)
        return Awaited(reader, end)


def _claim(sequence: Sequence, page: int) -> tuple[str, bytes]:
    return sequence.account, sequence.prefix(page)


def common_length(some: list[int], others: list[int]) -> int:
    if some == others:
        return len(some)
    pairs = enumerate(zip(some, others, strict=False))
    return next((at for at, (one, other) in pairs if one != other), min(len(some), len(others)))
