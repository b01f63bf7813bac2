"""Reads a call's work, as the protocol lays it out."""

import hashlib
import struct
import zlib
from collections.abc import Iterator

HEADER = struct.Struct("<HHhBx")  # Rows, pieces, floor, wants.
COUNT_BYTES, EXPERT_BYTES, PICK_BYTES = 2, 2, 6
SUMS, PROOFS, BOTH = 1, 2, 3


def read_wants(work: bytes) -> tuple[int, int]:
    """What is wanted, and for how many rows."""
    rows, _, _, wants = HEADER.unpack_from(work)
    return wants, rows


def name_pieces(work: bytes) -> tuple[int, ...]:
    """A checksum of each piece's input and expert, which is the same in whichever call it comes."""
    names = []
    for values, picks in _rows(work):
        row = zlib.crc32(values)
        names += [zlib.crc32(work[pick : pick + EXPERT_BYTES], row) for pick in picks]
    return tuple(names)


def name_rows(work: bytes) -> list[int]:
    """A hash of each row's input, so long that no two in a run are alike by chance."""
    return [int.from_bytes(hashlib.blake2b(values, digest_size=7).digest()) for values, _ in _rows(work)]


def _rows(work: bytes) -> Iterator[tuple[bytes, range]]:
    """Each one's input, and the places of its picks."""
    rows, pieces, _, _ = HEADER.unpack_from(work)
    input_bytes = (len(work) - HEADER.size - pieces * PICK_BYTES) // rows - COUNT_BYTES
    at = HEADER.size
    for _ in range(rows):
        values, picks_at = work[at : at + input_bytes], at + input_bytes + COUNT_BYTES
        at = picks_at + PICK_BYTES * int.from_bytes(work[picks_at - COUNT_BYTES : picks_at], "little")
        yield values, range(picks_at, at, PICK_BYTES)
