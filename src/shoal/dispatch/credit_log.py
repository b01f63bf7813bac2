"""Checked work is on this dispatcher's disk before an engine may release a token that rests on it.

The store gets credit only once a round. Were it lost in a crash, a device could claim it only with its
receipt. The calls that are still unpaid are written too, though nothing waits for those: under a new secret
only they can be claimed. A disk that is slow or fails stops no chat.

There are two pages, which are overwritten in turn, each once the store has all that it holds. A page is a
row of entries: a size, a checksum that goes on from the last, and some calls.
"""

import asyncio
import logging
import os
import secrets
import struct
import zlib
from collections import deque
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from shoal.dispatch.dispatcher import Dispatcher
from shoal.dispatch.judging.credit import Checked
from shoal.system.durable import sync_names

log = logging.getLogger(__name__)

PAGE_PREFIX = "checked-credit"
PAUSE_S = 0.04  # Between writes, which spares the disk.
TIMEOUT_S = 0.25  # After a slower write, no verdict waits until one is quick again.
MOST_UNWRITTEN = 2000  # Lots of calls that wait for a disk that hangs.
_HEAD = struct.Struct("<II")
# The devices and runs new to the page. Then for each call: which of those, its first piece and its count.
_Entry = tuple[list[tuple[str, bytes]], list[int], list[int], list[int]]


def read_page(data: bytes) -> Iterator[tuple[str, bytes, int, int]]:
    """Each call's device, run, first piece and count, up to the first entry that is torn or damaged."""
    at = checksum = 0
    named: list[tuple[str, bytes]] = []
    while at + _HEAD.size < len(data):
        size_bytes, stated = _HEAD.unpack_from(data, at)
        at += _HEAD.size + size_bytes
        body = data[at - size_bytes : at]
        if not 0 < size_bytes == len(body) or (checksum := zlib.crc32(body, checksum)) != stated:
            return
        new, *calls = msgspec.msgpack.decode(body, type=_Entry)
        named += new
        for earner, first, pieces in zip(*calls, strict=True):
            yield *named[earner], first, pieces


class Page:
    def __init__(self, path: Path) -> None:
        self.path, self._has_content = path, False
        self.rewind()

    def rewind(self) -> None:
        """To overwrite a file costs a disk less than to lengthen it."""
        self.size_bytes = self._checksum = 0
        self._named: dict[tuple[str, bytes], int] = {}

    def empty(self) -> None:
        if self._has_content:
            self._has_content = False
            os.truncate(self.path, 0)

    def append(self, lots: list[Checked]) -> None:
        named = self._named.copy()
        pairs = (pair for lot in lots for pair in zip(lot.devices, lot.runs, strict=True))
        earners = [named.setdefault(pair, len(named)) for pair in pairs]
        firsts = [first for lot in lots for first in lot.firsts]
        pieces = [count for lot in lots for count in lot.pieces]
        body = msgspec.msgpack.encode((list(named)[len(self._named) :], earners, firsts, pieces))
        checksum, is_new = zlib.crc32(body, self._checksum), not self._has_content
        with os.fdopen(os.open(self.path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600), "wb") as file:
            self._has_content = True
            file.seek(self.size_bytes)
            written = file.write(_HEAD.pack(len(body), checksum) + body)
        if is_new:
            sync_names(self.path.parent)
        self.size_bytes, self._checksum, self._named = self.size_bytes + written, checksum, named


class CreditLog:
    def __init__(self, folder: Path, index: int, dispatcher: Dispatcher) -> None:
        """`Unstored` reads the pages that an earlier process left."""
        self._page, self._other = (
            Page(folder / f"{PAGE_PREFIX}-{index}-{secrets.token_hex(8)}") for _ in range(2)
        )
        self.paths = self._page.path, self._other.path
        self._dispatcher, self._due = dispatcher, asyncio.Event()
        self._unwritten: deque[Checked] = deque(maxlen=MOST_UNWRITTEN)
        # The number of sweeps after which the ledger's writer has all of the other page, and that are saved.
        self._other_sweeps = self._saved_sweeps = 0
        self._has_failed = False

    def on_saved(self, sweeps: int) -> None:
        """The credit of so many of the dispatcher's sweeps is durable elsewhere."""
        self._saved_sweeps = sweeps
        self._due.set()

    async def run(self) -> None:
        self._dispatcher.hold_verdicts(self._due.set)
        writing: asyncio.Future[None] | None = None
        is_slow = False
        try:
            while True:
                await self._due.wait()
                self._unwritten += self._dispatcher.take_checked()
                self._due.clear()
                if writing is None or writing.done():
                    writing = asyncio.ensure_future(asyncio.to_thread(self._next_write()))
                    await asyncio.wait([writing], timeout=PAUSE_S if is_slow else TIMEOUT_S)
                    is_slow = not writing.done()
                self._dispatcher.release_verdicts()
                await asyncio.sleep(PAUSE_S)
        finally:
            self._dispatcher.hold_verdicts(None)

    def _next_write(self) -> Callable[[], None]:
        lots, is_idle = list(self._unwritten), False
        self._unwritten.clear()
        if self._saved_sweeps >= self._other_sweeps:
            is_idle = not self._page.size_bytes
            self._page, self._other, self._other_sweeps = self._other, self._page, self._dispatcher.sweeps + 1
            self._page.rewind()
            lots += self._dispatcher.take_with_all_unpaid()
        return lambda: self._write(lots, is_idle)

    def _write(self, lots: list[Checked], was_idle: bool) -> None:
        try:
            if was_idle:
                self._page.empty()
                self._other.empty()
            if lots:
                self._page.append(lots)
                self._has_failed = False
        except OSError as error:
            if not self._has_failed:
                log.error("cannot keep credit in %s: %s", self._page.path, error)
            self._has_failed = True
