"""The loops over holders and over pieces. `native/plan.c` gives the same, and is used if it was built."""

import struct
from bisect import bisect_right
from collections.abc import Iterator
from math import inf
from typing import NamedTuple

from shoal.dispatch.devices.table import ENTRY, Column
from shoal.dispatch.engines.jobs import Item, JobRow
from shoal.model.experts.work import COUNT, PICK

MAX_PICKS = 64
ORDER = struct.Struct("d")

Share = tuple[int, int]  # A holder's place in the lineup, and the picks that it gets.


class Lineup(NamedTuple):
    """A pool's holders as arrays, nearest first."""

    table: bytearray
    seats: bytearray  # int32: each holder's entry in the table.
    idle_s: bytearray  # float64, rising: what a sum would take if nothing queued.
    holds: bytearray  # uint8, by holder and slice.
    by_size: bytearray  # int32: the holders, those with the fewest slices first.
    slices: int
    short_units: float  # A batch's length, in its device's units.
    long_units: float
    least_unit_s: float
    proof_batch_s: float  # No batch is longer, so a holder that is free for prompts is free for proofs.
    queue_weight: float


def cover(
    lineup: Lineup,
    slices: list[int],
    picks: int,
    avoided_seat: int,
    stretch: float,
    longest_queue_s: float,
    call_cost_s: float,
    now: float,
    /,
) -> list[Share]:
    """The fewest holders that finish within `stretch` times the earliest possible, if there are any.

    Of two that take as many picks, one that already has a call planned may be later by `call_cost_s`.
    """
    wanted = [at for at in range(len(slices)) if picks >> at & 1]
    earliest = dict.fromkeys(wanted, (inf, -1))
    candidates: dict[int, int] = {}
    deadline_s = inf
    for holder, idle_s in enumerate(memoryview(lineup.idle_s).cast("d")):
        if idle_s > deadline_s:
            break
        held, entry = _held(lineup, holder, slices) & picks, _Entry(lineup, holder, now)
        if (
            held
            and entry.seat != avoided_seat
            and entry.handicap_s < inf
            and entry.queue_s <= longest_queue_s
        ):
            candidates[holder] = held
            for at in wanted:
                if held >> at & 1:
                    pieces = sum(slices[other] == slices[at] for other in wanted)
                    earliest[at] = min(earliest[at], (entry.finish_s(pieces), holder))
            deadline_s = stretch * max(earliest.values())[0]
    if deadline_s == inf:
        return []
    shares: dict[int, int] = {}
    while picks:
        offers = [
            (-fit, entry.finish_s(fit) + (0 if entry.room_s else call_cost_s), holder)
            for holder, held in candidates.items()
            for entry in [_Entry(lineup, holder, now)]
            for fit in range(1, (held & picks).bit_count() + 1)
            if entry.finish_s(fit) <= deadline_s
        ]
        if offers:
            negated_fit, _, holder = min(offers)
            taken = sum(list(_each(candidates.pop(holder) & picks))[:-negated_fit])
        else:
            taken = next(_each(picks))
            holder = earliest[taken.bit_length() - 1][1]
        shares[holder] = shares.get(holder, 0) | taken
        picks &= ~taken
    return _book(lineup, list(shares.items()), [-1.0] * len(shares), now)


