"""Named numbers that a coordinator's fronts share through memory.

Each process writes only a hash table of its own, and reads everyone's. So there is no lock, and one that
hangs or dies holds up no other. journal/front-processes.md has the other designs.
"""

import hashlib
import mmap
from collections.abc import Iterator
from functools import lru_cache, partial

WORD_BYTES = 8
SLOTS = 32  # Of a bucket, which has their tags and then their values. A tag of zeros marks a free slot.
TAGS_BYTES = SLOTS * WORD_BYTES
BUCKET_BYTES = 2 * TAGS_BYTES
HELD_BYTES, LASTING_BYTES = 2 << 20, 16 << 20  # Ample for 60,000 names, and for 500,000.
PROCESS_BYTES = HELD_BYTES + LASTING_BYTES
_FREE = bytes(WORD_BYTES)


def _tag(secret: bytes, name: str) -> bytes:
    """Keyed, so that nobody can choose names that fill one bucket."""
    return hashlib.blake2s(name.encode(), digest_size=WORD_BYTES, key=secret).digest()


class Counts:
    """Values are above 0, or absent. One whose bucket is full is not kept."""

    def __init__(self, memory: mmap.mmap, starts: range, index: int, size_bytes: int, secret: bytes) -> None:
        self._memory, self._floats = memory, memoryview(memory).cast("d")
        self._starts, self._own, self._buckets = starts, starts[index], size_bytes // BUCKET_BYTES
        self._tag = lru_cache(4096)(partial(_tag, secret))

    def values(self, name: str) -> list[float]:
        """Of all processes."""
        tag = self._tag(name)
        read = [
            (at, self._floats[_value(at)]) for start in self._starts for at in self._find(start, tag, tag)
        ]
        # A slot may have gone to another name while it was read.
        return [value for at, value in read if value and self._memory[at : at + WORD_BYTES] == tag]

    def total(self, name: str) -> float:
        return sum(self.values(name))

    def add(self, name: str, amount: float) -> float:
        """Returns this process's new value."""
        tag = self._tag(name)
        at = next(self._find(self._own, tag, tag), None)
        value = amount if at is None else self._floats[_value(at)] + amount
        self._write(at, tag, value)
        return value

    def set(self, name: str, value: float) -> None:
        tag = self._tag(name)
        self._write(next(self._find(self._own, tag, tag), None), tag, value)

    def _find(self, start: int, tag: bytes, wanted: bytes) -> Iterator[int]:
        """Where `wanted` stands among the tags of that tag's bucket."""
        at = start + int.from_bytes(tag) % self._buckets * BUCKET_BYTES
        end = at + TAGS_BYTES
        while (at := self._memory.find(wanted, at, end)) >= 0:
            if at % WORD_BYTES == 0:
                yield at
            at += WORD_BYTES - at % WORD_BYTES

    def _write(self, at: int | None, tag: bytes, value: float) -> None:
        if at is None:
            at = next(self._find(self._own, tag, _FREE), None)
        if at is not None:
            self._floats[_value(at)] = max(value, 0.0)
            self._memory[at : at + WORD_BYTES] = tag if value > 0 else _FREE


def _value(tag_at: int) -> int:
    return (tag_at + TAGS_BYTES) // WORD_BYTES


class SharedCounts:
    def __init__(self, fileno: int = -1, index: int = 0, processes: int = 1, secret: bytes = b"") -> None:
        """Without a file, it is one process's alone."""
        memory = mmap.mmap(fileno, processes * PROCESS_BYTES)
        held, lasting = (range(first, len(memory), PROCESS_BYTES) for first in (0, HELD_BYTES))
        self.held = Counts(memory, held, index, HELD_BYTES, secret)  # A process's part ends with it.
        self.lasting = Counts(memory, lasting, index, LASTING_BYTES, secret)  # Until the coordinator stops.
