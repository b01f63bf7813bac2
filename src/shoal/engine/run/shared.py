"""Runs batches in the trunk's process. Any number may be out, and their orders return in any order."""

import asyncio
from collections.abc import Callable
from itertools import compress
from pathlib import Path
from typing import cast

import msgspec

from shoal.engine.rules import SILENT_TRUNK_TICKS
from shoal.engine.run.arenas import ADDRESS_SHARE, arena_in_file, fitting_size
from shoal.engine.run.batch import Batch
from shoal.engine.version import Version
from shoal.model.format import Damaged, Model
from shoal.model.trunk.arena import FIELDS, ROWS, URGENCY
from shoal.model.trunk.client import TrunkClient
from shoal.process.trunk_link import ANSWER, Hello, TrunkEnded, Welcome, say_hello
from shoal.system.limits import address_room_bytes, most_file_bytes


class SharedRunner(asyncio.Protocol):
    """For one version."""

    version: Version  # It is set before the first batch.

    def __init__(self, on_done: Callable[[Batch], None], on_crash: Callable[[Exception], None]) -> None:
        self.prompt_rows = 0  # That are out.
        self.busy = 0.0  # The trunk's.
        self._on_done, self._on_crash = on_done, on_crash
        self._loop = asyncio.get_running_loop()
        self._welcome: asyncio.Future[Welcome] = self._loop.create_future()
        self._inbox, self._silent_ticks, self._is_wanted = b"", 0, False

    @property
    def is_silent(self) -> bool:
        return self._silent_ticks > SILENT_TRUNK_TICKS

    async def open(self, model: Model, kv_bytes: int, engines: int) -> TrunkClient:
        """Waits until the trunk has loaded the model. Raises Damaged, MemoryError or TrunkEnded."""
        manifest, shape = model.manifest, model.manifest.architecture
        # The trunk's process has the same limits, and maps the weights and every engine's arena.
        weights_bytes = sum(
            file.size_bytes for file in (*manifest.layers, *manifest.draft_layers, manifest.ends)
        )
        room_bytes = ADDRESS_SHARE * (address_room_bytes() - weights_bytes) / engines
        size = fitting_size(shape, kv_bytes, min(room_bytes, most_file_bytes()))
        with arena_in_file(shape, size) as (arena, file):
            line = await asyncio.to_thread(say_hello, Hello(model.version, *size), file)
        await self._loop.create_unix_connection(lambda: self, sock=line)
        welcome = await self._welcome
        if welcome.damage:
            raise Damaged(Path(welcome.damage[0]), welcome.damage[1])
        return TrunkClient(shape, arena, welcome.number, most_pages=welcome.most_pages, kv_bytes=kv_bytes)

    def run(self, batch: Batch) -> None:
        if not batch.is_urgent:
            self.prompt_rows += _prompt_rows(batch.orders)
        if not self._transport.is_closing():
            self._transport.write(batch.orders)

    def tick(self) -> None:
        """Ticks are counted, not timed, so an engine that was paused blames no trunk."""
        self._silent_ticks += 1

    def close(self) -> None:
        self._is_wanted = False
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        """The states of all its passes are gone. A new arena also keeps a frozen trunk from doing harm."""
        error = TrunkEnded()
        if not self._welcome.done():
            self._welcome.set_exception(error)
        elif self._is_wanted:
            self._on_crash(error)

    def data_received(self, data: bytes) -> None:
        self._silent_ticks, data, start = 0, self._inbox + data, 0
        try:
            while (at := start + ANSWER.size) <= len(data):
                size, rows, took_s, self.busy = ANSWER.unpack_from(data, start)
                if at + size > len(data):
                    break
                start = at + size
                if size:
                    self._take(data[at:start], rows, took_s)
        except Exception as error:
            self._on_crash(error)
        self._inbox = data[start:]

    def _take(self, content: bytes, rows: int, took_s: float) -> None:
        if self._is_wanted:
            prompt_rows = _prompt_rows(content) if self.prompt_rows else 0
            self.prompt_rows -= prompt_rows
            self._on_done(Batch(not prompt_rows, self.version, content, 2 + rows, took_s=took_s))
        elif not self._welcome.done():
            self._welcome.set_result(welcome := msgspec.json.decode(content, type=Welcome))
            self._is_wanted = not welcome.damage


def _prompt_rows(orders: bytes) -> int:
    fields = memoryview(orders).cast("i")
    return sum(compress(fields[ROWS::FIELDS], fields[URGENCY::FIELDS]))
