"""Reads credit: the folded totals, plus what the open batches add to them."""

import asyncio
import contextlib
import heapq
import time
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable, Iterable
from dataclasses import dataclass, field, replace
from functools import cached_property
from itertools import chain, islice
from operator import itemgetter
from typing import TypeVar

import msgspec

from shoal.ledger import records
from shoal.ledger.counting import count_run
from shoal.ledger.folding import by_day, for_each, read_run, settled_head, unite_batches
from shoal.ledger.labels import likeness, tidy
from shoal.ledger.records import Count, CreditBatch, Head, Label, Pieces, TotalsShard, decode
from shoal.store.base import Store, StoreAway, scan_all
from shoal.store.turns import Turns

RANKING_FRESH_S = 5.0
RANKING_LENGTH = 1000
HISTORY_DAYS = 92
MAX_ATTEMPTS = 10
MAX_REST_S = 2.0
CALLERS_A_TURN = 64
DEVICES_A_STEP = 200

T = TypeVar("T")
Shown = Callable[[str, str], str]  # From a device and one of its labels, to what the public sees.


class Volunteer(msgspec.Struct):
    device: str
    total: int
    name: str
    owner: str


class DayCredit(msgspec.Struct):
    day: str  # In UTC, as 2031-01-31.
    credited: int
    refused: int


class DeviceCredit(Volunteer):
    days: list[DayCredit]


class Offender(msgspec.Struct):
    device: str
    name: str
    owner: str
    refused: int  # Pieces.
    last_day: str


class Owner(msgspec.Struct):
    owner: str
    total: int
    devices: int


@dataclass
class Folded:
    """All that stays the same for as long as the head does."""

    head: Head
    edition: int
    shards: dict[str, TotalsShard]
    totals: dict[str, int]
    labels: dict[str, Label]
    ids: list[list[str]]  # Each shard's, in order.
    runs: dict[bytes, Pieces] = field(default_factory=dict)


@dataclass
class BalanceView:
    folded: Folded
    recent: CreditBatch
    until: dict[str, CreditBatch]  # For each day of the batches, in order: they and the earlier ones.
    shown: Shown

    @cached_property
    def ids(self) -> list[list[str]]:
        """Every device once, in lists that are each in order."""
        recent = set().union(*self.recent.runs.values())
        return [*self.folded.ids, sorted(device for device in recent if device not in self.folded.totals)]

    def page(self, after: str, limit: int) -> list[str]:
        tails = (map(ids.__getitem__, range(bisect_right(ids, after), len(ids))) for ids in self.ids)
        return list(islice(heapq.merge(*tails), limit))

    def label(self, device: str) -> Label:
        return self.recent.labels.get(device, Label()).over(self.folded.labels.get(device, Label()))

    def name(self, device: str) -> str:
        return self.shown(device, tidy(self.label(device).name))

    def owner(self, device: str) -> str:
        return self.shown(device, tidy(self.label(device).owner))

    async def recent_counts(self, devices: set[str], batch: CreditBatch) -> dict[str, Count]:
        counts: dict[str, Count] = {}
        for run, pieces in batch.runs.items():
            count_run(counts, run, pieces, self.folded.runs[run], devices.intersection(pieces))
            await asyncio.sleep(0)  # Replies stream through this process too.
        return counts

    async def recent_days(self, devices: set[str]) -> AsyncIterator[tuple[str, dict[str, Count]]]:
        """What each day's open batches add."""
        earlier = defaultdict[str, Count](Count)
        for day, batch in self.until.items():
            counts = await self.recent_counts(devices, batch)
            added = {
                device: Count(
                    count.credited - earlier[device].credited, count.refused - earlier[device].refused
                )
                for device, count in counts.items()
            }
            yield day, added
            earlier |= counts

    async def totals(self, devices: set[str]) -> dict[str, int]:
        totals = {device: self.folded.totals.get(device, 0) for device in devices}
        for device, count in (await self.recent_counts(devices, self.recent)).items():
            totals[device] += count.credited
        return totals


