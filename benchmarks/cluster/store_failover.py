"""How long writes pause when the primary fails, how a crowd fares on a slow store, and how soon it returns.

    python -m benchmarks.cluster.store_failover   (needs mongod on PATH)

Three runs each, on a busy AMD EPYC VM: writes pause 0.2 s when the primary stops cleanly, 2.1 to 2.2 s when
it is killed, and 3.2 to 3.6 s when it is frozen or cut off. After the last two a write takes 50 ms, not 5.
With one member behind and one on an old disk, the store serves 4.2 to 5.2 s after the third starts.
"""

import asyncio
import contextlib
import itertools
import signal
import statistics
import tempfile
import time
from collections import Counter
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

from shoal.store.base import Store, StoreAway
from tests.store.members import Members, founded, starved

TRIALS = 3
WRITERS = 20
CROWD = 400
STARVED_S = 0.06
WATCH_S = 10


@contextlib.asynccontextmanager
async def load(store: Store) -> AsyncIterator[list[tuple[float, float]]]:
    """Yields the start and end of each acknowledged write."""
    writes: list[tuple[float, float]] = []

    async def write() -> None:
        while True:
            began = time.monotonic()
            with contextlib.suppress(StoreAway):
                await store.put_if_absent(f"{began}", bytes(2000))
                writes.append((began, time.monotonic()))
            await asyncio.sleep(0.2)

    tasks = [asyncio.create_task(write()) for _ in range(WRITERS)]
    await asyncio.sleep(1)
    yield writes
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)


async def fail_primary(members: Members, store: Store, how: str) -> str:
    primary = await members.primary()
    async with load(store) as writes:
        if how == "cut off":
            members.isolate(primary)
        else:
            members.signal(primary, signal.Signals[how])
        await asyncio.sleep(WATCH_S)
    ends = [end for _, end in writes] + [time.monotonic()]
    pause_s = max(later - earlier for earlier, later in itertools.pairwise(ends))
    after_ms = 1000 * statistics.median(end - began for began, end in writes[-WRITERS:])
    members.isolate("")
    if how == "SIGTERM":
        await members.stop(primary)
    else:
        members.kill(primary)
    began = time.monotonic()
    members.start(primary)
    await members.whole()
    back_s = time.monotonic() - began
    return f"pause {pause_s:.1f} s, then {after_ms:.0f} ms a write; votes {back_s:.1f} s after its restart"


async def crowd_on_a_slow_store(members: Members, store: Store) -> str:
    """Retries arrive all at once, while one member is dead and another mostly without its CPU."""
    primary = await members.primary()
    dead, slow = (name for name in "abc" if name != primary)
    await asyncio.gather(*(store.put_if_absent(f"crowd/{index}", b"first") for index in range(CROWD)))
    members.kill(dead)
    end, waits_s, outcomes = time.monotonic() + WATCH_S, [], Counter[str]()

    async def retry(index: int) -> None:
        while (began := time.monotonic()) < end:
            try:
                await store.put_if_absent(f"crowd/{index}", b"again")
                outcomes["answered"] += 1
            except StoreAway:
                outcomes["failed"] += 1
            waits_s.append(time.monotonic() - began)

    async with starved(partial(members.signal, slow), STARVED_S):
        await asyncio.gather(*map(retry, range(CROWD)))
    members.start(dead)
    await members.whole()
    return f"{outcomes['answered']} answered, {outcomes['failed']} failed; longest wait {max(waits_s):.1f} s"


async def return_with_old_disk(members: Members) -> str:
    members.save_disk("a")
    members.kill("c")
    await members.serving()
    members.kill("ab")
    members.spoil_disk("a", "old")
    members.start("ac")
    await members.waiting("ac")
    began = time.monotonic()
    members.start("b")
    await members.serving()
    serving_s = time.monotonic() - began
    await members.whole()
    whole_s = time.monotonic() - began
    return f"serves {serving_s:.1f} s, and all vote {whole_s:.1f} s, after the last member starts"


async def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        began = time.monotonic()
        async with founded(Path(folder), proxied=True) as members, members.store() as store:
            print(f"first start: {time.monotonic() - began:.1f} s")
            await store.index_copies()
            for _ in range(TRIALS):
                print(f"crowd: {await crowd_on_a_slow_store(members, store)}", flush=True)
            for how in "SIGKILL", "SIGSTOP", "cut off", "SIGTERM":
                for _ in range(TRIALS):
                    print(f"{how}: {await fail_primary(members, store, how)}", flush=True)
            for _ in range(TRIALS):
                print(f"old disk: {await return_with_old_disk(members)}", flush=True)


if __name__ == "__main__":
    asyncio.run(main())
