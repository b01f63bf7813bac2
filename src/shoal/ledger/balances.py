"""Reads credit: the folded totals, plus what the open batches add to them."""

import asyncio
import contextlib
import heapq
import time
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field, replace
from functools import cached_property

import msgspec

from shoal.ledger import records
from shoal.ledger.counting import count_run
from shoal.ledger.folding import for_each, read_run, settled_head, unite_batches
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


class Owner(msgspec.Struct):
    owner: str
    total: int
    devices: int


@dataclass
class Folded:
    """All that stays the same for as long as the head does."""

    head: Head
    revision: int
    shards: dict[str, TotalsShard]
    totals: dict[str, int]
    labels: dict[str, Label]
    runs: dict[bytes, Pieces] = field(default_factory=dict)


@dataclass
class BalanceView:
    folded: Folded
    recent: CreditBatch
    shown: Shown

    @cached_property
    def devices(self) -> list[str]:
        return sorted(set(self.folded.totals).union(*self.recent.runs.values()))

    def page(self, after: str, limit: int) -> list[str]:
        first = bisect_right(self.devices, after)
        return self.devices[first : first + limit]

    def label(self, device: str) -> Label:
        return self.recent.labels.get(device, Label()).over(self.folded.labels.get(device, Label()))

    def name(self, device: str) -> str:
        return self.shown(device, tidy(self.label(device).name))

    def owner(self, device: str) -> str:
        return self.shown(device, tidy(self.label(device).owner))

    async def recent_counts(self, devices: set[str]) -> dict[str, Count]:
        counts: dict[str, Count] = {}
        for run, pieces in self.recent.runs.items():
            count_run(counts, run, pieces, self.folded.runs[run], devices.intersection(pieces))
            await asyncio.sleep(0)  # Replies stream through this process too.
        return counts

    async def totals(self, devices: set[str]) -> dict[str, int]:
        totals = {device: self.folded.totals.get(device, 0) for device in devices}
        for device, count in (await self.recent_counts(devices)).items():
            totals[device] += count.credited
        return totals


class Balances:
    """`page` and `of` show all that was acknowledged before the call. Rankings may be seconds old.

    Pages, devices and rankings take turns, with rests in between, so that together they use about
    `cpu_share` of a core. A turn answers many callers, and goes on if some of them leave.
    """

    def __init__(self, store: Store, cpu_share: float = 1.0, shown: Shown = lambda _, label: label) -> None:
        self._store, self._cpu_share, self._shown = store, cpu_share, shown
        self._rested_at = 0.0
        self._reading = asyncio.Lock()
        self._pages = Turns(self._answer_pages, lanes=1, stoppable=True)
        self._devices = Turns(self._answer_devices, lanes=1, stoppable=True)
        self._rankings = Turns(self._answer_rankings, lanes=1, stoppable=True)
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

    async def top(self, n: int) -> list[Volunteer]:
        await self._rankings.ask(None, share=0)
        return self._top[:n]

    async def owners(self, n: int) -> list[Owner]:
        await self._rankings.ask(None, share=0)
        return self._owners[:n]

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
            recent = await view.recent_counts(set(devices))
        for device, count in recent.items():
            days[device][records.day_of(time.time())].add(count)

        def credit(device: str) -> DeviceCredit:
            total = view.folded.totals.get(device, 0) + recent.get(device, Count()).credited
            counts = sorted(days[device].items())
            history = [DayCredit(day, n.credited, n.refused) for day, n in counts if n != Count()]
            return DeviceCredit(device, total, view.name(device), view.owner(device), history)

        return [credit(device) for device in devices]

    async def _answer_rankings(self, callers: list[None]) -> list[None]:
        if self._ranked_at is not None and time.monotonic() - self._ranked_at < RANKING_FRESH_S:
            return callers
        async with self._turn() as view:
            totals = Counter(await view.totals(set(view.devices)))
        self._top = [
            Volunteer(device, total, view.name(device), view.owner(device))
            for device, total in totals.most_common(RANKING_LENGTH)
        ]
        owners: dict[str, Owner] = {}
        for device, total in totals.most_common():  # An owner is spelt as by its best device.
            if name := view.owner(device):
                owner = owners.setdefault(likeness(name), Owner(name, 0, 0))
                owner.total += total
                owner.devices += 1
        self._owners = heapq.nlargest(RANKING_LENGTH, owners.values(), key=lambda owner: owner.total)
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

        async def read_shard(index: int) -> None:
            shard, prefix = folded.shards[records.shard_key(index)], records.days_prefix(index)
            add(index, shard.day, shard.counts)
            async for key, record in scan_all(self._store, prefix, after=prefix + since):
                day, serial = key.removeprefix(prefix).split("/")
                if int(serial) < shard.serial:  # A later one repeats what the shard, as read, still holds.
                    add(index, day, decode(record, dict[str, Count]))
                    await asyncio.sleep(0)

        await for_each(by_shard, read_shard)
        return days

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
            head, revision = await settled_head(self._store)
            if self._view and self._view.folded.revision == revision:
                folded = replace(self._view.folded, runs=dict(self._view.folded.runs))
            else:
                folded = await self._read_folded(head, revision)
            batches = []
            async for _, record in scan_all(self._store, records.BATCHES):
                batches.append(decode(record, CreditBatch))
                await asyncio.sleep(0)
            recent = await unite_batches(self._store, batches, head)
            missing = [run for run in recent.runs if run not in folded.runs]
            counted = await for_each(missing, lambda run: read_run(self._store, run))
            folded.runs.update(zip(missing, counted, strict=True))
            after = await self._store.get(records.HEAD)
            if after and after.revision == revision:
                return BalanceView(folded, recent, self._shown)
        raise StoreAway("folding overtook every attempt to read the balances")

    async def _read_folded(self, head: Head, revision: int) -> Folded:
        folded = Folded(head, revision, {}, {}, {})
        async for key, record in scan_all(self._store, records.SHARDS, page=32):
            shard = folded.shards[key] = decode(record, TotalsShard)
            folded.totals |= shard.totals
            folded.labels |= shard.labels
        return folded
