"""Reads a WAL frame by frame (sqlite.org/fileformat2.html#walformat).

SQLite itself stops at the first damaged frame, and applies none to a file that has lost its tail.
"""

import struct
from collections.abc import Iterator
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


class Wal:
    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self.committed = _committed(list(self._frames()))  # With the damaged frames among them.
        self.damaged = [index for index, frame in enumerate(self.committed) if not frame.is_sound]
        self.unbroken = _committed(self.committed[: min(self.damaged, default=len(self.committed))])

    def apply(self, frames: list[Frame], target: BinaryIO) -> None:
        """A damaged frame is written too, since most of its records are sound, and checksums tell which."""
        for frame in frames:
            if 1 <= frame.page <= frames[-1].pages:
                self._file.seek(frame.at)
                target.seek((frame.page - 1) * PAGE_BYTES)
                target.write(self._file.read(PAGE_BYTES))
        if frames:
            target.truncate(frames[-1].pages * PAGE_BYTES)
        target.flush()

    def _frames(self) -> Iterator[Frame]:
        """Each checksum goes on from the one before, as that is stored or as it should be."""
        header = self._file.read(_HEADER_BYTES).ljust(_HEADER_BYTES)
        stored: Checksum = struct.unpack(">II", header[24:])
        order = next((each for each in "<>" if _checksum(header[:24], (0, 0), each) == stored != (0, 0)), "=")
        before = {stored, _checksum(header[:24], (0, 0), order)}
        own_salt = header[16:24] if order != "=" else None  # Older frames have another.
        while len(data := self._file.read(_FRAME_BYTES)) == _FRAME_BYTES:
            page, pages, salt, low, high = _FRAME.unpack_from(data)
            sums = {_checksum(data[:8] + data[_FRAME.size :], each, order) for each in before}
            if not own_salt and page and (low, high) in sums:  # The header is damaged. Zeros pass any sum.
                own_salt = salt
            is_sound = salt == own_salt and (low, high) in sums
            if salt == own_salt and not is_sound:
                page, pages = _mended_place(data, before, order) or (page, pages)
            yield Frame(self._file.tell() - PAGE_BYTES, page, pages, is_sound)
            before = {(low, high)} if is_sound or len(sums) > 1 else {(low, high), *sums}


def _mended_place(frame: bytes, before: set[Checksum], order: str) -> tuple[int, int] | None:
    """If one bit of the first two fields is damaged. At a wrong place, its page would spoil another."""
    stored, page = _FRAME.unpack_from(frame)[3:], frame[_FRAME.size :]
    for bit in range(64):
        place = (int.from_bytes(frame[:8]) ^ 1 << bit).to_bytes(8)
        if any(_checksum(place + page, each, order) == stored for each in before):
            return int.from_bytes(place[:4]), int.from_bytes(place[4:])
    return None


def _committed(frames: list[Frame]) -> list[Frame]:
    ends = [index + 1 for index, frame in enumerate(frames) if frame.is_sound and frame.pages]
    return frames[: max(ends, default=0)]


def _checksum(data: bytes, start: Checksum, order: str) -> Checksum:
    low, high = start
    for first, second in struct.iter_unpack(f"{order}II", data):
        low = (low + first + high) & 0xFFFFFFFF
        high = (high + second + low) & 0xFFFFFFFF
    return low, high
