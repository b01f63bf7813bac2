"""Loads the versions that engines ask for, and runs their orders, two batches at a time.

It keeps nothing that an engine needs back. If it dies its engines end too, and their chats move.
"""

import asyncio
import itertools
import os
import socket
from collections.abc import Callable
from functools import partial
from time import monotonic, perf_counter
from typing import cast

import msgspec
import numpy as np

from shoal.config.settings import Settings
from shoal.config.trunks import is_on_gpu, shared_threads
from shoal.model.format import Damaged, Model
from shoal.model.trunk.arena import ARENA, ORDER, ROWS, URGENCY, Arena
from shoal.model.trunk.backend import Backend, on_cpu
from shoal.model.trunk.forward import Trunk
from shoal.process import trunk_link
from shoal.process.role import Role
from shoal.process.trunk_link import ANSWER, BEAT_S, Hello, Welcome
from shoal.runtime.threads import WatchedThreads
from shoal.trunk.queue import Orders, Queue

BATCHES_AT_ONCE = 2  # So that each fills the other's gaps, and replies wait for no long batch of prompts.
LONG_BATCH_S = 30.0  # It is hung once it has taken this long, plus what any thread may.

OpenBackend = Callable[[Model, Settings], Backend]


def open_backend(model: Model, settings: Settings) -> Backend:
    threads = shared_threads(settings)
    if is_on_gpu(settings, model.manifest):
        from shoal.model.trunk.gpu.backend import on_gpu  # It needs the `gpu-trunk` extra.

        return on_gpu(model, threads, settings.gpu_cache_bytes)
    return on_cpu(Trunk(model, threads), threads)


class Loaded:
    def __init__(self, model: Model, backend: Backend) -> None:
        self.shape, self.backend = model.manifest.architecture, backend
        self.queue = Queue(self.shape, backend.most_rows)
        self.arenas: set[int] = set()  # Those that are attached.
        self.busy, self.busy_s = 0.0, backend.busy_s()


class EngineLink(asyncio.Protocol):
    def __init__(self, service: "TrunkService", loaded: Loaded, number: int) -> None:
        self.loaded, self._service, self._number = loaded, service, number
        self._rest = b""  # Of an order.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        data = self._rest + data
        whole = len(data) - len(data) % ORDER.size
        self._rest = data[whole:]
        self.loaded.queue.add(data[:whole])
        self._service.step_soon()

    def connection_lost(self, exc: Exception | None) -> None:
        self._service.on_lost(self.loaded, self._number)

    def send(self, content: bytes = b"", rows: int = 0, took_s: float = 0.0) -> None:
        """What an engine does not read waits here, and is no more than it has ordered."""
        if not self.transport.is_closing():
            self.transport.write(ANSWER.pack(len(content), rows, took_s, self.loaded.busy) + content)


