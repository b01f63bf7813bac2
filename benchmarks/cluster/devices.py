"""How long `shoal devices` takes on a small fleet and on 40,000, and how long it holds any loop meanwhile.

    python -m benchmarks.cluster.devices [DEVICES ...]

One real coordinator has two dispatchers, and every device is at both (`crowded_dispatcher`). More would
answer side by side. Each time is the median of five. While the whole list is read, another process keeps
asking the front for /healthz, and a dispatcher for a WebSocket.
"""

import asyncio
import json
import multiprocessing
import os
import statistics
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import aiohttp

from benchmarks.front.three_fronts import child, three_fronts
from shoal.cluster.local import SHOAL, LocalCoordinator
from shoal.cluster.secrets import admin_key
from shoal.wire.bearer import bearer

MOST_S, MOST_HELD_S, WATCH_S = 1.0, 0.1, 4.0
OPTIONS = "", "--sort slow", "--owner 1234", "--address 10.1.0.0/16"
WHOLE_LISTS = "--json", "--limit 40000"


def median_s(action: Callable[[], object]) -> float:
    def once() -> float:
        began_s = time.monotonic()
        action()
        return time.monotonic() - began_s

    return statistics.median(once() for _ in range(5))


def longest_waits_s(front_url: str, dispatcher_url: str) -> list[float]:
    async def watch(ask) -> float:
        longest_s, until_s = 0.0, time.monotonic() + WATCH_S
        while (began_s := time.monotonic()) < until_s:
            async with ask():
                longest_s = max(longest_s, time.monotonic() - began_s)
            await asyncio.sleep(0.005)
        return longest_s

    async def watch_both() -> list[float]:
        async with aiohttp.ClientSession() as session:
            asks = partial(session.get, f"{front_url}/healthz"), partial(session.ws_connect, dispatcher_url)
            return await asyncio.gather(*map(watch, asks))

    return asyncio.run(watch_both())


def measure(coordinator: LocalCoordinator, devices: int) -> None:
    own, url, key = coordinator.settings, coordinator.url, admin_key(coordinator.settings)
    dispatcher_url = own.public_url("ws", own.public_port("dispatcher"))

    def cpus_s() -> list[float]:
        return [sum(child(coordinator, word).cpu_times()[:2]) for word in ("shoal.front", "dispatcher")]

    def get(query: str) -> bytes:
        with urllib.request.urlopen(
            urllib.request.Request(f"{url}/v1/devices?{query}", None, bearer(key))
        ) as got:
            return got.read()

    def run(options: str) -> None:
        subprocess.check_output([*SHOAL, "devices", "--url", url, "--admin-key", key, *options.split()])

    until_s = time.monotonic() + 600
    while (states := json.loads(get("limit=0"))["states"]).get("serving", 0) < 0.99 * devices:
        assert time.monotonic() < until_s, states
        time.sleep(5)
    time.sleep(min(devices / 1000, 20))  # Their last probes.
    whole = get("")
    assert len(json.loads(whole)["devices"]) == devices
    times_s = {f"GET /v1/devices?{query}": median_s(partial(get, query)) for query in ("limit=50", "")}
    times_s |= {f"shoal devices {options}": median_s(partial(run, options)) for options in OPTIONS}
    wholes_s = {f"shoal devices {options}": median_s(partial(run, options)) for options in WHOLE_LISTS}
    print(f"{devices:,} devices, whose list has {len(whole):,} bytes")
    for what, time_s in (times_s | wholes_s).items():
        print(f"  {time_s:.3f} s  {what}")
    before_s = cpus_s()
    median_s(partial(get, "limit=50"))
    front_s, dispatcher_s = ((now - before) / 5 for now, before in zip(cpus_s(), before_s, strict=True))
    print(f"  CPU for one list: {front_s:.2f} s at the front, and {dispatcher_s:.2f} s at each dispatcher")
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        usual_s = pool.submit(longest_waits_s, url, dispatcher_url).result()
        watching = pool.submit(longest_waits_s, url, dispatcher_url)
        while not watching.done():
            get("")
    for who, before_s, during_s in zip(("front", "dispatcher"), usual_s, watching.result(), strict=True):
        print(f"  The {who}'s slowest answer: {before_s * 1000:.0f} ms before, and {during_s * 1000:.0f} now")
    assert max(times_s.values()) < MOST_S and max(watching.result()) < max(usual_s) + MOST_HELD_S


async def main(devices: int) -> None:
    os.environ["SHOAL_CROWD"] = str(devices)
    settings = {"roles": ["front", "engine", "dispatcher"], "dispatchers": 2, "lease_s": 3600}
    modules = {"dispatcher": "benchmarks.cluster.crowded_dispatcher"}
    async with three_fronts(tls=False, count=1, modules=modules, **settings) as [coordinator]:
        measure(coordinator, devices)


if __name__ == "__main__":
    for count in sys.argv[1:] or (20, 40_000):
        asyncio.run(main(int(count)))
