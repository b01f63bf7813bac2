"""Shoal beside hivemind's remote experts, on loopback: rows for each CPU-second of the calling side.

    python3 -m venv /tmp/hivemind && /tmp/hivemind/bin/pip install torch==2.13.0 hivemind==1.1.12 psutil
    taskset -c 20-23 unshare -rn sh -c \\
        'ip link set lo up && python -m benchmarks.dispatch.hivemind_peer /tmp/hivemind/bin/python'

The calling side has the first core. Each other core has a worker or a server, with four experts.
Shoal's calling side is a whole coordinator and the process that asks it; hivemind's is its client,
with its DHT process and p2pd. Both use TLS.
"""

import argparse
import asyncio
import contextlib
import json
import os
import signal
import socket
import statistics
import sys
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import uvloop

from benchmarks.dispatch.rig import (
    TIMEOUT_S,
    Bundle,
    Load,
    coordinator_of,
    cpu_s,
    pinned,
    solve,
    split_cores,
    wait_until_settled,
)
from shoal.deploy.local import SHOAL, ProcessGroup
from shoal.model.experts.work import Row
from shoal.model.format import Model
from shoal.model.toy import make_toy
from shoal.wire.row_messages import Priority

HIDDEN = 128
INTERMEDIATE = 4 * HIDDEN  # As in hivemind's built-in expert.
EXPERTS_A_HOLDER = 4
LOADS = [(1, 256), (32, 64), (256, 24), (1024, 24)]  # Rows a request, and requests in flight.
WARM_UP_S = 3.0
TARGET_RATIO = 15


class Sample(NamedTuple):
    rows: int
    cpu_s: dict[str, float]

    @property
    def rows_per_cpu_s(self) -> float:
        return self.rows / sum(self.cpu_s.values())


def make_bundles(model: Model, rows: int) -> list[Bundle]:
    """One for each expert."""
    values = np.random.default_rng(rows).integers(-127, 128, (rows, HIDDEN), np.int8)
    return [
        solve(model, [Row(2.0**-6, each, [(expert, 1.0)]) for each in values])
        for expert in range(model.manifest.architecture.experts)
    ]


async def run_shoal(folder: Path, core: int, others: list[int], seconds: float) -> list[Sample]:
    shape = {"layers": 1, "top_k": 1, "hidden": HIDDEN, "intermediate": INTERMEDIATE}
    experts = EXPERTS_A_HOLDER * len(others)
    model = make_toy(folder / "model", experts=experts, experts_per_slice=EXPERTS_A_HOLDER, **shape)
    budget = max(info.size_bytes for info in model.manifest.slices[0])
    async with coordinator_of(model, folder, core) as coordinator, contextlib.AsyncExitStack() as stack:
        for other in others:
            options = "--budget", budget, "--dir", folder / f"w{other}", "--ca", coordinator.settings.ca_file
            command = pinned(other, [*SHOAL, "worker", coordinator.url, "--priority=normal", *options])
            worker = ProcessGroup(command, folder / "workers.log")
            worker.start()
            stack.push_async_callback(worker.stop)
        await wait_until_settled(coordinator, len(others))
        load, samples = stack.enter_context(contextlib.closing(Load(coordinator, model))), []
        for rows, in_flight in LOADS:
            # Each row of a reply is a call of its own. Only a prompt's rows are batched.
            priority = Priority.REPLY if rows == 1 else Priority.PROMPT
            async with load.running(make_bundles(model, rows), priority, in_flight):
                await asyncio.sleep(WARM_UP_S)
                load.answered, before = 0, cpu_s(coordinator)
                await asyncio.sleep(seconds)
                samples.append(Sample(rows * load.answered, cpu_s(coordinator) - before))
    return samples


@contextlib.asynccontextmanager
async def hivemind_side(python: Path, core: int, command: str, plan: dict[str, Any]) -> AsyncIterator[Any]:
    """Starts it, and yields what it prints."""
    process = await asyncio.create_subprocess_exec(
        *pinned(core, [python, Path(__file__).with_name("hivemind_side.py"), command, json.dumps(plan)]),
        stdout=asyncio.subprocess.PIPE,
        env=os.environ | {"OMP_NUM_THREADS": "1", "HIVEMIND_LOGLEVEL": "ERROR"},
        start_new_session=True,
    )
    try:
        yield json.loads(await asyncio.wait_for(process.stdout.readline(), TIMEOUT_S))
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        await process.wait()


async def run_hivemind(python: Path, core: int, others: list[int], seconds: float) -> list[Sample]:
    experts, servers = [], []
    async with contextlib.AsyncExitStack() as stack:
        for other in others:
            own = [f"expert.{len(experts) + at}" for at in range(EXPERTS_A_HOLDER)]
            plan = {"experts": own, "hidden": HIDDEN, "peers": servers}
            servers.append(await stack.enter_async_context(hivemind_side(python, other, "serve", plan)))
            experts += own
        plan |= {"experts": experts, "loads": LOADS, "warm_up_s": WARM_UP_S, "seconds": seconds}
        async with hivemind_side(python, core, "call", plan) as samples:
            return [Sample(**sample) for sample in samples]


def show(name: str, samples: list[Sample], seconds: float) -> list[Sample]:
    for (rows, _), sample in zip(LOADS, samples, strict=True):
        parts = ", ".join(f"{part} {used / seconds:.2f}" for part, used in sample.cpu_s.items())
        rates = f"{sample.rows_per_cpu_s:9,.0f} rows/CPU-s {sample.rows / seconds:8,.0f} rows/s"
        print(f"{name:8} {rows:4} rows: {rates}; cores: {parts}", flush=True)
    return samples


async def compare(python: Path, runs: int, seconds: float) -> None:
    core, others = split_cores()
    ours, theirs = [], []
    for _ in range(runs):
        with tempfile.TemporaryDirectory() as folder:
            ours.append(show("Shoal", await run_shoal(Path(folder), core, others, seconds), seconds))
        theirs.append(show("hivemind", await run_hivemind(python, core, others, seconds), seconds))
    ratios = {}
    for at, (rows, _) in enumerate(LOADS):
        shoal, peer = (statistics.median(run[at].rows_per_cpu_s for run in side) for side in (ours, theirs))
        ratios[rows] = shoal / peer
        print(f"medians, {rows:4} rows: {shoal:9,.0f} against {peer:9,.0f}, {shoal / peer:.1f} x")
    if ratios[1] < TARGET_RATIO:
        sys.exit(f"one-row calls miss the target of {TARGET_RATIO} x")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("python", type=Path, help="of an environment that has hivemind")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=8)
    options = parser.parse_args()
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        parser.error("hivemind is a peer-to-peer library: run this in a network namespace with only loopback")
    uvloop.run(compare(options.python, options.runs, options.seconds))


if __name__ == "__main__":
    main()
