"""Repairs an SQLite store: its sound records go to a new file, which takes its place once it is whole."""

import contextlib
import io
import itertools
import re
import shutil
import sqlite3
from collections.abc import Callable
from functools import partial
from pathlib import Path

from shoal.cluster.stores import EMBEDDED_NAME
from shoal.config.settings import Settings
from shoal.deploy import replacing
from shoal.errors import BadInput
from shoal.repair import gaps
from shoal.repair.damage import Damage
from shoal.repair.kinds import kind_of
from shoal.repair.pages import Pages
from shoal.repair.plan import plan
from shoal.repair.salvage import lost_writes, salvage
from shoal.repair.wal import Frame, Wal
from shoal.store import backup, checksums, drafts, formats, identity, sqlite_file
from shoal.store.base import Record, closing
from shoal.store.sqlite import SqliteStore
from shoal.system.durable import sync, write_private
from shoal.upgrade.procedure import BEGUN

DRAFT_FOLDER = "repairing" + drafts.SUFFIX
REPORT_NAME = "repair-report.txt"  # In the draft's folder, it says that the draft is whole.


async def repair(settings: Settings, file: Path | None, agree: Callable[[Damage], None]) -> list[str]:
    """Its caller holds the folder's lock. `agree` raises unless the operator accepts that damage."""
    store, folder = settings.dir / EMBEDDED_NAME, settings.dir / DRAFT_FOLDER
    try:
        # While the damaged store is in place, a coordinator may have written to it since the last try.
        if store.exists() or not (folder / REPORT_NAME).exists():
            if not sqlite_file.exists(store):
                raise BadInput(f"{store} is gone or empty, so there is nothing to repair: restore a backup")
            (folder / REPORT_NAME).unlink(missing_ok=True)
            shutil.rmtree(folder, ignore_errors=True)
            try:
                if not await _make_draft(settings, folder, file, agree):
                    return []
            finally:
                if not (folder / REPORT_NAME).exists():
                    shutil.rmtree(folder, ignore_errors=True)
        return await _put_in_place(settings, folder)
    except (sqlite3.Error, OSError) as error:
        raise BadInput(f"cannot repair {store}: {error}") from None


async def _make_draft(
    settings: Settings, folder: Path, file: Path | None, agree: Callable[[Damage], None]
) -> bool:
    """False if nothing is damaged."""
    store, draft = settings.dir / EMBEDDED_NAME, folder / EMBEDDED_NAME
    folder.mkdir(mode=0o700)
    with contextlib.closing(sqlite_file.connect(draft, create=True)) as db:
        db.execute("BEGIN")
        damage = _salvage(store, copy := folder / "damaged.sqlite", db)
        db.execute("COMMIT")
        async with closing(SqliteStore(draft)) as sound:
            mending = await plan(sound, damage, settings, file)
            stored, is_upgrading = await mending.get(identity.KEY), await mending.get(BEGUN) is not None
        is_sound = not (damage.records or damage.voids_promises or mending.changes)
        if is_sound and _passes(store) and _works(copy, like=db):
            return False
        agree(damage)
        db.execute("BEGIN")
        for key, record in mending.writes():
            _put(db, key, record)
        db.execute("COMMIT")
    if not (is_upgrading or (stored and identity.decode(stored).format > formats.FIRST)):
        sqlite_file.take_down_fence(draft)  # Its own release may have jobs to finish before the upgrade.
    backup.verify(draft)
    sync(draft)
    report = mending.report or ["Only the file's structure was damaged, and every record is sound."]
    write_private(folder / REPORT_NAME, "".join(f"{line}\n" for line in report))
    return True


def _salvage(store: Path, copy: Path, db: sqlite3.Connection) -> Damage:
    """A WAL is applied to a copy, since the damaged file must stay as it is."""
    confirmed, keep = sqlite_file.noted_count(store), partial(_put, db)
    with contextlib.ExitStack() as stack:
        target, source = stack.enter_context(copy.open("w+b")), stack.enter_context(store.open("rb"))
        path = Path(f"{store}-wal")
        wal = Wal(stack.enter_context(path.open("rb")) if path.exists() else io.BytesIO())
        target.writelines(Pages(source.fileno()).as_far_as_readable())
        applied: list[Frame] = []
        # Unless writes are missing, what follows a damaged frame is of a commit that a crash has torn.
        for frames in wal.unbroken, wal.committed, wal.written:
            if sum(not frame.is_sound for frame in frames) > 1 or (frames and not frames[-1].pages):
                break  # One costs no more than a damaged page of the file.
            wal.apply(frames[len(applied) :], target)
            applied, lost = frames, lost_writes(Pages(target.fileno()), confirmed)
            if lost == 0:
                break
        damage = salvage(Pages(target.fileno()), confirmed, keep)
        # Every commit writes the count. So if that is lost, the WAL gave none of those that it had.
        damage.has_unnamed |= lost is None and confirmed > 0 and sqlite_file.exists(path)
        if lost != 0 and (rest := wal.written[len(applied) :]):
            kept = (key for (key,) in db.execute(f"SELECT key FROM {formats.TABLE}"))
            passing = {key for key in itertools.chain(kept, damage.records) if kind_of(key).is_passing}
            gaps.go_past(wal, rest, target, confirmed, damage, passing, partial(_get, db), keep)
        return damage


def _get(db: sqlite3.Connection, key: str) -> Record | None:
    row = db.execute(f"SELECT value, revision FROM {formats.TABLE} WHERE key = ?", [key]).fetchone()
    return Record(*row) if row else None


def _put(db: sqlite3.Connection, key: str, record: Record | None) -> None:
    """None deletes."""
    if record:
        db.execute(f"INSERT OR REPLACE INTO {formats.TABLE} VALUES (?, ?, ?)", (key, *record))
        checksums.write(db, key, record)
    else:
        db.execute(f"DELETE FROM {formats.TABLE} WHERE key = ?", [key])


def _passes(store: Path) -> bool:
    try:
        backup.verify(store)
        return not backup.lost_writes(store)
    except BadInput:
        return False


def _works(copy: Path, like: sqlite3.Connection) -> bool:
    """Damage to a file's header or schema may show only in a write, or in an upgrade."""
    try:
        with contextlib.closing(sqlite_file.connect(copy, fences=True)) as db:
            has_schema = _schema(db) >= _schema(like)
            db.execute(
                f"DROP VIEW {formats.FIRST_TABLE}"
            )  # With a view, SQLite may not check the free pages.
            return has_schema and db.execute("PRAGMA integrity_check(1)").fetchall() == [("ok",)]
    except (sqlite3.DatabaseError, UnicodeDecodeError):
        return False


def _schema(db: sqlite3.Connection) -> set[str]:
    """SQLite quotes a table's name when it renames it."""
    rows = db.execute("SELECT type, name, tbl_name, sql FROM sqlite_master")
    return {re.sub(r'["\s]', "", "|".join(map(str, row))) for row in rows}


async def _put_in_place(settings: Settings, folder: Path) -> list[str]:
    report = (folder / REPORT_NAME).read_text().splitlines()
    write_private(settings.dir / REPORT_NAME, (folder / REPORT_NAME).read_bytes())
    kept = await replacing.set_aside(settings)
    (folder / EMBEDDED_NAME).rename(settings.dir / EMBEDDED_NAME)
    sync(settings.dir)
    shutil.rmtree(folder)
    return [*report, f"The damaged store is kept in {kept or settings.dir / 'replaced-*'}."]
