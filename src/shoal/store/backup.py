"""A backup of any store is an SQLite file of its records, taken while the cluster runs."""

import asyncio
import contextlib
import hashlib
import itertools
import shutil
import sqlite3
import tempfile
from collections.abc import Awaitable, Callable, Iterable, Iterator
from functools import partial
from pathlib import Path

import msgspec

from shoal.errors import BadInput
from shoal.store import checksums, election, forcing, formats, holds, identity, keys, sqlite_file
from shoal.store.base import Fenced, Record, Store, StoreAway, prefix_end, scan_large
from shoal.store.drafts import drafting
from shoal.store.identity import RESTORING, StoreIdentity
from shoal.store.sqlite_file import commit_count, has_table, noted_count

MAX_ATTEMPTS = 5
RESTORED_AT_ONCE, RESTORED_BYTES_AT_ONCE = 256, 4 << 20  # A batch must fit in one call on a starved host.
_EVERY_RECORD = "SELECT key, value FROM records"
_LOST = "the store lost writes while it was being filled: run the restore again"

Change = Callable[[str, bytes], bytes | None]  # Of a key and its value. None leaves the record out.
Batch = dict[str, bytes]


class NotEmpty(BadInput):
    pass


class Copied:
    """The records of a backup that is being made."""

    def __init__(self, db: sqlite3.Connection, write: Callable[[str, Record], None]) -> None:
        self._db, self.write = db, write

    def editions(self, prefix: str) -> dict[str, int]:
        query = "SELECT key, revision FROM records WHERE key >= ? AND key < ?"
        return dict(self._db.execute(query, (prefix, prefix_end(prefix))))

    def drop(self, key: str) -> None:
        self._db.execute("DELETE FROM records WHERE key = ?", [key])


async def back_up(
    store: Store,
    path: Path,
    prefix: str,
    guard: str,
    spare_bytes: int = 0,
    last: str = "",
    reconcile: Callable[[Store, Copied], Awaitable[None]] | None = None,
    first: str = "",
) -> int:
    """Copy every record, and return how many there were, without the identity.

    Records are independent, but for those under `prefix`. Those agree with each other if the
    record `guard` did not change while they were read, and if those under `last` were read after the rest.
    Those under `first` are read before all others, and so are no newer than any that they stem from.
    `reconcile` comes last, and makes any other records agree that depend on each other.
    It leaves `spare_bytes` of its disk free, or fails.
    """

    def write(key: str, record: Record) -> None:
        if spare_bytes and shutil.disk_usage(path.parent).free - len(record.value) < spare_bytes:
            raise BadInput(
                f"cannot write {path}: the store needs the last {spare_bytes >> 20} MiB of that disk"
            )
        db.execute("INSERT OR REPLACE INTO records VALUES (?, ?, ?)", (key, *record))

    def write_other(key: str, record: Record) -> None:
        if not (first and key.startswith(first)):
            write(key, record)

    try:
        with drafting(path) as draft, contextlib.closing(_connect(draft, "nolock=1")) as db:
            db.execute("PRAGMA journal_mode = OFF")
            db.execute("CREATE TABLE records (key TEXT PRIMARY KEY, value BLOB, revision INTEGER)")
            if first:
                await _copy(store, write, first, prefix_end(first))
            await _copy(store, write_other, "", prefix)
            await _copy(store, write_other, prefix_end(prefix), prefix_end(""))
            await _copy_guarded(store, db, write, prefix, guard, last or prefix)
            if reconcile:
                await reconcile(store, Copied(db, write))
            count = _count(db)
            db.execute("CREATE TABLE digest AS SELECT ? AS sha256", [_digest(db)])
            if _format(db) != formats.FIRST:
                sqlite_file.fence(db)
            db.commit()
    except (sqlite3.Error, OSError) as error:
        raise BadInput(f"cannot write {path}: {error}") from None
    return count


def _unchanged(key: str, value: bytes) -> bytes:
    return value


def read(path: Path, key: str) -> bytes | None:
    with _reading(path) as db:
        return next(
            (value for (value,) in db.execute("SELECT value FROM records WHERE key = ?", [key])), None
        )


def records_in(path: Path, first: str, last: str) -> Iterator[tuple[str, Record]]:
    with _reading(path) as db:
        query = "SELECT key, value, revision FROM records WHERE key BETWEEN ? AND ?"
        for key, value, edition in db.execute(query, (first, last)):
            yield key, Record(value, edition)


def is_of(path: Path, seen: StoreIdentity) -> bool:
    """Whether it is a backup of that very store.

    One without an identity is of a store that was upgraded since.
    """
    own = read(path, identity.KEY)
    return identity.decode(own).id == seen.id if own else not (seen.founded or seen.begun)


