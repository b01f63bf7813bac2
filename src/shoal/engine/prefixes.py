"""The engine's KV memory: bounded, found again by prefix or by request, the least recently used first out."""

from collections import OrderedDict
from collections.abc import Iterator

from shoal.engine.sequence import Sequence
from shoal.model.trunk.weights import PANEL

BLOCK_TOKENS = 8
GROWTH = 1.5
BOOKKEEPING_BYTES_A_TOKEN = 200
IDLE_S = 600.0


class Prefixes:
    def __init__(self, budget_bytes: int) -> None:
        self.budget_bytes, self.used_bytes = budget_bytes, 0
        self.by_key: dict[bytes, Sequence] = {}
        self._idle: OrderedDict[Sequence, None] = OrderedDict()
        self._by_block: dict[int, Sequence] = {}
        self._idle_bytes = 0

    @property
    def running_bytes(self) -> int:
        return self.used_bytes - self._idle_bytes

    def open(self, sequence: Sequence, spare_tokens: int) -> Sequence | None:
        """Gives a new sequence memory, and the longest prefix that is known. Returns whose that was.

        Raises MemoryError if running chats leave no room.
        """
        source, shared = self._longest_prefix(sequence)
        # The last token is always computed, since its logits are needed.
        shared = min(shared, len(sequence.tokens) - 1)
        self.resize(sequence, len(sequence.tokens) + spare_tokens)
        if source and shared:
            sequence.cache.copy_from(source.cache, shared)
            sequence.checked = sequence.cached_tokens = shared
            if source in self._idle:
                self._idle.move_to_end(source)
        if earlier := self.by_key.get(sequence.key):
            self._discard(earlier)
        self.by_key[sequence.key] = sequence
        sequence.running = True
        return source

    def ensure(self, sequence: Sequence, tokens: int) -> None:
        if tokens > sequence.cache.capacity:
            self.resize(sequence, int(tokens * GROWTH))

    def resize(self, sequence: Sequence, capacity: int) -> None:
        old, capacity = sequence.cache, -(-capacity // PANEL) * PANEL  # A cache takes whole panels.
        more_bytes = (capacity - old.capacity) * _bytes_a_token(sequence)
        if self.running_bytes + more_bytes > self.budget_bytes:
            raise MemoryError
        while self.used_bytes + more_bytes > self.budget_bytes:
            self._discard(next(iter(self._idle)))
        self.used_bytes += more_bytes
        sequence.cache = sequence.trunk.new_cache(capacity)
        sequence.cache.copy_from(old, old.capacity)

    def index(self, sequence: Sequence) -> None:
        """Lets others find what is checked so far. An idle sequence that it contains is let go."""
        for block in _blocks(sequence, sequence.checked, sequence.blocks):
            sequence.blocks.append(block)
            other, self._by_block[block] = self._by_block.get(block), sequence
            if other and other in self._idle and other.blocks[-1] == block and _contains(sequence, other):
                self._discard(other)

    def pin(self, sequence: Sequence) -> None:
        if sequence in self._idle:
            del self._idle[sequence]
            self._idle_bytes -= _size_bytes(sequence)
        sequence.running = True

    def release(self, sequence: Sequence, now: float) -> None:
        self.index(sequence)
        sequence.running, sequence.used_at = False, now
        self._idle[sequence] = None
        self._idle_bytes += _size_bytes(sequence)

    def expire(self, versions: set[str] | None, now: float) -> None:
        """Lets go of what has long been idle, and if `versions` are given, of all other versions."""
        while self._idle and (oldest := next(iter(self._idle))).used_at < now - IDLE_S:
            self._discard(oldest)
        if versions is not None:
            for sequence in [sequence for sequence in self._idle if sequence.version not in versions]:
                self._discard(sequence)

    def _longest_prefix(self, sequence: Sequence) -> tuple[Sequence | None, int]:
        source = None
        for block in _blocks(sequence, len(sequence.tokens), []):
            source = self._by_block.get(block, source)
        candidates = [other for other in (source, self.by_key.get(sequence.key)) if other]
        matches = [(other, _shared_tokens(sequence, other)) for other in candidates]
        return max(matches, key=lambda match: match[1], default=(None, 0))

    def _discard(self, sequence: Sequence) -> None:
        if self.by_key.get(sequence.key) is sequence:
            self.pin(sequence)
            self.used_bytes -= _size_bytes(sequence)
            del self.by_key[sequence.key]
            for block in sequence.blocks:
                if self._by_block.get(block) is sequence:
                    del self._by_block[block]


def _bytes_a_token(sequence: Sequence) -> int:
    return sequence.trunk.kv_bytes_per_token + BOOKKEEPING_BYTES_A_TOKEN


def _size_bytes(sequence: Sequence) -> int:
    return sequence.cache.capacity * _bytes_a_token(sequence)


def _blocks(sequence: Sequence, tokens: int, known: list[int]) -> Iterator[int]:
    """A hash of each whole block's prefix, after the `known` ones. It only finds candidates."""
    block = known[-1] if known else hash((sequence.account, sequence.version))
    for start in range(len(known) * BLOCK_TOKENS, tokens - BLOCK_TOKENS + 1, BLOCK_TOKENS):
        block = hash((block, *sequence.tokens[start : start + BLOCK_TOKENS]))
        yield block


def _shared_tokens(sequence: Sequence, other: Sequence) -> int:
    """How much of `other`'s checked KV is right for `sequence`."""
    if (sequence.account, sequence.version) != (other.account, other.version):
        return 0
    pairs = zip(sequence.tokens, other.tokens[: other.checked], strict=False)
    differing = (at for at, (token, theirs) in enumerate(pairs) if token != theirs)
    return next(differing, min(len(sequence.tokens), other.checked))


def _contains(sequence: Sequence, other: Sequence) -> bool:
    """Whether `sequence` is a later turn of `other`.

    A twin with the same prompt is not, nor is one that has got no further than a shared system prompt.
    Either may be the copy of a running chat, or another request's place to resume from.
    """
    longer = sequence.prompt_tokens > len(other.tokens)
    longer = longer and sequence.checked >= other.checked >= other.prompt_tokens
    return longer and _shared_tokens(sequence, other) == other.checked
