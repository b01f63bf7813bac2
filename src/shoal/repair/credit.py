"""Mends the ledger. Where it can't tell whether some work was counted, it takes it that it was.

The runs list every piece that the totals took in during the last day, and the days have all earlier ones.
"""

import secrets
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator
from typing import TypeVar

import msgspec

from shoal.ledger import intervals, records
from shoal.ledger.records import Count, CreditBatch, Head, LedgerClock, Pieces, TotalsShard, encode
from shoal.repair.mending import Mending

EVERY_PIECE = [0, 1 << 62]

T = TypeVar("T")


def _decode(value: bytes | None, kind: type[T]) -> T:
    return msgspec.msgpack.decode(value, type=kind) if value else kind()


async def mend(mending: Mending) -> None:
    await _take_twins(mending)
    await _mend_lost(mending)
    await _renew_twins(mending)


async def _take_twins(mending: Mending) -> None:
    """Each has all that was confirmed, or that a fold has acted on."""
    for key in [
        key for kind in (records.HEAD, records.BATCHES, records.RUNS) for key in mending.lost_under(kind)
    ]:
        twin = records.twin_of(key)
        if not mending.damage.may_have_hidden(twin) and (value := await mending.get(twin)):
            mending.changes[key] = value
            mending.lost.remove(key)
            mending.tell(key, "the store had a second copy")
    # Any other may be all that is left of some credit. As one more batch, it counts nothing twice.
    for twin, value in [each async for each in mending.items(records.twin_of(records.BATCHES))]:
        key = records.original_of(twin)
        if (mending.damage.voids_promises or key in mending.lost) and await mending.get(key) != value:
            mending.changes[f"{key.rpartition('/')[0]}/{secrets.token_hex(12)}"] = value


async def _renew_twins(mending: Mending) -> None:
    """A fold may have passed one over. The fold under way has yet to write its own."""

    async def renew(twin: str, copy: bytes | None) -> None:
        value = await mending.get(key := records.original_of(twin))
        if value == copy:
            return
        if twin in mending.lost or key in mending.changes:
            mending.changes[twin] = value
        elif value and key.startswith(records.SHARDS):
            if not await _is_being_folded(mending, _decode(value, TotalsShard)):
                mending.changes[twin] = value
                mending.tell(twin, "it was behind its shard, and nothing is lost")
        elif value and mending.damage.may_have_hidden(twin):
            mending.changes[twin] = value

    async for twin, copy in mending.items(records.TWINS):
        await renew(twin, copy)
    for twin in mending.lost_under(records.TWINS):
        await renew(twin, None)


async def _is_being_folded(mending: Mending, shard: TotalsShard) -> bool:
    head = msgspec.msgpack.decode(stored, type=Head) if (stored := await mending.get(records.HEAD)) else None
    return bool(head and head.fold and head.serial == shard.serial)


async def _mend_lost(mending: Mending) -> None:
    if not any(map(mending.lost_under, _KINDS)):
        return
    shards = {key: _decode(value, TotalsShard) async for key, value in mending.items(records.SHARDS)}
    for key in mending.lost_under(records.SHARDS):
        if twin := await mending.get(records.twin_of(key)):
            shards[key] = _decode(twin, TotalsShard)  # It may be stale, so its totals are only lower bounds.
    stored = await mending.get(records.HEAD)
    head = msgspec.msgpack.decode(stored, type=Head) if stored else None
    clock = await _clock(mending, head, has_folded=bool(shards or mending.lost_under(records.SHARDS)))
    head = head or await _new_head(mending, clock, shards)
    _mend_batches(mending, head, shards)
    for key in mending.lost_under(records.DAYS):
        mending.changes[key] = mending.earlier(key)
        if not mending.changes[key]:
            mending.tell(key, "that day is missing from some devices' history. Their totals are whole")
    for key in mending.lost_under(records.DATES):
        run_key = records.RUNS + key.removeprefix(records.DATES)
        is_remembered = run_key in mending.lost or await mending.get(run_key)
        mending.changes[key] = mending.earlier(key) or encode(clock.now_s if is_remembered else 0)
        if not (mending.earlier(key) or is_remembered):
            mending.tell(key, "work of that run that the totals lack will not be credited")
    if mending.lost_under(records.SHARDS):
        await _rebuild_shards(mending, head, shards)
    if records.HEAD in mending.lost and not mending.earlier(records.HEAD):
        await _spread_anew(mending, head, shards)
    for key in mending.lost_under(records.RUNS):
        if records.is_unpaid(_run_of(key)):
            mending.changes[key] = mending.earlier(key)
            mending.tell(key, "some late claims of that run may go unpaid if the secret is replaced")
        else:
            await _close_run(mending, key, head, shards)


