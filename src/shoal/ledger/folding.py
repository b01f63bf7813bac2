"""Turns batches into totals, and forgets runs that are too old to be claimed.

A fold touches many records, and the store has no transactions. So it is first decided, by one
compare-and-swap on the head, and then carried out in steps that may each be repeated.

The leader raises the horizon, and seals each earlier batch by changing its edition, so that its writer must
open a new one and read the clock again. It decides the fold, extends the runs, adds to the shards and deletes
the batches. Anyone may finish those steps. Last, it deletes the runs below the horizon.

Each step begins only once the twins have what the last one wrote, so a repair can go on from those.
"""

import asyncio
import logging
import secrets
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from typing import TypeVar

import msgspec

from shoal.errors import BadInput
from shoal.ledger import records
from shoal.ledger.counting import count_run
from shoal.ledger.dating import date_run, read_stamp
from shoal.ledger.records import (
    Count,
    CreditBatch,
    Fold,
    Head,
    LedgerClock,
    Pieces,
    TotalsShard,
    decode,
    encode,
)
from shoal.store import holds
from shoal.store.base import MAX_VALUE_BYTES, Record, Store, StoreAway, scan_all
from shoal.store.sound import damaged_key, passing_damage, sound_page

log = logging.getLogger(__name__)

ROUND_S = 120.0
RETRY_S = 5.0
MAX_FOLD_BYTES = 4 << 20
MAX_CONFLICTS = 20
CALLS_AT_ONCE, LARGE_AT_ONCE = 8, 2  # A batch, run or shard may take milliseconds to decode.
DEVICES_A_TURN = 4096  # Of the event loop, which the market shares.

T = TypeVar("T")
R = TypeVar("R")


async def fold_forever(store: Store) -> None:
    """The leader runs this. If two do, they only waste work."""
    folder = Folder(store)
    while True:
        try:
            await folder.fold(time.monotonic(), records.day_of(time.time()))
        except StoreAway as error:
            log.warning("folding credit waits: %s", error)
            await asyncio.sleep(RETRY_S)
            continue
        except BadInput as error:  # The batches keep all credit, and the leader has other work.
            log.error("credit can't be folded: %s", error)
        await asyncio.sleep(ROUND_S)


class Folder:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._offset_s: float | None = None  # From this process's monotonic clock to the ledger's.

    async def fold(self, monotonic_s: float, today: str) -> None:
        """One round. `today` dates the batches that have no day, so a wrong clock costs nobody credit."""
        clock = await self._begin_round(monotonic_s)
        if await holds.grant(self._store, records.HEAD):  # To a backup. The batches keep all credit.
            return
        conflicts = 0
        while conflicts < MAX_CONFLICTS:  # A fold that succeeds leaves fewer batches of earlier rounds.
            head, edition = await settled_head(self._store)
            if days := by_day(await self._seal_batches(clock.round), today):
                head.serial += 1
                day, earliest = min(days.items())
                head.fold = await self._plan(head, earliest, day)
            else:
                head.floor_s = max(head.floor_s, clock.horizon_s)
            if not await self._store.cas(records.HEAD, edition, encode(head)):
                conflicts += 1
            elif head.fold:
                await _carry_out(self._store, head, head.fold, edition + 1)
            else:
                await _copy_to_twin(self._store, records.HEAD)
                for prefix in records.twin_of(records.RUNS), records.RUNS:
                    await self._forget_runs(prefix, head.floor_s)
                await self._forget_late_twins(clock.round)
                return
        raise StoreAway("another folder kept overtaking this one")

    async def _begin_round(self, monotonic_s: float) -> LedgerClock:
        async def advance(record: Record | None) -> bytes:
            clock = decode(record, LedgerClock)
            if self._offset_s is None or monotonic_s + self._offset_s < clock.now_s:
                self._offset_s = clock.now_s - monotonic_s
            return encode(LedgerClock(clock.round + 1, round(monotonic_s + self._offset_s)))

        return decode(await update(self._store, records.CLOCK, advance), LedgerClock)

    async def _seal_batches(self, round: int) -> dict[str, CreditBatch]:
        """Take batches of earlier rounds away from their writers, as many as one fold may hold."""
        keys, room = [], MAX_FOLD_BYTES
        async for key, record in scan_all(self._store, records.BATCHES, page=32):
            if key >= records.batch_prefix(round) or room <= 0:
                break
            keys.append(key)
            room -= len(record.value)

        async def same_value(record: Record | None) -> bytes | None:
            return record.value if record else None

        sealed = await for_each(keys, lambda key: update(self._store, key, same_value))
        await for_each(keys, lambda key: _copy_to_twin(self._store, key))
        found = _in_turns(zip(keys, sealed, strict=True), LARGE_AT_ONCE)
        return {key: decode(record, CreditBatch) async for key, record in found if record}

    async def _plan(self, head: Head, batches: dict[str, CreditBatch], day: str) -> Fold:
        """Empties `batches` one by one, since freeing them all at once would hold the loop."""
        keys = list(batches)
        united = await unite_batches(self._store, map(batches.pop, keys), head)
        counts: dict[str, Count] = {}

        async def count(run: bytes) -> None:
            pieces = united.runs.pop(run)
            if not records.is_unpaid(run):
                count_run(counts, run, pieces, await read_run(self._store, run), pieces)

        await for_each(united.runs, count, LARGE_AT_ONCE)
        return Fold(keys, day, counts, united.labels)

    async def _forget_runs(self, prefix: str, floor_s: int) -> None:
        async for key in _keys(self._store, prefix):
            if key >= prefix + floor_s.to_bytes(4).hex():
                break
            await self._store.delete(key)
        async for key in _keys(self._store, prefix + records.UNDATED.to_bytes(4).hex()):
            if await date_run(self._store, bytes.fromhex(key.removeprefix(prefix))) < floor_s:
                await self._store.delete(key)

    async def _forget_late_twins(self, round: int) -> None:
        """Those that were written after their batches had been folded."""
        async for key in _keys(self._store, records.twin_of(records.BATCHES)):
            if key >= records.twin_of(records.batch_prefix(round)):
                break
            await self._store.delete(key)


