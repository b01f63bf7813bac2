"""One model's gaps between tokens, while the other is overloaded through the same address.

python -m benchmarks.cluster.two_models [ROUNDS]   (needs `mongod`, and about 14 cores)

Each fleet, the store and the crowd have cores of their own, as on separate machines. The crowd calls the
calm model's front, so that front forwards all of its requests and tokens.
"""

import asyncio
import contextlib
import itertools
import multiprocessing
import os
import statistics
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import aiohttp
import numpy as np
import psutil

from shoal.cli.loopback import LoopbackCluster, Wishes
from shoal.model.toy import make_toy

CALM_CHATS, CROWD, WARM_S, MEASURE_S = 16, 2000, 5.0, 15.0
MOST_CHANGE = 0.1
CORES = sorted(os.sched_getaffinity(0))


async def chat_until(session, url, model, until_s, gaps_s, outcomes):
    while time.monotonic() < until_s:
        body = {"model": model, "prompt": os.urandom(8).hex(), "max_tokens": 100, "stream": True}
        with contextlib.suppress(aiohttp.ClientError):
            async with session.post(f"{url}/v1/completions", json=body) as response:
                outcomes[response.status] += 1
                times_s = [time.monotonic() async for line in response.content if line.startswith(b"data: {")]
            outcomes["tokens"] += len(times_s)
            gaps_s += [later - earlier for earlier, later in itertools.pairwise(times_s)]
            await asyncio.sleep(float(response.headers.get("Retry-After", 0)))


async def load(url, model, chats, seconds):
    gaps_s, outcomes, until_s = [], Counter(), time.monotonic() + seconds
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await asyncio.gather(
                    *(chat_until(session, url, model, until_s, gaps_s, outcomes) for _ in range(chats))
                )
    return gaps_s, outcomes


def crowd(url, cores):
    os.sched_setaffinity(0, cores)
    print(f"  the crowd: {dict(asyncio.run(load(url, 'shoal-toy-2', CROWD, WARM_S + MEASURE_S))[1])}")


def pin(cluster):
    share = max((len(CORES) - 4) // 2, 1)
    for index, fleet in enumerate(cluster._fleets):
        for group in *fleet.coordinators, *fleet.workers:
            for process in (leader := psutil.Process(group.pgid)), *leader.children(recursive=True):
                cores = CORES[2:4] if process.name() == "mongod" else CORES[-(index + 1) * share :][:share]
                for thread in process.threads():
                    os.sched_setaffinity(thread.id, cores)
    os.sched_setaffinity(0, CORES[:1])


async def main(rounds=3):
    p99s_s = {False: [], True: []}
    with tempfile.TemporaryDirectory() as folder:
        toys = [str(make_toy(Path(folder, str(seed)), seed=seed).files.parent) for seed in range(2)]
        wishes = Wishes(0, workers=2, models=toys, settings={"api_keys": False})
        cluster = LoopbackCluster(Path(folder, "up"), wishes, lambda _: None)
        try:
            await cluster.start()
            pin(cluster)
            url = cluster.coordinators[0].url
            for is_crowded in [False, True] * rounds:
                crowding = multiprocessing.get_context("spawn").Process(target=crowd, args=[url, CORES[1:2]])
                if is_crowded:
                    crowding.start()
                await load(url, "shoal-toy", CALM_CHATS, WARM_S)
                gaps_s, _ = await load(url, "shoal-toy", CALM_CHATS, MEASURE_S)
                name = "crowded" if is_crowded else "alone"
                median_s, p99_s = np.percentile(gaps_s, [50, 99])
                print(f"{name}: {1000 * median_s:.1f} ms, and {1000 * p99_s:.1f} at p99")
                p99s_s[is_crowded].append(p99_s)
                if is_crowded:
                    await asyncio.to_thread(crowding.join)
                    assert not crowding.exitcode
        finally:
            await cluster.stop()
    change = statistics.median(p99s_s[True]) / statistics.median(p99s_s[False]) - 1
    print(f"the p99 gap changes by {change:+.0%}")
    assert change <= MOST_CHANGE


if __name__ == "__main__":
    asyncio.run(main(*map(int, sys.argv[1:])))
