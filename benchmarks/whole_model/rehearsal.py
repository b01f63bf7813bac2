"""Rehearses the whole model on one machine: a seeded model at real width, with slices on no disk.

    python -m benchmarks.whole_model.rehearsal FOLDER [--layers 2] [--experts 32] [--chats 8] [--tokens 24]

Three coordinators keep the trunk and the keys, a store generates the slices, and workers hold them in memory.
A worker and then the leader are killed in mid-reply. It exits with 1 unless `shoal reference --check` finds
every reply equal, and credit is exact. journal/slice-store.md has its runs.
"""

import asyncio
import contextlib
import json
import math
import tempfile
from pathlib import Path

import click

from benchmarks.model.deepseek import gigabytes, peak_memory, shoal, step
from benchmarks.whole_model.chats import Recorder, draw_requests
from benchmarks.whole_model.credit import audit
from shoal.config import secrets
from shoal.config.ports import reserve_ports
from shoal.deploy.local import (
    SHOAL,
    LocalCoordinator,
    ProcessGroup,
    plan_cluster,
    wait_for_status,
    wait_until_ready,
)
from shoal.model.format import Model
from shoal.origin.publishing import publish


async def serve(folder: Path, bodies: list[dict], cleanup: contextlib.ExitStack) -> list[dict]:
    """Returns the lines for `shoal reference --check`."""

    def start(name: str, *arguments) -> ProcessGroup:
        group = ProcessGroup([*SHOAL, *map(str, arguments)], folder / f"{name}.log")
        group.start()
        cleanup.callback(group.kill)
        return group

    model, port = Model.open(folder / "model", with_slices=False), reserve_ports(1)
    start("store", "model", "serve-slices", folder / "model", "--port", port)
    settings = {"slice_store": f"http://127.0.0.1:{port}", "api_keys": False, "kv_cache_gb": 0.2}
    secret = secrets.new_secret()
    coordinators = [LocalCoordinator(each, secret) for each in plan_cluster(folder, [settings] * 3)]
    urls = [each.url for each in coordinators]
    for each in coordinators:
        each.bootstrap()
        cleanup.callback(each.kill)
    await wait_until_ready(coordinators)
    with step("publish, and make the keys") as notes:
        await publish(folder / "model", urls[0], secrets.admin_key(coordinators[0].settings))
        notes += (
            f"a library has {gigabytes(coordinators[0].settings.library_dir)}",
            peak_memory(coordinators[0]),
        )

    layers = model.manifest.slices
    budget_mb = math.ceil(max(sum(info.size_bytes for info in layer) for layer in layers) / 1e6)
    options = "--memory-only", "--budget", f"{budget_mb}MB", "--cores", 1, "--priority=normal"
    with step("workers fill") as notes:
        workers = [
            start(f"w{n}", "worker", *urls, "--dir", folder / f"w{n}", *options)
            for n in range(len(layers) + 1)  # One is spare.
        ]
        await wait_for_status(urls, is_filled, [*coordinators, *workers], ready=True)
        notes.append(
            f"{peak_memory(workers[0])} for a budget of {budget_mb / 1e3:.1f}, {gigabytes(folder / 'w0')}"
        )

    leader = (await wait_for_status(urls))["leader"]
    survivor = next(each for each in coordinators if each.settings.name != leader)
    recorder = Recorder(bodies)

    async def kill_at(share: float, victim: ProcessGroup) -> None:
        while recorder.share_done < share:
            await asyncio.sleep(0.01)
        victim.kill()
        assert recorder.share_done < 1, "the replies ended before the kill"

    with step("replies, with two kills") as notes:
        lines, *_ = await asyncio.gather(
            recorder.run(urls),
            kill_at(0.2, workers[0]),
            kill_at(0.6, next(each for each in coordinators if each.settings.name == leader)),
        )
        notes.append(recorder.summary())
    with step("settle, and audit the credit") as notes:
        await asyncio.gather(*(worker.stop(grace_s=60) for worker in workers[1:]))
        ledger = json.loads(shoal("credits", "--url", survivor.url, "--json"))["credits"]
        notes.append(audit(ledger, sorted(folder.glob("w*.log"))))
    return lines


def is_filled(status: dict) -> bool:
    return status["serving"] and not status["uncovered_slices"] and status["settled"]


@click.command()
@click.argument("parent", metavar="FOLDER", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--layers", default=2)
@click.option("--experts", default=32)
@click.option("--chats", default=8)
@click.option("--tokens", default=24)
def main(parent: Path, layers: int, experts: int, chats: int, tokens: int) -> None:
    with tempfile.TemporaryDirectory(dir=parent) as name:
        folder = Path(name)
        with step("make the model") as notes:
            shoal("model", "seeded", folder / "model", "--layers", layers, "--experts", experts, notes=notes)
            notes.append(gigabytes(folder / "model"))
        with contextlib.ExitStack() as cleanup:
            lines = asyncio.run(serve(folder, draw_requests(0, chats, tokens), cleanup))
        for title, checked, options in (
            ("check all in C", lines, ["--c-kernels"]),
            ("check one in NumPy", lines[:1], []),
        ):
            with step(title) as notes:
                given = "\n".join(map(json.dumps, checked))
                verdicts = shoal("reference", folder / "model", "--check", *options, notes=notes, given=given)
                notes.append(f"{verdicts.count('equal')} equal")


if __name__ == "__main__":
    main()