async def _keys(store: Store, prefix: str) -> AsyncIterator[str]:
    """A scan reads whole records, so it takes few at a time."""
    after = ""
    while page := await sound_page(store, prefix, after, 16):
        for after, _ in page:
            yield after


async def settled_head(store: Store) -> tuple[Head, int]:
    """The head and its edition, after carrying out any fold that was decided."""
    for _ in range(MAX_CONFLICTS):
        record = await store.get(records.HEAD)
        record = record or await store.put_if_absent(records.HEAD, encode(Head(secrets.token_bytes(16))))
        head = decode(record, Head)
        if head.fold is None:
            return head, record.edition
        await _carry_out(store, head, head.fold, record.edition)
    raise StoreAway("the ledger is being folded without a break")


def by_day(batches: dict[str, CreditBatch], today: str) -> dict[str, dict[str, CreditBatch]]:
    """The earliest first: a piece that was recorded on two days counts on that one."""
    days: dict[str, dict[str, CreditBatch]] = defaultdict(dict)
    for key, batch in batches.items():
        days[batch.day or today][key] = batch
    return dict(sorted(days.items()))


async def unite_batches(store: Store, batches: Iterable[CreditBatch], head: Head) -> CreditBatch:
    united = CreditBatch()
    async for batch in _in_turns(batches, LARGE_AT_ONCE):
        united.absorb(batch)
    united.runs = {
        run: held for run, held in united.runs.items() if await read_stamp(store, run) >= head.floor_s
    }
    return united


async def read_run(store: Store, run: bytes) -> Pieces:
    """Those of a run's pieces that the totals hold."""
    return decode(await store.get(records.run_key(run)), Pieces)


async def for_each(
    items: Iterable[T], call: Callable[[T], Awaitable[R]], at_once: int = CALLS_AT_ONCE
) -> list[R]:
    """A few at a time, so that their writes share a flush to disk."""
    waiting, results = list(items), []
    for start in range(0, len(waiting), at_once):
        calls = map(call, waiting[start : start + at_once])
        # Otherwise a call that fails just as this task is cancelled would hide the cancellation.
        for result in await asyncio.gather(*calls, return_exceptions=True):
            if isinstance(result, BaseException):
                raise result
            results.append(result)
    return results


async def _in_turns(items: Iterable[T], count: int) -> AsyncIterator[T]:
    """Lets the event loop run after every `count` of them."""
    for number, item in enumerate(items, 1):
        yield item
        if not number % count:
            await asyncio.sleep(0)


