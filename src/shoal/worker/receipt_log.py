"""Hands each receipt to the system before its result leaves, so that it outlasts a kill at any moment.

Nothing is synced, and a page is deleted within seconds, which is before a system writes it to the disk.
"""

import contextlib
import os
from collections.abc import Container
from io import FileIO
from pathlib import Path

from shoal.system.durable import make_folder
from shoal.worker.pages import Folders, encode_entry
from shoal.worker.receipts import Receipt

PAGE_S = 2.0
_SHORT_LIVED = getattr(os, "O_SHORT_LIVED", 0)  # Windows would otherwise write it out at once.


class ReceiptLog:
    def __init__(self, folders: Folders) -> None:
        self.pages: dict[Path, list[Receipt]] = {}
        self._folders = folders
        self._open: dict[str, tuple[Path, FileIO]] = {}  # By cluster.
        self._turned_at = 0.0

    def note(self, receipt: Receipt) -> None:
        """A disk that fails stops no call."""
        with contextlib.suppress(OSError):
            path, file = self._open.get(receipt.cluster) or self._open_page(receipt.cluster)
            self.pages[path].append(receipt)
            file.write(encode_entry(receipt, path))

    def take_spent(self, needed: Container[Receipt], now: float) -> list[Path]:
        """The pages that have none of these receipts. The caller deletes them."""
        if abs(now - self._turned_at) > PAGE_S:
            self._turned_at = now
            self.turn_page()
        spent = [
            path for path, noted in self.pages.items() if not any(each in needed for each in noted[::-1])
        ]
        if any(path in spent for path, _ in self._open.values()):
            self.turn_page()
        for path in spent:
            del self.pages[path]
        return spent

    def turn_page(self) -> None:
        for _, file in self._open.values():
            with contextlib.suppress(OSError):
                file.close()
        self._open.clear()

    def _open_page(self, cluster: str) -> tuple[Path, FileIO]:
        path = self._folders.new_page(cluster)
        make_folder(path.parent)
        file = FileIO(path, "x", opener=lambda name, flags: os.open(name, flags | _SHORT_LIVED, 0o600))
        self.pages[path], self._open[cluster] = [], (path, file)
        return path, file
