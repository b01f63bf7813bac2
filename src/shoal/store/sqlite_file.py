"""The embedded store's files: how they are made, opened, left whole and retired.

SQLite takes a file of no bytes for a new database, and a damaged or missing WAL for one that ends there.
So the count of commits is kept in the database and in a file beside it, which can only lag behind.
"""

import contextlib
import fcntl
import os
import re
import sqlite3
from functools import partial
from pathlib import Path

from filelock import FileLock

from shoal.store import checksums, summed
from shoal.store.formats import FENCE, FIRST_TABLE, TABLE, Unfenced
from shoal.system.durable import free_name, sync

_VIEW = f'CREATE VIEW IF NOT EXISTS {FIRST_TABLE} AS SELECT * FROM "{FENCE}"'  # There is no such table.
_RENAME = f"ALTER TABLE {FIRST_TABLE} RENAME TO {TABLE}"
_SCHEMA = f"""
CREATE TABLE IF NOT EXISTS {TABLE} (key TEXT PRIMARY KEY, value BLOB, revision INTEGER);
{checksums.SCHEMA}
CREATE TABLE IF NOT EXISTS commits AS SELECT 0 AS count;
{_VIEW};
"""


def exists(path: Path) -> bool:
    return path.exists() and path.stat().st_size > 0


def files(path: Path) -> list[Path]:
    """All that belong together. The main one is first: without it, nothing serves the rest."""
    return [path, Path(f"{path}-wal"), Path(f"{path}-shm"), _count_file(path)]


def complete(path: Path) -> None:
    """For a store that is set aside. SQLite would apply any WAL that it finds, so moving this one's files
    back must replace another store's WAL, and its count."""
    for beside in Path(f"{path}-wal"), _count_file(path):
        if path.exists() and not beside.exists():
            beside.touch(mode=0o600)


def turn(path: Path, timeout_s: float) -> FileLock:
    """A commit may go on to checkpoint, outside SQLite's write lock. Before 3.51.3, a write at that
    moment can be lost (sqlite.org/wal.html#walresetbug), so writers hold this lock across both."""
    return FileLock(_turn_file(path), timeout_s, mode=0o600)


def holds_turn(path: Path, pid: int) -> bool:
    """Only Linux says."""
    with contextlib.suppress(OSError):
        held = rf"^\d+: FLOCK +\w+ +WRITE +{pid} \w+:\w+:{_turn_file(path).stat().st_ino} "
        return bool(re.search(held, Path("/proc/locks").read_text(), re.MULTILINE))
    return False


def connect(
    path: Path, timeout_s: float = 5.0, *, create: bool = False, fences: bool = False
) -> sqlite3.Connection:
    path.parent.mkdir(parents=True, exist_ok=True)
    folder = os.open(path.parent, os.O_RDONLY)
    with contextlib.ExitStack() as always, contextlib.ExitStack() as on_failure:
        always.callback(os.close, folder)
        # The change to WAL ignores the busy timeout, so processes that start together take turns.
        fcntl.flock(folder, fcntl.LOCK_EX)
        if is_new := not exists(path):
            if not create:
                raise sqlite3.DatabaseError("the file is gone, or has no bytes")
            _count_file(path).unlink(missing_ok=True)
            path.touch(mode=0o600)
        _make_for_owner(path)
        acknowledged = noted_count(path)
        if Path(f"{path}-wal").exists():  # One that may write deletes even a damaged WAL as it closes.
            with contextlib.closing(
                sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", timeout_s, uri=True)
            ) as reader:
                _check_count(reader, acknowledged)
        db = sqlite3.connect(path, timeout=timeout_s, isolation_level=None)
        on_failure.callback(db.close)
        db.execute("PRAGMA journal_mode = WAL")
        db.execute("PRAGMA synchronous = FULL")
        db.execute("PRAGMA fullfsync = ON")  # On macOS, a plain fsync stops at the drive's cache.
        _check_count(db, acknowledged)
        if (is_unfenced := _is_unfenced(db)) and not fences:
            raise Unfenced
        if is_unfenced or not has_table(db, "commits"):
            renaming = f"DROP TRIGGER IF EXISTS too_old; {_RENAME};" if is_unfenced else ""
            with contextlib.nullcontext() if is_new else turn(path, timeout_s):
                db.executescript(f"BEGIN IMMEDIATE; {renaming} {_SCHEMA} COMMIT;")
        on_failure.pop_all()
    return db


