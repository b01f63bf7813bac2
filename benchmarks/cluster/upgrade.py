"""An upgrade from a real earlier release, by the steps in docs/upgrading.md.

    python -m benchmarks.cluster.upgrade OLD_PYTHON sqlite|members|uri outage|job|intruders

OLD_PYTHON has that release installed, and `mongod` is on the PATH. The hosts are loopback addresses, and
signals stand in for systemd. The workers are never upgraded. The cluster has no keys, so that even an empty
store lets a request in.

`outage` times the upgrade, without the installation, while a client asks for replies and checks each.

`job`, for 0.3.0 or later, begins a job that only the old release can finish. It must get to do so.

`intruders` kills the upgrade after each of its steps. Each time, the old release is started in every folder,
and one more old coordinator, which was stopped with SIGSTOP while it served, is woken. Each is sent a used
id with other content, and new ids. No id may get two answers. It ends by going back, as the manual says.
"""

import asyncio
import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import aiohttp
import pymongo

from shoal.cluster import folders
from shoal.config.ports import reserve_ports
from shoal.deploy.local import SHOAL, ProcessGroup
from shoal.store import backup, identity
from shoal.store.formats import FENCE
from shoal.wire.tls import client_context
from tests.clusters import Reply, chat_body, reference_reply, status_when
from tests.upgrade.killed import STEPS

WORKERS, TRIES_S, TIMEOUT_S = 2, 8.0, 180.0
HOSTS = {"sqlite": 1, "members": 3, "uri": 1}


