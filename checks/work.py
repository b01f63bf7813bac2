"""Reads a call's work, as the protocol lays it out."""

import struct
import zlib

HEADER = struct.Struct("<HHhBx")  # Rows, pieces, floor, wants.
COUNT_BYTES, EXPERT_BYTES, PICK_BYTES = 2, 2, 6
SUMS, PROOFS, BOTH = 1, 2, 3


def read_wants(work: bytes) -> tuple[int, int]:
    """What is wanted, and for how many rows."""
    rows, _, _, wants = HEADER.unpack_from(work)
    return wants, rows


def name_pieces(work: bytes) -> tuple[int, ...]:
    """A checksum of each piece's input and expert, which is the same in whichever call it comes."""
    rows, pieces, _, _ = HEADER.unpack_from(work)
    input_bytes = (len(work) - HEADER.size - pieces * PICK_BYTES) // rows - COUNT_BYTES
    at, names = HEADER.size, []
    for _ in range(rows):
        row = zlib.crc32(work[at : at + input_bytes])
        picks_at = at + input_bytes + COUNT_BYTES
        at = picks_at + PICK_BYTES * int.from_bytes(work[picks_at - COUNT_BYTES : picks_at], "little")
        names += [
            zlib.crc32(work[pick : pick + EXPERT_BYTES], row) for pick in range(picks_at, at, PICK_BYTES)
        ]
    return tuple(names)
