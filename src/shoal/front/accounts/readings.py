"""A front's file of the readings that the store may lack. It is appended to, and now and then rewritten.

An old or cut file does no harm, since the store takes each reading only as far as it is news.
"""

import os
import struct
import zlib
from collections.abc import Iterable
from pathlib import Path

import msgspec

from shoal.front.charges import Reading

SUFFIX = ".readings"

_HEAD = struct.Struct("<II")  # Of a block: its length and its checksum.
_encode = msgspec.msgpack.Encoder().encode


def block(readings: Iterable[Reading]) -> bytes:
    data = _encode(list(readings))
    return _HEAD.pack(len(data), zlib.crc32(data)) + data


def append(path: Path, data: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(0, os.SEEK_END)
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def read(path: Path) -> dict[int, Reading]:
    return parse(path.read_bytes())


def parse(data: bytes) -> dict[int, Reading]:
    """The last state of each by its id, from the blocks that are whole."""
    at, found = 0, dict[int, Reading]()
    while at + _HEAD.size <= len(data):
        length, checksum = _HEAD.unpack_from(data, at)
        at += _HEAD.size + length
        if length and zlib.crc32(part := data[at - length : at]) == checksum:
            found |= {each.id: each for each in msgspec.msgpack.decode(part, type=list[Reading])}
    return found
