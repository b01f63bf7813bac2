"""A dispatcher's seats, calls, rows and sums, as columns that the kernels and the NumPy steps both work on.

A row's experts are its picks, and a bit mask names some of them. An item is a row's slot and such a mask.
Until a pick has its sum, something is responsible for it: its bit in `unplaced`, or a call that has not been
passed on. Once its sum has been asked for, the same goes for its proof and `queued`.
"""

from collections.abc import Callable, Mapping
from enum import IntEnum
from math import inf
from typing import Any, ClassVar, NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray

from shoal.dispatch import _kernels
from shoal.dispatch.shared_memory import SharedRows

Floats = NDArray[np.float64]
Flags = NDArray[np.bool_]
Ints = NDArray[np.signedinteger[Any]]
Words = NDArray[np.uint64]
Objects = NDArray[np.object_]

ITEM = np.dtype([("row", np.int64), ("picks", np.uint64)])
ITEM_BYTES = ITEM.itemsize
LEAST_SLOTS = 256
CARRIER_NUMBERS = 256


class Column(NamedTuple):
    dtype: DTypeLike
    blank: object
    by_pick: bool


def column(dtype: DTypeLike, blank: object = 0, by_pick: bool = False) -> Any:
    return Column(dtype, blank, by_pick)


class Table:
    """Slots are claimed in turn, so that those in use together lie together. Resizing replaces the arrays."""

    taken: Flags
    _columns: ClassVar[dict[str, Column]]

    def __init_subclass__(cls) -> None:
        cls._columns = {name: each for name, each in vars(cls).items() if isinstance(each, Column)}
        for name in cls._columns:
            delattr(cls, name)  # It would keep the interpreter from its quick way to the array.

    def __init__(self, width: int, on_resize: Callable[[], None]) -> None:
        self.size = self._cursor = 0
        self._taken, self._window, self._on_resize = bytearray(), LEAST_SLOTS, on_resize
        self.width = width
        self.in_use = False  # From a claim until a `fit` that finds it empty.
        self.resize(LEAST_SLOTS)

    def claim(self, count: int = 1) -> int:
        """The first of so many slots in a run. They keep the values that they had."""
        first, self.in_use = self._cursor, True
        if count == 1 and first < self._window and not self._taken[first]:
            self._taken[first], self._cursor = 1, first + 1
            return first
        free = bytes(count)
        while (first := self._taken.find(free, self._cursor, self._window)) < 0:
            if not self._cursor:
                self._window *= 2
                if self._window > self.size:
                    self.resize(self._window)
                    self._on_resize()
            self._cursor = 0
        self._cursor = end = first + count
        self._taken[first:end] = b"\1" * count
        return first

    def fit(self) -> None:
        """After a burst, claims keep to the first half, and the second is given up once it is empty."""
        taken = np.count_nonzero(self.taken)
        self.in_use = bool(taken)
        if self._window > LEAST_SLOTS and 8 * taken < self._window:
            self._window, self._cursor = self._window // 2, 0
        if self.size > self._window and not self.taken[self._window :].any():
            self.resize(self._window)
            self._on_resize()

    def resize(self, size: int) -> None:
        for name, (dtype, blank, by_pick) in self._columns.items():
            values = np.full((size, self.width) if by_pick else size, blank, dtype)
            if self.size:
                kept = getattr(self, name)[:size]
                values[tuple(map(slice, kept.shape))] = kept
            setattr(self, name, values)
        self.size, self._taken = size, self._taken[:size].ljust(size, b"\0")
        self.taken = np.frombuffer(self._taken, np.bool_)

    def clear(self, slot: int) -> None:
        for name, each in self._columns.items():
            getattr(self, name)[slot] = each.blank


