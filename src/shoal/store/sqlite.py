"""The embedded store: one file, shared by all processes of one coordinator."""

import asyncio
import fcntl
import os
import sqlite3
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from filelock import FileLock

from shoal.store.base import Record, StoreAway, check_size, first_revision, prefix_end

BUSY_TIMEOUT_S = 5.0
PATIENCE_S = 7.0
TURN_POLL_S = 0.002

T = TypeVar("T")


class SqliteStore:
    """Statements run on one thread of their own, so an fsync never holds up the event loop."""

    def __init__(self, path: Path | str) -> None:
        self._path = Path(path)
        self._thread = ThreadPoolExecutor(1, "sqlite")
        self._connection: sqlite3.Connection | None = None
        self._turn = FileLock(f"{path}-turn", BUSY_TIMEOUT_S, mode=0o600)

    async def get(self, key: str) -> Record | None:
        return await self._run(lambda db: _read(db, key))

    async def put_if_absent(self, key: str, value: bytes) -> Record:
        check_size(key, value)

        def put(db: sqlite3.Connection) -> Record:
            with db:
                db.execute("BEGIN IMMEDIATE")
                record = _read(db, key)
                if record is None:
                    record = Record(value, first_revision())
                    db.execute("INSERT INTO records VALUES (?, ?, ?)", (key, *record))
            return record

        return await self._write(put)

    async def cas(self, key: str, revision: int, value: bytes) -> bool:
        check_size(key, value)
        update = "UPDATE records SET value = ?, revision = revision + 1 WHERE key = ? AND revision = ?"
        return await self._write(lambda db: db.execute(update, (value, key, revision)).rowcount == 1)

    async def scan(self, prefix: str, after: str = "", limit: int = 1000) -> list[tuple[str, Record]]:
        select = "SELECT * FROM records WHERE key >= ? AND key != ? AND key < ? ORDER BY key LIMIT ?"
        bounds = (max(prefix, after), after, prefix_end(prefix), limit)
        rows = await self._run(lambda db: db.execute(select, bounds).fetchall())
        return [(key, Record(value, revision)) for key, value, revision in rows]

    async def delete(self, key: str) -> None:
        await self._write(lambda db: db.execute("DELETE FROM records WHERE key = ?", (key,)).rowcount)

    async def close(self) -> None:
        if self._connection is not None:
            await self._run(sqlite3.Connection.close)
            self._connection = None
        self._thread.shutdown(wait=False)

    async def _write(self, work: Callable[[sqlite3.Connection], T]) -> T:
        """A commit may go on to checkpoint, outside SQLite's write lock. Before 3.51.3, a write at that
        moment can be lost (sqlite.org/wal.html#walresetbug), so writers hold a lock across both."""

        def in_turn(db: sqlite3.Connection) -> T:
            with self._turn.acquire(poll_interval=TURN_POLL_S):
                return work(db)

        return await self._run(in_turn)

    async def _run(self, work: Callable[[sqlite3.Connection], T]) -> T:
        def run() -> T:
            self._connection = self._connection or open_database(self._path)
            return work(self._connection)

        try:
            async with asyncio.timeout(PATIENCE_S):
                return await asyncio.get_running_loop().run_in_executor(self._thread, run)
        except (sqlite3.DatabaseError, OSError) as error:
            raise StoreAway(f"the store in {self._path} failed: {error!r}") from error


def _read(db: sqlite3.Connection, key: str) -> Record | None:
    rows = db.execute("SELECT value, revision FROM records WHERE key = ?", (key,)).fetchall()
    return Record(*rows[0]) if rows else None


def open_database(path: Path) -> sqlite3.Connection:
    path.parent.mkdir(parents=True, exist_ok=True)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        # The change to WAL ignores the busy timeout, so processes that start together take turns.
        fcntl.flock(folder, fcntl.LOCK_EX)
        if not path.exists():
            path.touch(mode=0o600)
        db = sqlite3.connect(path, timeout=BUSY_TIMEOUT_S, isolation_level=None)
        db.execute("PRAGMA journal_mode = WAL")
        db.execute("PRAGMA synchronous = FULL")
        db.execute("PRAGMA fullfsync = ON")  # On macOS, a plain fsync stops at the drive's cache.
        db.execute("CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, value BLOB, revision INTEGER)")
    finally:
        os.close(folder)
    return db
