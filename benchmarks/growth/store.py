"""The store's three members under the calls of 80 coordinators, 250,000 devices and 25,000 chats.

    python -m benchmarks.growth.store [FLEETS]

Three real coordinators take all requests, each with an id, on engines that compute nothing. Further
processes make the calls of 320 dispatchers and 77 stewards, each on connections of its own. With several
fleets, each further one has an election, a leader's rounds and a card. It needs about sixteen cores.
 journal/growth.md has the figures.
"""

import asyncio
import contextlib
import logging
import multiprocessing
import os
import random
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import aiohttp
import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.cluster import store_load
from benchmarks.front.cost import Load
from benchmarks.front.three_fronts import three_fronts
from benchmarks.growth import size
from shoal.cluster import bans
from shoal.cluster.fleets import Figures, Fleet
from shoal.cluster.publication import read_choice
from shoal.cluster.state import MEMBERS_PREFIX, overwrite, round_s
from shoal.cluster.stores import open_guarded
from shoal.config.settings import Settings
from shoal.dispatch.rules import Rules
from shoal.dispatch.service import DispatcherService
from shoal.ledger.writer import CreditWriter
from shoal.steward.cards import Cards
from shoal.steward.identity_sync import IdentitySync
from shoal.store import cadence
from shoal.store.base import StoreAway
from shoal.store.election import KEY, Election
from shoal.store.fleets import MAIN, FleetStore, prefix_of

PROCESSES, WARM_S, MEASURE_S = 10, 30.0, 15.0
DISPATCHERS = len(size.processes("dispatcher"))
HOLES_PER_S = 1 / 60  # Of a device.
BEAT_BYTES, STATE_BYTES = 2000, 64_000
STEWARDS_ROUND_S = round_s(Mock(all_members=size.COORDINATORS))

done: list[tuple[str, float]] = []  # What this process has had confirmed, and when.


def as_of(settings: Settings, name: str) -> Settings:
    (folder := settings.dir / name).mkdir(exist_ok=True)
    return replace(settings, name=name, dir=folder)


async def dispatch(settings: Settings, index: int) -> None:
    settings = as_of(settings, size.COORDINATORS[index // 4])
    writer = CreditWriter(open_guarded(settings, may_name=False, process=f"dispatcher-{index}"))
    devices = [os.urandom(12).hex() for _ in range(size.DEVICES // DISPATCHERS)]

    async def commit() -> None:
        for device in devices:
            writer.credit(device, *writer.issue(device, 18 + (random.random() < HOLES_PER_S)), 18)
        await writer.commit()
        done.append(("commits", time.monotonic()))

    await asyncio.sleep(random.uniform(0, WARM_S / 2))
    blocks = Mock(dispatchers=DISPATCHERS)
    owner = SimpleNamespace(
        _dispatcher=SimpleNamespace(commit=commit, sweeps=0), _blocks=blocks, _rules=Rules()
    )
    await DispatcherService.commit_forever(owner, Mock(keep_meanwhile=AsyncMock()))


async def lead(store, fleet: str, election: Election) -> None:
    own, cards = FleetStore(store, fleet), Cards(store, fleet, ())
    while True:
        with contextlib.suppress(StoreAway):
            if election.epoch:
                await store.get(f"{KEY}/state")
                await asyncio.gather(read_choice(own), own.scan(MEMBERS_PREFIX), cards.read(STEWARDS_ROUND_S))
                await cards.write(Fleet(fleet), Figures)
        await cadence.rest(STEWARDS_ROUND_S)


async def steward(settings: Settings, name: str, tasks: asyncio.TaskGroup) -> None:
    """Under keys of its own, so that the real map names only processes that exist."""
    await asyncio.sleep(random.uniform(0, WARM_S / 2))
    number = size.COORDINATORS.index(name) % int(sys.argv[1] if sys.argv[1:] else 1)
    fleet = f"fleet-{number}" if number else MAIN
    store = open_guarded(settings := replace(as_of(settings, name), fleet=fleet), may_name=False)
    mark_sync = IdentitySync(store, settings, 0)
    mark_sync.coordinators = size.COORDINATORS
    election, edition = Election(FleetStore(store, fleet), name), None
    key = f"{KEY}/{name}" if fleet == MAIN else prefix_of(fleet) + MEMBERS_PREFIX + name
    tasks.create_task(election.run(rest=cadence.rest))
    tasks.create_task(mark_sync.run())
    if fleet != MAIN:
        tasks.create_task(lead(store, fleet, election))
    while True:
        with contextlib.suppress(StoreAway):
            edition = await overwrite(store, key, name.encode().ljust(BEAT_BYTES), edition)
            await mark_sync.read([f"{KEY}/state", bans.KEY])
            done.append(("heartbeats", time.monotonic()))
        await cadence.rest(STEWARDS_ROUND_S)


def play(settings: Settings, part: int, until_s: float) -> Counter[str]:
    async def call() -> None:
        tasks = SimpleNamespace(create_task=lambda work: running.append(asyncio.create_task(work)))
        for index in range(part, DISPATCHERS, PROCESSES):
            tasks.create_task(dispatch(settings, index))
        for name in size.COORDINATORS[3 + part :: PROCESSES]:
            tasks.create_task(steward(settings, name, tasks))
        await asyncio.sleep(until_s - time.monotonic())
        assert not [task.result() for task in running if task.done()]

    running = []
    logging.disable()
    uvloop.new_event_loop().run_until_complete(call())
    return Counter(kind for kind, at_s in done if at_s > until_s - MEASURE_S)


async def main() -> None:
    store_load.REQUESTS_PER_S = size.REQUESTS_PER_S
    async with (
        three_fronts(tls=False, store_cache_gb=1.0) as coordinators,
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session,
        asyncio.TaskGroup() as tasks,
    ):
        children = [each for parent in coordinators for each in psutil.Process(parent.pgid).children(True)]
        members = [each for each in children if each.name() == "mongod"]
        store = open_guarded(coordinators[0].settings, may_name=False)
        await store.put_if_absent(f"{KEY}/state", os.urandom(STATE_BYTES))
        until_s = time.monotonic() + WARM_S + MEASURE_S
        with ProcessPoolExecutor(PROCESSES, multiprocessing.get_context("spawn")) as pool:
            parts = [pool.submit(play, coordinators[0].settings, n, until_s) for n in range(PROCESSES)]
            await asyncio.sleep(WARM_S - 5)
            asking = [
                tasks.create_task(store_load.ask_forever(Load(session, c.url), tasks)) for c in coordinators
            ]
            await asyncio.sleep(5)
            for member in members:
                member.cpu_percent()
            await asyncio.sleep(MEASURE_S)
            cores = sorted(round(member.cpu_percent() / 100, 2) for member in members)
            for task in asking:
                task.cancel()
            counts = sum((part.result() for part in parts), Counter())
    print(f"the members use {cores} cores, for {dict(counts)} in {MEASURE_S:.0f} s")
    assert counts["heartbeats"] >= 0.9 * (len(size.COORDINATORS) - 3) * MEASURE_S / STEWARDS_ROUND_S
    assert max(cores) <= size.MOST_CORES


if __name__ == "__main__":
    uvloop.run(main())