class Seats(Table):
    """One for each connected device."""

    device: Objects = column(object, None)
    carrier: NDArray[np.uint8] = column(np.uint8)  # The number of the one that has its socket, or 0.

    # Its pace: a round trip, and the time that it takes to send a sum or a proof, and to compute an expert.
    trip_s: Floats = column(float, inf)
    sum_s: Floats = column(float)
    proof_s: Floats = column(float)
    expert_s: Floats = column(float)
    quickest_s: Floats = column(float, inf)
    next_door: Flags = column(bool)
    row_by_row: Flags = column(bool)  # It can send a row's sum while it computes the next.
    slack: Floats = column(float)
    taught: NDArray[np.uint8] = column(np.uint8)  # All that its real answers have had: SUMS, PROOFS or both.

    # Its queues, and its calls, which are numbered.
    cpu_at: Floats = column(float)
    uplink_at: Floats = column(float)
    booked: Ints = column(np.int64)
    answered: Ints = column(np.int64)  # The highest.
    latest_call: Ints = column(np.int32)
    called_at: Floats = column(float)
    replies_until: Floats = column(float)  # Until then it is taken to serve replies.
    short_until: Floats = column(float)  # Until then its batches are short, as it serves replies or should.
    planned: Ints = column(np.int32)  # Within a scan: its pieces so far, and the room in its batch.
    room_s: Floats = column(float)
    party: Ints = column(np.int32)  # Of its last row in that scan. native/plan.h explains it.

    # Its health. The handicap is 0 if it serves, finite for a last resort, and infinite if it takes no calls.
    handicap_s: Floats = column(float)
    counts: Flags = column(bool, True)
    heard_at: Floats = column(float)
    worked_at: Floats = column(float, -inf)  # Its last late answer, or its last pong while it counted.
    restless: Flags = column(bool)  # The next round must look at it.


class Fate(IntEnum):
    USED = 0  # native/tables.h has this one, and OWED.
    LATE = 1
    STALE = 2
    PROBES = 3
    SETTLED = 4  # It earns nothing here, and its device has been told so or will claim it.
    OWED = 5


class Calls(Table):
    """From when a call is sent until its credit is recorded."""

    owed: Objects = column(object, None)  # The `Call`, until it is answered.
    fate: NDArray[np.uint8] = column(np.uint8, Fate.OWED)
    unjudged_sums: Ints = column(np.int32)
    seat: Ints = column(np.int32)
    number: Ints = column(np.int64)
    later_call: Ints = column(np.int32)  # The seat's next, if that slot still has it.
    wants: NDArray[np.uint8] = column(np.uint8)

    # Its pieces in the ledger.
    run: Objects = column(object, None)
    first: Ints = column(np.int64)
    pieces: Ints = column(np.int32)
    is_probe: Flags = column(bool)
    is_listed: Flags = column(bool)  # The log of credit has it as unpaid.
    is_noted: Flags = column(bool)  # And as paid.
    is_handed_back: Flags = column(bool)  # Its device was told to claim it, and hears no other fate.

    # What was predicted, and what it took. That is 0 once it has been learned from.
    tick_at: Floats = column(float)  # When the tick that sent it began.
    sent_at: Floats = column(float)
    compute_s: Floats = column(float)
    send_s: Floats = column(float)
    overlap_s: Floats = column(float)  # It does both for so long, if it goes row by row.
    cpu_done_at: Floats = column(float)
    expected_s: Floats = column(float)
    cpu_share: Floats = column(float)  # Of that: 0 if computing is hidden behind the uplink's queue.
    in_flight: Ints = column(np.int32)
    overdue_at: Floats = column(float, inf)
    # Its first values are one for each run of 64 slots, and no call in the run is overdue before then.
    run_overdue_at: Floats = column(float, inf)
    took_s: Floats = column(float)
    misleads: Flags = column(bool)  # It says nothing of its device's pace.


class Move(IntEnum):
    """What can happen to a row's picks. native/moves.h says how each changes their masks."""

    CLEARED = 0
    OPENED = 1
    TO_PROVE = 2  # Only its proof is wanted.
    SUM_PLACED = 3
    SUM_ASKED = 4
    SUM_LOST = 5  # Its call is overdue, or has failed.
    SUM_USED = 6
    SUM_RIGHT = 7
    SUM_WRONG = 8
    PROOF_PLACED = 9
    PROOF_LOST = 10
    PROVED = 11
    SPARED = 12  # Its bundle's verdict need not wait for it.
    DROPPED = 13


class Wait(IntEnum):
    """What a row may need a holder for."""

    REPLY_SUMS = 0
    PROMPT_SUMS = 1
    ANY_PROOFS = 2


