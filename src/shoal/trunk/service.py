"""Loads the version that engines ask for, and runs their orders, two batches at a time.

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
from shoal.model.format import Architecture, Damaged, Model
from shoal.model.trunk.arena import ARENA, ORDER, ROWS, URGENCY, Arena
from shoal.model.trunk.backend import Backend, on_cpu
from shoal.model.trunk.forward import Trunk
from shoal.process import trunk_link
from shoal.process.role import Role
from shoal.process.trunk_link import ANSWER, BEAT_S, Hello, Welcome
from shoal.runtime.threads import WatchedThreads
from shoal.system.limits import first_to_be_killed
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


class EngineLink(asyncio.Protocol):
    def __init__(self, service: "TrunkService", number: int) -> None:
        self._service, self._number = service, number
        self._rest = b""  # Of an order.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        data = self._rest + data
        whole = len(data) - len(data) % ORDER.size
        self._rest = data[whole:]
        self._service.queue.add(data[:whole])
        self._service.step_soon()

    def connection_lost(self, exc: Exception | None) -> None:
        self._service.on_lost(self._number)

    def send(self, content: bytes = b"", rows: int = 0, took_s: float = 0.0) -> None:
        """What an engine does not read waits here, and is no more than it has ordered."""
        if not self.transport.is_closing():
            self.transport.write(ANSWER.pack(len(content), rows, took_s, self._service.busy) + content)


class TrunkService:
    queue: Queue  # These two are set once the version is loaded.
    _backend: Backend

    def __init__(self, role: Role, open_backend: OpenBackend = open_backend) -> None:
        self.busy = 0.0
        self._role, self._open_backend = role, open_backend
        self._loop = asyncio.get_running_loop()
        self._version: str | None = None
        self._load: asyncio.Task[Architecture] | None = None
        self._guests = 0  # Engines from their hello until their arena is detached.
        self._links: dict[int, EngineLink] = {}
        self._numbers = itertools.count()
        self._threads = WatchedThreads(BATCHES_AT_ONCE, "batches", waits_s=LONG_BATCH_S)
        self._flying: list[Orders] = []
        self._gone: list[int] = []  # Arenas that a batch may still use.
        self._end: asyncio.Future[None] = self._loop.create_future()
        self._is_step_due = False
        self._batches = self._rows = 0

    async def serve(self, door: socket.socket) -> None:
        """Returns once its version has retired."""
        self._role.report_metrics(self._metrics)
        async with asyncio.TaskGroup() as tasks:
            chores = self._beat_forever(), self._welcome_forever(door, tasks)
            running = list(map(tasks.create_task, chores))
            await self._end
            for task in running:
                task.cancel()

    def step_soon(self) -> None:
        """After all the orders that have come by now."""
        if not self._is_step_due and len(self._flying) < BATCHES_AT_ONCE:
            self._is_step_due = True
            self._loop.call_soon(self._guarded, self._step)

    def on_lost(self, number: int) -> None:
        self._links.pop(number, None)
        self.queue.drop(number)
        self._gone.append(number)

    async def _welcome_forever(self, door: socket.socket, tasks: asyncio.TaskGroup) -> None:
        while True:
            hello, file, line = await trunk_link.next_hello(door)
            self._version, self._guests = hello.version, self._guests + 1
            tasks.create_task(self._welcome(hello, file, line))

    async def _welcome(self, hello: Hello, file: int, line: socket.socket) -> None:
        load = self._load = self._load or asyncio.create_task(asyncio.to_thread(self._open, hello.version))
        try:
            arena = Arena(await load, hello.pages, file, hello.slots)
        except Damaged as damage:  # The engine sees to its repair, and asks again.
            self._guests -= 1
            if self._load is load:
                self._load = None
            refusal = msgspec.json.encode(Welcome(damage=(os.fspath(damage.path), damage.fault)))
            trunk_link.send_last(line, ANSWER.pack(len(refusal), 0, 0, 0) + refusal)
            return
        finally:
            os.close(file)
        self._backend.attach(number := next(self._numbers), arena)
        link, most_pages = EngineLink(self, number), self._backend.most_pages
        await self._loop.create_unix_connection(lambda: link, sock=line)
        share = most_pages and max(most_pages // self._role.settings.count("engine"), 1)
        link.send(msgspec.json.encode(Welcome(number, share)))
        if not link.transport.is_closing():
            self._links[number] = link

    def _open(self, version: str) -> Architecture:
        model = self._role.library.model(version)
        with first_to_be_killed():  # And not the version that serves, if both don't fit.
            self._backend = self._open_backend(model, self._role.settings)
        self.queue = Queue(model.manifest.architecture, self._backend.most_rows)
        return model.manifest.architecture

    async def _beat_forever(self) -> None:
        while True:
            began, busy_s = monotonic(), self._backend.busy_s() if self._links else None
            await asyncio.sleep(BEAT_S)
            self.busy = 0.0 if busy_s is None else (self._backend.busy_s() - busy_s) / (monotonic() - began)
            self._let_go()
            for link in self._links.values():
                if not link.transport.get_write_buffer_size():
                    link.send()

    def _let_go(self) -> None:
        """While its version is in the map, the process stays for engines that restart."""
        for number in self._gone.copy():
            if not any(number in orders[:, ARENA] for orders in self._flying):
                self._gone.remove(number)
                self._backend.detach(number)
                self._guests -= 1
        has_retired = self._role.map and self._version not in self._role.map.versions
        if has_retired and not (self._guests or self._end.done()):
            self._end.set_result(None)

    def _guarded(self, work: Callable[..., None], *arguments: object) -> None:
        """A batch that is lost would leave its chats hanging."""
        try:
            work(*arguments)
        except Exception as error:
            if not self._end.done():
                self._end.set_exception(error)

    def _step(self) -> None:
        self._is_step_due = False
        while len(self._flying) < BATCHES_AT_ONCE and self.queue:
            has_replies = any(not orders[0, URGENCY] for orders in self._flying)
            self._flying.append(orders := self.queue.take(has_replies, monotonic()))
            self._threads.submit(self._run, orders)

    def _run(self, orders: Orders) -> None:
        began = perf_counter()
        try:
            self._backend.run(orders.tobytes())
            finish = partial(self._answer, orders, perf_counter() - began)
        except Exception as error:
            finish = partial(_raise, error)
        self._loop.call_soon_threadsafe(self._guarded, finish)

    def _answer(self, orders: Orders, took_s: float) -> None:
        self._flying = [other for other in self._flying if other is not orders]
        self._step()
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
            "busy_share": min(self.busy, 1.0),
        }


def _raise(error: Exception) -> None:
    raise error


async def main(role: Role, open_backend: OpenBackend = open_backend) -> None:
    await TrunkService(role, open_backend).serve(trunk_link.borrowed_door())
