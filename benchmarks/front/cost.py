"""A front's CPU for a short request, and for a token under TLS. Each must be at most half of release 0.2.1's.

    python -m benchmarks.front.cost PYTHON     # That of an environment with 0.2.1

One real front on SQLite stands before `benchmarks.front.paced_engine`. The releases take turns, three times.
Requests come with a key on 64 kept connections, back to back. Each has its own prompt, and streams
five tokens. They are timed with ids of the client's, and without. Tokens go to 5,000 streams, 4,000 a second.
journal/front-cost.md has the figures.
"""

import asyncio
import itertools
import json
import statistics
import subprocess
import sys
import uuid
from collections.abc import Callable

import aiohttp
import psutil

from benchmarks.front.paced_engine import GAP_S, SHORT_TOKENS
from benchmarks.front.three_fronts import child, three_fronts
from shoal.config.secrets import admin_key
from shoal.deploy.local import LocalCoordinator
from shoal.wire.bearer import bearer
from shoal.wire.tls import client_context

ROUNDS, CONNECTIONS, STREAMS = 3, 64, 5000
WARM_S, MEASURE_S, ROUND_S = 2.0, 8.0, 280.0
MOST_SHARE = 0.5


class Load:
    def __init__(self, session: aiohttp.ClientSession, url: str) -> None:
        self.requests = self.tokens = 0
        self._session, self._url, self._numbers = session, f"{url}/v1/chat/completions", itertools.count()

    async def open(self, tokens: int, has_id: bool) -> aiohttp.ClientResponse:
        messages = [{"role": "user", "content": f"Tell me about the sea, part {next(self._numbers)}."}]
        body = {"messages": messages, "max_tokens": tokens, "stream": True}
        headers = {"Idempotency-Key": uuid.uuid4().hex} if has_id else {}
        return await self._session.post(self._url, json=body, headers=headers, raise_for_status=True)

    async def ask_forever(self, has_id: bool) -> None:
        while True:
            async with await self.open(SHORT_TOKENS, has_id) as response:
                text = await response.read()
            assert text.count(b'" the"') == SHORT_TOKENS and text.endswith(b"[DONE]\n\n"), text
            self.requests += 1

    async def follow(self, response: aiohttp.ClientResponse) -> None:
        async for data in response.content.iter_any():
            self.tokens += data.count(b'" the"')
        raise AssertionError("a stream ended")


def open_session(coordinator: LocalCoordinator) -> aiohttp.ClientSession:
    """It offers X25519, as browsers do. With P-384, opening the streams takes minutes."""
    tls = client_context(coordinator.settings.ca_file)
    tls.set_ecdh_curve("X25519")
    return aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, ssl=tls))


async def new_key(session: aiohttp.ClientSession, coordinator: LocalCoordinator, name: str) -> str:
    account = {"name": name, "chats": 0, "requests_per_minute": 0}
    admin = bearer(admin_key(coordinator.settings))
    async with session.post(f"{coordinator.url}/v1/accounts", json=account, headers=admin) as response:
        return (await response.json())["key"]


async def add_key(session: aiohttp.ClientSession, coordinator: LocalCoordinator) -> None:
    session.headers.update(bearer(await new_key(session, coordinator, "ada")))


async def cpu_us(front: psutil.Process, count: Callable[[], int], tasks: list[asyncio.Task[None]]) -> float:
    await asyncio.sleep(WARM_S)
    before_s, before = sum(front.cpu_times()[:2]), count()
    await asyncio.sleep(MEASURE_S)
    each_us = (sum(front.cpu_times()[:2]) - before_s) / (count() - before) * 1e6
    for task in tasks:
        assert task.cancel(), task.exception()
    await asyncio.wait(tasks)
    return round(each_us, 1)


async def measure() -> dict[str, float]:
    async with three_fronts(tls=True, count=1, api_keys=True) as [coordinator]:
        front, figures = child(coordinator, "shoal.front"), {}
        async with asyncio.timeout(ROUND_S), open_session(coordinator) as session:
            await add_key(session, coordinator)
            load = Load(session, coordinator.url)
            for name, has_id in ("request with an id", True), ("request without", False):
                asking = [asyncio.create_task(load.ask_forever(has_id)) for _ in range(CONNECTIONS)]
                figures[name] = await cpu_us(front, lambda: load.requests, asking)
            following = []
            while len(following) < STREAMS:
                responses = await asyncio.gather(*(load.open(int(400 / GAP_S), True) for _ in range(25)))
                following += [asyncio.create_task(load.follow(each)) for each in responses]
            figures["token"] = await cpu_us(front, lambda: load.tokens, following)
    return figures


def main(baseline: str) -> None:
    def run(python: str) -> dict[str, float]:
        figures = json.loads(subprocess.check_output([python, "-m", "benchmarks.front.cost", "--once"]))
        print(f"{python}: {figures}", flush=True)
        return figures

    rounds, missed = [(run(baseline), run(sys.executable)) for _ in range(ROUNDS)], []
    for name in rounds[0][0]:
        before, now = ([each[name] for each in side] for side in zip(*rounds, strict=True))
        share = statistics.median(now) / statistics.median(before)
        print(f"{name}: {before} us in 0.2.1, and {now} us now, which is {share:.2f} of it")
        missed += [name] * (share > MOST_SHARE)
    assert not missed, f"over {MOST_SHARE} of 0.2.1's: {missed}"


if __name__ == "__main__":
    if sys.argv[1] == "--once":
        print(json.dumps(asyncio.run(measure())))
    else:
        main(sys.argv[1])
