"""Three fleets of one model, 90, 150 and 200 ms apart, with TLS, keys and a member of the store each.

python -m benchmarks.cluster.regions [--help]

It needs `mongod`, `ip` and user namespaces.

It times first tokens at each site. Then, under load, it cuts off the site of the store's primary, and later
kills that of the next primary. Clients stay near all sites, and send each id until some front answers it.
At the end they send every id to another site, and compare all replies with the reference.
"""

import argparse
import asyncio
import itertools
import json
import os
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path

import aiohttp

from checks import network
from checks.local import PRIVATE
from shoal.api.request import parse_request
from shoal.cluster.stores import open_mongo
from shoal.config.settings import load_settings
from shoal.deploy.local import SHOAL, ProcessGroup, wait_for_status
from shoal.model.toy import make_toy
from shoal.reference import Reference
from shoal.text.request import resolve
from shoal.wire.tls import client_context

SITES = "main", "america", "asia"
ROUND_TRIPS_S = {(0, 1): 0.09, (1, 2): 0.15, (0, 2): 0.2}
TIMED, FAULT_S, HEAL_S = 20, 30.0, 25.0
MOST_ACCEPTING_S = 10.0


def shoal(*arguments):
    return subprocess.run(
        [*SHOAL, *map(str, arguments)], stdout=subprocess.PIPE, text=True, check=True
    ).stdout


class World:
    def __init__(self, folder, is_near):
        self.folder, self.site, self.groups = folder, folder / "site", []
        self._is_near = is_near
        network.start_router()
        self.hosts = [network.Host(index + 1) for index in range(len(SITES))]
        if not is_near:
            delays_s = {
                f"{self.hosts[source].address} {self.hosts[target].address}": trip_s / 2
                for pair, trip_s in ROUND_TRIPS_S.items()
                for source, target in (pair, pair[::-1])
            }
            command = [sys.executable, "-m", "benchmarks.cluster.far_links", json.dumps(delays_s)]
            assert subprocess.Popen(command, stdout=subprocess.PIPE).stdout.readline(), "no delays"
        for name, host in zip(SITES, self.hosts, strict=True):
            shoal(
                "init",
                self.site,
                host.address,
                *(f"--set={each}" for each in (f"fleet={name}", "dir=data", "cores=2")),
            )
        self.configs, self.ca = sorted(self.site.glob("*/shoal.toml")), self.site / "ca.pem"
        self.urls = [load_settings(config).url for config in self.configs]
        os.environ.update(SHOAL_CA=str(self.ca), SHOAL_ADMIN_KEY=(self.site / "admin.key").read_text())
        self.model = make_toy(folder / "toy", layers=2)

    def run(self, index, name, *arguments):
        command = [*self.hosts[index].enter, *SHOAL, *map(str, arguments)]
        self.groups.append(group := ProcessGroup(command, self.folder / f"{name}.log"))
        group.start()
        return group

    async def start(self):
        """Every worker is given the first site's URL, and must find its own if that is nearer."""
        self.coordinators = [
            self.run(index, SITES[index], "coordinator", "--config", config, "--bootstrap")
            for index, config in enumerate(self.configs)
        ]
        await self.statuses(lambda status: len(status["fleets"]) == len(SITES) and status["coordinators"])
        fleets = [f"--fleet={name}" for name in SITES]
        shoal("model", "publish", self.folder / "toy", "--url", self.urls[0], "--no-wait", *fleets)
        await self.statuses(lambda status: all(each["reached"] for each in status["fleets"]))
        for index, name in enumerate(SITES):
            own = [
                "--dir",
                self.folder / name,
                "--budget",
                "1GB",
                "--cores",
                1,
                "--priority",
                "normal",
                "--on-battery",
            ]
            self.run(index, f"{name}-worker", "worker", self.urls[0], *own, *self._pinning(name))
        await self.statuses(lambda status: status["devices"] and not status["uncovered_slices"])
        unlimited = "--chats", 0, "--requests-per-minute", 0
        self.key = shoal("keys", "create", "ada", *unlimited, "--url", self.urls[0]).strip()

    def _pinning(self, name):
        return ["--fleet", name] if self._is_near else []

    async def statuses(self, holds=bool):
        async with asyncio.timeout(180):
            return [await wait_for_status([url], holds, ca=self.ca) for url in self.urls]

    async def primary(self):
        store = open_mongo(load_settings(self.configs[0]))
        try:
            await store.get("any")
            host, _ = await store._client.primary
        finally:
            await store.close()
        return [each.address for each in self.hosts].index(host)

    def paths_of(self, index):
        others = [each for each in self.hosts if each is not self.hosts[index]]
        return [path for other in others for path in itertools.permutations([self.hosts[index], other])]


