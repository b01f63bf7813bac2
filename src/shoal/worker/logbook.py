"""Hands each receipt to the system before its result leaves, so that it outlasts a kill at any moment.

Nothing is synced, and a page is deleted within seconds, which is before a system writes it to the disk.
"""

import contextlib
import os
import secrets
import struct
import zlib
from collections.abc import Container, Iterator
from io import FileIO
from pathlib import Path

import msgspec

from shoal.worker.receipts import Receipt

PAGES = f"answered-{'[0-9a-f]' * 16}.log"
PAGE_S = 2.0
_HEAD = struct.Struct("<II")  # An entry's size and checksum. A damaged claim would bar the device.
_SHORT_LIVED = getattr(os, "O_SHORT_LIVED", 0)  # Windows would otherwise write it out at once.


class Logbook:
    def __init__(self, folder: Path, device: str) -> None:
        self.pages: dict[Path, list[Receipt]] = {}
        self._folder, self._device = folder, device
        self._open: tuple[Path, FileIO] | None = None
        self._turned_at = 0.0

    def note(self, receipt: Receipt) -> None:
        """A disk that fails stops no call."""
        entry = msgspec.msgpack.encode((self._device, receipt))
        with contextlib.suppress(OSError):
            path, file = self._open = self._open or self._new_page()
            self.pages[path].append(receipt)
            file.write(_HEAD.pack(len(entry), zlib.crc32(entry)) + entry)

    def take_spent(self, needed: Container[Receipt], now: float) -> list[Path]:
        """The pages that have none of these receipts. The caller deletes them."""
        if abs(now - self._turned_at) > PAGE_S:
            self._turned_at = now
            self.turn_page()
        spent = [
            path for path, noted in self.pages.items() if not any(each in needed for each in noted[::-1])
        ]
        if self._open and self._open[0] in spent:
            self.turn_page()
        for path in spent:
            del self.pages[path]
        return spent

    def turn_page(self) -> None:
        page, self._open = self._open, None
        if page:
            with contextlib.suppress(OSError):
                page[1].close()

    def _new_page(self) -> tuple[Path, FileIO]:
        path = self._folder / f"answered-{secrets.token_hex(8)}.log"
        file = FileIO(path, "x", opener=lambda name, flags: os.open(name, flags | _SHORT_LIVED, 0o600))
        self.pages[path] = []
        return path, file


def read_page(path: Path) -> Iterator[tuple[str, Receipt]]:
    """Each receipt with its device, up to the first that is torn. Raises OSError."""
    with path.open("rb") as file:
        while len(head := file.read(_HEAD.size)) == _HEAD.size:
            size_bytes, checksum = _HEAD.unpack(head)
            if (
                not 0 < size_bytes <= path.stat().st_size
                or zlib.crc32(entry := file.read(size_bytes)) != checksum
            ):
                return
            yield msgspec.msgpack.decode(entry, type=tuple[str, Receipt])