class TrunkService:
    def __init__(self, role: Role, open_backend: OpenBackend = open_backend) -> None:
        self._role, self._open_backend = role, open_backend
        self._loop = asyncio.get_running_loop()
        self._loads: dict[str, asyncio.Task[Loaded]] = {}
        self._versions: dict[str, Loaded] = {}  # That whose turn is next comes first.
        self._links: dict[int, EngineLink] = {}
        self._numbers = itertools.count()
        self._threads = WatchedThreads(BATCHES_AT_ONCE, "batches", waits_s=LONG_BATCH_S)
        self._flying: list[tuple[Loaded, Orders]] = []
        self._gone: list[tuple[Loaded, int]] = []  # Arenas that a batch may still use.
        self._crash: asyncio.Future[None] = self._loop.create_future()
        self._is_step_due = False
        self._batches = self._rows = 0

    async def serve(self, door: socket.socket) -> None:
        self._role.report_metrics(self._metrics)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._beat_forever())
            tasks.create_task(self._welcome_forever(door, tasks))
            await self._crash

    def step_soon(self) -> None:
        """After all the orders that have come by now."""
        if not self._is_step_due and len(self._flying) < BATCHES_AT_ONCE:
            self._is_step_due = True
            self._loop.call_soon(self._guarded, self._step)

    def on_lost(self, loaded: Loaded, number: int) -> None:
        self._links.pop(number, None)
        loaded.queue.drop(number)
        self._gone.append((loaded, number))

    async def _welcome_forever(self, door: socket.socket, tasks: asyncio.TaskGroup) -> None:
        while True:
            tasks.create_task(self._welcome(*await trunk_link.next_hello(door)))

    async def _welcome(self, hello: Hello, file: int, line: socket.socket) -> None:
        try:
            loaded = await self._loaded(hello.version)
            arena = Arena(loaded.shape, hello.pages, file)
        except Damaged as damage:  # The engine sees to its repair, and asks again.
            refusal = msgspec.json.encode(Welcome(damage=(os.fspath(damage.path), damage.fault)))
            trunk_link.send_last(line, ANSWER.pack(len(refusal), 0, 0, 0) + refusal)
            return
        finally:
            os.close(file)
        loaded.backend.attach(number := next(self._numbers), arena)
        loaded.arenas.add(number)
        self._versions[hello.version] = loaded
        link, most_pages = EngineLink(self, loaded, number), loaded.backend.most_pages
        await self._loop.create_unix_connection(lambda: link, sock=line)
        share = most_pages and max(most_pages // self._role.settings.count("engine"), 1)
        link.send(msgspec.json.encode(Welcome(number, share)))
        if not link.transport.is_closing():
            self._links[number] = link

    async def _loaded(self, version: str) -> Loaded:
        def load() -> Loaded:
            model = self._role.library.model(version)
            return Loaded(model, self._open_backend(model, self._role.settings))

        if version in self._versions:
            return self._versions[version]
        if version not in self._loads:
            self._loads[version] = asyncio.create_task(asyncio.to_thread(load))
        try:
            return await self._loads[version]
        finally:
            self._loads.pop(version, None)

    async def _beat_forever(self) -> None:
        while True:
            began = monotonic()
            await asyncio.sleep(BEAT_S)
            self._let_go()
            for loaded in self._versions.values():
                before_s, loaded.busy_s = loaded.busy_s, loaded.backend.busy_s()
                loaded.busy = (loaded.busy_s - before_s) / (monotonic() - began)
            for link in self._links.values():
                if not link.transport.get_write_buffer_size():
                    link.send()

    def _let_go(self) -> None:
        """A version that is in the map stays for engines that restart."""
        for loaded, number in self._gone.copy():
            if not any(number in orders[:, ARENA] for _, orders in self._flying):
                self._gone.remove((loaded, number))
                loaded.backend.detach(number)
                loaded.arenas.remove(number)
        if cluster := self._role.map:
            kept = self._versions.items()
            self._versions = {name: each for name, each in kept if each.arenas or name in cluster.versions}

    def _guarded(self, work: Callable[..., None], *arguments: object) -> None:
        """A batch that is lost would leave its chats hanging."""
        try:
            work(*arguments)
        except Exception as error:
            if not self._crash.done():
                self._crash.set_exception(error)

    def _step(self) -> None:
        self._is_step_due = False
        while len(self._flying) < BATCHES_AT_ONCE:
            if not (version := next((name for name, each in self._versions.items() if each.queue), None)):
                return
            loaded = self._versions[version] = self._versions.pop(version)
            has_replies = any(not orders[0, URGENCY] for _, orders in self._flying)
            self._flying.append(batch := (loaded, loaded.queue.take(has_replies, monotonic())))
            self._threads.submit(self._run, batch)

    def _run(self, batch: tuple[Loaded, Orders]) -> None:
        began, (loaded, orders) = perf_counter(), batch
        try:
            loaded.backend.run(orders.tobytes())
            finish = partial(self._answer, batch, perf_counter() - began)
        except Exception as error:
            finish = partial(_raise, error)
        self._loop.call_soon_threadsafe(self._guarded, finish)

    def _answer(self, batch: tuple[Loaded, Orders], took_s: float) -> None:
        self._flying = [other for other in self._flying if other is not batch]
        self._step()
        _, orders = batch
        orders, rows = orders[orders[:, ARENA].argsort(kind="stable")], int(orders[:, ROWS].sum())
        self._batches, self._rows = self._batches + 1, self._rows + rows
        numbers, data, start = orders[:, ARENA], orders.tobytes(), 0
        lasts = np.append((numbers[1:] != numbers[:-1]).nonzero()[0], len(numbers) - 1)
        for number, last in zip(numbers[lasts].tolist(), lasts.tolist(), strict=True):
            if link := self._links.get(number):
                link.send(data[start * ORDER.size : (last + 1) * ORDER.size], rows, took_s)
            start = last + 1

    def _metrics(self) -> dict[str, float]:
        return {
            "batches_total": self._batches,
            "batched_rows_total": self._rows,
            "busy_share": min(max((each.busy for each in self._versions.values()), default=0.0), 1.0),
        }


def _raise(error: Exception) -> None:
    raise error


async def main(role: Role, open_backend: OpenBackend = open_backend) -> None:
    await TrunkService(role, open_backend).serve(trunk_link.borrowed_door())
