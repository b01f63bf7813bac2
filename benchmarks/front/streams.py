"""What a token costs a real front and our client at 5,000 streams, and what huge prompts do to them.

    python -m benchmarks.front.streams

The engine is `benchmarks.front.paced_engine`, which paces tokens evenly: any unevenness is added after it.

Three runs with TMPDIR=/dev/shm, on a busy AMD EPYC VM: a token costs the front 55 to 64 us and the client 62
to 67. The front holds 275 MB, and adds 20 to 32 ms to the p99 gap. While 1 MB prompts arrive back to back,
that is up to 470 MB and 47 to 263 ms.
"""

import asyncio
import resource
import tempfile
import time
from pathlib import Path

import aiohttp
import numpy as np
import psutil
import uvloop

from benchmarks.front.paced_engine import GAP_S
from shoal.client import Client
from shoal.config.secrets import admin_key, new_secret
from shoal.deploy.local import LocalCoordinator, plan_cluster, wait_until_ready
from shoal.model.toy import make_toy
from shoal.origin.publishing import publish

STREAMS = 5000
RAMP_S = 12.0
MEASURE_S = 10.0


async def follow(client: Client, index: int, gaps_s: list[float]) -> None:
    last_s = 0.0

    def on_text(_: str) -> None:
        nonlocal last_s
        now_s = time.monotonic()
        if last_s:
            gaps_s.append(now_s - last_s)
        last_s = now_s

    await asyncio.sleep(index * RAMP_S / STREAMS)
    body = {"messages": [{"role": "user", "content": f"chat {index}"}], "max_tokens": 1000}
    await client.complete(body, on_text)


async def send_huge_prompts(session: aiohttp.ClientSession, url: str) -> None:
    while True:
        async with session.post(f"{url}/v1/completions", json={"prompt": "a" * 1_000_000}) as response:
            assert response.status == 400


async def measure(title: str, front: psutil.Process, gaps_s: list[float]) -> None:
    gaps_s.clear()
    front_s, own_s = sum(front.cpu_times()[:2]), time.process_time()
    await asyncio.sleep(MEASURE_S)
    front_s, own_s = sum(front.cpu_times()[:2]) - front_s, time.process_time() - own_s
    p99_ms, worst_ms = (np.quantile(gaps_s, [0.99, 1]) - GAP_S) * 1000
    tokens = len(gaps_s)
    print(f"{title}: {tokens / MEASURE_S:,.0f} tokens/s, front {front.memory_info().rss / 1e6:.0f} MB")
    print(f"  CPU a token: front {front_s / tokens * 1e6:.0f} us, client {own_s / tokens * 1e6:.0f} us")
    print(f"  added to the gap: p99 {p99_ms:.0f} ms, worst {worst_ms:.0f} ms")


async def load(coordinator: LocalCoordinator) -> None:
    children = psutil.Process(coordinator.pgid).children()
    front = next(child for child in children if "shoal.front" in child.cmdline())
    gaps_s: list[float] = []
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        client = Client(session, [coordinator.url])
        tasks = [asyncio.create_task(follow(client, index, gaps_s)) for index in range(STREAMS)]
        before_s = sum(front.cpu_times()[:2])
        await asyncio.sleep(RAMP_S)
        print(f"admitting: front {(sum(front.cpu_times()[:2]) - before_s) / STREAMS * 1e6:.0f} us a request")
        await asyncio.sleep(RAMP_S)
        await measure("streaming", front, gaps_s)
        tasks.append(asyncio.create_task(send_huge_prompts(session, coordinator.url)))
        await measure("with 1 MB prompts, back to back", front, gaps_s)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


async def main(folder: Path) -> None:
    make_toy(folder / "model", context=131_072)
    overrides = {"roles": ["front", "engine"], "modules": {"engine": "benchmarks.front.paced_engine"}}
    coordinator = LocalCoordinator(plan_cluster(folder, [overrides | {"api_keys": False}])[0], new_secret())
    coordinator.bootstrap()
    try:
        await wait_until_ready([coordinator])
        await publish(folder / "model", coordinator.url, admin_key(coordinator.settings), until_serving=True)
        await load(coordinator)
    finally:
        await coordinator.stop()


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(main(Path(scratch)))
