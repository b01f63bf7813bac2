"""The engine's KV memory. Running chats are promised theirs, and idle sequences have what is left.

Batch work takes only what is free or has long been unused, and gives it back as soon as a chat needs it.
A backend with a memory of its own, as a GPU has, must have room for all that is promised too.
"""

from collections import Counter, OrderedDict
from collections.abc import Callable, Container
from itertools import chain
from math import inf

from shoal.engine.kv.prefixes import Prefixes
from shoal.engine.kv.sequence import Sequence, SharedPage, pages_for
from shoal.engine.rules import WARM_S
from shoal.engine.version import Version
from shoal.model.trunk.forward import PAGE_TOKENS

HOLDER_BYTES = 100 * PAGE_TOKENS  # The tokens and digests of a page, which each holder has for itself.


class Pages:
    def __init__(self, budget_bytes: int) -> None:
        self.budget_bytes = budget_bytes
        self.used_bytes = 0
        self.promised_bytes = 0  # What running sequences hold, and what they may still take.
        self._promised_pages = Counter[str]()  # The same, by version.
        self.prefixes = Prefixes()
        self.by_key: dict[bytes, Sequence] = {}  # The idle ones, as places to resume from.
        self._idle: OrderedDict[Sequence, None] = OrderedDict()  # The least recently used first.
        self._idle_batch: OrderedDict[Sequence, None] = OrderedDict()  # Some of those, which go before all.
        self._running: set[Sequence] = set()
        self.preempt: Callable[[], bool] = lambda: False  # Stops some batch work, if any runs.
        self._tail_bytes: dict[Sequence, int] = {}  # Of idle ones, for their tokens that have no page.

    def context(self, version: Version) -> int:
        """The most tokens that a chat can have, with the engine to itself."""
        return min(self.room_tokens(version), version.shape.context)

    def room_tokens(self, version: Version) -> int:
        pages = self.budget_bytes // _new_page_bytes(version)
        return min(pages, version.trunk.most_pages or pages) * PAGE_TOKENS

    def reuse(self, sequence: Sequence, now: float) -> None:
        """Gives an idle sequence the longest prefix that is known."""
        self.keep(sequence, now)
        if sequence.is_scored:
            self.prefixes.recall_scores(sequence)
        while True:
            page, end = self.prefixes.find(sequence)
            if page is None:
                break
            self._put(sequence, sequence.settled // PAGE_TOKENS, page)
            sequence.settled = end
        if not self._make_room(0, sequence):
            self.forget(sequence)

    def keep(self, sequence: Sequence, now: float) -> None:
        """It is idle, and will be the last to be let go."""
        sequence.used_at = now
        self.by_key[sequence.key] = sequence
        self._idle[sequence] = None
        self._idle.move_to_end(sequence)
        self._idle_batch.pop(sequence, None)
        if sequence.is_batch:
            self._idle_batch[sequence] = None

    def count_tail(self, sequence: Sequence, paged_tokens: int) -> bool:
        """An idle sequence that no chat waits with pays for the rest of its tokens too, or is forgotten."""
        tail_bytes = max(pages_for(sequence.known) - pages_for(paged_tokens), 0) * HOLDER_BYTES
        self.used_bytes += tail_bytes - self._tail_bytes.get(sequence, 0)
        self._tail_bytes[sequence] = tail_bytes
        if sequence in self._idle and self._make_room(0, sequence):
            return True
        self.forget(sequence)
        return False

    def can_spare(self, sequence: Sequence, tokens: int, now: float) -> bool:
        """Whether it could have so many tokens and leave their KV to all conversations that may go on."""
        need_bytes = (pages_for(tokens) - len(sequence.pages)) * _new_page_bytes(sequence.version)
        for other in self._running:
            need_bytes += (other.promised_pages - len(other.pages)) * _new_page_bytes(other.version)
        return self._make_room(need_bytes, sequence, unused_since=now - WARM_S)

    def run(self, sequence: Sequence, tokens: int) -> bool:
        """Promises an idle sequence the memory for so many tokens, if running ones leave that much."""
        version, whole = sequence.version, sequence.settled // PAGE_TOKENS
        new_pages = pages_for(tokens) - whole
        unshared = sum(not page.runners for page in sequence.pages[:whole])
        kept_bytes = unshared * version.trunk.page_bytes + whole * HOLDER_BYTES
        more_bytes = kept_bytes + new_pages * _new_page_bytes(version)
        if not self._promise(version, unshared + new_pages, more_bytes):
            return False
        self._remove_idle(sequence)
        self._running.add(sequence)
        self.own_last_page(sequence)
        for page in sequence.pages:
            page.runners += 1
        sequence.running = True
        sequence.promised_pages = whole + new_pages
        self.prefixes.claim(sequence)
        return True

    def promise(self, sequence: Sequence, tokens: int) -> bool:
        """Whether a running sequence may grow to so many tokens."""
        more_pages = pages_for(tokens) - sequence.promised_pages
        if more_pages <= 0:
            return True
        more_bytes = more_pages * _new_page_bytes(sequence.version)
        while not self._promise(sequence.version, more_pages, more_bytes):
            if sequence.is_batch or not self.preempt():
                return False
        sequence.promised_pages += more_pages
        return True

    def grow(self, sequence: Sequence, tokens: int) -> bool:
        """Never fails for what was promised."""
        while len(sequence.pages) * PAGE_TOKENS < tokens:
            if not self._make_room(_new_page_bytes(sequence.version), sequence):
                return False
            self._put_new(sequence, len(sequence.pages), sequence.version.trunk.pool.take())
        return True

    def own_last_page(self, sequence: Sequence) -> None:
        """Before it writes on: a page that is only partly settled may be another's, so it is copied."""
        index, filled = divmod(sequence.settled, PAGE_TOKENS)
        if filled:
            self._put_new(sequence, index, sequence.version.trunk.pool.copy(sequence.pages[index].number))
            self.prefixes.publish(sequence)
            self._make_room(0, sequence)

    def rest(self, sequence: Sequence, now: float) -> None:
        """A running sequence becomes idle."""
        version = sequence.version
        self.prefixes.unclaim(sequence)
        self.prefixes.publish(sequence)
        for page in sequence.pages:
            page.runners -= 1
        pages = sequence.promised_pages - sum(page.runners > 0 for page in sequence.pages)
        self._promised_pages[version.id] -= pages
        self.promised_bytes -= pages * version.trunk.page_bytes + sequence.promised_pages * HOLDER_BYTES
        sequence.running, sequence.promised_pages = False, 0
        self._running.remove(sequence)
        self._cut(sequence, pages_for(sequence.settled))
        self.keep(sequence, now)

    def forget(self, sequence: Sequence) -> None:
        """An idle sequence gives up its KV."""
        self._remove_idle(sequence)
        self._cut(sequence, 0)
        sequence.settled = 0

    def expire(self, unused_since: float) -> None:
        while self._idle and (oldest := next(iter(self._idle))).used_at < unused_since:
            self.forget(oldest)

    def retire(self, kept: Container[str]) -> None:
        for sequence in [sequence for sequence in self._idle if sequence.version.id not in kept]:
            self.forget(sequence)

    def _promise(self, version: Version, pages: int, more_bytes: int) -> bool:
        if self.promised_bytes + more_bytes > self.budget_bytes:
            return False
        if self._promised_pages[version.id] + pages > (version.trunk.most_pages or inf):
            return False
        self.promised_bytes += more_bytes
        self._promised_pages[version.id] += pages
        return True

    def _make_room(self, more_bytes: int, sequence: Sequence | None, unused_since: float = inf) -> bool:
        most_bytes = max(self.budget_bytes, self.promised_bytes) - more_bytes
        while self.used_bytes > most_bytes:
            idle = chain(self._idle_batch, self._idle)
            oldest = next((other for other in idle if other is not sequence), None)
            if oldest is None or (oldest.used_at > unused_since and not oldest.is_batch):
                return False
            self._shorten(oldest, self.used_bytes - most_bytes)
        return True

    def _shorten(self, sequence: Sequence, by_bytes: int) -> None:
        """Its last pages go first, since a page is of no use without those before it."""
        gone = -(-by_bytes // sequence.version.trunk.page_bytes)
        kept = len(sequence.pages) - gone
        if kept <= 0 or sequence.pages[kept - 1].holders > 1:  # Then another keeps what would be left.
            self.forget(sequence)
            return
        self._cut(sequence, kept)
        sequence.settled = min(sequence.settled, kept * PAGE_TOKENS)
        if sequence in self._tail_bytes:
            self._tail_bytes[sequence] += gone * HOLDER_BYTES
            self.used_bytes += gone * HOLDER_BYTES

    def _remove_idle(self, sequence: Sequence) -> None:
        self._idle.pop(sequence, None)
        self._idle_batch.pop(sequence, None)
        self.used_bytes -= self._tail_bytes.pop(sequence, 0)
        if self.by_key.get(sequence.key) is sequence:
            del self.by_key[sequence.key]

    def _put_new(self, sequence: Sequence, index: int, number: int) -> None:
        page = SharedPage(number)
        page.runners = int(sequence.running)
        self.used_bytes += sequence.version.trunk.page_bytes
        self._put(sequence, index, page)

    def _put(self, sequence: Sequence, index: int, page: SharedPage) -> None:
        page.holders += 1
        self.used_bytes += HOLDER_BYTES
        self._cut(sequence, index)
        sequence.pages.append(page)
        sequence.cache.pages.append(page.number)

    def _cut(self, sequence: Sequence, pages: int) -> None:
        if len(sequence.pages) <= pages:
            return
        for page in sequence.pages[pages:]:
            page.holders -= 1
            self.used_bytes -= HOLDER_BYTES
            if not page.holders:
                self.used_bytes -= sequence.version.trunk.page_bytes
                self.prefixes.withdraw(page)
                sequence.version.trunk.pool.let_go([page.number])
        del sequence.pages[pages:], sequence.cache.pages[pages:]


def _new_page_bytes(version: Version) -> int:
    return version.trunk.page_bytes + HOLDER_BYTES