_KINDS = (
    *(records.HEAD, records.CLOCK, records.BATCHES),
    *(records.RUNS, records.DATES, records.SHARDS, records.DAYS),
)


def _run_of(key: str) -> bytes:
    return bytes.fromhex(key.removeprefix(records.RUNS))


async def _stamps(mending: Mending) -> list[int]:
    stamps = [records.stamp_of(_run_of(key)) async for key, _ in mending.items(records.RUNS)]
    return [stamp for stamp in stamps if stamp != records.UNDATED]


async def _clock(mending: Mending, head: Head | None, has_folded: bool) -> LedgerClock:
    """A lost one begins again at a time by which it had surely forgotten what it has."""
    if records.CLOCK not in mending.lost:
        return _decode(await mending.get(records.CLOCK), LedgerClock)
    rounds = [int(key.split("/")[2]) async for key, _ in mending.items(records.BATCHES)]
    stamps = await _stamps(mending)
    # With neither head nor runs, only the wall clock is known to be past all that was ever forgotten.
    floor_s = head.floor_s if head else min(stamps, default=int(time.time())) if has_folded else 0
    if has_folded and not head:
        mending.tell(records.CLOCK, "up to two minutes of credit, and some late claims, may be lost")
    now_s = floor_s and floor_s + records.CLAIM_WINDOW_S + records.RUN_S
    clock = LedgerClock(max(rounds, default=0) + 1, max([now_s, *stamps]))
    mending.changes[records.CLOCK] = encode(clock)
    return clock


async def _new_head(mending: Mending, clock: LedgerClock, shards: dict[str, TotalsShard]) -> Head:
    earlier = mending.earlier(records.HEAD)
    salt = msgspec.msgpack.decode(earlier, type=Head).salt if earlier else secrets.token_bytes(16)
    head = Head(salt, max((shard.serial for shard in shards.values()), default=0), max(0, clock.horizon_s))
    mending.changes[records.HEAD] = encode(head)
    mending.tell(records.HEAD, "if credit was being added up just then, up to two minutes of it are lost")
    return head


def _mend_batches(mending: Mending, head: Head, shards: dict[str, TotalsShard]) -> None:
    for key in mending.lost_under(records.BATCHES):
        mending.changes[key] = mending.earlier(key)  # A batch only grows, and no piece counts twice.
        mending.tell(key, "up to two minutes of one dispatcher's credit are lost")
        # Its runs may lack what the fold would add to the totals. Once a shard has the fold, all runs do.
        if head.fold and key in head.fold.batches and all(s.serial < head.serial for s in shards.values()):
            head.fold = None
            mending.changes[records.HEAD] = encode(head)


async def _counted(mending: Mending) -> AsyncIterator[tuple[str, Pieces]]:
    """The runs of credited work, without what a repair has closed."""
    async for key, value in mending.items(records.RUNS):
        if not _run_of(key)[16:]:
            yield key, _decode(value, Pieces)


async def _least_totals(mending: Mending, head: Head, sound: set[str]) -> tuple[Counter[str], bool]:
    """Of the other devices, with the fold under way. And whether they are surely whole.

    Each is the most of three sums, none of which has a piece twice or one that it never had.
    """
    by_days, by_runs, by_backup = Counter[str](), Counter[str](), Counter[str]()
    for key in mending.lost_under(records.SHARDS):
        by_backup.update(_decode(mending.earlier(key), TotalsShard).totals)
        async for _, value in mending.items(_days_of(key)):
            by_days.update(
                {device: each.credited for device, each in _decode(value, dict[str, Count]).items()}
            )
    then = msgspec.msgpack.decode(stored, type=Head) if (stored := mending.earlier(records.HEAD)) else None
    is_whole = not (head.floor_s or head.fold or mending.lost_under(records.RUNS))
    async for key, pieces in _counted(mending):
        before = _decode(mending.earlier(key), Pieces)
        is_comparable = then and not then.fold and records.stamp_of(_run_of(key)) >= then.floor_s
        for device in pieces.keys() - sound:
            if pieces[device] == EVERY_PIECE:
                is_whole = False
                continue
            by_runs[device] += intervals.size(pieces[device])
            if is_comparable:
                by_backup[device] += intervals.size_beyond(pieces[device], before.get(device, []))
    least = by_days | by_runs | by_backup
    return Counter({device: least[device] for device in least.keys() - sound}), is_whole


