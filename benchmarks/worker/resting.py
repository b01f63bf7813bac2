"""A worker's controls, beside a running chat: their times, its memory at rest, its CPU and the chat's gaps.

    python -m benchmarks.worker.resting [--model FOLDER] [--others 2] [WORKER'S OPTIONS...]

Fails if a command is slow, or a resting worker keeps its memory. journal/resting.md has the figures.
"""

import argparse
import asyncio
import itertools
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from statistics import median

import psutil

from shoal.deploy.local import SHOAL
from shoal.worker import control
from tests.clusters import TIMEOUT_S, Cluster, chat, chat_body, eventually, status_when

ROUNDS, PHASE_S = 5, 4
LIMITS = {"status, s": 2, "pause, s": 4, "resume, s": 2, "at rest, MB": 120}


async def keep_chatting(url: str, gaps_s: list[float]) -> None:
    def note_chunk() -> None:
        times.append(time.monotonic())
        if len(times) > 2:  # The first chunk has no token.
            gaps_s.append(times[-1] - times[-2])

    for seed in itertools.count():
        times: list[float] = []
        await chat(url, chat_body(seed, 200), on_chunk=note_chunk)


async def measure(url: str, folder: Path, worker: psutil.Process) -> dict[str, list[float]]:
    figures, gaps_s = defaultdict(list), []

    async def command(name: str) -> None:
        began = time.monotonic()
        await asyncio.to_thread(subprocess.check_output, [*SHOAL, "worker", name, "--dir", folder])
        figures[f"{name}, s"].append(time.monotonic() - began)

    async def serving() -> None:
        await asyncio.to_thread(control.ask_until, folder, lambda told: "serving" in told.state, TIMEOUT_S)

    await eventually(lambda: not control.is_asked(folder))
    await serving()
    await status_when(url, lambda status: not status["uncovered_slices"], ready=True)
    chatting = asyncio.create_task(keep_chatting(url, gaps_s))
    await eventually(lambda: gaps_s)
    for _ in range(ROUNDS):
        gaps_s.clear()
        figures["serving, cores"].append(await asyncio.to_thread(worker.cpu_percent, PHASE_S) / 100)
        figures["serving, MB"].append(worker.memory_info().rss / 1e6)
        await command("status")
        figures["longest gap while it serves, s"].append(max(gaps_s, default=0))
        gaps_s.clear()
        await command("pause")
        await asyncio.sleep(PHASE_S / 2)
        figures["longest gap while it pauses, s"].append(max(gaps_s, default=0))
        figures["at rest, MB"].append(worker.memory_info().rss / 1e6)
        figures["credit so far"].append((await asyncio.to_thread(control.ask, folder)).run_credit)
        began = time.monotonic()
        await command("resume")
        await serving()
        figures["until it serves again, s"].append(time.monotonic() - began)
    assert not chatting.done(), chatting.exception()
    chatting.cancel()
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", type=Path, help="by default, a toy")
    parser.add_argument("--others", type=int, default=2, help="workers that keep serving")
    given, options = parser.parse_known_args()
    model = ["--model", given.model] if given.model else []
    with (
        tempfile.TemporaryDirectory() as scratch,
        Cluster(Path(scratch, "up"), "--workers", given.others, *model) as cluster,
    ):
        folder = Path(scratch, "worker")
        command = [*SHOAL, "worker", cluster.url, "--budget", "2GB", "--dir", folder, *options]
        with psutil.Popen(command, stderr=subprocess.DEVNULL) as worker:
            try:
                figures = asyncio.run(measure(cluster.url, folder, worker))
            finally:
                worker.terminate()
    for name, values in figures.items():
        print(f"{name}: median {median(values):.4g}, at most {max(values):.4g}")
    sys.exit(any(median(figures[name]) > limit for name, limit in LIMITS.items()))


if __name__ == "__main__":
    main()
