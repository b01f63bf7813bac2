"""DeepSeek-V3's architecture at real width, with random weights: from a checkpoint to replies over TLS.

    python -m benchmarks.model.deepseek FOLDER [--layers 1]

Prints each step's time and memory, and exits with 1 unless the replies equal the reference's while a worker
is killed. It needs 6 GB in FOLDER, and 35 GB more for each layer of experts.

Two runs on 8 cores of a busy AMD EPYC VM, from 15.9 GB of mostly FP8; the last two rows are of one run:

    step                                 seconds    peak GB
    import                               121, 167   15.4      of which the layer of experts took 68, 81
    publish                              95, 102    4.7       and 5.4 for the origin
    fetch two copies of each slice       54, 61     7.6       for a worker with 11 slices
    two replies of 20 tokens at once     3.2        5.5       for the engine; 3.0 s while a worker is killed
    the reference's replies              131        18.7
"""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import click
import psutil

from benchmarks.model.deepseek_checkpoint import write_checkpoint
from shoal.config.ports import reserve_ports
from shoal.deploy.local import SHOAL, ProcessGroup, wait_for_status
from tests.clusters import Reply, chat, chat_body

WORKERS = 3
KILLED_AT_CHUNK = 6
WORKER_GB_A_LAYER = 8  # Each slice then has two holders, and any two workers can hold them all.
BODIES = [chat_body(seed, 20, prompt) for seed, prompt in enumerate(["the deep blue sea", "why? " * 20])]


@contextlib.contextmanager
def step(name: str):
    notes, start = [], time.monotonic()
    yield notes
    print(f"{name:34} {time.monotonic() - start:6.1f} s", *notes, sep="   ", flush=True)


def shoal(*arguments, notes=None, given="") -> str:
    with subprocess.Popen([*SHOAL, *map(str, arguments)], text=True, stdin=-1, stdout=-1) as process:
        process.stdin.write(given)
        process.stdin.close()
        printed = process.stdout.read()
        _, status, usage = os.wait4(process.pid, 0)
    if status:
        sys.exit(f"`shoal {arguments[0]}` failed")
    if notes is not None:
        notes.append(
            f"{usage.ru_utime + usage.ru_stime:.0f} core-seconds, peak {usage.ru_maxrss / 1e6:.1f} GB"
        )
    return printed.strip()


def gigabytes(folder: Path) -> str:
    return f"{sum(path.stat().st_size for path in folder.rglob('*')) / 1e9:.1f} GB on disk"


def peak_memory(group: ProcessGroup) -> str:
    """Of each of its processes that is large."""
    leader, peaks = psutil.Process(group.pgid), []
    for process in [leader, *leader.children(recursive=True)]:
        peak_kb = int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0])
        if peak_kb > 300_000:
            peaks.append(f"{process.cmdline()[2]} {peak_kb / 1e6:.1f} GB")
    return ", ".join(peaks)


def prepare(folder: Path, layers: int) -> list[Reply]:
    """Makes the model, and returns the reference's replies."""
    with step("write the checkpoint") as notes:
        write_checkpoint(folder / "checkpoint", layers)
        notes.append(gigabytes(folder / "checkpoint"))
    with step("import") as notes:
        shoal("model", "import", folder / "checkpoint", folder / "model", notes=notes)
        notes.append(gigabytes(folder / "model"))
    shutil.rmtree(folder / "checkpoint")
    with step("the reference's replies") as notes:
        lines = shoal("reference", folder / "model", notes=notes, given="\n".join(map(json.dumps, BODIES)))
    return [
        Reply(
            each["system_fingerprint"],
            each["choices"][0]["message"]["content"],
            each["shoal"]["logits_digest"],
        )
        for each in map(json.loads, lines.splitlines())
    ]


async def serve(folder: Path, layers: int, cleanup: contextlib.ExitStack) -> list[Reply]:
    """Returns the replies with all workers, and then those while one is killed."""

    def start(name: str, *arguments) -> ProcessGroup:
        group = ProcessGroup([*SHOAL, *map(str, arguments)], folder / f"{name}.log")
        group.start()
        cleanup.callback(group.kill)
        return group

    site, port = folder / "site", reserve_ports(16)
    url, ca = f"https://127.0.0.1:{port}", site / "ca.pem"
    settings = ["cores=2", "engine_threads=4", 'dir="data"', f"port={port}", f"first_port={port + 1}"]
    shoal("init", site, "127.0.0.1", *(f"--set={setting}" for setting in settings))
    os.environ.update(SHOAL_URL=url, SHOAL_CA=str(ca), SHOAL_ADMIN_KEY=(site / "admin.key").read_text())
    coordinator = start("coordinator", "coordinator", "--config", site / "c0" / "shoal.toml", "--bootstrap")
    await wait_for_status([url], watched=[coordinator], ca=ca)
    key = {"Authorization": f"Bearer {shoal('keys', 'create', 'ada')}"}

    with step("publish") as notes:
        shoal("model", "publish", folder / "model", notes=notes)
    shutil.rmtree(folder / "model")
    options = "--budget", f"{WORKER_GB_A_LAYER * layers}GB", "--cores", 2
    with step("workers cover every slice twice"):
        workers = [
            start(f"worker{n}", "worker", url, "--priority=normal", "--dir", folder / f"worker{n}", *options)
            for n in range(WORKERS)
        ]
        await wait_for_status([url], is_covered_twice, [coordinator, *workers], ca, ready=True)
    with step("replies"):
        replies = await asyncio.gather(*(chat(url, body, key, ca) for body in BODIES))
    print("peak memory:", peak_memory(coordinator), "; a worker:", peak_memory(workers[0]), flush=True)

    chunks = []

    def kill_a_worker_midway() -> None:
        chunks.append(1)
        if len(chunks) == KILLED_AT_CHUNK:
            workers[0].signal(signal.SIGKILL)

    with step("replies while a worker is killed") as notes:
        replies += await asyncio.gather(*(chat(url, body, key, ca, kill_a_worker_midway) for body in BODIES))
        notes.append(f"at chunk {KILLED_AT_CHUNK} of {len(chunks)}")
    assert len(chunks) > 2 * KILLED_AT_CHUNK, "the replies ended too soon after the kill"
    return replies


def is_covered_twice(status: dict) -> bool:
    return min((each["holders"] for each in status["slices"]), default=0) >= 2


@click.command()
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--layers", default=1, help="Of 256 experts each, after one dense layer.")
def main(folder: Path, layers: int) -> None:
    expected = prepare(folder, layers)
    with contextlib.ExitStack() as cleanup:
        for name in ("site", *(f"worker{n}" for n in range(WORKERS))):
            cleanup.callback(shutil.rmtree, folder / name, ignore_errors=True)
        replies = asyncio.run(serve(folder, layers, cleanup))
    print(*replies, sep="\n")
    sys.exit(int(replies != expected * 2))


if __name__ == "__main__":
    main()
