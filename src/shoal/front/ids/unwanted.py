"""The bindings that a front is to make void once the store is back. A file keeps them for its next process.

A line that is stale or damaged does no harm, since only the very claim that it has is given up.
"""

import asyncio
import contextlib
import itertools
import logging
import os
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from shoal.durable import make_folder, sync

log = logging.getLogger(__name__)

MAX_UNWANTED = 50_000
WRITE_WAIT_S = 0.05  # A small part of the time by which an error is sent ahead of its deadline.


class Unwanted:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._disk = ThreadPoolExecutor(1)  # One, so that the file's changes keep their order.
        self._waiting: dict[tuple[str, bytes], None] = {}
        self._has_changed = False
        with contextlib.suppress(OSError):
            for line in path.read_bytes().splitlines():
                self._has_changed = True
                with contextlib.suppress(ValueError):
                    key, value = line.decode().split()
                    self._waiting[key, bytes.fromhex(value)] = None

    async def add(self, key: str, value: bytes) -> None:
        """It is in the file before its client hears of the refusal, unless the disk would make that late."""
        if len(self._waiting) < MAX_UNWANTED:
            self._waiting[key, value], self._has_changed = None, True
            writing = self._disk.submit(self._append, f"\n{key} {value.hex()}")
            await asyncio.wait([asyncio.wrap_future(writing)], timeout=WRITE_WAIT_S)

    def oldest(self, count: int) -> list[tuple[str, bytes]]:
        return list(itertools.islice(self._waiting, count))

    def remove(self, key: str, value: bytes) -> None:
        del self._waiting[key, value]
        self._has_changed = True

    async def settle(self) -> None:
        """Makes the file outlast a loss of power, or removes it if nothing waits."""
        has_changed, self._has_changed = self._has_changed, False
        if has_changed:
            with contextlib.suppress(OSError):
                await asyncio.wrap_future(self._disk.submit(sync if self._waiting else os.unlink, self._path))

    def _append(self, line: str) -> None:
        try:
            make_folder(self._path.parent)
            with open(self._path, "a", opener=partial(os.open, mode=0o600)) as file:
                file.write(line)
        except OSError as error:
            log.warning("an id that is to be freed is only in memory: %s", error)