def _days_of(shard_key: str) -> str:
    return records.days_prefix(int(shard_key.removeprefix(records.SHARDS)))


async def _rebuild_shards(mending: Mending, head: Head, shards: dict[str, TotalsShard]) -> None:
    """`shards` has the twins of those that are lost."""
    lost = mending.lost_under(records.SHARDS)
    homes = {device: key for key, shard in shards.items() for device in shard.totals}
    least, is_whole = await _least_totals(mending, head, {each for each in homes if homes[each] not in lost})
    current = {key for key in shards if not mending.damage.may_have_hidden(records.twin_of(key))}
    for key in lost:
        shard = shards.setdefault(key, TotalsShard(head.serial))
        days = [int(day.split("/")[4]) async for day, _ in mending.items(_days_of(key))]
        if max(days, default=-1) >= shard.serial:  # That day's record has them.
            shard.counts = {}
        if max(days, default=-1) > shard.serial:
            current.discard(key)
    # Without the salt, any will do: all are spread anew.
    is_placed = mending.earlier(records.HEAD) or records.HEAD not in mending.lost
    for device, total in least.items():
        key = homes.get(device) or (records.shard_key(head.shard_of(device)) if is_placed else lost[0])
        if key in lost:
            if head.fold and shards[key].serial < head.serial:  # It will yet add its part.
                total -= head.fold.counts.get(device, Count()).credited
            if total > shards[key].totals.get(device, 0):
                shards[key].totals[device] = total
                current.discard(key)
    doubt = "They may lack credit from over a day ago that no backup had, or from the last minutes"
    if mending.lost_under(records.RUNS) or mending.lost_under(records.DAYS):
        doubt = "They may lack any credit that no backup had, and whole devices"
    for key in lost:
        shard, labels = shards[key], _decode(mending.earlier(key), TotalsShard).labels
        shard.labels = {device: labels[device] for device in labels.keys() & shard.totals} | shard.labels
        mending.changes[key] = encode(shard)
        outcome = f"{'They are whole' if is_whole else doubt}: {' '.join(sorted(shard.totals))}"
        mending.tell(
            key,
            "the store had a second copy" if key in current else f"the totals were added up again. {outcome}",
        )


async def _spread_anew(mending: Mending, head: Head, shards: dict[str, TotalsShard]) -> None:
    """The salt that chose each device's shard is lost."""
    new = defaultdict[str, TotalsShard](lambda: TotalsShard(head.serial))
    days = defaultdict[str, dict[str, Count]](dict)

    def add(day: str, counts: dict[str, Count]) -> None:
        for device, count in counts.items():  # No fold has the serial 0.
            days[f"{records.days_prefix(head.shard_of(device))}{day}/0"].setdefault(device, Count()).add(
                count
            )

    old = {*shards, *map(records.twin_of, shards)}
    async for key, value in mending.items(records.DAYS):
        old.add(key)
        add(key.split("/")[3], _decode(value, dict[str, Count]))
    for shard in shards.values():
        add(shard.day, shard.counts)
        for device, total in shard.totals.items():
            own = new[records.shard_key(head.shard_of(device))]
            own.totals[device] = total
            own.labels |= {device: shard.labels[device]} if device in shard.labels else {}
    mending.changes |= dict.fromkeys(old)
    mending.changes |= {key: encode(value) for key, value in [*new.items(), *days.items()]}


async def _close_run(mending: Mending, key: str, head: Head, shards: dict[str, TotalsShard]) -> None:
    """Only a device that has a total, or is about to, can have been credited for it."""
    devices = {device for shard in shards.values() for device in shard.totals}
    devices.update(head.fold.counts if head.fold else ())
    mending.changes[key] = encode(dict.fromkeys(devices, EVERY_PIECE))
    waiting: Pieces = {}
    async for _, value in mending.items(records.BATCHES):
        records.unite(waiting, _decode(value, CreditBatch).runs.get(_run_of(key), {}))
    pieces = sum(intervals.size(edges) for device, edges in waiting.items() if device in devices)
    mending.tell(key, f"no more of that run is credited. That loses up to {pieces} pieces, and late claims")
