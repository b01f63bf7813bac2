"""How long `shoal devices` takes on a small fleet and on 40,000, and how long it holds any loop meanwhile.

    python -m benchmarks.cluster.devices [DEVICES ...]

One real coordinator has two dispatchers, and every device is at both (`crowded_dispatcher`). More would
answer side by side. Each time is the median of five, but a whole list is timed once. While that is read,
another process keeps asking the front for /healthz, and a dispatcher for a WebSocket. Last, a real worker
joins the fleet, and its `status`, `pause` and `resume` are timed. For `shoal offenders`, the ledger has eight
days on which every device worked, and one in a thousand lied.
Let Python cache its bytecode, or each command compiles anew.
"""

import asyncio
import json
import math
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
from pathlib import Path
from unittest import mock

import aiohttp
import numpy as np

from benchmarks.front.three_fronts import child, three_fronts
from shoal.cluster.stores import open_store
from shoal.config.secrets import admin_key
from shoal.deploy.local import SHOAL, LocalCoordinator
from shoal.ledger.folding import Folder
from shoal.ledger.records import day_of
from shoal.ledger.writer import CreditWriter
from shoal.wire.bearer import bearer

MOST_S, MOST_HELD_S, WATCH_S = 1.0, 0.1, 4.0
OPTIONS = "", "--sort slow", "--owner 1234", "--address 10.1.0.0/16"
LEDGER_DAYS = 8
WHOLE_LISTS = "--json", "--limit 40000"


def time_s(action: Callable[[], object]) -> float:
    began_s = time.monotonic()
    action()
    return time.monotonic() - began_s


def median_s(action: Callable[[], object]) -> float:
    return statistics.median(time_s(action) for _ in range(5))


def controls_s(url: str, folder: Path) -> dict[str, float]:
    def control(words: str) -> str:
        command = [*SHOAL, "worker", *words.split(), "--dir", folder]
        return subprocess.run(command, capture_output=True, text=True).stdout

    def expect(words: str, state: str) -> None:
        assert state in (said := control(words)), said

    def until_serving() -> None:
        until_s = time.monotonic() + 120
        while " serving " not in (said := control("status")):
            assert time.monotonic() < until_s, said

    steps = {
        "shoal worker status": partial(expect, "status", "serving"),
        "shoal worker pause 2h": partial(expect, "pause 2h", "paused until"),
        "shoal worker resume": partial(expect, "resume", "The worker is"),
        "and until `status` says that it serves again": until_serving,
    }
    command = [*SHOAL, "worker", url, "--budget=100MB", "--on-battery", "--priority=normal", "--dir", folder]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as worker:
        try:
            until_serving()
            rounds = [{what: time_s(step) for what, step in steps.items()} for _ in range(5)]
        finally:
            worker.kill()
    return {what: statistics.median(each[what] for each in rounds) for what in steps}


async def fill_ledger(coordinator: LocalCoordinator, devices: int) -> None:
    store, ids = open_store(coordinator.settings), [os.urandom(12).hex() for _ in range(devices)]
    for days_ago in reversed(range(LEDGER_DAYS)):
        with mock.patch("time.time", return_value=time.time() - days_ago * 86_400):
            writer = CreditWriter(store)
            for device in ids:
                writer.describe(device, f"laptop {device[:8]}", f"owner {device[:4]}")
                writer.credit(device, *writer.issue(device, 10**6), 10**6)
            for device in ids[days_ago::1000]:
                writer.refuse(device, 4)
            await writer.commit()
            await Folder(store).fold(0.0, day_of(time.time()))
    await store.close()


def show(times_s: dict[str, float]) -> None:
    for what, took_s in times_s.items():
        print(f"  {took_s:.3f} s  {what}", flush=True)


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

    def cpus_s() -> np.ndarray:
        return np.array(
            [sum(child(coordinator, word).cpu_times()[:2]) for word in ("shoal.front", "dispatcher")]
        )

    def get(query: str) -> bytes:
        with urllib.request.urlopen(
            urllib.request.Request(f"{url}/v1/devices?{query}", None, bearer(key))
        ) as got:
            return got.read()

    def run(options: str, command: str = "devices") -> bytes:
        return subprocess.check_output([*SHOAL, command, "--url", url, "--admin-key", key, *options.split()])

    def list_offenders() -> None:
        assert len(run("", "offenders").splitlines()) == 1 + LEDGER_DAYS * math.ceil(devices / 1000)

    until_s = time.monotonic() + 600
    while (states := json.loads(get("limit=0"))["states"]).get("serving", 0) < 0.99 * devices:
        assert time.monotonic() < until_s, states
        time.sleep(2)
    time.sleep(min(devices / 1000, 10))  # Their last probes.
    whole = get("")
    assert len(json.loads(whole)["devices"]) == devices
    times_s = {"GET /v1/devices?limit=50": median_s(partial(get, "limit=50"))}
    times_s |= {f"shoal devices {options}": median_s(partial(run, options)) for options in OPTIONS}
    wholes_s = {f"shoal devices {options}": time_s(partial(run, options)) for options in WHOLE_LISTS}
    times_s["GET /v1/devices"] = time_s(partial(get, ""))
    times_s["shoal offenders, the first after a fold"] = time_s(list_offenders)
    times_s["shoal offenders"] = median_s(list_offenders)
    print(f"{devices:,} devices, whose list has {len(whole):,} bytes")
    show(times_s | wholes_s)
    before_s = cpus_s()
    took_s = time_s(partial(median_s, partial(get, "limit=50")))
    after_s = cpus_s()
    time.sleep(took_s)  # What they use without a list is taken off.
    front_s, dispatcher_s = ((after_s - before_s) - (cpus_s() - after_s)) / 5
    print(f"  CPU for one list: {front_s:.2f} s at the front, and {dispatcher_s:.2f} s at each dispatcher")
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        usual_s = pool.submit(longest_waits_s, url, dispatcher_url).result()
        watching = pool.submit(longest_waits_s, url, dispatcher_url)
        while not watching.done():
            get("")
    for who, before_s, during_s in zip(("front", "dispatcher"), usual_s, watching.result(), strict=True):
        print(f"  The {who}'s slowest answer: {before_s * 1000:.0f} ms before, and {during_s * 1000:.0f} now")
    show(controls_s(url, own.dir.parent / "worker"))
    assert max(times_s.values()) < MOST_S and max(watching.result()) < max(usual_s) + MOST_HELD_S


async def main(devices: int) -> None:
    os.environ["SHOAL_CROWD"] = str(devices)
    settings = {"roles": ["front", "engine", "dispatcher"], "dispatchers": 2, "lease_s": 3600}
    modules = {"dispatcher": "benchmarks.cluster.crowded_dispatcher"}
    async with three_fronts(tls=False, count=1, modules=modules, **settings) as [coordinator]:
        await fill_ledger(coordinator, devices)
        measure(coordinator, devices)


if __name__ == "__main__":
    for count in sys.argv[1:] or (20, 40_000):
        asyncio.run(main(int(count)))
