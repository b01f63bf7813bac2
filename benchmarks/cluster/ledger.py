"""What credit costs at full scale: recording, committing, folding and reading.

    python -m benchmarks.cluster.ledger [--mongo]   (--mongo needs mongod on PATH)

100 writers serve 40,000 devices. Each takes 4,000 calls between commits, a twentieth of its devices
get half of them, answers come out of order, and one call in 1,000 is never answered.

Five rounds each, on a busy AMD EPYC VM: a commit takes 0.8 to 1 ms of CPU on SQLite, and 1.7 to 2.3 on
MongoDB, with 11 more in the members. A fold takes 0.7 s, or 0.9 s with 2.6 in the members. A page of 1,000
balances takes 50 to 150 ms, and the first after a fold 110 to 440.
"""

import argparse
import asyncio
import contextlib
import os
import random
import tempfile
import time
from collections.abc import Awaitable
from pathlib import Path

import psutil

from shoal.ledger import records
from shoal.ledger.balances import Balances
from shoal.ledger.folding import Folder
from shoal.ledger.writer import CreditWriter
from shoal.store.base import Store, scan_all
from shoal.store.sqlite import SqliteStore
from tests.store.members import founded

WRITERS, DEVICES_EACH, CALLS_A_COMMIT = 100, 400, 4000
COMMITS_A_ROUND = 12  # A real round has 120, so holes are made ten times as often here.
HOLE_SHARE = 0.001 * 120 / COMMITS_A_ROUND
IN_FLIGHT = 100

rng = random.Random(1)


def record_calls(writer: CreditWriter, devices: list[str]) -> tuple[float, int]:
    """Returns the CPU seconds in the writer, and the pieces credited."""
    picked = rng.choices(
        devices, [19] * (len(devices) // 20) + [1] * (len(devices) * 19 // 20), k=CALLS_A_COMMIT
    )
    began = time.thread_time()
    numbers = [writer.issue(device, 3) for device in picked]
    spent_s = time.thread_time() - began
    order = sorted(range(CALLS_A_COMMIT), key=lambda index: index + rng.random() * IN_FLIGHT)
    answered = [(picked[index], *numbers[index]) for index in order if rng.random() > HOLE_SHARE]
    began = time.thread_time()
    for device, run, first in answered:
        writer.credit(device, run, first, 3)
    return spent_s + time.thread_time() - began, 3 * len(answered)


def servers_cpu_s() -> float:
    return sum(sum(child.cpu_times()[:2]) for child in psutil.Process().children(recursive=True))


async def measure(work: Awaitable[object]) -> tuple[float, float, float]:
    """Milliseconds: elapsed, CPU here, CPU of the store's members."""
    servers_s, began, cpu_s = servers_cpu_s(), time.monotonic(), time.process_time()
    await work
    elapsed_s, cpu_s = time.monotonic() - began, time.process_time() - cpu_s
    return 1000 * elapsed_s, 1000 * cpu_s, 1000 * (servers_cpu_s() - servers_s)


async def show(name: str, work: Awaitable[object]) -> None:
    print(
        "  {}: {:.0f} ms, CPU {:.0f} ms here and {:.0f} ms in the members".format(name, *await measure(work))
    )


async def show_sizes(store: Store) -> None:
    for prefix in records.BATCHES, records.RUNS, records.SHARDS, records.TWINS:
        sizes = [len(record.value) async for _, record in scan_all(store, prefix)] or [0]
        print(f"  {prefix} {sum(sizes) / 1e6:.1f} MB, the largest record {max(sizes) / 1e3:.0f} kB")


async def commit_in_turn(writers: list[CreditWriter]) -> None:
    for writer in writers:
        await writer.commit()


async def run(store: Store) -> None:
    writers = [CreditWriter(store) for _ in range(WRITERS)]
    fleets = [[os.urandom(12).hex() for _ in range(DEVICES_EACH)] for _ in writers]
    folder, balances, credited = Folder(store), Balances(store), 0
    await commit_in_turn(writers)
    for round in range(1, 6):
        recording_s = here_ms = members_ms = 0.0
        for _ in range(COMMITS_A_ROUND):
            for spent_s, pieces in map(record_calls, writers, fleets):
                recording_s, credited = recording_s + spent_s, credited + pieces
            _, cpu_ms, servers_ms = await measure(commit_in_turn(writers))
            here_ms, members_ms = here_ms + cpu_ms, members_ms + servers_ms
        commits = COMMITS_A_ROUND * WRITERS
        print(f"round {round}: {1e6 * recording_s / commits / CALLS_A_COMMIT:.2f} us a call")
        print(
            f"  commit: CPU {here_ms / commits:.2f} ms here and {members_ms / commits:.2f} ms in the members"
        )
        await show("first page after a fold", balances.page("", 1000))
        await show("page", balances.page("8", 1000))
        await show("one device", balances.of(fleets[0][0]))
        await show("top", balances.top(20))
        await show_sizes(store)
        await show("fold", folder.fold(120 * round, records.day_of(time.time())))
    assert sum((await balances.page("", WRITERS * DEVICES_EACH)).values()) == credited


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mongo", action="store_true", help="use a replica set of three, not SQLite")
    mongo = parser.parse_args().mongo
    async with contextlib.AsyncExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        if mongo:
            members = await stack.enter_async_context(founded(folder, cache_gb=1.0))
            store = await stack.enter_async_context(members.store())
            await store.index_copies()
            await run(store)
        else:
            await run(SqliteStore(folder / "store.sqlite"))


if __name__ == "__main__":
    asyncio.run(main())
