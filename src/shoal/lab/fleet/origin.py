"""Downloads. A process fetches each real file once; what takes time is the emulated transfer."""

import asyncio
import hashlib
import math
import mmap
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from time import monotonic

import aiohttp

from shoal.errors import BadInput
from shoal.lab.fleet.plan import FleetPlan
from shoal.lab.fleet.timeline import Timeline
from shoal.lab.folded import read_slice
from shoal.lab.scenario import BYTES_PER_MBIT
from shoal.model.experts.expert import Slice

TICK_S = 0.02
COUNT_BYTES = 4


def fair_share(supply: float, demands: list[tuple[float, int]]) -> float:
    """The max-min fair rate of one download. Each demand is a top rate, and how many have it."""
    waiting = sum(count for _, count in demands)
    for top_rate, count in sorted(demands):
        if top_rate * waiting > supply:
            return supply / waiting
        supply, waiting = supply - top_rate * count, waiting - count
    return math.inf


async def http_get(session: aiohttp.ClientSession, url: str) -> bytes:
    """Raises OSError."""
    try:
        async with session.get(url, raise_for_status=True) as response:
            return await response.read()
    except aiohttp.ClientError as error:
        raise ConnectionError(f"{url}: {error}") from error


class SliceLibrary:
    """The real slices, which all the devices of a process share."""

    def __init__(self, session: aiohttp.ClientSession) -> None:
        self._session = session
        self._slices: dict[str, Slice] = {}
        self._turns: dict[str, asyncio.Lock] = {}

    async def get(self, slice_hash: str, origin: str) -> Slice:
        async with self._turns.setdefault(slice_hash, asyncio.Lock()):
            if slice_hash not in self._slices:
                data = await http_get(self._session, f"{origin}/{slice_hash}")
                if hashlib.sha256(data).hexdigest() != slice_hash:
                    raise BadInput(f"{origin} sent a slice that does not match the hash {slice_hash}")
                self._slices[slice_hash] = read_slice(data)
        return self._slices[slice_hash]


@dataclass(eq=False)
class Transfer:
    timeline: Timeline
    is_stalled: Callable[[], bool]
    on_bytes: Callable[[float], bool]  # Gets full-size bytes, and tells whether that was all.
    ended: asyncio.Future[None]
    asked_at: float


class EmulatedOrigin:
    """The origin's link. The shards of a machine share it through a mapped table of their transfers."""

    def __init__(self, plan: FleetPlan, shard: int, counts_path: Path) -> None:
        scenario = plan.scenario
        self.throttled = False
        self.stoppages = 0
        self._bytes_per_s = scenario.origin_gbit * 1000 * BYTES_PER_MBIT / plan.machines
        self._speedup = scenario.download_speedup
        self._top_rates = sorted({group.down_mbit * BYTES_PER_MBIT for group in scenario.devices})
        self._own_counts_at = shard * len(self._top_rates)
        self._transfers: set[Transfer] = set()
        with counts_path.open("a+b") as table:
            table.truncate(COUNT_BYTES * plan.shards * len(self._top_rates))
            self._counts = memoryview(mmap.mmap(table.fileno(), 0)).cast("i")

    def check(self) -> None:
        if self.stoppages:
            raise ConnectionError("the origin is down")

    async def transfer(
        self, timeline: Timeline, is_stalled: Callable[[], bool], on_bytes: Callable[[float], bool]
    ) -> None:
        if not self.throttled:
            return
        ended = asyncio.get_running_loop().create_future()
        transfer = Transfer(timeline, is_stalled, on_bytes, ended, monotonic())
        self._transfers.add(transfer)
        timeline.start_download()
        try:
            await ended
        finally:
            self._transfers.remove(transfer)
            timeline.end_download()
        self.check()

    async def run(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            self.advance(monotonic())

    def advance(self, now: float) -> None:
        share = self._share([transfer for transfer in self._transfers if not transfer.is_stalled()])
        for transfer in self._transfers:
            elapsed_s, transfer.asked_at = now - transfer.asked_at, now
            if transfer.ended.done() or transfer.is_stalled():
                continue
            size_bytes = transfer.timeline.download(share, elapsed_s) * self._speedup
            if self.stoppages or transfer.on_bytes(size_bytes):
                transfer.ended.set_result(None)

    def _share(self, moving: list[Transfer]) -> float:
        rates = [transfer.timeline.down_bytes_per_s for transfer in moving]
        demands = []
        for column, top_rate in enumerate(self._top_rates):
            self._counts[self._own_counts_at + column] = rates.count(top_rate)
            demands.append((top_rate, sum(self._counts[column :: len(self._top_rates)])))
        return min(fair_share(self._bytes_per_s, demands), self._top_rates[-1])
