"""The real ledger under seeded crashes, pauses, duplicates, reordering, late writes and rival folders.

A balance must lie between what was acknowledged before the read and what was done by its end.
"""

import asyncio
import contextlib
import random
import secrets
from collections import Counter

import pytest

from shoal.ledger import folding, intervals, records, writer
from shoal.ledger.balances import Balances
from shoal.ledger.folding import Folder
from shoal.ledger.writer import CreditWriter
from shoal.store.base import StoreAway
from tests.store.fakes import MemoryStore

DEVICES = [f"device {index}" for index in range(4)]
TURNS = 15_000


class World:
    def __init__(self, seed):
        self.rng = random.Random(seed)
        self.store = MemoryStore(network=self._network)
        self.now_s = 0.0
        self.done = {}  # The correct calls, in order.
        self.acknowledged, self.refused = set(), set()
        self.late_writes = []
        self.reads = 0

    async def _pause(self):
        for _ in range(self.rng.choices([0, 1, 4, 400], [60, 100, 40, 0.5])[0]):
            await asyncio.sleep(0)

    async def _network(self, call, key, effect):
        await self._pause()
        luck = self.rng.random()
        if luck < 0.006:
            self.late_writes.append(effect)
        if luck < 0.003:
            raise StoreAway("lost on the way, or late")
        result = effect()
        await self._pause()
        if luck > 0.997:
            raise StoreAway("done, but the answer was lost")
        return result

    async def dispatcher(self):
        credit, pending = CreditWriter(self.store, lambda: self.now_s), []
        working = asyncio.create_task(self._work(credit, pending))
        try:
            while True:
                await asyncio.sleep(0)
                with contextlib.suppress(StoreAway):
                    count = len(pending)
                    above_horizon = await credit.commit()
                    for call in pending[:count]:
                        (self.acknowledged if above_horizon(call[1]) else self.refused).add(call)
                    del pending[:count]
        finally:
            working.cancel()

    async def _work(self, credit, pending):
        while True:
            for _ in range(20):
                await asyncio.sleep(0)
            if self.done and self.rng.random() < 0.4:  # A claim or a replay, of any run and age.
                call = self.rng.choice(list(self.done)[-self.rng.choice([20, 2000]) :])
            else:
                device, pieces = self.rng.choice(DEVICES), self.rng.randint(1, 8)
                call = (device, *credit.issue(device, pieces), pieces)
                self.done[call] = None
                if self.rng.random() < 0.2:
                    continue
            credit.credit(*call)
            pending.append(call)

    async def folder(self):
        folder, uptime_s = Folder(self.store), self.rng.uniform(-1e7, 1e7)
        while True:
            with contextlib.suppress(StoreAway):
                await folder.fold(uptime_s + self.now_s, f"2031-01-{self.rng.randint(10, 12)}")
            for _ in range(self.rng.randint(1, 300)):
                await asyncio.sleep(0)

    async def reader(self):
        balances = Balances(self.store)
        while True:
            least = pieces_of(self.acknowledged)
            with contextlib.suppress(StoreAway):
                assert least <= Counter(await balances.page()) <= pieces_of(self.done)
                self.reads += 1
            for _ in range(100):
                await asyncio.sleep(0)

    async def run(self, seconds_a_turn):
        roles = [self.dispatcher] * 3 + [self.folder] * 2 + [self.reader]
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(role()) for role in roles]
            for _ in range(TURNS):
                await asyncio.sleep(0)
                self.now_s += seconds_a_turn
                if self.late_writes and self.rng.random() < 0.004:
                    self.late_writes.pop(self.rng.randrange(len(self.late_writes)))()
                if self.rng.random() < 0.002:
                    crashed = self.rng.randrange(len(roles))
                    tasks[crashed].cancel()
                    tasks[crashed] = group.create_task(roles[crashed]())
            for task in tasks:
                task.cancel()


def pieces_of(calls):
    pieces = Counter()
    for device, _, _, count in calls:
        pieces[device] += count
    return pieces


@pytest.fixture(autouse=True)
def small_and_repeatable(monkeypatch):
    rng = random.Random(0)
    monkeypatch.setattr(secrets, "token_bytes", rng.randbytes)
    monkeypatch.setattr(secrets, "randbits", rng.getrandbits)
    monkeypatch.setattr(writer, "MAX_BATCH_BYTES", 400)
    monkeypatch.setattr(writer, "MAX_RUN_CALLS", 30)
    monkeypatch.setattr(folding, "MAX_FOLD_BYTES", 1500)


@pytest.mark.parametrize("seed", range(12))
async def test_within_the_window_every_piece_is_credited_exactly_once(seed):
    world = World(seed)
    await world.run(seconds_a_turn=0.5)
    calm = world.store.client()
    claimer = CreditWriter(calm)
    for call in world.done.keys() - world.acknowledged:
        claimer.credit(*call)
    await claimer.commit()
    for effect in world.late_writes:
        effect()
    assert await Balances(calm).page() == pieces_of(world.done)
    await Folder(calm).fold(0, "2031-01-13")
    assert await Balances(calm).page() == pieces_of(world.done)
    assert world.reads and world.acknowledged and not world.refused


@pytest.mark.parametrize("seed", range(12))
async def test_over_many_days_nothing_acknowledged_is_lost_and_nothing_doubles(seed):
    world = World(seed)
    await world.run(seconds_a_turn=40)
    calm = world.store.client()
    await Folder(calm).fold(0, "2031-01-13")
    assert pieces_of(world.acknowledged) <= Counter(await Balances(calm).page()) <= pieces_of(world.done)
    assert world.refused
    floor_s = records.decode(await calm.get(records.HEAD), records.Head).floor_s
    runs = [bytes.fromhex(key.removeprefix(records.RUNS)) for key, _ in await calm.scan(records.RUNS)]
    assert min(map(records.stamp_of, runs)) >= floor_s > 0


async def unsealed(folder, round):
    found = await folder._store.scan(records.BATCHES, limit=3)
    return {key: records.decode(record, records.CreditBatch) for key, record in found}


@pytest.mark.parametrize(
    "broken",
    [
        (intervals, "size_beyond", lambda edges, known: intervals.size(edges)),
        (Folder, "_seal_batches", unsealed),
    ],
    ids=["claims are not compared with folded runs", "batches are folded without sealing"],
)
async def test_the_simulation_notices_a_broken_guard(monkeypatch, broken):
    monkeypatch.setattr(*broken)
    with pytest.raises((AssertionError, ExceptionGroup)) as noticed:
        await test_within_the_window_every_piece_is_credited_exactly_once(0)
    assert noticed.type is AssertionError or noticed.group_contains(AssertionError)