async def _carry_out(store: Store, head: Head, fold: Fold, edition: int) -> None:
    await _copy_to_twin(store, records.HEAD)
    # A batch that is gone was deleted below, after its pieces had reached their runs.
    batches = await for_each(fold.batches, store.get)
    united = await unite_batches(store, (decode(record, CreditBatch) for record in batches), head)
    await for_each(united.runs, lambda run: _extend_run(store, run, united.runs.pop(run)), LARGE_AT_ONCE)
    devices = defaultdict(list)
    async for device in _in_turns({**fold.counts, **fold.labels}, DEVICES_A_TURN):
        devices[head.shard_of(device)].append(device)
    await for_each(
        devices, lambda index: _add_to_shard(store, index, head.serial, fold, devices[index]), LARGE_AT_ONCE
    )
    await for_each([*fold.batches, *map(records.twin_of, fold.batches)], store.delete)
    await store.cas(records.HEAD, edition, encode(msgspec.structs.replace(head, fold=None)))


async def _extend_run(store: Store, run: bytes, pieces: Pieces) -> None:
    async def extend(record: Record | None) -> bytes:
        counted = decode(record, Pieces)
        records.unite(counted, pieces)
        return encode(counted)

    await update(store, records.run_key(run), extend)
    await _copy_to_twin(store, records.run_key(run))


async def _copy_to_twin(store: Store, key: str) -> None:
    """It reads the twin first, so no rival makes that older. A stale one would let work count twice."""

    async def copy(twin: Record | None) -> bytes | None:
        record = await store.get(key)
        return record.value if record and record.value != (twin and twin.value) else None

    try:
        await update(store, records.twin_of(key), copy)
    except StoreAway as failure:
        if damaged_key(failure) != records.twin_of(key):
            raise
        await store.delete(records.twin_of(key))
        await update(store, records.twin_of(key), copy)


async def _add_to_shard(store: Store, index: int, serial: int, fold: Fold, devices: list[str]) -> None:
    async def add(record: Record | None) -> bytes | None:
        shard = decode(record, TotalsShard)
        if shard.serial >= serial:
            return None
        if shard.day != fold.day and shard.counts:
            key = f"{records.days_prefix(index)}{shard.day}/{shard.serial}"
            await store.put_if_absent(key, encode(shard.counts))
            shard.counts = {}
        shard.serial, shard.day = serial, fold.day
        for device in devices:
            if count := fold.counts.get(device):
                shard.totals[device] = shard.totals.get(device, 0) + count.credited
                shard.counts.setdefault(device, Count()).add(count)
            if (label := fold.labels.get(device)) and device in shard.totals:
                records.relabel(shard.labels, device, label)
        return _encode_within_limit(shard)

    async def copy(twin: Record | None) -> bytes | None:
        return added.value if added and _serial_of(twin) < _serial_of(added) else None

    added = await update(store, key := records.shard_key(index), add)
    with passing_damage():  # So a twin may be stale, and a repair takes it only as a lower bound.
        await update(store, records.twin_of(key), copy)


class _Serial(records.Stored):
    serial: int = 0


def _serial_of(shard: Record | None) -> int:
    """It decodes no more of it."""
    return decode(shard, _Serial).serial


def _encode_within_limit(shard: TotalsShard) -> bytes:
    """Credit goes before names. Those that have earned least lose theirs, until they connect again."""
    while len(value := encode(shard)) > MAX_VALUE_BYTES and shard.labels:
        named = sorted(shard.labels, key=lambda device: shard.totals.get(device, 0))
        for device in named[: 1 + len(named) // 10]:
            del shard.labels[device]
    return value


async def update(
    store: Store, key: str, change: Callable[[Record | None], Awaitable[bytes | None]]
) -> Record | None:
    """Write what `change` makes of the record, unless that is None. Returns the record as it then is."""
    for _ in range(MAX_CONFLICTS):
        record = await store.get(key)
        value = await change(record)
        if value is None:
            return record
        if record is None:
            record = await store.put_if_absent(key, value)
            if record.value == value:
                return record
        elif await store.cas(key, record.edition, value):
            return Record(value, record.edition + 1)
    raise StoreAway(f"others kept changing {key!r}")