def may_precede(path: Path, seen: StoreIdentity | None) -> bool:
    """Whether restores or forced starts may have led from the backup's store to that one."""
    own = read(path, identity.KEY)
    if seen and seen.founded:
        return False
    return own is None or bool(seen and identity.decode(own).id in seen.past)


async def restore(
    store: Store,
    path: Path,
    seen: StoreIdentity | None = None,
    change: Change = _unchanged,
    later: Callable[[], dict[str, bytes]] = dict,
    trial: bool = False,
    ousted: StoreIdentity | None = None,
    migrate: Callable[[Store, int], Awaitable[None]] | None = None,
) -> int:
    """`seen` is the last identity of the store that this one succeeds. `later` records replace the backup's.

    `ousted` is the identity of a store that was set aside for this one. `migrate` gets an older backup's
    format. Each try begins an identity of its own, since an earlier one may have served before the store went
    back.
    """
    await _claim_empty(store, path)
    own, replaced = read(path, identity.KEY), later()
    earlier = identity.decode(own) if own else None, seen, await identity.read(store)
    new = identity.successor(identity.new_id(), *earlier)
    if ousted and not ousted.is_trial:  # Or a trial's folders would follow, and bring its bans and deletes.
        begun = max(new.begun, ousted.begun + 1)  # Or what was ended there would outrank all later acts.
        new = msgspec.structs.replace(new, begun=begun, past=new.past | ousted.past | {ousted.id})
        if ousted.secret == new.secret:
            new = msgspec.structs.replace(new, wait=identity.Wait(away=new.wait.away.union(ousted.beats)))
    if seen and seen.founded and not own:  # The backup is older than that store, and its secret may be too.
        new = msgspec.structs.replace(new, secret="")
    if trial:
        new = new.as_trial()

    def after_rollback(key: str, value: bytes) -> bytes | None:
        if key == identity.KEY:
            return None
        if election.is_key(key):
            return election.leapt(value)
        return keys.suspended(value, new.id) if key.startswith(keys.PREFIX) else change(key, value)

    def batches() -> Iterator[Batch]:
        for some in itertools.chain([replaced], _batches(path)):
            yield _changed(some, after_rollback)
        start = forcing.named_by(store)  # It owes nothing that this restore has not done.
        past = new.past | {start} if start else new.past
        yield {identity.KEY: identity.encode(msgspec.structs.replace(new, past=past))}

    finish = partial(migrate, store, format_of(path)) if migrate else None
    await _fill(store, batches, _depends_on_the_try, finish)
    return count_in(path)


def _depends_on_the_try(key: str) -> bool:
    return key.startswith((keys.PREFIX, identity.KEY)) or election.is_key(key)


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
        if _format(db) > formats.FORMAT:
            raise BadInput(f"{path} is of a later release of Shoal: restore it with that release")
    return digest


def lost_writes(path: Path) -> int:
    """How many confirmed writes a copy of a store's files lacks, as after damage to its WAL."""
    confirmed = noted_count(path.resolve())  # First, since the store may be running.
    with _reading(path) as db:
        return max(0, confirmed - commit_count(db)) if has_table(db, "commits") else 0


def format_of(path: Path) -> int:
    with _reading(path) as db:
        return _format(db)


def _format(db: sqlite3.Connection) -> int:
    found = db.execute("SELECT value FROM records WHERE key = ?", [identity.KEY]).fetchall()
    return identity.decode(found[0][0]).format if found else formats.FIRST


def _digest(db: sqlite3.Connection) -> str:
    digest = hashlib.sha256()
    for row in db.execute(_EVERY_RECORD):
        digest.update(msgspec.msgpack.encode(row))
    return digest.hexdigest()


def _connect(path: Path, options: str) -> sqlite3.Connection:
    return sqlite3.connect(f"{path.absolute().as_uri()}?{options}", uri=True)


@contextlib.contextmanager
def _reading(path: Path) -> Iterator[sqlite3.Connection]:
    """Its folder may be read-only, and must keep its files. SQLite would make a WAL's missing index there."""
    file = path.resolve()
    try:
        has_index = Path(f"{file}-shm").exists()
        has_wal = (wal := Path(f"{file}-wal")).exists() and (has_index or wal.stat().st_size > 0)
        with contextlib.ExitStack() as stack:
            if has_wal and not has_index:
                folder = stack.enter_context(tempfile.TemporaryDirectory())
                shutil.copy(wal, folder)
                file = Path(shutil.copy(file, folder))
            db = _connect(file, "mode=ro" if has_wal else "mode=ro&immutable=1")
            stack.callback(db.close)
            sqlite_file.read_any_format(db)
            yield db
    except (sqlite3.Error, OSError, UnicodeDecodeError) as error:
        raise BadInput(f"{path} is not a readable backup: {error}") from None


