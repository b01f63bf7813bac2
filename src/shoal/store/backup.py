"""A backup of any store is a file in the embedded store's format, taken while the cluster runs."""

import asyncio
import contextlib
import hashlib
import sqlite3
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from shoal.errors import BadInput
from shoal.store import election, keys
from shoal.store.base import Store, StoreAway, prefix_end, scan_all
from shoal.store.sqlite import open_database

MAX_ATTEMPTS = 5
RESTORED_AT_ONCE = 32
RESTORING = "restoring"  # While this key exists, the store holds nothing but part of a backup.
_EVERY_RECORD = "SELECT key, value FROM records"


class NotEmpty(BadInput):
    pass


async def back_up(store: Store, path: Path, prefix: str, guard: str) -> int:
    """Copy every record, and return how many there were.

    Records are independent, but for those under `prefix`. Those agree with each other if the
    record `guard` did not change while they were read.
    """
    if path.exists():
        raise BadInput(f"{path} exists already")
    draft = path.with_name(path.name + ".draft")
    try:
        with contextlib.closing(open_database(draft)) as db:
            db.execute("BEGIN")
            db.execute("DELETE FROM records")
            await _copy(store, db, "", prefix)
            await _copy(store, db, prefix_end(prefix), prefix_end(""))
            await _copy_guarded(store, db, prefix, guard)
            (count,) = db.execute("SELECT count(*) FROM records").fetchone()
            db.execute("DROP TABLE IF EXISTS digest")
            db.execute("CREATE TABLE digest AS SELECT ? AS sha256", [_digest(db)])
            db.execute("COMMIT")
            db.execute("PRAGMA journal_mode = DELETE")
        draft.rename(path)
    except (sqlite3.Error, OSError) as error:
        raise BadInput(f"cannot write {path}: {error}") from None
    return int(count)


async def restore(store: Store, path: Path) -> int:
    _verify(path)
    return await copy_into(store, path, _after_setback)


def _verify(path: Path) -> None:
    """SQLite has no checksums, so a damaged total or binding would read as well as a true one.

    A snapshot of a store, or a backup of release 0.1, has no digest. It is only read through.
    """
    with _reading(path) as db:
        digest = _digest(db)
        has_digest = db.execute("SELECT 1 FROM sqlite_master WHERE name = 'digest'").fetchone()
        if has_digest and db.execute("SELECT sha256 FROM digest").fetchall() != [(digest,)]:
            raise BadInput(f"{path} is damaged: its records are not those that were backed up")


def _digest(db: sqlite3.Connection) -> str:
    digest = hashlib.sha256()
    for row in db.execute(_EVERY_RECORD):
        digest.update(msgspec.msgpack.encode(row))
    return digest.hexdigest()


@contextlib.contextmanager
def _reading(path: Path) -> Iterator[sqlite3.Connection]:
    try:
        with contextlib.closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", uri=True)) as db:
            yield db
    except (sqlite3.Error, UnicodeDecodeError) as error:
        raise BadInput(f"{path} is not a readable backup: {error}") from None


def _after_setback(key: str, value: bytes) -> bytes:
    if key == election.KEY:
        return election.leapt(value)
    return keys.suspended(value) if key.startswith(keys.PREFIX) else value


async def copy_into(
    store: Store, path: Path, change: Callable[[str, bytes], bytes] = lambda key, value: value
) -> int:
    """Fill an empty store, and return how many records it got. An interrupted copy may be repeated."""
    count = 0
    with _reading(path) as db:
        rows = db.execute(_EVERY_RECORD)
        await _claim_empty(store, f"{path.name} {path.stat().st_size}".encode())
        while some := rows.fetchmany(RESTORED_AT_ONCE):
            changed = [(key, change(key, value)) for key, value in some]
            await asyncio.gather(*(store.put_if_absent(key, value) for key, value in changed))
            count += len(some)
    await store.delete(RESTORING)
    return count


async def _claim_empty(store: Store, backup: bytes) -> None:
    if not await store.scan("", limit=1):
        await store.put_if_absent(RESTORING, backup)
    mark = await store.get(RESTORING)
    if mark is None or mark.value != backup:
        error = BadInput if mark else NotEmpty  # With a mark, it holds part of another backup.
        raise error("a backup goes only into an empty store, before any coordinator has run on it")


async def _copy_guarded(store: Store, db: sqlite3.Connection, prefix: str, guard: str) -> None:
    for _ in range(MAX_ATTEMPTS):
        before = await store.get(guard)
        await _copy(store, db, prefix, prefix_end(prefix))
        if await store.get(guard) == before:
            return
        db.execute("DELETE FROM records WHERE key >= ? AND key < ?", (prefix, prefix_end(prefix)))
    raise StoreAway(f"the records under {prefix!r} changed during every attempt to copy them")


async def _copy(store: Store, db: sqlite3.Connection, after: str, before: str) -> None:
    async for key, record in scan_all(store, "", after):
        if key >= before:
            return
        db.execute("INSERT INTO records VALUES (?, ?, ?)", (key, *record))
