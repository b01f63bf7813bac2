"""Loads the version that engines ask for, and runs their orders, two batches at a time.

It keeps nothing that an engine needs back. If it dies its engines end too, and their chats move.
"""

import asyncio
import itertools
import os
import socket
from collections.abc import Callable
from time import monotonic

import msgspec

from shoal.config.settings import Settings
from shoal.config.trunks import is_on_gpu, shared_threads
from shoal.model.format import Damaged, Model
from shoal.model.trunk.arena import Arena
from shoal.model.trunk.backend import Backend, on_cpu
from shoal.model.trunk.forward import Trunk
from shoal.process import trunk_link
from shoal.process.role import Role
from shoal.process.trunk_link import ANSWER, BEAT_S, Hello, Welcome
from shoal.runtime.threads import WatchedThreads
from shoal.system.limits import first_to_be_killed
from shoal.trunk.batches import Batches, Line

BATCHES_AT_ONCE = 2  # So that each fills the other's gaps, and replies wait for no long batch of prompts.
LONG_BATCH_S = 30.0  # It is hung once it has taken this long, plus what any thread may.
SHIFT_S = 0.5  # A thread reports back so often, which shows that it has not hung.

OpenBackend = Callable[[Model, Settings], Backend]


def open_backend(model: Model, settings: Settings) -> Backend:
    threads = shared_threads(settings)
    if is_on_gpu(settings, model.manifest):
        from shoal.model.trunk.gpu.backend import on_gpu  # It needs the `gpu-trunk` extra.

        return on_gpu(model, threads, settings.gpu_cache_bytes)
    return on_cpu(Trunk(model, threads), threads)


class TrunkService:
    def __init__(self, role: Role, open_backend: OpenBackend = open_backend) -> None:
        self._role, self._open_backend = role, open_backend
        self._tasks, self._chores = asyncio.TaskGroup(), list[asyncio.Task[None]]()
        self._version: str | None = None
        self._load: asyncio.Task[Batches] | None = None
        self._guests = 0  # Engines, from their hello until their arena is detached.
        self._numbers = itertools.count()
        self._threads = WatchedThreads(BATCHES_AT_ONCE, "batches", waits_s=LONG_BATCH_S)
        self._batches: Batches | None = None

    async def serve(self, door: socket.socket) -> None:
        """Returns once its version has retired. Until then it stays, for engines that restart."""
        self._role.report_metrics(self._metrics)
        async with self._tasks:
            self._chores.append(self._tasks.create_task(self._welcome_forever(door)))
            while not self._has_retired():
                await asyncio.sleep(SHIFT_S)
            for chore in self._chores:
                chore.cancel()

    def _has_retired(self) -> bool:
        cluster = self._role.map
        return bool(cluster and self._version and self._version not in cluster.versions and not self._guests)

    async def _welcome_forever(self, door: socket.socket) -> None:
        while True:
            hello, file, line = await trunk_link.next_hello(door)
            self._version, self._guests = hello.version, self._guests + 1
            self._tasks.create_task(self._welcome(hello, file, line))

    async def _welcome(self, hello: Hello, file: int, line: socket.socket) -> None:
        load = self._load = self._load or asyncio.create_task(self._start(hello.version))
        try:
            batches = await load
            arena = Arena(batches.shape, hello.pages, file, hello.slots)
        except Damaged as damage:  # The engine sees to its repair, and asks again.
            self._guests -= 1
            if self._load is load:
                self._load = None
            refusal = msgspec.json.encode(Welcome(damage=(os.fspath(damage.path), damage.fault)))
            trunk_link.send_last(line, ANSWER.pack(len(refusal), 0, 0, 0) + refusal)
            return
        finally:
            os.close(file)
        batches.backend.attach(number := next(self._numbers), arena)
        most_pages = batches.backend.most_pages
        share = most_pages and max(most_pages // self._role.settings.count("engine"), 1)
        batches.add(Line(number, line), msgspec.json.encode(Welcome(number, share)))

    async def _start(self, version: str) -> Batches:
        def load() -> Batches:
            model = self._role.library.model(version)
            with first_to_be_killed():  # And not the version that serves, if both don't fit.
                return Batches(model.manifest.architecture, self._open_backend(model, self._role.settings))

        self._batches = batches = await asyncio.to_thread(load)
        chores = self._beat_forever(batches), *(self._work_forever(batches) for _ in range(BATCHES_AT_ONCE))
        self._chores += map(self._tasks.create_task, chores)
        return batches

    async def _work_forever(self, batches: Batches) -> None:
        """An error ends the process, since a batch that is lost would leave its chats hanging."""
        while True:
            await asyncio.wrap_future(self._threads.submit(batches.work_until, monotonic() + SHIFT_S))

    async def _beat_forever(self, batches: Batches) -> None:
        while True:
            began, busy_s = monotonic(), batches.backend.busy_s()
            await asyncio.sleep(BEAT_S)
            batches.busy = (batches.backend.busy_s() - busy_s) / (monotonic() - began)
            self._guests -= batches.let_go()
            batches.beat()

    def _metrics(self) -> dict[str, float]:
        if not (batches := self._batches):
            return {}
        return {
            "batches_total": batches.count,
            "batched_rows_total": batches.rows,
            "busy_share": min(batches.busy, 1.0),
        }


async def main(role: Role, open_backend: OpenBackend = open_backend) -> None:
    await TrunkService(role, open_backend).serve(trunk_link.borrowed_door())
