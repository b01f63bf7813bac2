"""The bindings that a front is to make void once the store is back. A file keeps them for its next process.

A line that is stale or damaged does no harm, since only the very binding that it has is made void.
"""

import asyncio
import contextlib
import itertools
import logging
import os
from functools import partial
from pathlib import Path

from shoal.durable import make_folder, sync

log = logging.getLogger(__name__)

MAX_UNWANTED = 50_000


class Unwanted:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._waiting: dict[tuple[str, bytes], None] = {}
        self._has_changed = False
        with contextlib.suppress(OSError):
            for line in path.read_bytes().splitlines():
                self._has_changed = True
                with contextlib.suppress(ValueError):
                    key, value = line.decode().split()
                    self._waiting[key, bytes.fromhex(value)] = None

    def add(self, key: str, value: bytes) -> None:
        """It waits for nothing, so that it is in the file before its client hears of the refusal."""
        if len(self._waiting) >= MAX_UNWANTED:
            return
        self._waiting[key, value], self._has_changed = None, True
        try:
            make_folder(self._path.parent)
            with open(self._path, "a", opener=partial(os.open, mode=0o600)) as file:
                file.write(f"\n{key} {value.hex()}")
        except OSError as error:
            log.warning("an id that is to be freed is only in memory: %s", error)

    def oldest(self, count: int) -> list[tuple[str, bytes]]:
        return list(itertools.islice(self._waiting, count))

    def remove(self, key: str, value: bytes) -> None:
        del self._waiting[key, value]
        self._has_changed = True

    async def settle(self) -> None:
        """Makes the file outlast a loss of power, or removes it if nothing waits."""
        has_changed, self._has_changed = self._has_changed, False
        with contextlib.suppress(OSError):
            if has_changed and self._waiting:
                await asyncio.to_thread(sync, self._path)
            elif has_changed:
                self._path.unlink()
