"""A second copy of a front's readings, off its coordinator, until the store's pages have them.

Its keeper is a front of another coordinator, which charges it if its owner falls silent. Without such a
front it is one record in the store, which the sweep charges. No token waits for either. A copy that is
charged needlessly adds nothing, since pages take each reading only as far as it is news.
See journal/copies-of-readings.md.
"""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Collection
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from shoal.errors import BadInput
from shoal.front.accounts import readings, use_records
from shoal.front.accounts.usage import LAST_SAVE_S
from shoal.front.charges import Meter
from shoal.front.engines.gossip import Gossip, Route
from shoal.store.base import Store, StoreAway
from shoal.system.disk import Disk
from shoal.system.durable import write_private

log = logging.getLogger(__name__)

WRITE_PAUSE_S, WRITTEN_BYTES_PER_S = 0.1, 1 << 20  # Between writes, to a keeper's disk or to the store.
SILENT_S = 5.0  # An owner sends its whole copy every second.
SUFFIX = ".copy"


class _Copy(msgspec.Struct, array_like=True):
    owner: str  # A process, so a front that comes back empty replaces nothing.
    is_whole: bool  # Otherwise it has only the readings that have changed.
    block: bytes


class Copier:
    """The owner's side."""

    def __init__(self, front: str, meters: Collection[Meter], gossip: Gossip) -> None:
        self._front, self._meters, self._gossip = front, meters, gossip
        self._owner = secrets.token_hex(8)
        self._unsent: set[Meter] = set()
        self._route: Route | None = None  # By which its keeper has had a whole copy since the last tick.
        self._has_copy = False  # A keeper has some of its readings.
        self._is_due = False  # The changes of one turn of the loop share a message.
        self._is_unkept = asyncio.Event()  # Some change has gone to no keeper.

    def note(self, meter: Meter) -> None:
        self._unsent.add(meter)
        if not self._is_due:
            self._is_due = True
            asyncio.get_running_loop().call_soon(self._send_news)

    def tick(self) -> None:
        """A whole copy makes up for lost messages, and drops what the store has."""
        self._route = None
        if self._meters or self._has_copy:
            self._send()

    async def write_forever(self, store: Store) -> None:
        while True:
            await self._is_unkept.wait()
            self._is_unkept.clear()
            block = readings.block(each.reading for each in self._meters)
            with contextlib.suppress(StoreAway, BadInput):  # The record may be full.
                await use_records.put_copy(store, self._front, self._owner, block)
            await asyncio.sleep(max(WRITE_PAUSE_S, len(block) / WRITTEN_BYTES_PER_S))

    def _send_news(self) -> None:
        self._is_due = False
        self._send()

    def _send(self) -> None:
        if route := self._gossip.route_to_keeper():
            is_whole = route != self._route
            block = readings.block(each.reading for each in (self._meters if is_whole else self._unsent))
            self._gossip.send_copy(route, msgspec.msgpack.encode(_Copy(self._owner, is_whole, block)))
        else:
            self._is_unkept.set()
        self._route, self._has_copy = route, bool(route and self._meters)
        self._unsent.clear()


@dataclass(eq=False)
class _Kept:
    data: bytearray = field(default_factory=bytearray)  # Blocks, as in a front's own file.
    saved_bytes: int = 0  # Of those. With none, its file must be written anew.
    heard_s: float = field(default_factory=time.monotonic)


class Keeper:
    """It reads no copy while its owner is heard."""

    def __init__(self, store: Store, folder: Path, index: int, count: int) -> None:
        self._store, self._folder, self._index, self._disk = store, folder, index, Disk()
        self._kept: dict[Path, _Kept] = {}  # By its file.
        self._is_unsaved = asyncio.Event()
        for path in folder.glob(f"for-front-*{SUFFIX}"):
            other = path.name.removeprefix("for-front-").partition(".")[0]
            if other.isdecimal() and int(other) % count == index:
                try:
                    self._kept[path] = _Kept(bytearray(readings.block(readings.read(path).values())))
                except OSError as error:
                    log.warning("cannot read the use in %s: %s", path, error)

    def hear(self, data: bytes) -> None:
        copy = msgspec.msgpack.decode(data, type=_Copy)
        path = self._folder / f"for-front-{self._index}.{copy.owner}{SUFFIX}"
        if copy.is_whole or path not in self._kept:
            self._kept[path] = _Kept()
        kept = self._kept[path]
        kept.data += copy.block
        kept.heard_s = time.monotonic()
        self._is_unsaved.set()

    async def write_forever(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._save_forever())
            while True:
                await asyncio.sleep(SILENT_S / 5)
                with contextlib.suppress(StoreAway):
                    await self._charge_silent()

    async def save_last(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LAST_SAVE_S):
                await self._save()

    async def _save_forever(self) -> None:
        while True:
            await self._is_unsaved.wait()
            await self._save()
            await asyncio.sleep(WRITE_PAUSE_S)

    async def _save(self) -> None:
        self._is_unsaved.clear()
        for path in list(self._kept):
            if not (kept := self._kept.get(path)) or kept.saved_bytes == len(kept.data):
                continue
            start, end, kept.saved_bytes = kept.saved_bytes, len(kept.data), 0
            try:
                await self._disk.write(
                    readings.append if start else write_private, path, bytes(kept.data[start:])
                )
                kept.saved_bytes = end
            except OSError:
                self._is_unsaved.set()

    async def _charge_silent(self) -> None:
        for path, kept in list(self._kept.items()):
            if (heard_s := kept.heard_s) > time.monotonic() - SILENT_S:
                continue
            await use_records.make_sure_of(self._store, readings.parse(bytes(kept.data)).values())
            if self._kept[path].heard_s == heard_s:
                del self._kept[path]
                with contextlib.suppress(OSError):  # The next process charges it again, and adds nothing.
                    await self._disk.write(path.unlink, missing_ok=True)
