"""A real replica set on loopback, each member in its own process group."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import msgspec
from bson import Timestamp

from shoal.config.ports import reserve_ports
from shoal.lab.bench.switchboard import Switchboard
from shoal.store.base import StoreAway
from shoal.store.mongo import MongoStore
from shoal.store.replicas.gate import GateReport, Phase
from shoal.store.replicas.gate_http import Gates
from shoal.store.replicas.member import MemberAddress, MemberSettings, connect
from shoal.store.replicas.repairs import survey
from shoal.store.replicas.replica_set import ReplicaSet

TIMEOUT_S = 180


async def until(condition: Callable[[], Awaitable[Any]]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(StoreAway):
            if await condition():
                return
        await asyncio.sleep(0.1)
    raise AssertionError("the replica set did not get there; the members' logs are in the test's folder")


@contextlib.asynccontextmanager
async def starved(send_signal: Callable[[int], None], stop_s: float) -> AsyncIterator[None]:
    """A process gets its CPU for 10 ms at a time, as on a host that is overbooked."""

    def ration() -> None:  # On a thread, or a busy event loop would leave it stopped for seconds.
        while not ended.wait(0.01):
            send_signal(signal.SIGSTOP)
            time.sleep(stop_s)
            send_signal(signal.SIGCONT)

    ended = threading.Event()
    rationing = asyncio.create_task(asyncio.to_thread(ration))
    try:
        yield
    finally:
        ended.set()
        await rationing


class Members:
    """With `proxied`, each member binds one address and is dialled at another, through `switchboard`."""

    def __init__(self, folder: Path, names: str = "abc", proxied: bool = False, **options: Any) -> None:
        self.folder, self._options = folder, options
        port = reserve_ports(2 * len(names))
        self.addresses = {
            name: MemberAddress(
                f"127.0.2.{index + 1}" if proxied else "127.0.0.1", port + 2 * index, port + 2 * index + 1
            )
            for index, name in enumerate(names)
        }
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.program = [str(Path(__file__).with_name("member_process.py"))]
        self._ends = {name: self._end(name) for name in names if proxied}
        self.switchboard = Switchboard(self._ends)

    def settings(self, name: str = "a") -> MemberSettings:
        secret = b"the tests' secret"
        listen = self.addresses[name].host.replace("127.0.2.", "127.0.1.")
        plain = MemberSettings(name, self.folder / name, listen, self.addresses, secret, cache_gb=0.25)
        return replace(plain, **self._options)

    def _end(self, name: str) -> SimpleNamespace:
        host, *ports = self.addresses[name]
        return SimpleNamespace(
            settings=SimpleNamespace(ports=ports, peer_host=host, listen=self.settings(name).listen)
        )

    def isolate(self, names: str) -> None:
        for name in names:
            self._ends[name].pgid = self.processes[name].pid
        self.switchboard.isolated = list(names)

    def start(self, names: str, **changes: Any) -> None:
        for name in names:
            settings = msgspec.json.encode(replace(self.settings(name), **changes), enc_hook=str)
            command = [sys.executable, *self.program, settings.decode()]
            with (self.folder / f"{name}.log").open("ab") as log:
                self.processes[name] = subprocess.Popen(command, stderr=log, process_group=0)

    def signal(self, names: str, number: int) -> None:
        for name in names:
            os.killpg(self.processes[name].pid, number)

    def kill(self, names: str) -> None:
        self.signal(names, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait()

    async def stop(self, name: str) -> None:
        self.processes[name].terminate()
        await asyncio.to_thread(self.processes[name].wait)
        del self.processes[name]

    def save_disk(self, name: str) -> None:
        self.signal(name, signal.SIGSTOP)
        time.sleep(0.2)  # Writes that are under way must end, or the copy is torn.
        shutil.copytree(self.folder / name, self.folder / f"{name}-old")
        self.signal(name, signal.SIGCONT)

    def spoil_disk(self, name: str, how: str) -> None:
        disk = self.folder / name
        if how == "corrupt":
            for file in (disk / "data").glob("*.wt"):
                file.write_bytes(b"\xa5" * file.stat().st_size)
            return
        shutil.rmtree(disk)
        if how == "old":
            (self.folder / f"{name}-old").rename(disk)

    @contextlib.asynccontextmanager
    async def store(self) -> AsyncIterator[MongoStore]:
        store = connect(self.settings())
        try:
            yield store
        finally:
            await store.close()

    async def whole(self) -> None:
        """Wait until every member votes, and clients are served."""

        async def is_whole() -> bool:
            return (await survey(self.settings())).whole

        await until(is_whole)
        await self.serving()

    async def serving(self) -> None:
        async with self.store() as store:
            await until(lambda: store.put_if_absent("serving", b""))

    async def waiting(self, names: str) -> None:
        """Wait until these members have read their disks, and stay stopped."""

        async def all_wait() -> bool:
            reports = await self.reports(names)
            return len(reports) == len(names) and all(
                report.phase is Phase.STOPPED and report.disk for report in reports.values()
            )

        await until(all_wait)

    async def reports(self, names: str) -> dict[str, GateReport]:
        async with contextlib.aclosing(Gates(self.settings())) as gates:
            return await gates.reports(names)

    async def now(self) -> Timestamp:
        async with contextlib.aclosing(ReplicaSet(self.settings())) as replica_set:
            return await replica_set.probe()

    async def log_begins_after(self, time: Timestamp) -> bool:
        async with contextlib.aclosing(ReplicaSet(self.settings())) as replica_set:
            return await replica_set.log_begins_after(time)

    async def primary(self) -> str:
        return next(
            name for name, state in (await survey(self.settings())).members.items() if state == "primary"
        )


@contextlib.asynccontextmanager
async def founded(folder: Path, names: str = "abc", **options: Any) -> AsyncIterator[Members]:
    members = Members(folder, names, **options)
    try:
        async with members.switchboard.running():
            members.start(names, bootstrap=True)
            await members.whole()
            yield members
    finally:
        members.kill("".join(members.processes))
    for journal in folder.glob("*/*/journal"):  # Hundreds of megabytes each.
        shutil.rmtree(journal, ignore_errors=True)
