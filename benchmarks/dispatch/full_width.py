"""What a busy dispatcher and a busy engine spend on a row of 7168 x 2048 experts, with TLS on.

    taskset -c 19-24 python -m benchmarks.dispatch.full_width dispatcher|engine

The role has the second core, the other roles and the load share the first, and the devices have the rest.
The same few rows are asked again and again, so the devices can answer from memory; the dispatcher checks each
answer afresh. The engine's model has many layers, tiny experts and toy attention. It needs Linux, `ss` and
6 GB of disk.

Microseconds of CPU a row above idle, in three runs on each of two AMD EPYC VMs that shared their hosts.
`perf` tells the trunk's share of the engine's.

                                       rows/s           the first VM    the second
    24 replies' rows in flight         1,000 to 1,200   582, 589, 559   765, 669, 714
    128, which fills the core          1,200 to 2,500   379, 448, 430   561, 669, 513
    the same, with OpenSSL 3.6         1,300 to 3,700   372, 351, 260   470, 622, 492
    prompts' rows                      1,500 to 2,400   365, 465, 391   486, 609, 522
    the engine, besides its trunk      2,200 to 4,400   72, 83, 63      115, 88, 103

A busy dispatcher is cheaper because its calls hold more rows. Its time goes to Python (22%), the checks
(21%), copying and allocation (17%), TLS (18%) and the kernel (14%).
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import re
import subprocess
import tempfile
from collections import Counter
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import aiohttp
import psutil
import uvloop

from benchmarks.dispatch.replaying_fleet import Profile, run_devices
from benchmarks.dispatch.rig import (
    Bundle,
    Load,
    coordinator_of,
    cpu_s,
    processes_of,
    solve,
    split_cores,
    wait_until_settled,
)
from shoal.api.request import parse_request
from shoal.deploy.local import LocalCoordinator
from shoal.model.experts.work import read_rows
from shoal.model.format import Model
from shoal.model.toy import make_toy
from shoal.model.trunk.forward import Trunk
from shoal.reference import Reference
from shoal.text.request import resolve
from shoal.wire.row_messages import Priority
from shoal.wire.tls import client_context

WIDE = {"layers": 1, "experts": 32, "top_k": 8, "experts_per_slice": 2, "hidden": 7168, "intermediate": 2048}
DEEP = WIDE | {"layers": 58, "experts": 8, "experts_per_slice": 8, "intermediate": 16}
WHOLE, SINGLE = Profile(slices=16, rtt_s=0.012, up_mbit=100), Profile(slices=1, rtt_s=0.03, up_mbit=50)
FLEETS = {
    "dispatcher": [WHOLE] * 32 + [SINGLE] * 128,
    "engine": [Profile(slices=58, rtt_s=0.012, up_mbit=1000)] * 8,
}
REPLIES_IN_FLIGHT, PROMPTS_IN_FLIGHT, CHATS = (24, 128), 24, 100
DISTINCT_ROWS, PROMPT_ROWS = 32, 16
CHAT = {"messages": [{"role": "user", "content": "sea"}], "seed": 1, "max_tokens": 16}
WARM_UP_S = 8.0
PROBING_S = 10.0  # New devices are probed often at first.


def socket_bytes(coordinator: LocalCoordinator) -> Counter[str]:
    """So far, on the dispatcher's sockets: TCP's payload, which includes TLS and framing."""
    settings, totals = coordinator.settings, Counter()
    ports = {"engine": settings.peer_port("dispatcher"), "devices": settings.public_port("dispatcher")}
    for name, port in ports.items():
        listing = subprocess.check_output(["ss", "-tin", f"sport = :{port}"], text=True)
        for way, field in (("from", "bytes_received"), ("to", "bytes_acked")):
            totals[f"{way} {name}"] = sum(map(int, re.findall(rf"{field}:(\d+)", listing)))
    return totals


class Meter:
    """Prints what a row costs beyond what the idle coordinator, with its devices connected, would use."""

    def __init__(self, coordinator: LocalCoordinator, seconds: float) -> None:
        self._coordinator, self._seconds = coordinator, seconds
        self._idle_s: Counter[str] = Counter()

    async def measure_idle(self) -> None:
        before = cpu_s(self._coordinator)
        await asyncio.sleep(self._seconds)
        self._idle_s = cpu_s(self._coordinator) - before
        print("idle cores:", ", ".join(f"{role} {s / self._seconds:.3f}" for role, s in self._idle_s.items()))

    async def measure(self, name: str, count_rows: Callable[[], int], roles: list[str]) -> None:
        await asyncio.sleep(WARM_UP_S)
        bytes_before, cpu_before, rows_before = (
            socket_bytes(self._coordinator),
            cpu_s(self._coordinator),
            count_rows(),
        )
        await asyncio.sleep(self._seconds)
        rows, used_s = count_rows() - rows_before, cpu_s(self._coordinator) - cpu_before - self._idle_s
        moved = socket_bytes(self._coordinator) - bytes_before
        print(f"{name}: {rows / self._seconds:.0f} rows/s")
        print("  us a row:", ", ".join(f"{role} {used_s[role] / rows * 1e6:.0f}" for role in roles))
        print(
            "  kB a row:",
            ", ".join(f"{way} {size / rows / 1e3:.1f}" for way, size in moved.items()),
            flush=True,
        )


def make_bundles(model: Model, rows_a_bundle: int) -> list[Bundle]:
    trunk = Trunk(model)
    (routed,) = trunk.advance(
        [(trunk.new_cache(DISTINCT_ROWS), trunk.embed(range(DISTINCT_ROWS)), 0, 0, None)]
    )
    rows = read_rows(routed, model.manifest.architecture.hidden)
    return [solve(model, rows[start : start + rows_a_bundle]) for start in range(0, len(rows), rows_a_bundle)]


@contextlib.asynccontextmanager
async def chatting(coordinator: LocalCoordinator, digest: str, chats: int) -> AsyncIterator[Counter[str]]:
    """Keeps copies of one chat streaming, and counts their tokens."""
    counts, going = Counter(), True

    async def chat(session: aiohttp.ClientSession, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        while going:
            async with session.post("/v1/chat/completions", json=CHAT | {"stream": True}) as response:
                async for line in response.content:
                    if line.startswith(b"data: {"):
                        chunk = json.loads(line.removeprefix(b"data: "))
                        counts["tokens"] += len((chunk["choices"][0]["delta"].get("content") or "").split())
            if chunk["shoal"]["logits_digest"] != digest:
                raise SystemExit("a reply differs from the reference")

    connector = aiohttp.TCPConnector(ssl=client_context(coordinator.settings.ca_file), limit=0)
    session = aiohttp.ClientSession(coordinator.url, connector=connector, raise_for_status=True)
    async with session, asyncio.TaskGroup() as tasks:
        for number in range(chats):
            tasks.create_task(chat(session, number / chats * WARM_UP_S / 3))
        yield counts
        going = False


async def measure_dispatcher(meter: Meter, coordinator: LocalCoordinator, model: Model, runs: int) -> None:
    replies, prompts, load = (
        make_bundles(model, 1),
        make_bundles(model, PROMPT_ROWS),
        Load(coordinator, model),
    )
    for _ in range(runs):
        for count in REPLIES_IN_FLIGHT:
            async with load.running(replies, Priority.REPLY, count):
                await meter.measure(f"{count} replies", lambda: load.answered, ["dispatch"])
        async with load.running(prompts, Priority.PROMPT, PROMPTS_IN_FLIGHT):
            await meter.measure("prompts", lambda: PROMPT_ROWS * load.answered, ["dispatch"])
    load.close()


async def measure_engine(meter: Meter, coordinator: LocalCoordinator, model: Model, runs: int) -> None:
    reference = Reference(model)
    request = resolve(parse_request(json.dumps(CHAT).encode(), "chat"), reference.text, model)
    digest = (await asyncio.to_thread(reference.generate, request)).digest.hex()
    async with chatting(coordinator, digest, CHATS) as counts:
        for _ in range(runs):
            await meter.measure("chats", lambda: DEEP["layers"] * counts["tokens"], ["engine", "front"])


async def run(role: str, folder: Path, seconds: float, runs: int) -> None:
    is_engine, fleet = role == "engine", FLEETS[role]
    model = make_toy(folder / "model", **DEEP if is_engine else WIDE)
    core, (own_core, *others) = split_cores()
    async with coordinator_of(model, folder, core) as coordinator:
        processes = processes_of(coordinator)
        move(processes["engine" if is_engine else "dispatch"], own_core)
        if is_engine:
            move(processes["dispatch"], others.pop())
        place = folder / "model", coordinator.url, coordinator.settings.ca_file
        spawn = multiprocessing.get_context("spawn")
        with contextlib.ExitStack() as stack:
            for at, other in enumerate(others):
                devices = spawn.Process(target=run_devices, args=(*place, fleet[at :: len(others)], other))
                devices.start()
                stack.callback(devices.kill)
            await wait_until_settled(coordinator, len(fleet))
            await asyncio.sleep(PROBING_S)
            meter = Meter(coordinator, seconds)
            await meter.measure_idle()
            await (measure_engine if is_engine else measure_dispatcher)(meter, coordinator, model, runs)


def move(process: psutil.Process, core: int) -> None:
    for thread in process.threads():
        os.sched_setaffinity(thread.id, {core})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("role", choices=FLEETS)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(run(options.role, Path(scratch), options.seconds, options.runs))