class Balances:
    """`page`, `of` and `totals` show all that was acknowledged before the call. Rankings may be seconds old.

    Pages, devices and rankings take turns, with rests in between, so that together they use about
    `cpu_share` of a core. A turn answers many callers, and goes on if some of them leave.
    """

    def __init__(self, store: Store, cpu_share: float = 1.0, shown: Shown = lambda _, label: label) -> None:
        self._store, self._cpu_share, self._shown = store, cpu_share, shown
        self._rested_at = 0.0
        self._reading = asyncio.Lock()
        self._pages = Turns(self._answer_pages, slots=1, stoppable=True)
        self._devices = Turns(self._answer_devices, slots=1, stoppable=True)
        self._rankings = Turns(self._answer_rankings, slots=1, stoppable=True)
        self._reads_begun = 0
        self._view: BalanceView | None = None
        self._view_number = 0
        self._ranked_at: float | None = None
        self._top: list[Volunteer] = []
        self._owners: list[Owner] = []

    async def page(self, after: str = "", limit: int = 1000) -> dict[str, int]:
        """Credited pieces by device, in order of id."""
        return await self._pages.ask((after, limit), 1 / CALLERS_A_TURN)

    async def of(self, device: str) -> DeviceCredit:
        """A device that has done no work has a total of 0 and no days."""
        return await self._devices.ask(device, 1 / CALLERS_A_TURN)

    async def totals(self, devices: set[str]) -> dict[str, int]:
        """Credited pieces by device."""
        async with self._turn() as view:
            return await view.totals(devices)

    async def top(self, n: int) -> list[Volunteer]:
        await self._rankings.ask(None, share=0)
        return self._top[:n]

    async def owners(self, n: int) -> list[Owner]:
        await self._rankings.ask(None, share=0)
        return self._owners[:n]

    async def offenders(self, days: int) -> list[Offender]:
        """All who had pieces refused today, or on so many days before. The latest come first."""
        refused, last_days = Counter[str](), dict[str, str]()
        since = records.day_of(time.time() - days * 86_400)

        def add(day: str, counts: dict[str, Count]) -> None:
            for device, count in counts.items():
                if count.refused and day >= since:
                    refused[device] += count.refused
                    last_days[device] = max(day, last_days.get(device, day))

        async with self._turn() as view:
            shards = [int(key.removeprefix(records.SHARDS)) for key in view.folded.shards]
            await self._read_days(view.folded, shards, since, lambda _, day, counts: add(day, counts))
            liars = [pieces for run, pieces in view.recent.runs.items() if run[16:] == records.REFUSALS]
            async for day, counts in view.recent_days(set().union(*liars)):
                add(day, counts)
        latest = sorted(refused, key=lambda id: (last_days[id], refused[id], id), reverse=True)
        return [Offender(id, view.name(id), view.owner(id), refused[id], last_days[id]) for id in latest]

    async def _answer_pages(self, asked: list[tuple[str, int]]) -> list[dict[str, int]]:
        async with self._turn() as view:
            pages = {each: view.page(*each) for each in set(asked)}
            totals = await view.totals(set().union(*pages.values()))
            answers = []
            for each in asked:
                answers.append({device: totals[device] for device in pages[each]})
                await asyncio.sleep(0)
        return answers

    async def _answer_devices(self, devices: list[str]) -> list[DeviceCredit]:
        async with self._turn() as view:
            days = await self._folded_days(view.folded, set(devices))
            recent = Counter[str]()
            async for day, its in view.recent_days(set(devices)):
                for device, count in its.items():
                    days[device][day].add(count)
                    recent[device] += count.credited

        def credit(device: str) -> DeviceCredit:
            total = view.folded.totals.get(device, 0) + recent[device]
            counts = sorted(days[device].items())
            history = [DayCredit(day, n.credited, n.refused) for day, n in counts if n != Count()]
            return DeviceCredit(device, total, view.name(device), view.owner(device), history)

        return [credit(device) for device in devices]

    async def _answer_rankings(self, callers: list[None]) -> list[None]:
        if self._ranked_at is not None and time.monotonic() - self._ranked_at < RANKING_FRESH_S:
            return callers
        async with self._turn() as view:
            top, owners = await _largest(_totals(view)), await _largest(_owners(view))
        self._top = [Volunteer(device, total, view.name(device), view.owner(device)) for total, device in top]
        self._owners = [owner for _, owner in owners]
        self._ranked_at = time.monotonic()
        return callers

    async def _folded_days(self, folded: Folded, devices: set[str]) -> dict[str, dict[str, Count]]:
        """By device and day."""
        days: dict[str, dict[str, Count]] = {device: defaultdict(Count) for device in devices}
        by_shard = defaultdict(list)
        for device in devices & folded.totals.keys():
            by_shard[folded.head.shard_of(device)].append(device)
        since = records.day_of(time.time() - HISTORY_DAYS * 86_400)

        def add(index: int, day: str, counts: dict[str, Count]) -> None:
            for device in by_shard[index]:
                days[device][day].add(counts.get(device, Count()))

        await self._read_days(folded, by_shard, since, add)
        return days

    async def _read_days(
        self,
        folded: Folded,
        shards: Iterable[int],
        since: str,
        add: Callable[[int, str, dict[str, Count]], None],
    ) -> None:
        """Each shard's last day, and its others from `since` on. A day may come in several parts."""

        async def read_shard(index: int) -> None:
            shard, prefix = folded.shards[records.shard_key(index)], records.days_prefix(index)
            add(index, shard.day, shard.counts)
            async for key, record in scan_all(self._store, prefix, after=prefix + since):
                day, serial = key.removeprefix(prefix).split("/")
                if int(serial) < shard.serial:  # A later one repeats what the shard, as read, still holds.
                    add(index, day, decode(record, dict[str, Count]))
                    await asyncio.sleep(0)

        await for_each(shards, read_shard)

    @contextlib.asynccontextmanager
    async def _turn(self) -> AsyncIterator[BalanceView]:
        """Callers that wait together share one read, which begins after all of them have called."""
        called_at = self._reads_begun
        async with self._reading:
            await asyncio.sleep(self._rested_at - time.monotonic())
            began_s = time.thread_time()  # Other tasks count too, so a busy process rests longer.
            try:
                if self._view is None or self._view_number <= called_at:
                    self._reads_begun += 1
                    self._view = await self._read()
                    self._view_number = self._reads_begun
                yield self._view
            finally:
                rest_s = (time.thread_time() - began_s) * (1 / self._cpu_share - 1)
                self._rested_at = time.monotonic() + min(rest_s, MAX_REST_S)

    async def _read(self) -> BalanceView:
        """If the head is the same afterwards, no fold moved pieces between the records read."""
        for _ in range(MAX_ATTEMPTS):
            head, edition = await settled_head(self._store)
            if self._view and self._view.folded.edition == edition:
                folded = replace(self._view.folded, runs=dict(self._view.folded.runs))
            else:
                folded = await self._read_folded(head, edition)
            batches = {}
            async for key, record in scan_all(self._store, records.BATCHES):
                batch = batches[key] = decode(record, CreditBatch)
                batch.runs = {run: held for run, held in batch.runs.items() if not records.is_unpaid(run)}
                await asyncio.sleep(0)
            recent, until = CreditBatch(), {}
            for day, its in by_day(batches, records.day_of(time.time())).items():
                recent = until[day] = await unite_batches(self._store, [recent.copy(), *its.values()], head)
            missing = [run for run in recent.runs if run not in folded.runs]
            counted = await for_each(missing, lambda run: read_run(self._store, run))
            folded.runs.update(zip(missing, counted, strict=True))
            after = await self._store.get(records.HEAD)
            if after and after.edition == edition:
                return BalanceView(folded, recent, until, self._shown)
        raise StoreAway("folding overtook every attempt to read the balances")

    async def _read_folded(self, head: Head, edition: int) -> Folded:
        folded = Folded(head, edition, {}, {}, {}, [])
        async for key, record in scan_all(self._store, records.SHARDS, page=32):
            shard = folded.shards[key] = decode(record, TotalsShard)
            folded.totals |= shard.totals
            folded.labels |= shard.labels
            folded.ids.append(sorted(shard.totals))
            await asyncio.sleep(0)
        return folded


