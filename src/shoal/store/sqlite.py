"""The embedded store: one file, shared by all processes of one coordinator."""

import asyncio
import sqlite3
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from shoal.patience import patience
from shoal.store import checksums, sqlite_file
from shoal.store.base import Record, StoreAway, check_size, first_revision, prefix_end
from shoal.threads import WatchedThreads

BUSY_TIMEOUT_S = 5.0
PATIENCE_S = 7.0
TURN_POLL_S = 0.002
# The first key comes from the index, and the second from the row that it points to.
_SCAN = "SELECT key, (SELECT key FROM records WHERE rowid = hit.rowid), value, revision FROM records AS hit"

T = TypeVar("T")


class SqliteStore:
    """Statements run on one thread of their own, so an fsync never holds up the event loop."""

    def __init__(self, path: Path | str, *, create: bool = True) -> None:
        self._path, self._create = Path(path), create
        self._thread = WatchedThreads(1, "sqlite")
        self._connection: sqlite3.Connection | None = None
        self._inode = self._served = 0
        self._turn = sqlite_file.turn(self._path, BUSY_TIMEOUT_S)

    async def get(self, key: str) -> Record | None:
        return await self._read(lambda db: _get(db, key))

    async def put_if_absent(self, key: str, value: bytes) -> Record:
        check_size(key, value)

        def put(db: sqlite3.Connection) -> Record:
            record = _get(db, key)
            if record is None:
                record = Record(value, first_revision())
                db.execute("INSERT INTO records VALUES (?, ?, ?)", (key, *record))
                checksums.write(db, key, record)
            return record

        return await self._write(put)

    async def cas(self, key: str, revision: int, value: bytes) -> bool:
        check_size(key, value)

        def swap(db: sqlite3.Connection) -> bool:
            update = "UPDATE records SET value = ?, revision = revision + 1 WHERE key = ? AND revision = ?"
            if swapped := db.execute(update, (value, key, revision)).rowcount == 1:
                checksums.write(db, key, Record(value, revision + 1))
            return swapped

        return await self._write(swap)

    async def scan(self, prefix: str, after: str = "", limit: int = 1000) -> list[tuple[str, Record]]:
        where, start, end = "key >= ? AND key != ? AND key <= ?", max(prefix, after), prefix_end(prefix)

        def page(db: sqlite3.Connection) -> list[tuple[str, Record]]:
            rows = db.execute(f"{_SCAN} WHERE {where} ORDER BY key LIMIT ?", (start, after, end, limit))
            found = []
            for key, own_key, value, revision in rows.fetchall():
                if key != own_key or not start <= key <= end:
                    raise checksums.Damaged(key)
                found.append((key, Record(value, revision)))
            checksums.verify(db, found, where, start, after, found[-1][0] if len(found) == limit else end)
            return found

        return await self._read(page) if limit else []

    async def delete(self, key: str) -> None:
        await self._write(lambda db: db.execute("DELETE FROM records WHERE key = ?", (key,)).rowcount)

    async def close(self) -> None:
        if self._connection is not None:
            await asyncio.get_running_loop().run_in_executor(self._thread, self._connection.close)
            self._connection = None
        self._thread.shutdown(wait=False)

    async def _read(self, work: Callable[[sqlite3.Connection], T]) -> T:
        def at_one_moment(db: sqlite3.Connection) -> T:
            with db:
                db.execute("BEGIN")
                return work(db)

        return await self._run(at_one_moment)

    async def _write(self, work: Callable[[sqlite3.Connection], T]) -> T:
        def in_turn(db: sqlite3.Connection) -> T:
            with self._turn.acquire(poll_interval=TURN_POLL_S), db:
                db.execute("BEGIN IMMEDIATE")
                changes, result = db.total_changes, work(db)
                if db.total_changes != changes:
                    sqlite_file.commit(db, self._path)
                return result

        return await self._run(in_turn)

    async def _run(self, work: Callable[[sqlite3.Connection], T]) -> T:
        def run() -> T:
            if self._connection is None:
                self._connection = sqlite_file.connect(self._path, BUSY_TIMEOUT_S, create=self._create)
                self._inode = self._path.stat().st_ino
            if self._path.stat().st_ino != self._inode:  # SQLite would go on with a file that has no name.
                raise sqlite3.DatabaseError("another file has taken its place: restart the coordinator")
            result = work(self._connection)
            self._served += 1
            return result

        try:
            async with patience(PATIENCE_S, lambda: self._served):
                return await asyncio.get_running_loop().run_in_executor(self._thread, run)
        except checksums.Damaged as error:
            raise StoreAway(f"the store in {self._path} is damaged, so restore a backup: {error}") from error
        except (sqlite3.DatabaseError, OSError, UnicodeDecodeError) as error:
            raise StoreAway(f"the store in {self._path} failed: {error!r}") from error


def _get(db: sqlite3.Connection, key: str) -> Record | None:
    rows = db.execute("SELECT value, revision FROM records WHERE key = ?", (key,)).fetchall()
    checksums.verify(db, [(key, Record(*row)) for row in rows], "key = ?", key)
    return Record(*rows[0]) if rows else None
