"""Loops over the tables. tests/dispatch/twins.py has each in plain Python.

`rows` are slots as int64, in the order in which they are to be served. `items` are packed as tables.ITEM.
A holder is its place in the lineup.
"""

from array import array
from typing import NewType

from shoal.dispatch.tables import Ints

BoundTables = NewType("BoundTables", object)
BoundPool = NewType("BoundPool", object)

def bind_tables(tables: object, /) -> BoundTables: ...
def bind_pool(pool: object, lineup: object, layer: object, rules: object, /) -> BoundPool: ...
def load(tables: BoundTables, pool: BoundPool, head: int, data: bytes, order: float, wanted: bool, /) -> None:
    """Fills the rows from `head` on. Those that are not `wanted` are a probe's, and need no sums."""

def cover(
    tables: BoundTables,
    pool: BoundPool,
    rows: Ints | array[int],
    most: int,
    avoided_seat: int,
    now: float,
    /,
) -> tuple[list[tuple[int, bytes]], int]:
    """Gives each row to the fewest holders that finish within a stretch of the earliest possible.

    Returns each call's holder and items, and how many rows it placed. That is `most` at most.
    """

def fill(
    tables: BoundTables, pool: BoundPool, rows: Ints | array[int], most: int, units: float, now: float, /
) -> tuple[list[tuple[int, bytes]], int]:
    """Adds whole rows to free holders' batches, which are so many of their `units` long. Returns as `cover`.

    It prefers the holder with the most picks, then a batch that has begun, then the nearest holder without
    replies, then the farthest with them.
    """

def deal(
    tables: BoundTables, pool: BoundPool, rows: Ints | array[int], standing_share: float, now: float, /
) -> list[tuple[int, bytes]]:
    """Offers queued proofs to each free prover in turn. Returns (holder, items) for each call."""

def write_call(
    tables: BoundTables,
    pool: BoundPool,
    call: int,
    seat: int,
    wants: int,
    items: bytes,
    is_reply: bool,
    now: float,
    /,
) -> tuple[bytes, int, int, float]:
    """Books a call, and queues the proofs of its sums. Returns its work, pieces, number and `overdue_at`."""

def note_answer(tables: BoundTables, call: int, now: float, /) -> bool:
    """Returns whether it is its seat's newest. If so, the later calls are booked again from it."""

def note_proofs(tables: BoundTables, items: bytes, terms: list[int], /) -> bool:
    """Returns whether any was new."""

def note_sums(
    tables: BoundTables,
    call: int,
    first_sum: int,
    items: bytes,
    parts: list[tuple[bytes, int]],
    usable: bool,
    /,
) -> tuple[list[int], bool, bool]:
    """Logs each sum for judging, and uses it if it is `usable` and none of its picks has one.

    Returns the heads of the jobs that now have all their sums, whether any sum was used, and whether any
    of the picks still lacks one.
    """