def fill(lineup: Lineup, slices: list[int], picks: int, now: float, /) -> list[Share]:
    """Adds all the picks to free holders' batches, or none.

    It prefers the holder with the most of them, then a batch that has begun, then the nearest holder
    without replies, then the farthest with them.
    """
    entries = {holder: _Entry(lineup, holder, now) for holder in range(len(lineup.seats) // 4)}
    candidates = {
        holder: _held(lineup, holder, slices)
        for holder, entry in entries.items()
        if not entry.handicap_s and (entry.room_s > 0 if entry.room_s else entry.queue_s < entry.batch_s / 2)
    }
    shares = []
    while picks:
        merits = [
            (
                (held & picks).bit_count(),
                entry.room_s > 0,
                not entry.is_short,
                holder if entry.is_short else -holder,
            )
            for holder, held in candidates.items()
            for entry in [entries[holder]]
            if held & picks
        ]
        if not merits:
            return []
        holder = abs(max(merits)[-1])
        shares.append((holder, candidates[holder] & picks))
        picks &= ~candidates[holder]
    rooms_s = []
    for holder, taken in shares:
        entry = entries[holder]
        takes_s = max(entry.sum_s, taken.bit_count() * entry.expert_s)
        room_s = (entry.room_s or entry.batch_s) - takes_s
        rooms_s.append(room_s if room_s > takes_s / 2 else -1.0)
    return _book(lineup, shares, rooms_s, now)


def first_free(lineup: Lineup, slice_at: int, among: int, most_handicap_s: float, now: float, /) -> int:
    """The smallest free holder of the slice, of the `among` smallest of all; or -1."""
    for holder in memoryview(lineup.by_size).cast("i")[:among]:
        if _held(lineup, holder, [slice_at]):
            entry = _Entry(lineup, holder, now)
            batch_s = entry.batch_s if entry.is_short else lineup.proof_batch_s
            if entry.handicap_s <= most_handicap_s and entry.queue_s < batch_s / 2:
                return holder
    return -1


def encode(items: list[Item], input_bytes: int, merge: bool, /) -> tuple[bytes, int, int, int]:
    """A call's rows, with how many rows, pieces and different experts they have.

    With `merge`, neighbouring items of one row share a copy of it. Their proofs come in the same order.
    """
    rows: list[tuple[JobRow, list[bytes]]] = []
    for row, picks in items:
        if not (merge and rows and rows[-1][0] is row and len(rows[-1][1]) + picks.bit_count() <= MAX_PICKS):
            rows.append((row, []))
        starts = (input_bytes + COUNT.size + PICK.size * (pick.bit_length() - 1) for pick in _each(picks))
        rows[-1][1].extend(row.data[start : start + PICK.size] for start in starts)
    encoded = (row.data[:input_bytes] + COUNT.pack(len(picks)) + b"".join(picks) for row, picks in rows)
    experts = [PICK.unpack(pick)[0] for _, picks in rows for pick in picks]
    return b"".join(encoded), len(rows), len(experts), len(set(experts))


def enqueue(
    queues: list[list[Item]],
    orders: list[bytearray],
    row: JobRow,
    slices: list[int],
    picks: int,
    order: float,
    /,
) -> None:
    """Puts each pick in its slice's queue. `orders` has a float64 for each item there, rising."""
    for pick in _each(picks):
        slice_at = slices[pick.bit_length() - 1]
        with memoryview(orders[slice_at]).cast("d") as rising:
            at = bisect_right(rising, order)
        orders[slice_at][at * ORDER.size : at * ORDER.size] = ORDER.pack(order)
        queues[slice_at].insert(at, (row, pick))


def add_terms(items: list[Item], terms: list[int], /) -> tuple[bool, list[JobRow]]:
    """Notes each piece's proof in its row. Returns whether any was new, and the rows that now have all."""
    used, proved = False, []
    for (row, pick), term in zip(items, terms, strict=True):
        if row.unproved & pick:
            row.terms[pick.bit_length() - 1], used = term, True
            row.unproved &= ~pick
            if not row.unproved:
                proved.append(row)
    return used, proved


class _Entry:
    def __init__(self, lineup: Lineup, holder: int, now: float) -> None:
        self.seat = memoryview(lineup.seats).cast("i")[holder]
        self._table, self._queue_weight, self._now = lineup.table, lineup.queue_weight, now
        values = ENTRY.unpack_from(lineup.table, self.seat * ENTRY.size)
        self.trip_s, self.sum_s, proof_s, self.expert_s = values[: Column.CPU_AT]
        self.cpu_at, self.uplink_at, short_until, self.handicap_s, self.room_s = values[Column.CPU_AT :]
        self.is_short = now < short_until
        unit_s = max(self.trip_s + proof_s + self.expert_s, lineup.least_unit_s)
        units = lineup.short_units if self.is_short else lineup.long_units
        self.batch_s = min(unit_s * units, lineup.proof_batch_s)
        self.queue_s = max(self.cpu_at, self.uplink_at) - now

    def computed_at(self, pieces: int) -> float:
        return float(max(self.cpu_at, self._now) + pieces * self.expert_s)

    def sent_from(self, pieces: int) -> float:
        """A call is computed whole before any of it is sent, so a row that joins one puts off its upload."""
        if self.room_s:
            return float(self.uplink_at + pieces * self.expert_s)
        return float(max(self.computed_at(pieces), self.uplink_at))

    def finish_s(self, pieces: int) -> float:
        """With the delay that the row passes on to those behind it, which grows with the queue."""
        before_s = self.sent_from(pieces) - self._now
        passed_on_s = self._queue_weight * (before_s - pieces * self.expert_s)
        return float(before_s + passed_on_s + self.sum_s + self.trip_s + self.handicap_s)

    def write(self, column: Column, value: float) -> None:
        with memoryview(self._table).cast("d") as values:
            values[self.seat * len(Column) + column] = value


def _book(lineup: Lineup, shares: list[Share], rooms_s: list[float], now: float) -> list[Share]:
    """So that the next row sees them. Sending the calls books them for good."""
    for (holder, picks), room_s in zip(shares, rooms_s, strict=True):
        entry = _Entry(lineup, holder, now)
        entry.write(Column.CPU_AT, entry.computed_at(picks.bit_count()))
        entry.write(Column.UPLINK_AT, entry.sent_from(picks.bit_count()) + entry.sum_s)
        entry.write(Column.ROOM_S, room_s)
    return shares


def _held(lineup: Lineup, holder: int, slices: list[int]) -> int:
    start = holder * lineup.slices
    return sum(1 << at for at, slice_at in enumerate(slices) if lineup.holds[start + slice_at])


def _each(picks: int) -> Iterator[int]:
    return (1 << at for at in range(picks.bit_length()) if picks >> at & 1)
