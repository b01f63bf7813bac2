"""Sums that stay in their carrier's ring until a porter has read them, so that the dispatcher copies none.

A ring is freed in order. A sum that still waits when half a ring has been written after it is copied out,
so that no slow bundle holds the others up.
"""

import os
import weakref
from collections import deque

import msgspec

from shoal.dispatch import shared_memory
from shoal.dispatch.shared_memory import RingReader


class Borrower:
    """A porter. Its loans are numbered from 1, and it returns them in order."""

    def __init__(self) -> None:
        self.lent, self.returned = 0, 0.0


class Sum(msgspec.Struct, gc=False):
    """It is either read or lent, and only once."""

    ring: "LendingReader"
    position: int
    size_bytes: int
    copy: bytes | None = None  # Once it has one, its place may be overwritten.
    borrower: Borrower | None = None
    loan: int = 0

    def __bytes__(self) -> bytes:
        if self.copy is None:
            self.copy = self.ring.read(self.position, self.size_bytes)
        return self.copy


class LendingReader(RingReader):
    def __init__(self, file: int) -> None:
        super().__init__(file)
        self.file = os.dup(file)  # For porters.
        weakref.finalize(self, os.close, self.file)
        self.lends = self.has_ended = False  # Neither is ever unset.
        self._sums = deque[Sum]()

    def keep(self, placed: list[tuple[int, int, int]]) -> list[tuple[Sum, int]]:
        parts = [(Sum(self, position, size_bytes), residue) for position, size_bytes, residue in placed]
        self._sums.extend([each for each, _ in parts])
        return parts

    def newly_taken(self) -> int:
        if sums := self._sums:
            old = sums[-1].position - shared_memory.RING_BYTES // 2
            while sums:
                oldest = sums[0]
                if oldest.borrower:
                    if oldest.loan > oldest.borrower.returned:
                        break
                elif oldest.copy is None:
                    if oldest.position > old:
                        break
                    bytes(oldest)
                self.taken = oldest.position + oldest.size_bytes
                sums.popleft()
        return super().newly_taken()

    def is_held_up_by(self, borrower: Borrower) -> bool:
        """Whether half of it can't be freed until that porter returns a loan."""
        sums = self._sums
        return bool(
            sums
            and sums[0].borrower is borrower
            and sums[0].loan > borrower.returned
            and sums[-1].position - sums[0].position > shared_memory.RING_BYTES // 2
        )

    def end(self) -> None:
        """Its carrier writes no more. The sums that are left are read here, and keep it mapped."""
        self.has_ended = True
        self._sums.clear()
