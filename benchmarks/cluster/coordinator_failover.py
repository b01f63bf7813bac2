"""What chats see when one of three coordinators is killed or frozen, and during a rolling restart.

python -m benchmarks.cluster.coordinator_failover [kill|freeze|rolling]...   (needs `mongod` on PATH)
"""

import asyncio
import itertools
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import aiohttp

from shoal.cli.loopback import LoopbackCluster, Wishes
from shoal.client import Client
from shoal.deploy.local import SHOAL, wait_for_status

CHATS = 4
WATCH_S = 15
SETTLE_S = 3


def body(max_tokens):
    return {"messages": [{"role": "user", "content": "the deep sea"}], "max_tokens": max_tokens}


class Load:
    """Long chats show pauses. A short request every 0.1 s shows when new ones are accepted."""

    def __init__(self, client):
        self.client, self.gaps_s, self.waits_s, self.attempts = client, [], [], []

    async def long_chats(self, first, max_tokens):
        while True:
            times = []

            def note(_, times=times):
                times.append(time.monotonic())
                self.gaps_s += [times[-1] - times[-2]] if len(times) > 1 else []

            await self.client.complete(body(max_tokens), note, first=first, on_attempt=self.attempts.append)

    async def short_request(self, first):
        began = time.monotonic()
        await self.client.complete(body(1), first=first, on_attempt=self.attempts.append)
        self.waits_s.append(time.monotonic() - began)

    async def run(self, event, max_tokens):
        async with asyncio.TaskGroup() as tasks:
            chats = [tasks.create_task(self.long_chats(first, max_tokens)) for first in range(CHATS)]
            await asyncio.sleep(1)
            happening = tasks.create_task(event())
            for first in itertools.count():
                tasks.create_task(self.short_request(first))
                if (await asyncio.wait([happening], timeout=0.1))[0]:
                    break
            for chat in chats:
                chat.cancel()


async def measure(kind, cluster):
    coordinators = cluster.coordinators
    before = await wait_for_status([coordinators[0].url])
    leader = next(each for each in coordinators if each.settings.name == before["leader"])
    urls = [each.url for each in coordinators if each is not leader or kind == "rolling"]

    async def strike():
        began = time.monotonic()
        leader.signal(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
        await wait_for_status(
            urls[:1], lambda status: status["epoch"] > before["epoch"] and status["rebuilt"]
        )
        print(f"{kind}: a new market after {time.monotonic() - began:.1f} s")
        await asyncio.sleep(WATCH_S - (time.monotonic() - began))

    async def restart_each():
        for each in coordinators:
            await each.stop(each.settings.drain_s)
            each.start()
            whole = [*SHOAL, "store", "status", "--config", str(each.config), "--wait", "60"]
            await asyncio.to_thread(subprocess.run, whole, check=True, capture_output=True)
            await wait_for_status([each.url], ready=True)
            await asyncio.sleep(SETTLE_S)

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        load = Load(Client(session, urls))
        await (load.run(restart_each, 200) if kind == "rolling" else load.run(strike, 8000))
    broken = [attempt for attempt in load.attempts if attempt.error and attempt.accepted_s]
    refused = [attempt for attempt in load.attempts if attempt.error and not attempt.accepted_s]
    print(
        f"{kind}: longest gap {max(load.gaps_s):.2f} s of {len(load.gaps_s)}; slowest new request "
        f"{max(load.waits_s):.2f} s; of {len(load.attempts)} attempts, "
        f"{len(refused)} refused and {len(broken)} broken"
    )


async def main(kinds):
    for kind in kinds:
        with tempfile.TemporaryDirectory() as folder:
            cluster = LoopbackCluster(
                Path(folder), Wishes(0, 3, settings={"drain_s": 60, "api_keys": False}), lambda _: None
            )
            try:
                await cluster.start()
                slices = set(Path(folder).glob("workers/*/slices/*"))
                await measure(kind, cluster)
                print(f"{kind}: {len(set(Path(folder).glob('workers/*/slices/*')) - slices)} downloads")
            finally:
                await cluster.stop()


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1:] or ["kill", "freeze", "rolling"]))
