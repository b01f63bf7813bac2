"""An upgrade of three coordinators and their running workers, by the steps in docs/upgrading.md.

    python -m benchmarks.cluster.upgrade OLD_PYTHON

OLD_PYTHON has the earlier release installed, and `mongod` is on the PATH. The hosts are loopback addresses,
with TLS and keys, and signals stand in for systemd. Three clients ask for replies of 8 tokens all the time,
and retry as `shoal chat` does. Every reply is compared with the reference. The figures are on that page.
"""

import asyncio
import itertools
import sys
import tempfile
import time
from pathlib import Path

from shoal.client import Client
from shoal.deploy.local import SHOAL, ProcessGroup
from shoal.version import __version__
from tests.cluster.sites import HOSTS, Site, shoal
from tests.clusters import Reply, chat_body, readiness_when, reference_reply

WORKERS, SEEDS, SETTLE_S = 4, 16, 15.0


async def chat_forever(client: Client, first: int, expected: list[Reply], ends_s: list[float]) -> None:
    for seed in itertools.cycle(range(SEEDS)):
        done = await client.complete(chat_body(seed), first=first)
        assert done.receipt and (done.version, done.text, done.receipt.logits_digest) == expected[seed]
        ends_s.append(time.monotonic())
        await asyncio.sleep(0.05)


async def play(site: Site, old: list[str], groups: list[ProcessGroup]) -> None:
    def run(program: list[str], name: str, *words: object) -> ProcessGroup:
        groups.append(ProcessGroup([*program, *map(str, words)], site.root / f"{name}.log"))
        groups[-1].start()
        return groups[-1]

    def worker(program: list[str], index: int) -> ProcessGroup:
        options = "--budget", "1GB", "--dir", site.root / f"w{index}", "--ca", site.ca, "--on-battery"
        return run(program, f"w{index}", "worker", site.url, *options)

    def report(step: str, since_s: float) -> None:
        waits_s = [
            max(b - a for a, b in itertools.pairwise([*ends_s, time.monotonic()]) if b > since_s)
            for ends_s in clients
        ]
        print(f"{step:24} {time.monotonic() - since_s:4.0f} s; longest without a reply {max(waits_s):5.2f} s")

    site.init(*HOSTS)
    urls = [f"https://{host}:{site.port}" for host in HOSTS]
    starts = [(config.parent.name, "coordinator", "--config", config) for config in site.configs]
    coordinators = [run(old, *start, "--bootstrap") for start in starts]
    await site.status_when(lambda status: sum(each["live"] for each in status["coordinators"]) == len(HOSTS))
    site.admin("model", "publish", site.root / "toy")
    workers = [worker(old, index) for index in range(WORKERS)]
    key = site.admin("keys", "create", "ada", "--requests-per-minute", 0)
    kept = await site.chat(key, chat_body(None), "kept")
    expected = [reference_reply(site.root / "toy", chat_body(seed)) for seed in range(SEEDS)]
    clients = [[time.monotonic()] for _ in urls]

    async with site.session() as session, asyncio.TaskGroup() as tasks:
        client = Client(session, urls, key)
        chats = [
            tasks.create_task(chat_forever(client, at, expected, each)) for at, each in enumerate(clients)
        ]
        began_s = time.monotonic()
        await asyncio.sleep(SETTLE_S)
        report("before", began_s)
        earned = await site.credits()
        for coordinator, start, url in zip(coordinators, starts, urls, strict=True):
            began_s = time.monotonic()
            await coordinator.stop(600)
            run(list(SHOAL), *start)
            await asyncio.to_thread(shoal, "store", "status", "--config", start[-1], "--wait", 600)
            await readiness_when(url, 200, site.ca)
            await asyncio.sleep(SETTLE_S)
            report(f"coordinator {start[0]}", began_s)
        print("devices by release:", (await site.status_when(lambda _: True))["releases"])
        began_s = time.monotonic()
        for index, each in enumerate(workers):
            each.check_running()
            await each.stop()
            worker(list(SHOAL), index)
            await site.status_when(lambda now, index=index: now["releases"].get(__version__) == index + 1)
        report("workers", began_s)
        for chat in chats:
            chat.cancel()
    credits = await site.credits()
    assert len(credits) == WORKERS and all(credits[device] >= earned[device] for device in earned)
    assert await site.chat(key, chat_body(None), "kept") == kept
    print(
        f"{sum(map(len, clients)) - len(clients)} replies, all exact and none failed; ids and credit are kept"
    )


if __name__ == "__main__":
    started: list[ProcessGroup] = []
    with tempfile.TemporaryDirectory() as scratch, Site(Path(scratch)) as site:
        try:
            asyncio.run(play(site, [sys.argv[1], "-m", "shoal"], started))
        finally:
            for group in started:
                group.kill()
            for log in sorted(site.root.glob("*.log")):
                if crashes := log.read_text().count("Traceback"):
                    print(f"{log.name} has {crashes} tracebacks")