def _check_count(db: sqlite3.Connection, acknowledged: int) -> None:
    if (lost := acknowledged - (commit_count(db) if has_table(db, "commits") else 0)) > 0:
        raise sqlite3.DatabaseError(
            f"it has gone back in time, by {lost} writes. To go on without them, {checksums.ADVICE}"
        )


def set_up_fence(path: Path) -> None:
    connect(path, fences=True).close()
    tidy(path)


def take_down_fence(path: Path) -> None:
    with contextlib.suppress(Unfenced), contextlib.closing(connect(path)) as db, turn(path, 5.0):
        db.executescript(
            f"BEGIN IMMEDIATE; DROP VIEW {FIRST_TABLE}; ALTER TABLE {TABLE} RENAME TO {FIRST_TABLE}; COMMIT;"
        )


def fence(backup: sqlite3.Connection) -> None:
    backup.execute(_RENAME)
    backup.execute(_VIEW)


def table_of(db: sqlite3.Connection) -> str:
    return TABLE if has_table(db, TABLE) else FIRST_TABLE


def read_any_format(db: sqlite3.Connection) -> None:
    """For this connection alone, `records` then shows the records, and not the fence."""
    if has_table(db, TABLE):
        db.execute("PRAGMA temp_store = MEMORY")
        db.execute(f"CREATE TEMP VIEW {FIRST_TABLE} AS SELECT * FROM main.{TABLE}")


def _is_unfenced(db: sqlite3.Connection) -> bool:
    return has_table(db, FIRST_TABLE) and not has_table(db, TABLE)


def explain(error: Exception) -> str:
    code = getattr(error, "sqlite_errorcode", 0) & 0xFF
    is_damage = code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB) or isinstance(
        error, UnicodeDecodeError
    )
    return f"{error!r}. It is damaged: {checksums.ADVICE}" if is_damage else repr(error)


def has_table(db: sqlite3.Connection, name: str) -> bool:
    return bool(db.execute("SELECT 1 FROM sqlite_master WHERE name = ?", [name]).fetchall())


def commit(db: sqlite3.Connection, path: Path) -> None:
    db.execute("UPDATE commits SET count = count + 1")
    count = commit_count(db).to_bytes(8)
    db.execute("COMMIT")
    with contextlib.suppress(OSError):
        file = os.open(_count_file(path), os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            os.write(file, summed.with_sum(count))
        finally:
            os.close(file)


def tidy(path: Path) -> None:
    """While no role runs. Afterwards every record has its checksum, and the main file alone holds all."""
    with contextlib.closing(connect(path)) as db, turn(path, 5.0):
        checksums.fill_in(db)
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")


def retire(path: Path) -> None:
    """For one that is tidy, and whose records are all in another store."""
    kept = free_name(Path(f"{path}.moved"))
    for beside in files(path)[1:] + files(kept)[1:]:
        beside.unlink(missing_ok=True)
    path.rename(kept)
    sync(path.parent)


def commit_count(db: sqlite3.Connection) -> int:
    match db.execute("SELECT count FROM commits").fetchall():
        case [(int(count),)] if count >= 0:
            return count
    raise sqlite3.DatabaseError(f"its count of commits is damaged: {checksums.ADVICE}")


def _make_for_owner(path: Path) -> None:
    """As SQLite does with its own, or a command that root runs would lock the coordinator out."""
    owner = path.stat()
    for beside in (_count_file(path), _turn_file(path)) if os.geteuid() == 0 and owner.st_uid else ():
        with contextlib.suppress(OSError), open(beside, "xb", opener=partial(os.open, mode=0o600)) as file:
            os.fchown(file.fileno(), owner.st_uid, owner.st_gid)


def _turn_file(path: Path) -> Path:
    return Path(f"{path}-turn")


def _count_file(path: Path) -> Path:
    return Path(f"{path}-count")


def noted_count(path: Path) -> int:
    try:
        noted = _count_file(path).read_bytes()
    except FileNotFoundError:
        return 0
    return int.from_bytes(summed.checked(noted))