class Clients:
    def __init__(self, world, session):
        self.world, self.session = world, session
        self.replies, self.bodies, self.timings = {}, {}, {}  # By id.
        self.accepted = []  # Each new id's site, with when it was sent and when its first token came.

    async def attempt(self, site, id):
        """The time of its first token, or None if it failed."""
        headers = {
            "Authorization": f"Bearer {self.world.key}",
            "Idempotency-Key": id,
            "X-Deadline-Seconds": "20",
        }
        url, text, first_s = f"{self.world.urls[site]}/v1/chat/completions", "", None
        try:
            async with self.session.post(
                url, json=self.bodies[id], headers=headers, raise_for_status=True
            ) as got:
                async for line in got.content:
                    if line.startswith(b": Server-Timing"):
                        self.timings[id] = dict(re.findall(r"(\w+);dur=(\d+)", line.decode()))
                    if line.startswith(b"data: {"):
                        if "error" in (chunk := json.loads(line[6:])):
                            return None
                        text += chunk["choices"][0]["delta"].get("content") or ""
                        first_s = first_s or (text and time.monotonic())
        except aiohttp.ClientError:
            return None
        self.replies.setdefault(id, set()).add(
            (text, int(got.headers["X-Seed"]), chunk["shoal"]["logits_digest"])
        )
        return first_s

    async def ask(self, site, words=1):
        id, began_s = uuid.uuid4().hex, time.monotonic()
        self.bodies[id] = {
            "messages": [{"role": "user", "content": id + " sea" * words}],
            "max_tokens": 16,
            "stream": True,
        }
        if first_s := await self.attempt(site, id):
            self.accepted.append((site, began_s, first_s))
            return first_s - began_s
        await self.insist(id)

    async def insist(self, id):
        while not await self.attempt(random.randrange(len(SITES)), id):
            await asyncio.sleep(0.2)

    async def keep_asking(self, site, tasks, period_s):
        while True:
            tasks.create_task(self.ask(site))
            await asyncio.sleep(period_s)

    def silence_s(self, sites, since_s):
        """Until each of these sites gave the first token of an id that was sent after that time."""
        firsts = (
            (first for at, sent, first in self.accepted if at == site and sent > since_s) for site in sites
        )
        return max(min(each, default=float("inf")) for each in firsts) - since_s

    def count_wrong(self):
        model, reference, wrong = self.world.model, Reference(self.world.model), 0
        for id, replies in self.replies.items():
            (text, seed, digest), *others = replies
            request = parse_request(json.dumps(self.bodies[id] | {"seed": seed}).encode(), "chat")
            answer = reference.generate(resolve(request, reference.text, model))
            wrong += bool(others) or (text, digest) != (answer.text, answer.digest.hex())
        return wrong


async def strike(world, clients, fault, per_s):
    """Returns how long the other sites accepted nothing."""
    lost = await world.primary()
    async with asyncio.TaskGroup() as tasks:
        asking = [
            tasks.create_task(clients.keep_asking(site, tasks, len(SITES) / per_s))
            for site in range(len(SITES))
        ]
        await asyncio.sleep(5)
        network.drop(world.paths_of(lost)) if fault == "cut off" else world.coordinators[lost].kill()
        struck_s = time.monotonic()
        await asyncio.sleep(FAULT_S)
        silence_s = clients.silence_s({*range(len(SITES))} - {lost}, struck_s)
        network.restore(world.paths_of(lost)) if fault == "cut off" else world.coordinators[lost].start()
        await asyncio.sleep(HEAL_S)
        for task in asking:
            task.cancel()
    print(f"{SITES[lost]}, the primary's, was {fault}: the others began new replies after {silence_s:.1f} s")
    return silence_s


async def measure(world, options):
    await world.start()
    epochs = [status["epoch"] for status in await world.statuses()]
    connector = aiohttp.TCPConnector(ssl=client_context(world.ca), limit=0)
    async with aiohttp.ClientSession(connector=connector) as session:
        clients = Clients(world, session)
        print(f"the primary is at {SITES[await world.primary()]}")
        for site, name in enumerate(SITES):
            times_s = [await clients.ask(site, options.words) for _ in range(TIMED + 1)][1:]
            print(f"{name}: first tokens take {statistics.median(times_s):.2f} s, at most {max(times_s):.2f}")
            timings = list(clients.timings.values())[-TIMED:]
            for wait in "lookup", "binding":
                print(f"  {wait}: {statistics.median(int(each.get(wait, 0)) for each in timings):.0f} ms")
        await asyncio.sleep(options.calm_s)
        changes = sum(status["epoch"] for status in await world.statuses()) - sum(epochs)
        print(f"leaders changed {changes} times before the faults")
        faults = () if options.no_faults else ("cut off", "killed")
        silences_s = [await strike(world, clients, fault, options.per_s) for fault in faults]
        for id in clients.bodies:
            await clients.insist(id)
    wrong = clients.count_wrong()
    print(f"of {len(clients.bodies)} ids, {wrong} got a wrong or a second answer")
    assert not wrong and not changes and max(silences_s, default=0) <= MOST_ACCEPTING_S


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--near", action="store_true", help="With no delays, to compare first tokens.")
    parser.add_argument("--calm-s", type=float, default=60, help="In which no leader may change.")
    parser.add_argument(
        "--words", type=int, default=1, help="Of a timed prompt. Its prefill hides the binding."
    )
    parser.add_argument("--no-faults", action="store_true")
    parser.add_argument("--per-s", type=float, default=6, help="New chats, during the faults.")
    parser.add_argument("--dir", type=Path, help="Keeps the logs there.")
    options = parser.parse_args()
    if os.getpid() != 1:
        sys.exit(subprocess.call([*PRIVATE, sys.executable, "-u", "-m", __spec__.name, *sys.argv[1:]]))
    with tempfile.TemporaryDirectory() as folder:
        world = World(options.dir or Path(folder), options.near)
        try:
            asyncio.run(measure(world, options))
        finally:
            for group in world.groups:
                group.kill()


if __name__ == "__main__":
    main()