async def copy_into(store: Store, path: Path, change: Change = _unchanged) -> int:
    """Fill an empty store, and return how many records it got. An interrupted copy may be repeated."""
    await _claim_empty(store, path)
    await _fill(store, lambda: (_changed(some, change) for some in _batches(path)))
    return count_in(path)


async def is_held(store: Store, path: Path) -> bool:
    """Whether the store has every record of the file, unchanged."""
    for some in _batches(path):
        held = await asyncio.gather(*(store.get(key) for key in some))
        if [record and record.value for record in held] != list(some.values()):
            return False
    return True


async def _fill(
    store: Store,
    batches: Callable[[], Iterable[Batch]],
    is_rewritten: Callable[[str], bool] = lambda key: False,
    finish: Callable[[], Awaitable[None]] | None = None,
) -> None:
    """What an earlier try wrote stays, unless it `is_rewritten`.

    A forced start may lose writes at any time. So each batch, and the claim's end, depend on its last
    renewal: records without a claim would pass for a whole store.
    """

    async def rewrite(key: str, value: bytes) -> None:
        while is_rewritten(key) and (record := await store.get(key)) and record.value != value:
            if await store.get(RESTORING) != claim:  # Another try may have ended, and the store be in use.
                raise StoreAway(_LOST)
            if await store.cas(key, record.edition, value):
                break

    async def renewed_claim(claim: Record | None) -> Record:
        if not (claim and await store.cas(RESTORING, claim.edition, claim.value)):
            raise StoreAway(_LOST)
        return Record(claim.value, claim.edition + 1)

    claim = await store.get(RESTORING)
    for some in batches():
        claim = await renewed_claim(claim)
        await _put_under(claim, store, some)
        await asyncio.gather(*itertools.starmap(rewrite, some.items()))
    claim = await renewed_claim(claim)
    for some in batches():
        if not all(await asyncio.gather(*map(store.get, some))):
            raise StoreAway(_LOST)
    if finish:
        claim = await renewed_claim(claim)
        await finish()
    await _end(await renewed_claim(claim), store)


async def _put_under(claim: Record, store: Store, some: Batch) -> None:
    if isinstance(store, Fenced):
        await store.put_all_if(RESTORING, claim.edition, some)
    else:
        await asyncio.gather(*itertools.starmap(store.put_if_absent, some.items()))


async def _end(claim: Record, store: Store) -> None:
    if not isinstance(store, Fenced):
        await store.delete(RESTORING)
    elif not await store.delete_if(RESTORING, claim.edition) and (
        await store.get(RESTORING) or not await store.scan("", limit=1)
    ):
        raise StoreAway(_LOST)


def _changed(some: Batch, change: Change) -> Batch:
    return {key: new for key, value in some.items() if (new := change(key, value)) is not None}


def _count(db: sqlite3.Connection) -> int:
    return int(db.execute("SELECT count(*) FROM records WHERE key != ?", [identity.KEY]).fetchone()[0])


def count_in(path: Path) -> int:
    with _reading(path) as db:
        return _count(db)


def _batches(path: Path) -> Iterator[Batch]:
    some: Batch = {}
    size = 0
    with _reading(path) as db:
        for key, value in db.execute(_EVERY_RECORD):
            if some and (len(some) >= RESTORED_AT_ONCE or size + len(value) > RESTORED_BYTES_AT_ONCE):
                yield some
                some, size = {}, 0
            some[key] = value
            size += len(value)
    yield some


async def _claim_empty(store: Store, path: Path) -> None:
    digest = (await asyncio.to_thread(verify, path)).encode()
    if not await store.scan("", limit=1):
        await store.put_if_absent(RESTORING, digest)
    claim = await store.get(RESTORING)
    if claim is None:
        raise NotEmpty("a backup goes only into an empty store, before any coordinator has run on it")
    if claim.value != digest:
        raise BadInput("a backup goes only into an empty store, and this one holds part of another")


async def _copy_guarded(
    store: Store,
    db: sqlite3.Connection,
    write: Callable[[str, Record], None],
    prefix: str,
    guard: str,
    last: str,
) -> None:
    async def attempt() -> bool:
        db.execute("DELETE FROM records WHERE key >= ? AND key < ?", (prefix, prefix_end(prefix)))
        before = await store.get(guard)
        for span in (prefix, last), (prefix_end(last), prefix_end(prefix)), (last, prefix_end(last)):
            if span[0] != span[1]:
                await _copy(store, write, *span)
        return await store.get(guard) == before

    if await attempt():  # Most do, and frequent backups must not keep its writer waiting for good.
        return
    for _ in range(MAX_ATTEMPTS):
        async with holds.holding(store, guard):
            if await attempt():
                return
    raise StoreAway(f"the records under {prefix!r} changed during every attempt to copy them")


async def _copy(store: Store, write: Callable[[str, Record], None], after: str, before: str) -> None:
    async for key, record in scan_large(store, "", after):
        if key >= before:
            return
        write(key, record)
