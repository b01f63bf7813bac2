"""The three `mongod`s' CPU under a load like `fifth`'s. It must be at most half of release 0.2.1's.

    python -m benchmarks.cluster.store_load PYTHON     # That of an environment with 0.2.1

Three real coordinators have engines that compute nothing, and take 33 requests a second, each with an id.
Twelve of the dispatchers' own loops commit credit for 1,500 devices each. The releases take turns, three
times. journal/store-cost.md has the figures.
"""

import asyncio
import random
import secrets
import statistics
import subprocess
import sys
from types import SimpleNamespace
from unittest.mock import Mock

import aiohttp
import psutil

from benchmarks.front.cost import Load
from benchmarks.front.paced_engine import SHORT_TOKENS
from benchmarks.front.three_fronts import three_fronts
from shoal.cluster.stores import open_guarded
from shoal.config.settings import Settings
from shoal.dispatch import service
from shoal.dispatch.rules import Rules
from shoal.ledger.writer import CreditWriter

ROUNDS, DISPATCHERS, DEVICES, REQUESTS_PER_S = 3, 12, 1500, 33
WARM_S, MEASURE_S = 10.0, 12.0
MOST_SHARE = 0.5


async def commit_forever(settings: Settings, index: int) -> None:
    writer = CreditWriter(open_guarded(settings, may_name=False, process=f"dispatcher-{index}"))
    devices = [secrets.token_hex(12) for _ in range(DEVICES)]

    async def commit() -> None:
        for device in devices:
            if random.random() < 0.2:
                writer.issue(device, 2)  # It leaves a hole.
            writer.credit(device, *writer.issue(device, 18), 18)
        await writer.commit()

    await asyncio.sleep(random.random())
    owner = SimpleNamespace(
        _dispatcher=SimpleNamespace(commit=commit), _blocks=Mock(dispatchers=DISPATCHERS), _rules=Rules()
    )
    await service.DispatcherService.commit_forever(owner, Mock())


async def ask_forever(load: Load, tasks: asyncio.TaskGroup) -> None:
    async def ask() -> None:
        async with await load.open(SHORT_TOKENS + 1, has_id=True) as response:
            assert (await response.read()).endswith(b"[DONE]\n\n")

    while True:
        await asyncio.sleep(random.expovariate(REQUESTS_PER_S / 3))
        tasks.create_task(ask())


async def measure() -> float:
    connector = aiohttp.TCPConnector(limit=0)
    async with (
        three_fronts(tls=False) as coordinators,
        aiohttp.ClientSession(connector=connector) as session,
        asyncio.TaskGroup() as tasks,
    ):
        children = [each for parent in coordinators for each in psutil.Process(parent.pgid).children(True)]
        members = [each for each in children if each.name() == "mongod"]
        loops = [commit_forever(coordinators[index % 3].settings, index) for index in range(DISPATCHERS)]
        loops += [ask_forever(Load(session, each.url), tasks) for each in coordinators]
        running = list(map(tasks.create_task, loops))
        await asyncio.sleep(WARM_S)
        before_s = sum(sum(each.cpu_times()[:2]) for each in members)
        await asyncio.sleep(MEASURE_S)
        cores = (sum(sum(each.cpu_times()[:2]) for each in members) - before_s) / MEASURE_S
        for task in running:
            task.cancel()
    return round(cores, 3)


def main(baseline: str) -> None:
    def run(python: str) -> float:
        return float(subprocess.check_output([python, "-m", "benchmarks.cluster.store_load", "--once"]))

    before, now = zip(*((run(baseline), run(sys.executable)) for _ in range(ROUNDS)), strict=True)
    share = statistics.median(now) / statistics.median(before)
    print(f"{before} cores in 0.2.1, and {now} now, which is {share:.2f} of it")
    assert share <= MOST_SHARE


if __name__ == "__main__":
    if sys.argv[1] == "--once":
        print(asyncio.run(measure()))
    else:
        main(sys.argv[1])
