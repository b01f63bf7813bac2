"""Reads a WAL frame by frame (sqlite.org/fileformat2.html#walformat).

SQLite itself stops at the first damaged frame, and applies none to a file that has lost its tail.
"""

import os
import struct
from collections.abc import Callable, Iterator
from itertools import pairwise, takewhile
from typing import BinaryIO, NamedTuple

from shoal.repair.pages import PAGE_BYTES

_HEADER_BYTES = 32
_FRAME = struct.Struct(">II8sII")  # Its page, the file's pages if it ends a commit, a salt and a checksum.
_FRAME_BYTES = _FRAME.size + PAGE_BYTES

Checksum = tuple[int, int]


class Frame(NamedTuple):
    at: int  # Where its page begins in the WAL.
    page: int
    pages: int  # Of the file, if it ends a commit.
    is_sound: bool
    is_own: bool  # Otherwise it is left from an earlier WAL, or has lost its header.


class Wal:
    """Each of its lists of frames begins with the one before. All but the first may have damaged frames."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        frames = list(self._frames())
        self.unbroken = _through_last(list(takewhile(lambda frame: frame.is_sound, frames)), _ends_commit)
        self.committed = _through_last(frames, _ends_commit)
        self.written = _through_last(frames, lambda frame: frame.is_own)  # Its last commit may be torn.
        sizes = (max(frame.page, frame.pages) for frame in frames if frame.is_sound)
        self._most_pages = max(sizes, default=0) + len(frames)

    def apply(self, frames: list[Frame], target: BinaryIO) -> None:
        """A damaged frame is written too, since most of its records are sound, and checksums tell which."""
        most = max(self._most_pages, target.seek(0, os.SEEK_END) // PAGE_BYTES + len(frames))
        for frame in frames:
            if frame.is_own and 1 <= frame.page <= most:
                self._file.seek(frame.at)
                target.seek((frame.page - 1) * PAGE_BYTES)
                target.write(self._file.read(PAGE_BYTES))
        if frames and _ends_commit(frames[-1]):
            target.truncate(frames[-1].pages * PAGE_BYTES)
        target.flush()

    def _frames(self) -> Iterator[Frame]:
        """Each checksum goes on from the one before, as that is stored or as it should be."""
        header = self._file.read(_HEADER_BYTES).ljust(_HEADER_BYTES)
        stored: Checksum = struct.unpack(">II", header[24:])
        order = next((each for each in "<>" if _checksum(header[:24], (0, 0), each) == stored != (0, 0)), "=")
        before = {stored, _checksum(header[:24], (0, 0), order)}
        own_salt = header[16:24] if order != "=" else None  # Older frames have another.
        follows_sound = own_salt is not None
        while len(data := self._file.read(_FRAME_BYTES)) == _FRAME_BYTES:
            page, pages, salt, low, high = _FRAME.unpack_from(data)
            sums = {_checksum(data[:8] + data[_FRAME.size :], each, order) for each in before}
            if not own_salt and page and (low, high) in sums:  # The header is damaged. Zeros pass any sum.
                own_salt = salt
            is_sound = salt == own_salt and (low, high) in sums
            is_own = salt == own_salt or (follows_sound and (low, high) in sums)  # No sum covers the salt.
            if salt == own_salt and not is_sound:
                page, pages = _mended_place(data, before, order) or (page, pages)
            yield Frame(self._file.tell() - PAGE_BYTES, page, pages, is_sound, is_own)
            follows_sound = is_sound
            before = {(low, high)} if is_sound or len(sums) > 1 else {(low, high), *sums}


def _mended_place(frame: bytes, before: set[Checksum], order: str) -> tuple[int, int] | None:
    """If one bit of the first two fields is damaged. At a wrong place, its page would spoil another."""
    stored, page = _FRAME.unpack_from(frame)[3:], frame[_FRAME.size :]
    for bit in range(64):
        place = (int.from_bytes(frame[:8]) ^ 1 << bit).to_bytes(8)
        if any(_checksum(place + page, each, order) == stored for each in before):
            return int.from_bytes(place[:4]), int.from_bytes(place[4:])
    return None


def _ends_commit(frame: Frame) -> bool:
    return frame.is_sound and frame.pages > 0


def _through_last(frames: list[Frame], is_end: Callable[[Frame], bool]) -> list[Frame]:
    return frames[: max((index + 1 for index, frame in enumerate(frames) if is_end(frame)), default=0)]


def commits(frames: list[Frame]) -> Iterator[list[Frame]]:
    """Damage may join two."""
    ends = [index + 1 for index, frame in enumerate(frames) if _ends_commit(frame)]
    return (frames[start:end] for start, end in pairwise(sorted({0, *ends, len(frames)})))


def _checksum(data: bytes, start: Checksum, order: str) -> Checksum:
    low, high = start
    for first, second in struct.iter_unpack(f"{order}II", data):
        low = (low + first + high) & 0xFFFFFFFF
        high = (high + second + low) & 0xFFFFFFFF
    return low, high
