"""A backup of any store is an SQLite file of its records, taken while the cluster runs."""

import asyncio
import contextlib
import hashlib
import sqlite3
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from shoal.errors import BadInput
from shoal.store import checksums, election, keys, mark
from shoal.store.base import Store, StoreAway, prefix_end
from shoal.store.drafts import drafting
from shoal.store.mark import RESTORING, Mark
from shoal.store.sqlite_file import has_table

MAX_ATTEMPTS = 5
MAX_PAGE = 200
RESTORED_AT_ONCE = 32
_EVERY_RECORD = "SELECT key, value FROM records"


class NotEmpty(BadInput):
    pass


async def back_up(store: Store, path: Path, prefix: str, guard: str) -> int:
    """Copy every record, and return how many there were, without the mark.

    Records are independent, but for those under `prefix`. Those agree with each other if the
    record `guard` did not change while they were read.
    """
    try:
        with drafting(path) as draft, contextlib.closing(_connect(draft, "nolock=1")) as db:
            db.execute("PRAGMA journal_mode = OFF")
            db.execute("CREATE TABLE records (key TEXT PRIMARY KEY, value BLOB, revision INTEGER)")
            await _copy(store, db, "", prefix)
            await _copy(store, db, prefix_end(prefix), prefix_end(""))
            await _copy_guarded(store, db, prefix, guard)
            (count,) = db.execute("SELECT count(*) FROM records WHERE key != ?", [mark.KEY]).fetchone()
            db.execute("CREATE TABLE digest AS SELECT ? AS sha256", [_digest(db)])
            db.commit()
    except (sqlite3.Error, OSError) as error:
        raise BadInput(f"cannot write {path}: {error}") from None
    return int(count)


async def restore(store: Store, path: Path, seen: Mark | None = None) -> int:
    """`seen` is the last mark of the store that this one succeeds."""
    with _reading(path) as db:
        marks = db.execute("SELECT value FROM records WHERE key = ?", [mark.KEY]).fetchall()
    return await copy_into(
        store,
        path,
        _after_setback,
        lambda: mark.successor(mark.new_id(), seen, *(mark.decode(value) for (value,) in marks)),
    )


def verify(path: Path) -> str:
    """Returns the digest of its records. A snapshot of a store has checksums in its place.

    A backup of release 0.1, and a snapshot from before 0.2.1, have neither. They are only read through.
    """
    with _reading(path) as db:
        digest = _digest(db)
        if has_table(db, "digest") and db.execute("SELECT sha256 FROM digest").fetchall() != [(digest,)]:
            raise BadInput(f"{path} is damaged: its records are not those that were backed up")
        if db.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]:
            raise BadInput(f"{path} is damaged: it fails SQLite's own check")
        if has_table(db, "checksums"):
            checksums.verify_all(db)
        if not db.execute("SELECT 1 FROM records LIMIT 1").fetchall():
            raise BadInput(f"{path} holds no records")
        if db.execute("SELECT 1 FROM records WHERE key = ?", [RESTORING]).fetchall():
            raise BadInput(f"{path} is of a store that held only part of a backup: use that earlier backup")
    return digest


def _digest(db: sqlite3.Connection) -> str:
    digest = hashlib.sha256()
    for row in db.execute(_EVERY_RECORD):
        digest.update(msgspec.msgpack.encode(row))
    return digest.hexdigest()


def _connect(path: Path, options: str) -> sqlite3.Connection:
    return sqlite3.connect(f"{path.absolute().as_uri()}?{options}", uri=True)


@contextlib.contextmanager
def _reading(path: Path) -> Iterator[sqlite3.Connection]:
    try:
        with contextlib.closing(_connect(path, "mode=ro")) as db:
            yield db
    except (sqlite3.Error, UnicodeDecodeError) as error:
        raise BadInput(f"{path} is not a readable backup: {error}") from None


def _after_setback(key: str, value: bytes) -> bytes:
    if key == election.KEY:
        return election.leapt(value)
    return keys.suspended(value) if key.startswith(keys.PREFIX) else value


async def copy_into(
    store: Store,
    path: Path,
    change: Callable[[str, bytes], bytes] = lambda key, value: value,
    new_mark: Callable[[], Mark] | None = None,
) -> int:
    """Fill an empty store, and return how many records it got. An interrupted copy may be repeated."""
    count = 0
    await _claim_empty(store, (await asyncio.to_thread(verify, path)).encode())
    if new_mark:
        await store.put_if_absent(mark.KEY, mark.encode(new_mark()))
    with _reading(path) as db:
        rows = db.execute(_EVERY_RECORD)
        while some := rows.fetchmany(RESTORED_AT_ONCE):
            changed = [(key, change(key, value)) for key, value in some]
            await asyncio.gather(*(store.put_if_absent(key, value) for key, value in changed))
            count += sum(key != mark.KEY for key, _ in some)
    await store.delete(RESTORING)
    return count


async def is_held(store: Store, path: Path) -> bool:
    """Whether the store has every record of the file, unchanged."""
    with _reading(path) as db:
        rows = db.execute(_EVERY_RECORD)
        while some := rows.fetchmany(RESTORED_AT_ONCE):
            held = await asyncio.gather(*(store.get(key) for key, _ in some))
            if [record and record.value for record in held] != [value for _, value in some]:
                return False
    return True


async def _claim_empty(store: Store, digest: bytes) -> None:
    if not await store.scan("", limit=1):
        await store.put_if_absent(RESTORING, digest)
    claim = await store.get(RESTORING)
    if claim is None:
        raise NotEmpty("a backup goes only into an empty store, before any coordinator has run on it")
    if claim.value != digest:
        raise BadInput(
            "a backup goes only into an empty store, and this one holds part of another: remove it"
        )


async def _copy_guarded(store: Store, db: sqlite3.Connection, prefix: str, guard: str) -> None:
    for _ in range(MAX_ATTEMPTS):
        before = await store.get(guard)
        await _copy(store, db, prefix, prefix_end(prefix))
        if await store.get(guard) == before:
            return
        db.execute("DELETE FROM records WHERE key >= ? AND key < ?", (prefix, prefix_end(prefix)))
    raise StoreAway(f"the records under {prefix!r} changed during every attempt to copy them")


async def _copy(store: Store, db: sqlite3.Connection, after: str, before: str) -> None:
    page = MAX_PAGE
    while True:
        try:
            found = await store.scan("", after, page)
        except StoreAway:
            if page == 1:
                raise
            page = 1  # Large records may not fit in the time of one call.
            continue
        rows = [(key, *record) for key, record in found if key < before]
        db.executemany("INSERT INTO records VALUES (?, ?, ?)", rows)
        if len(rows) < page:
            return
        after, page = found[-1][0], min(2 * page, MAX_PAGE)