async def _in_turns(items: Iterable[T]) -> AsyncIterator[T]:
    """Replies stream through this process too."""
    for count, item in enumerate(items, 1):
        yield item
        if count % DEVICES_A_STEP == 0:
            await asyncio.sleep(0)


async def _totals(view: BalanceView) -> AsyncIterator[tuple[int, str]]:
    recent = await view.totals(set().union(*view.recent.runs.values()))
    async for device in _in_turns(chain.from_iterable(view.ids)):
        yield recent[device] if device in recent else view.folded.totals[device], device


async def _owners(view: BalanceView) -> AsyncIterator[tuple[int, Owner]]:
    """Each is spelt as by its best device."""
    owners: dict[str, Owner] = {}
    best: dict[str, int] = {}
    async for total, device in _totals(view):
        if total and (name := view.owner(device)):
            owner = owners.setdefault(key := likeness(name), Owner(name, 0, 0))
            owner.total += total
            owner.devices += 1
            if total > best.get(key, 0):
                owner.owner, best[key] = name, total
    async for owner in _in_turns(owners.values()):
        yield owner.total, owner


async def _largest(entries: AsyncIterator[tuple[int, T]]) -> list[tuple[int, T]]:
    largest: list[tuple[int, T]] = []
    async for entry in entries:
        largest.append(entry)
        if len(largest) == 2 * RANKING_LENGTH:
            largest = heapq.nlargest(RANKING_LENGTH, largest, key=itemgetter(0))
    return heapq.nlargest(RANKING_LENGTH, largest, key=itemgetter(0))