class Story:
    def __init__(self, root: Path, old_python: str, kind: str, sleepers: int, stack: contextlib.ExitStack):
        self._root, self._kind, self._stack, self._old = root, kind, stack, [old_python, "-m", "shoal"]
        self._port, self._ca = reserve_ports(16), root / "site" / "ca.pem"
        hosts = [f"127.0.0.{2 + index}" for index in range(HOSTS[kind] + sleepers)]
        settings = ["cores=2", 'dir="data"', "drain_s=1", "api_keys=false"]
        settings += [f"port={self._port}", f"first_port={self._port + 1}"]
        if kind == "uri":
            settings.append(f'store_uri="{self._start_own_mongod()}"')
        _run(self._old, "init", root / "site", *hosts, *(f"--set={each}" for each in settings))
        self._urls = [f"https://{host}:{self._port}" for host in hosts]
        self._configs = sorted(root.glob("site/*/shoal.toml"))
        self._upgrade = "store", "upgrade", "--config", self._configs[0]
        self._running: list[ProcessGroup] = []
        self._workers: list[ProcessGroup] = []
        self._answers: dict[str, Reply] = {}
        self._ids = (f"id-{number}" for number in itertools.count())

    def _start_own_mongod(self) -> str:
        (folder := self._root / "mongo").mkdir()
        port = reserve_ports(1)
        options = f"--port {port} --bind_ip 127.0.0.1 --replSet r --wiredTigerCacheSizeGB 0.25 --nounixsocket"
        self._start(["mongod"], "mongod", "--dbpath", folder, *options.split())
        members = [{"_id": 0, "host": f"127.0.0.1:{port}"}]
        with pymongo.MongoClient("127.0.0.1", port, directConnection=True) as client:
            client.admin.command("replSetInitiate", {"_id": "r", "members": members})
        return f"mongodb://127.0.0.1:{port}/first?replicaSet=r"

    def _start(self, program: Sequence[str], name: str, *words: object) -> ProcessGroup:
        (group := ProcessGroup([*program, *map(str, words)], self._root / f"{name}.log")).start()
        self._stack.callback(group.kill)
        return group

    async def _replace_all(self, program: Sequence[str] = (), *words: str) -> None:
        await asyncio.gather(*(each.stop(TIMEOUT_S) for each in self._running))
        configs = self._configs[: HOSTS[self._kind]] if program else []
        self._running = [self._start(program, each.parent.name, *words, "--config", each) for each in configs]

    async def found(self) -> list[ProcessGroup]:
        """Returns the coordinators beyond those that the store needs."""
        await self._replace_all(self._old, "coordinator", "--bootstrap")
        more = [
            self._start(self._old, "sleeper", "coordinator", "--bootstrap", "--config", each)
            for each in self._configs[HOSTS[self._kind] :]
        ]
        await status_when(
            self._urls[0],
            lambda now: sum(each["live"] for each in now["coordinators"]) == len(self._urls),
            watched=self._running + more,
            ca=self._ca,
        )
        _run(self._old, "model", "toy", toy := self._root / "toy")
        key = self._ca.with_name("admin.key").read_text()
        _run(
            self._old, "model", "publish", toy, "--url", self._urls[0], "--ca", self._ca, SHOAL_ADMIN_KEY=key
        )
        for index in range(WORKERS):
            options = "--budget", "1GB", "--dir", self._root / f"w{index}", "--ca", self._ca
            self._workers.append(self._start(self._old, f"w{index}", "worker", self._urls[0], *options))
        for url in self._urls:
            await self._until_answered(url, next(self._ids))
        return more

    async def _ask(self, url: str, request_id: str, seed: int = 0) -> int | str:
        """Returns the status. Every answer must be the reference's, and the id's only one."""
        headers = {"Idempotency-Key": request_id, "X-Deadline-Seconds": "4"}
        connector, timeout = aiohttp.TCPConnector(ssl=client_context(self._ca)), aiohttp.ClientTimeout(10)
        try:
            async with aiohttp.ClientSession(url, connector=connector, timeout=timeout) as session:
                response = await session.post("/v1/chat/completions", json=chat_body(seed), headers=headers)
                answer = await response.json()
        except (aiohttp.ClientError, TimeoutError):
            return "no connection"
        if response.status == 200:
            text, digest = answer["choices"][0]["message"]["content"], answer["shoal"]["logits_digest"]
            reply = Reply(answer["system_fingerprint"], text, digest)
            assert reply == reference_reply(self._root / "toy", chat_body(seed))
            assert self._answers.setdefault(request_id, reply) == reply, f"{url} gave a second answer"
        return response.status

    async def _until_answered(self, url: str, request_id: str) -> None:
        async with asyncio.timeout(TIMEOUT_S):
            while await self._ask(url, request_id) != 200:
                await asyncio.sleep(0.1)

    async def _assert_ids_hold(self, ids: list[str]) -> None:
        await self._until_answered(self._urls[0], next(self._ids))
        for each in ids:  # Other content first, since a retry would bind a lost id anew.
            assert [await self._ask(self._urls[0], each, seed) for seed in (1, 0)] == [409, 200]

    async def _try(self, urls: list[str]) -> dict[int | str, int]:
        statuses, end_s = Counter[int | str](), time.monotonic() + TRIES_S
        while time.monotonic() < end_s:
            asks = [self._ask(url, *each) for url in urls for each in (("id-0", 1), (next(self._ids), 0))]
            statuses.update((await asyncio.gather(*asks, asyncio.sleep(0.5)))[:-1])
        return dict(statuses)

    async def _run_upgrade(self, program: Sequence[str] = SHOAL, status: int = 0) -> str:
        await self._replace_all(*((SHOAL, "coordinator") if self._kind == "members" else ()))
        return await asyncio.to_thread(_run, program, *self._upgrade, status=status)

    async def _finish_upgrade(self) -> None:
        await self._run_upgrade()
        if not self._running:
            await self._replace_all(SHOAL, "coordinator")

    async def outage(self) -> None:
        async def ask_forever() -> None:
            while True:
                await self._until_answered(self._urls[0], next(self._ids))
                ends_s.append(time.monotonic())
                await asyncio.sleep(0.1)

        await self.found()
        ends_s: list[float] = []
        async with asyncio.TaskGroup() as tasks:
            asking = tasks.create_task(ask_forever())
            await asyncio.sleep(3)
            began_s = time.monotonic()
            await self._replace_all()
            stopped_s = time.monotonic()
            await self._finish_upgrade()
            upgraded_s = time.monotonic()
            await self._until_answered(self._urls[0], next(self._ids))
            await asyncio.sleep(3)
            asking.cancel()
        await self._assert_ids_hold(list(self._answers))
        longest_s = max(later - earlier for earlier, later in itertools.pairwise(ends_s))
        print(f"stopping {stopped_s - began_s:.1f} s, upgrading {upgraded_s - stopped_s:.1f} s")
        print(f"{longest_s:.1f} s without a reply; {len(self._answers)} ids, each with one exact answer")

    async def _call(self, path: str, body: object = None) -> dict[str, Any]:
        connector = aiohttp.TCPConnector(ssl=client_context(self._ca))
        async with aiohttp.ClientSession(
            self._urls[0], connector=connector, raise_for_status=True
        ) as session:
            return dict(await (await session.request("POST" if body else "GET", path, json=body)).json())

    async def job(self) -> None:
        await self.found()
        for each in self._workers:
            each.signal(signal.SIGSTOP)
        tool = {"type": "function", "name": "look", "parameters": {"type": "object", "properties": {}}}
        body = {"model": "shoal", "input": "the sea", "tools": [tool], "tool_choice": "required"}
        job = await self._call("/v1/responses", body | {"background": True, "max_output_tokens": 64})
        while (await self._call(path := f"/v1/responses/{job['id']}"))["status"] == "queued":
            await asyncio.sleep(0.1)
        _run(self._old, "store", "backup", file := self._root / "backup", "--config", self._configs[0])
        assert job["id"] in _run(SHOAL, *self._upgrade, "--rehearse", file, status=2)
        print(refusal := await self._run_upgrade(status=2))
        assert job["id"] in refusal
        await self._replace_all(self._old, "coordinator")
        for each in self._workers:
            each.signal(signal.SIGCONT)
        await self._until_answered(self._urls[0], next(self._ids))
        while (ended := await self._call(path))["status"] in ("queued", "in_progress"):
            await asyncio.sleep(0.1)
        await self._finish_upgrade()
        await self._assert_ids_hold(list(self._answers))
        assert ended["output"] and (await self._call(path))["output"] == ended["output"]
        print(f"The old release ended it as {ended['status']}, and the new one has that output.")

    async def intruders(self) -> None:
        sleepers = await self.found()
        if self._kind == "sqlite":  # It has one coordinator, and that holds the folder's lock.
            self._running[0].signal(signal.SIGSTOP)
            print("beside a sleeper:", _run(SHOAL, *self._upgrade, status=2))
        for each in sleepers:
            each.signal(signal.SIGSTOP)
        early = list(self._answers)
        for step in *STEPS, None:
            if step:
                await self._run_upgrade([sys.executable, "-m", "tests.upgrade.killed", step], -signal.SIGKILL)
            else:
                await self._finish_upgrade()
                await self._assert_ids_hold(early)
            for each in sleepers:
                each.signal(signal.SIGCONT)
                print(f"{step or 'serving'}: woken: {await self._try(self._urls[-1:])}")
                each.signal(signal.SIGSTOP)
            await self._start_old(step or "serving")
        for config in self._configs:
            folders.unfence(config.with_name("data"))
        await self._start_old("without the folders' fences", meets_store=True)
        await self._replace_all(SHOAL, "coordinator")
        await self._assert_ids_hold(list(self._answers))
        print(f"{len(self._answers)} ids, each with one exact answer")
        for each in sleepers:
            each.kill()
        await self._go_back()
        await self._assert_ids_hold(early)
        await self._finish_upgrade()
        await self._assert_ids_hold(early)
        print("The old release serves the backup, and that store upgrades again.")

    async def _start_old(self, step: str, meets_store: bool = False) -> None:
        await self._replace_all(self._old, "coordinator", "--bootstrap")
        async with asyncio.timeout(TIMEOUT_S):
            for each, url in zip(self._running, self._urls, strict=False):
                while each.running and await self._ask(url, "id-0", 1) == "no connection":
                    await asyncio.sleep(0.2)
            while meets_store and not all(FENCE in each.log.read_text() for each in self._running):
                await self._ask(self._urls[0], "id-0", 1)
        urls = [url for each, url in zip(self._running, self._urls, strict=False) if each.running]
        statuses = await self._try(urls) if urls else {}
        print(f"{step}: started: {len(self._running) - len(urls)} stopped, and the others gave {statuses}")

    async def _go_back(self) -> None:
        await self._replace_all()
        data = [each.with_name("data") for each in self._configs[: HOSTS[self._kind]]]
        file = max(data[0].glob("before-upgrade.backup*"))
        for folder, config in zip(data, self._configs, strict=False):
            shutil.rmtree(folder / "owner.lock")
            if not backup.read(file, identity.KEY):
                (folder / "last-mark").unlink()
            (folder / "upgraded").mkdir()
            for path in folder.glob("store*"):
                path.rename(folder / "upgraded" / path.name)
            config.write_text(config.read_text().replace("/first?", "/second?"))
        if self._kind == "members":
            await self._replace_all(self._old, "store", "serve", "--bootstrap")
            _run(self._old, "store", "status", "--wait", 120, "--config", self._configs[0])
        _run(self._old, "store", "restore", file, "--yes", "--config", self._configs[0])
        await self._replace_all(self._old, "coordinator")


def _run(program: Sequence[str], *words: object, status: int = 0, **environment: str) -> str:
    done = subprocess.run(
        [*program, *map(str, words)], capture_output=True, text=True, env=os.environ | environment
    )
    assert done.returncode == status, done
    return (done.stdout + done.stderr).strip()


if __name__ == "__main__":
    _, old_python, kind, story = sys.argv
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as stack:
        sleepers = int(story == "intruders" and kind != "sqlite")
        try:
            asyncio.run(getattr(Story(Path(scratch), old_python, kind, sleepers, stack), story)())
        except Exception:
            for log in sorted(Path(scratch).glob("*.log")):
                print(f"{log.name} ends:\n{log.read_text(errors='replace')[-1500:]}")
            raise
