"""Which entries one side of a comparison has, in constant memory however long the log is."""

import asyncio
import contextlib
import itertools
import sqlite3
import threading
from collections.abc import AsyncIterator, Iterable

import msgspec

from shoal.cluster.endings.entries import Entry

CACHE_KIB = 16 << 10  # Enough for a million entries. The rest go to a temporary file that has no name.
ADDED_AT_ONCE = 2000
_LACKED = "SELECT json_group_array(value) FROM json_each(?) WHERE value NOT IN hashes"


class Tally:
    def __init__(self) -> None:
        self._db, self._turn = sqlite3.connect("", check_same_thread=False), threading.Lock()
        self._db.execute(f"PRAGMA cache_size = -{CACHE_KIB}")
        self._db.execute("PRAGMA journal_mode = OFF")
        self._db.execute("CREATE TABLE hashes (hash INTEGER PRIMARY KEY)")

    async def add(self, entries: Iterable[Entry]) -> AsyncIterator[list[Entry]]:
        """Yields those that it lacked, some at a time. It reads `entries` on a thread, so they may block."""
        rest = iter(entries)
        while (new := await asyncio.to_thread(self._add, itertools.islice(rest, ADDED_AT_ONCE))) is not None:
            if new:
                yield new

    async def add_all(self, entries: Iterable[Entry]) -> None:
        async for _ in self.add(entries):
            pass

    def _add(self, entries: Iterable[Entry]) -> list[Entry] | None:
        if not (by_hash := {hash(entry): entry for entry in entries}):
            return None
        try:
            with self._turn:
                [(lacked,)] = self._db.execute(_LACKED, [msgspec.json.encode(sorted(by_hash)).decode()])
                self._db.execute("INSERT INTO hashes SELECT value FROM json_each(?)", [lacked])
        except sqlite3.Error as error:
            raise OSError(f"its temporary file failed: {error}") from None
        new = set(msgspec.json.decode(lacked))
        return [entry for its, entry in by_hash.items() if its in new]

    def close(self) -> None:
        with self._turn:
            self._db.close()


@contextlib.asynccontextmanager
async def tally() -> AsyncIterator[Tally]:
    its = Tally()
    try:
        yield its
    finally:
        await asyncio.to_thread(its.close)
