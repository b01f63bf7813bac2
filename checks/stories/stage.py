"""A story's cluster, its operator's commands, and its devices."""

import asyncio
import contextlib
import os
import subprocess
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Sequence
from pathlib import Path
from typing import Any

import aiohttp
from msgspec.structs import replace
from pymongo import AsyncMongoClient

from checks import network
from checks.coordinator import SHOAL, Coordinator
from checks.device import Plan
from checks.fleet import Fleet
from checks.local import UNLIMITED
from checks.network import Host
from checks.records import Journal, Mending, Published, now_ms
from checks.verdict import version_of
from checks.web import open_session

TOY = "--layers=2", "--experts=8", "--experts-per-slice=8", "--top-k=2"
SETTINGS = 'dir="data"', "cores=1", "store_cache_gb=0.25", "kv_cache_gb=0.05", "drain_s=5"
PATIENCE_S = 300  # For one step. It only ends a run that would hang.
LOOK_S = 0.25
PAUSING_S = 1.5  # After which no job should start. One that does is judged all the same.
NEVER = 2**52
OWN_MONGOD = "10.213.0.1"  # The router.


class Stuck(Exception):
    pass


async def until(is_so: Callable[[], object]) -> None:
    """It is asked in a thread."""
    while not await asyncio.to_thread(is_so):
        await asyncio.sleep(LOOK_S)


async def each_of(steps: Iterable[Coroutine[Any, Any, Any]]) -> list[Any]:
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(step) for step in steps]
    return [task.result() for task in tasks]


class Witnesses(Fleet):
    """Honest devices, which note the rows that they see, and stay until they are killed."""

    def join(self, name: str, urls: list[str], wish: str, home: str, key: str | None) -> asyncio.Task[None]:
        plan = replace(self._plan, urls=urls, folder=f"{self._plan.folder}/{name}", homes=[wish])
        return asyncio.create_task(self._record_life(name, replace(plan, belongs=home, invitation=key)))

    def kill(self, name: str) -> None:
        if process := self._running.get(name):
            with contextlib.suppress(ProcessLookupError):
                process.kill()

    async def read_credit(self, session: aiohttp.ClientSession, url: str) -> None:
        while not await self._read(session, url, final=False):
            await asyncio.sleep(LOOK_S)


