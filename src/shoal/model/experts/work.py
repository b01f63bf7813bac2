"""The layout of a call's work: rows of activations, each with the experts that it is to go through.

    work = rows u16 | pieces u16 | floor i16 | wants u8 | 0 u8 | the rows
    row  = scale f32 | values i8[hidden] | count u16 | count x (expert u16, gate f32)

All is little-endian and unaligned. A piece is one expert for one row.
"""

import math
import struct
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.errors import BadInput

SUMS = 1
PROOFS = 2
BOTH = SUMS | PROOFS

HEADER = struct.Struct("<HHhBx")
SCALE = struct.Struct("<f")
COUNT = struct.Struct("<H")
PICK = struct.Struct("<Hf")

# Within these limits, the arithmetic meets no NaN and every power of two in it is a normal float.
MAX_FLOOR = 100
MAX_FACTOR = 2.0**16


class Row(NamedTuple):
    scale: float
    values: NDArray[np.int8]
    picks: Sequence[tuple[int, float]]  # (expert, gate)


class Work(NamedTuple):
    floor: int
    wants: int
    rows: Sequence[Row]


def input_bytes(hidden: int) -> int:
    """The size of a row's scale and values."""
    return SCALE.size + hidden


def row_bytes(hidden: int, picks: int) -> int:
    return input_bytes(hidden) + COUNT.size + picks * PICK.size


def encode_row(row: Row) -> bytes:
    picks = b"".join(PICK.pack(*pick) for pick in row.picks)
    return SCALE.pack(row.scale) + row.values.tobytes() + COUNT.pack(len(row.picks)) + picks


def encode_work(work: Work) -> bytes:
    pieces = sum(len(row.picks) for row in work.rows)
    return HEADER.pack(len(work.rows), pieces, work.floor, work.wants) + b"".join(map(encode_row, work.rows))


def read_rows(data: bytes, hidden: int) -> list[Row]:
    """Read rows that lie back to back."""
    rows = []
    start = 0
    while start < len(data):
        picks_start = start + row_bytes(hidden, 0)
        count = int.from_bytes(data[picks_start - COUNT.size : picks_start], "little")
        end = start + row_bytes(hidden, count)
        if end > len(data):
            raise BadInput("the work's rows do not match its header and length")
        (scale,) = SCALE.unpack_from(data, start)
        picks = list(PICK.iter_unpack(data[picks_start:end]))
        if not math.isfinite(scale) or not all(abs(gate) <= MAX_FACTOR for _, gate in picks):
            raise BadInput("the work has a scale or a gate that is out of range")
        rows.append(Row(scale, np.frombuffer(data, np.int8, hidden, start + SCALE.size), picks))
        start = end
    return rows


def split_work(data: bytes, hidden: int) -> list[bytes]:
    """A work for each row. Whoever computes them finds what is malformed."""
    if len(data) <= HEADER.size:
        return [data]
    _, _, floor, wants = HEADER.unpack_from(data)
    works, start, picks_at = [], HEADER.size, row_bytes(hidden, 0)
    while start < len(data):
        count = int.from_bytes(data[start + picks_at - COUNT.size : start + picks_at], "little")
        end = start + picks_at + count * PICK.size
        works.append(HEADER.pack(1, count, floor, wants) + data[start:end])
        start = end
    return works


def read_work(data: bytes, hidden: int) -> Work:
    if len(data) < HEADER.size:
        raise BadInput("the work's header is malformed")
    row_count, pieces, floor, wants = HEADER.unpack_from(data)
    if abs(floor) > MAX_FLOOR or wants not in (SUMS, PROOFS, BOTH) or data[HEADER.size - 1]:
        raise BadInput("the work's header is malformed")
    rows = read_rows(data[HEADER.size :], hidden)
    if len(rows) != row_count or sum(len(row.picks) for row in rows) != pieces:
        raise BadInput("the work's rows do not match its header and length")
    return Work(floor, wants, rows)
