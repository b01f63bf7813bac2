"""Loops over the tables. native/moves.h has all that can happen to a row.

`rows` are slots as int64, in the order in which they are to be served. `items` are packed as tables.ITEM.
A holder is its place in the ranking.
"""

from array import array
from typing import NewType

from shoal.dispatch.bundles import Bundle
from shoal.dispatch.loans import Sum
from shoal.dispatch.planning.calls import Call
from shoal.dispatch.tables import Ints, Move, Wait

BoundTables = NewType("BoundTables", object)
BoundPool = NewType("BoundPool", object)

def use_huge_pages() -> None:
    """For the objects that Python makes from now on, where the system has them."""

def bind_tables(tables: object, /) -> BoundTables: ...
def bind_pool(pool: object, ranking: object, layer: object, rules: object, /) -> BoundPool: ...
def load(
    tables: BoundTables,
    pool: BoundPool,
    head: int,
    data: bytes | memoryview,
    order: float,
    bundle: Bundle | None,
    is_reply: bool,
    /,
) -> None:
    """Fills the rows from `head` on. Those without a bundle are a probe's, and need no sums."""

def move(tables: BoundTables, items: bytes, move: Move, /) -> None: ...
def move_rows(tables: BoundTables, first: int, count: int, move: Move, /) -> None: ...
def find_waiting(tables: BoundTables, wait: Wait, most: int, /) -> list[tuple[int, bytes, int]]:
    """For each pool whose rows wait for a holder: its number, its first `most` `rows`, and their count."""

def take_overdue(tables: BoundTables, by: float, /) -> tuple[list[Call], float]:
    """Each is returned once. Also returns the earliest `overdue_at` that there was."""

def take_parts(tables: BoundTables, head: int, count: int, /) -> list[list[bytes | Sum]]:
    """For each row, the sums that it uses. They leave the table."""

def judge_sums(tables: BoundTables, /) -> list[tuple[int, int, int]]:
    """Frees the sums whose proofs are in. Returns each wrong one's call, row, and picks if it was used."""

def take_checked(tables: BoundTables, /) -> list[Bundle]:
    """The bundles that have a right sum for every pick that matters. They leave the table."""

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
    """Offers queued proofs to each free prover, within `proof_room`. Returns each (holder, items)."""

def soonest_prover(
    tables: BoundTables, pool: BoundPool, slice: int, pieces: int, avoided_seat: int, now: float, /
) -> int | None:
    """Among a slice's holders that serve, have no long queue, and are not kept for replies."""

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
) -> tuple[bytes, int, int, float, bool]:
    """Books a call, and queues the proofs of its sums. Returns its work, pieces, id and `overdue_at`,
    and whether it is to go row by row.

    The work is empty if the seat's carrier writes it.
    """

def write_work(
    rows: memoryview, row_bytes: int, input_bytes: int, floor: int, wants: int, items: bytes, /
) -> bytes:
    """The same work, from rows that lie at their slots."""

def note_sent(tables: BoundTables, call: int, owed: Call, run: bytes, first: int, now: float, /) -> None: ...
def note_answer(tables: BoundTables, call: int, unread_s: float, now: float, /) -> bool:
    """It is owed no more. Within the last `unread_s`, it counts as having come as punctually as it can have.

    Returns whether it is its seat's newest. If so, the later calls are booked again from it.
    """

def note_proofs(tables: BoundTables, items: bytes, terms: list[int], /) -> bool:
    """Returns whether any was new."""

def note_sums(
    tables: BoundTables,
    call: int,
    first_sum: int,
    items: bytes,
    parts: list[tuple[bytes | Sum, int]],
    usable: bool,
    /,
) -> tuple[list[Bundle], bool, bool]:
    """Logs each sum for judging, and uses it if it is `usable` and none of its picks has one.

    Returns the bundles that now have all their sums, whether any sum was used, and whether any
    of the picks still lacks one.
    """

def new_errands() -> object:
    """A queue of work in C, for one thread to add to and one other to run."""

def add_errand(queue: object, errand: object, /) -> int | None:
    """Returns its number, counted from 0, or None if the queue is full."""

def cancel_errand(queue: object, number: int, /) -> None:
    """It is skipped, unless it has begun."""

def errands_done(queue: object, /) -> int:
    """Those with lower numbers have run or were skipped. The queue lets go of them."""

def run_errands(queue: object, /) -> None:
    """Without the interpreter's lock, until none has come for 20 ms."""
