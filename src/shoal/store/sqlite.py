"""The embedded store: one file, shared by all processes of one coordinator."""

import asyncio
import sqlite3
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from shoal.runtime.silence import silence_timeout
from shoal.runtime.threads import WatchedThreads
from shoal.store import checksums, sqlite_file
from shoal.store.base import Record, StoreAway, check_size, first_edition, prefix_end
from shoal.store.checksums import ADVICE
from shoal.store.formats import TABLE
from shoal.store.turns import Turns

BUSY_TIMEOUT_S = 5.0
TIMEOUT_S = 7.0
TURN_POLL_S = 0.002
CROWD_PAUSE_S = 0.005  # Before a commit that has several writes, so that the next has more.
BATCH_CALLS, BATCH_BYTES = 128, 1 << 20
_OWN_KEY = f"(SELECT key FROM {TABLE} WHERE rowid = hit.rowid)"  # From the row that the index points to.
_SCAN = f"SELECT key, {_OWN_KEY}, value, revision FROM {TABLE} AS hit"

T = TypeVar("T")
Work = Callable[[sqlite3.Connection], Any]


class SqliteStore:
    """Statements run on one thread of their own, so an fsync never holds up the event loop.

    Calls that queue share one visit to that thread and one transaction, so a crowd costs a few fsyncs.
    """

    def __init__(self, path: Path | str, *, create: bool = True) -> None:
        self._path, self._create = Path(path), create
        self._thread = WatchedThreads(1, "sqlite")
        self._connection: sqlite3.Connection | None = None
        self._inode = self._served = 0
        self._turn = sqlite_file.turn(self._path, BUSY_TIMEOUT_S)
        self._reads: Turns[Work, Any] = Turns(partial(self._on_thread, self._read_all), slots=1)
        self._writes: Turns[Work, Any] = Turns(self._commit, slots=1)

    async def get(self, key: str) -> Record | None:
        return await self._read(lambda db: _get(db, key))

    peek = get

    async def put_if_absent(self, key: str, value: bytes) -> Record:
        check_size(key, value)

        def put(db: sqlite3.Connection) -> Record:
            record = _get(db, key)
            if record is None:
                record = Record(value, first_edition())
                db.execute(f"INSERT INTO {TABLE} VALUES (?, ?, ?)", (key, *record))
                checksums.write(db, key, record)
            return record

        return await self._write(put, len(value))

    async def cas(self, key: str, edition: int, value: bytes) -> bool:
        check_size(key, value)

        def swap(db: sqlite3.Connection) -> bool:
            update = f"UPDATE {TABLE} SET value = ?, revision = revision + 1 WHERE key = ? AND revision = ?"
            if swapped := db.execute(update, (value, key, edition)).rowcount == 1:
                checksums.write(db, key, Record(value, edition + 1))
            return swapped

        return await self._write(swap, len(value))

    async def scan(self, prefix: str, after: str = "", limit: int = 1000) -> list[tuple[str, Record]]:
        where, start, end = "key >= ? AND key != ? AND key <= ?", max(prefix, after), prefix_end(prefix)

        def page(db: sqlite3.Connection) -> list[tuple[str, Record]]:
            rows = db.execute(f"{_SCAN} WHERE {where} ORDER BY key LIMIT ?", (start, after, end, limit))
            found = []
            for key, own_key, value, edition in rows.fetchall():
                if key != own_key or not start <= key <= end:
                    raise checksums.Damaged(key)
                found.append((key, Record(value, edition)))
            checksums.verify(db, found, where, start, after, found[-1][0] if len(found) == limit else end)
            return found

        return await self._read(page) if limit else []

    async def delete(self, key: str) -> None:
        def remove(db: sqlite3.Connection) -> None:
            """A damaged index may lead to no row, or to another's. A damaged value is no obstacle."""
            rows = db.execute(f"SELECT {_OWN_KEY} FROM {TABLE} AS hit WHERE key = ?", (key,)).fetchall()
            if not rows:
                checksums.verify(db, [], "key = ?", key)
            elif rows != [(key,)]:
                raise checksums.Damaged(key)
            db.execute(f"DELETE FROM {TABLE} WHERE key = ?", (key,))

        await self._write(remove)

    async def close(self) -> None:
        if self._connection is not None:
            await asyncio.get_running_loop().run_in_executor(self._thread, self._connection.close)
            self._connection = None
        self._thread.shutdown(wait=False)

    async def _read(self, work: Callable[[sqlite3.Connection], T]) -> T:
        return await self._ask(self._reads, work, 0)

    async def _write(self, work: Callable[[sqlite3.Connection], T], size_bytes: int = 0) -> T:
        return await self._ask(self._writes, work, size_bytes)

    def _read_all(self, works: list[Work]) -> list[Any]:
        with self._connected() as db:
            db.execute("BEGIN")
            return [self._outcome(db, work) for work in works]

    def _write_all(self, works: list[Work]) -> list[Any]:
        db = self._connected()
        with self._turn.acquire(poll_interval=TURN_POLL_S), db:
            db.execute("BEGIN IMMEDIATE")
            changes, outcomes = db.total_changes, [self._outcome(db, work) for work in works]
            if db.total_changes != changes:
                sqlite_file.commit(db, self._path)
            return outcomes

    def _outcome(self, db: sqlite3.Connection, work: Work) -> Any:
        """A damaged record fails only its own call, which has then written nothing."""
        try:
            outcome = work(db)
        except checksums.Damaged as damage:
            outcome = damage
        self._served += 1
        return outcome

    def _connected(self) -> sqlite3.Connection:
        if self._connection is None:
            self._connection = sqlite_file.connect(self._path, BUSY_TIMEOUT_S, create=self._create)
            self._inode = self._path.stat().st_ino
        if self._path.stat().st_ino != self._inode:  # SQLite would go on with a file that has no name.
            raise sqlite3.DatabaseError("another file has taken its place: restart the coordinator")
        return self._connection

    async def _commit(self, works: list[Work]) -> list[Any]:
        if 1 < len(works) < BATCH_CALLS // 2:
            await asyncio.sleep(CROWD_PAUSE_S)
        return await self._on_thread(self._write_all, works)

    async def _on_thread(self, serve: Callable[[list[Work]], list[Any]], works: list[Work]) -> list[Any]:
        return await asyncio.get_running_loop().run_in_executor(self._thread, serve, works)

    async def _ask(
        self, turns: Turns[Work, Any], work: Callable[[sqlite3.Connection], T], size_bytes: int
    ) -> T:
        try:
            async with silence_timeout(TIMEOUT_S, lambda: self._served):
                outcome: T = await turns.ask(work, max(1 / BATCH_CALLS, size_bytes / BATCH_BYTES))
            if isinstance(outcome, checksums.Damaged):
                raise outcome
            return outcome
        except checksums.Damaged as error:
            raise StoreAway(f"the store in {self._path} is damaged ({error}): {ADVICE}") from error
        except (sqlite3.DatabaseError, OSError, UnicodeDecodeError) as error:
            raise StoreAway(f"the store in {self._path} failed: {sqlite_file.explain(error)}") from error


def _get(db: sqlite3.Connection, key: str) -> Record | None:
    rows = db.execute(f"SELECT value, revision FROM {TABLE} WHERE key = ?", (key,)).fetchall()
    checksums.verify(db, [(key, Record(*row)) for row in rows], "key = ?", key)
    return Record(*rows[0]) if rows else None
