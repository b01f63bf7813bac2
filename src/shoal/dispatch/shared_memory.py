"""The memory that a dispatcher shares with its carriers. No place is written while it may be read."""

import contextlib
import mmap
import os
import sys
from collections.abc import Iterable, Iterator

from shoal.system.memory_files import memory_file

REGION_BYTES = 16 << 30  # Of addresses. Only the pages in use take memory.
RING_BYTES = 16 << 20
LEAST_RING_BYTES = 1024  # Smaller sums cost less inside their message.


def map_region(file: int, region: int, access: int = mmap.ACCESS_READ) -> mmap.mmap:
    return mmap.mmap(file, REGION_BYTES, access=access, offset=region * REGION_BYTES)


class SharedRows:
    """A row lies at its slot of the table, in the region for rows of its size.

    So it is overwritten only once the table has freed that slot, which no carrier may then read any more.
    """

    def __init__(self) -> None:
        self.file = memory_file("shoal-rows")
        self._regions: dict[int, tuple[int, mmap.mmap, memoryview]] = {}
        self._slots = 0

    def region_of(self, row_bytes: int) -> int:
        if row_bytes not in self._regions:
            os.ftruncate(self.file, ((region := len(self._regions)) + 1) * REGION_BYTES)
            mapped = map_region(self.file, region, mmap.ACCESS_WRITE)
            self._regions[row_bytes] = region, mapped, memoryview(mapped)
        return self._regions[row_bytes][0]

    def put(self, slot: int, rows: bytes | memoryview, row_bytes: int) -> memoryview:
        if row_bytes not in self._regions:
            self.region_of(row_bytes)
        place = self._regions[row_bytes][2][slot * row_bytes : slot * row_bytes + len(rows)]
        place[:] = rows
        return place

    def fit(self, slots: int) -> None:
        """The table now has so many."""
        if slots < self._slots and sys.platform == "linux":
            for row_bytes, (_, mapped, _) in self._regions.items():
                mapped.madvise(mmap.MADV_REMOVE, -(-slots * row_bytes // mmap.PAGESIZE) * mmap.PAGESIZE)
        self._slots = slots


@contextlib.contextmanager
def new_ring() -> Iterator[int]:
    """Its file, for as long as it takes both ends to get that."""
    file = memory_file("shoal-ring")
    try:
        os.ftruncate(file, RING_BYTES)
        yield file
    finally:
        os.close(file)


class RingWriter:
    """Vectors on their way to one other process. Positions count all bytes since the start."""

    def __init__(self, file: int) -> None:
        self.taken = self._written = 0
        self._ring = mmap.mmap(file, RING_BYTES)

    def put(self, vectors: Iterable[bytes], size: int) -> int | None:
        """Back to back. Returns their position, if they have room."""
        position, ring = self._written, self._ring
        if (at := position % RING_BYTES) + size > RING_BYTES:
            position, at = position + RING_BYTES - at, 0
        if position + size > self.taken + RING_BYTES:
            return None
        ring.seek(at)
        for vector in vectors:
            ring.write(vector)
        self._written = position + size
        return position

    def place(self, parts: list[tuple[bytes, int]]) -> list[tuple[int, int, int]]:
        """Empty unless all of them have room."""
        placed, position = [], self._written
        for vector, residue in parts:
            if (at := position % RING_BYTES) + (size := len(vector)) > RING_BYTES:
                position, at = position + RING_BYTES - at, 0
            if position + size > self.taken + RING_BYTES:
                return []
            self._ring[at : at + size] = vector
            placed.append((position, size, residue))
            position += size
        self._written = position
        return placed


class RingReader:
    def __init__(self, file: int) -> None:
        self.taken = self._told = 0
        self._ring = mmap.mmap(file, RING_BYTES, access=mmap.ACCESS_READ)
        self._view = memoryview(self._ring)

    def newly_taken(self) -> int:
        """The position to tell the writer of, or 0 while that is not worth a message."""
        if self.taken <= self._told + RING_BYTES // 16:
            return 0
        self._told = self.taken
        return self._told

    def read(self, position: int, size: int) -> bytes:
        return self._ring[position % RING_BYTES : position % RING_BYTES + size]

    def peek(self, position: int, size: int) -> memoryview:
        return self._view[position % RING_BYTES : position % RING_BYTES + size]

    def view(self, position: int, size: int) -> memoryview:
        """It holds only until `newly_taken` is next told."""
        self.taken = position + size
        return self.peek(position, size)

    def take(self, placed: list[tuple[int, int, int]]) -> list[tuple[bytes, int]]:
        ring, self.taken = self._ring, placed[-1][0] + placed[-1][1]
        return [(ring[at % RING_BYTES : at % RING_BYTES + size], residue) for at, size, residue in placed]
