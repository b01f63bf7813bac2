"""A killed front's chats all retry on the other two, while the store has one member dead and one slow.

    python -m benchmarks.front.retry_crowd [--chats N] [--stop-ms MS] [--no-tls]

Three real coordinators with TLS. Their engines are `benchmarks.front.paced_engine`, which computes nothing.
With thousands of chats, this one client cannot keep up with its TLS handshakes.
"""

import argparse
import asyncio
import itertools
import random
import time
from collections import Counter

import aiohttp
import numpy as np
import uvloop

from benchmarks.front.three_fronts import child, three_fronts
from shoal.client import Attempt, Client
from shoal.cluster.stores import member_settings
from shoal.deploy.local import LocalCoordinator
from shoal.store.replicas.repairs import survey
from shoal.wire.tls import client_context
from tests.store.members import starved

RAMP_S = 10.0
WATCH_S = 30.0


async def converse(client: Client, index: int, heard_s: list[float], attempts: list[Attempt]) -> None:
    rng = random.Random(index)
    await asyncio.sleep(rng.uniform(0, RAMP_S / 2))
    while True:
        body = {"messages": [{"role": "user", "content": f"chat {index}"}], "max_tokens": rng.randint(12, 52)}
        await client.complete(
            body, lambda _: heard_s.append(time.monotonic()), first=index, on_attempt=attempts.append
        )


async def play(coordinators: list[LocalCoordinator], chats: int, stop_s: float) -> None:
    states = (await survey(member_settings(coordinators[0].settings))).members
    dead, slow = (each for each in coordinators if states[each.settings.name] != "primary")
    fronts = [child(each, "shoal.front") for each in coordinators if each is not dead]
    heard_s: list[list[float]] = [[] for _ in range(chats)]
    attempts: list[Attempt] = []
    connector = aiohttp.TCPConnector(limit=0, ssl=client_context(dead.settings.ca_file))
    async with aiohttp.ClientSession(connector=connector) as session:
        client = Client(session, [each.url for each in coordinators])
        tasks = [asyncio.create_task(converse(client, *each, attempts)) for each in enumerate(heard_s)]
        await asyncio.sleep(RAMP_S)
        cpu_s, killed_s = sum(sum(front.cpu_times()[:2]) for front in fronts), time.monotonic()
        dead.kill()
        async with starved(child(slow, "--dbpath").send_signal, stop_s):
            await asyncio.sleep(WATCH_S)
        cpu_s, ended_s = sum(sum(front.cpu_times()[:2]) for front in fronts) - cpu_s, time.monotonic()
        failures = Counter(
            each.error.status or "silent" for each in attempts if each.error and each.url != dead.url
        )
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    gaps_s = [
        max(b - a for a, b in itertools.pairwise([killed_s, *(t for t in times if t > killed_s), ended_s]))
        for times in heard_s[coordinators.index(dead) :: len(coordinators)]
    ]
    median_s, worst_s = np.quantile(gaps_s, [0.5, 1])
    print(f"{len(gaps_s)} chats paused {median_s:.1f} s at the median, and {worst_s:.1f} s at worst")
    print(f"  attempts that failed on living fronts: {dict(failures)}; their CPU: {cpu_s:.1f} s")


async def main(chats: int, stop_s: float, tls: bool) -> None:
    async with three_fronts(tls) as coordinators:
        await play(coordinators, chats, stop_s)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--chats", type=int, default=1000)
    parser.add_argument("--stop-ms", type=float, default=200, help="between the slow member's turns of 10 ms")
    parser.add_argument("--no-tls", dest="tls", action="store_false")
    options = parser.parse_args()
    uvloop.run(main(options.chats, options.stop_ms / 1000, options.tls))