class Rows(Table):
    """A bundle's rows lie in a run, with its head first. A row outlives its bundle while credit needs it."""

    bundle: Objects = column(object, None)  # These four are the head's.
    bundle_rows: Ints = column(np.int32)
    is_head: Flags = column(bool)
    unsummed_rows: Ints = column(np.int32)

    head: Ints = column(np.int32)
    pool: Ints = column(np.int32)
    data: Objects = column(object, None)  # The bundle's bytes, and where the row is in them.
    offset: Ints = column(np.int64)
    order: Floats = column(float)
    is_reply: Flags = column(bool)

    unplaced: Words = column(np.uint64)  # Its picks whose sums wait for a holder,
    unsummed: Words = column(np.uint64)  # have no sum,
    unasked: Words = column(np.uint64)  # have never had their proofs queued,
    queued: Words = column(np.uint64)  # have their proofs waiting for a holder,
    unproved: Words = column(np.uint64)  # have no proof,
    unchecked: Words = column(np.uint64)  # and are wanted, but have no sum that is known to be right.

    slices: NDArray[np.uint16] = column(np.uint16, by_pick=True)
    terms: Words = column(np.uint64, by_pick=True)  # What each proof adds to a right sum's fingerprint.
    parts: Objects = column(object, None, by_pick=True)  # Each packed sum in use, at its first pick.


class Sums(Table):
    """Those that wait for their proofs, whether they were used or not."""

    row: Ints = column(np.int32)
    picks: Words = column(np.uint64)
    fingerprint: Words = column(np.uint64)
    call: Ints = column(np.int32)
    used: Flags = column(bool)


class Tables:
    def __init__(self) -> None:
        self.width = 8
        self.shared: SharedRows | None = None  # Where rows lie once there are carriers.
        self.in_transit: Callable[[], bytes] = bytes  # The items of ended calls that a carrier may yet read.
        # How many were answered, and their seconds from tick to tick, of which each counts 1 at most.
        self.sum_calls = np.zeros(2)
        self.proof_room = np.full(CARRIER_NUMBERS, inf)  # The pieces that each may yet be dealt.
        self.seats, self.calls = Seats(self.width, self._bind), Calls(self.width, self._bind)
        self.rows, self.sums = Rows(self.width, self._bind), Sums(self.width, self._bind)
        self._bind()

    def widen(self, picks: int) -> None:
        if picks > self.width:
            self.width = self.rows.width = -(-picks // 8) * 8
            self.rows.resize(self.rows.size)
            self._bind()

    def keep(self, head: int, data: bytes, row_bytes: int) -> bytes | memoryview:
        """What to load from `head` on."""
        return self.shared.put(head, data, row_bytes) if self.shared else data

    def share(self, shared: SharedRows, row_bytes: Mapping[int, int]) -> None:
        """Copies the rows that are there already. `row_bytes` has each pool that can still make calls."""
        rows = self.rows
        for each in row_bytes.values():
            shared.region_of(each)  # A limit on addresses or files shows now, and not at each bundle.
        self.shared = shared
        for slot in np.flatnonzero(rows.taken).tolist():
            if (size := row_bytes.get(rows.pool.item(slot))) and (data := rows.data[slot]) is not None:
                shared.put(slot, data[rows.offset[slot] : rows.offset[slot] + size], size)

    def move(self, slots: Ints | list[int], move: Move) -> None:
        """Every pick of these rows."""
        if len(slots):
            _kernels.move(self.bound, pack_items(slots, [(1 << self.width) - 1]), move)

    def sweep(self) -> None:
        """Frees the rows that no bundle, call or sum names. So nothing counts references."""
        rows, calls, sums = self.rows, self.calls, self.sums
        named = rows.is_head[rows.head] & rows.taken
        jobless = np.flatnonzero(rows.taken & ~named)
        rows.head[jobless] = jobless
        named[sums.row[sums.taken]] = True
        owed = calls.owed[calls.taken & (calls.fate == Fate.OWED)]
        named[np.frombuffer(b"".join([self.in_transit(), *[call.items for call in owed]]), ITEM)["row"]] = (
            True
        )
        freed = jobless[~named[jobless]]
        rows.taken[freed], rows.data[freed], rows.queued[freed], rows.head[freed] = False, None, 0, 0
        for table in rows, calls, sums:
            table.fit()
        if self.shared:
            self.shared.fit(rows.size)

    def _bind(self) -> None:
        self.bound = _kernels.bind_tables(self)


def pack_items(rows: Ints | list[int], picks: Words | list[int]) -> bytes:
    items = np.empty(len(rows), ITEM)
    items["row"], items["picks"] = rows, picks
    return items.tobytes()


def each_pick(picks: Words, width: int) -> Flags:
    """A line of flags for each mask."""
    bits = np.unpackbits(picks.view(np.uint8).reshape(-1, 8), 1, width, "little")
    return bits.view(np.bool_)