class Stage:
    def __init__(self, out: Path, journal: Journal, seed: int, hosts: int) -> None:
        self.out, self.journal, self.seed, self.site = out, journal, seed, out / "site"
        network.start_router()
        self.coordinators = [Coordinator(Host(index), self.site / f"c{index}") for index in range(hosts)]
        self.models: dict[str, Path] = {}
        self._lives: dict[str, asyncio.Task[None]] = {}

    @contextlib.asynccontextmanager
    async def step(self, what: str) -> AsyncIterator[None]:
        began = now_ms()
        try:
            async with asyncio.timeout(PATIENCE_S):
                yield
        except Exception as error:
            self.journal.add(Mending("goes on", f"{what}: {error!r}", began, None))
            raise Stuck(what) from error
        self.journal.add(Mending("goes on", what, began, now_ms()))
        print(f"{(now_ms() - began) / 1000:5.1f} s  {what}", flush=True)

    async def shoal(self, *words: object, at: Coordinator | None = None, on: Host | None = None) -> str:
        """With `at`, on that one's host and with its settings."""
        command = [*(on.enter if on else ()), *SHOAL, *map(str, words)]
        command = [*at.host.enter, *command, f"--config={at.config}"] if at else command
        done = await asyncio.to_thread(
            subprocess.run, command, capture_output=True, text=True, timeout=PATIENCE_S
        )
        with (self.out / "commands.log").open("a") as log:
            log.write(f"{now_ms()} shoal {' '.join(map(str, words))}\n{done.stdout}{done.stderr}")
        if done.returncode:
            raise ChildProcessError(f"shoal {words[0]} {words[1]}: {done.stderr[-600:]}")
        return done.stdout.strip()

    async def insist(self, *words: object, at: Coordinator | None = None, on: Host | None = None) -> str:
        """For a command that may meet a cluster that is not ready, and can be run again."""
        while True:
            with contextlib.suppress(ChildProcessError):
                return await self.shoal(*words, at=at, on=on)
            await asyncio.sleep(2 * LOOK_S)

    async def prepare(self, models: Sequence[str], has_own_mongod: bool) -> None:
        self.models = {name: self.out / "models" / name for name in models}
        toys = enumerate(self.models.values(), len(models) * self.seed)
        steps = [self.shoal("model", "toy", folder, *TOY, f"--seed={seed}") for seed, folder in toys]
        settings = [*SETTINGS, f'store_uri="{await self._start_mongod()}"'] if has_own_mongod else SETTINGS
        hosts = [each.host.address for each in self.coordinators]
        await each_of(
            [*steps, self.shoal("init", self.site, *hosts, *(f"--set={each}" for each in settings))]
        )
        self.admin_key, ca = (self.site / "admin.key").read_text().strip(), self.site / "ca.pem"
        os.environ |= {"SHOAL_URL": self.coordinators[0].url, "SHOAL_CA": str(ca)}
        os.environ["SHOAL_ADMIN_KEY"] = self.admin_key
        self.session = open_session(ca, reuse=True)
        folders, devices = list(map(str, self.models.values())), str(self.out / "devices")
        plan = Plan("witness", [], str(ca), devices, "", folders, self.seed, NEVER, [], "whole")
        self.witnesses = Witnesses(plan, self.out / "record" / "devices", self.journal, 0)

    async def _start_mongod(self) -> str:
        (folder := self.out / "mongo").mkdir()
        options = f"--bind_ip={OWN_MONGOD} --replSet=own --wiredTigerCacheSizeGB=0.25 --nounixsocket"
        subprocess.Popen(["mongod", f"--dbpath={folder}", f"--logpath={folder}.log", *options.split()])
        client: AsyncMongoClient[Any] = AsyncMongoClient(
            OWN_MONGOD, directConnection=True, serverSelectionTimeoutMS=PATIENCE_S * 1000
        )
        async with client:
            members = [{"_id": 0, "host": f"{OWN_MONGOD}:27017"}]
            await client.admin.command("replSetInitiate", {"_id": "own", "members": members})
        return f"mongodb://{OWN_MONGOD}/shoal?replicaSet=own&tls=false"

    async def stop(self, *some: Coordinator, kill: bool = False) -> None:
        await each_of(asyncio.to_thread(each.kill if kill else each.stop) for each in some)

    async def publish(self, model: str, fleet: str, *options: str) -> None:
        self.journal.add(Published(fleet, version_of(self.models[model]), now_ms()))
        await self.insist("model", "publish", self.models[model], *options)

    async def create_key(self, account: str, *options: str) -> str:
        """A command that failed may have made the account."""
        with contextlib.suppress(ChildProcessError):
            return await self.shoal("keys", "create", account, *UNLIMITED, *options)
        while True:
            for verb in "rotate", "create":
                with contextlib.suppress(ChildProcessError):
                    return await self.shoal("keys", verb, account, *UNLIMITED, *options)

    async def pause_jobs(self) -> None:
        await self.insist("jobs", "pause")
        await asyncio.sleep(PAUSING_S)

    def lend(self, name: str, urls: list[str], home: str, wish: str = "", key: str | None = None) -> None:
        self._lives[name] = self.witnesses.join(name, urls, wish, home, key)

    async def dismiss(self, name: str) -> None:
        life = self._lives.pop(name)
        while not life.done():
            self.witnesses.kill(name)
            await asyncio.wait([life], timeout=LOOK_S)
        life.result()

    async def close(self) -> None:
        """The coordinators end with the run's namespaces."""
        await each_of(map(self.dismiss, list(self._lives)))
        if hasattr(self, "session"):
            await self.session.close()
