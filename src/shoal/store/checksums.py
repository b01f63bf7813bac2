"""SQLite notices no damage within a page, so a second table has each record's key and checksum.

That copy of the keys also shows a record that has vanished. Earlier releases write no checksums, and the
triggers keep their writes from looking like damage. An upgrade fills in those that are missing.
"""

import sqlite3
import zlib

import msgspec

from shoal.store.base import Record
from shoal.store.formats import TABLE

ADVICE = "stop the coordinators, and run `shoal store repair`"
FILLED_AT_ONCE = 10_000
SCHEMA = f"""
CREATE TABLE IF NOT EXISTS checksums (key TEXT PRIMARY KEY, checksum INTEGER) WITHOUT ROWID;
CREATE TRIGGER IF NOT EXISTS changed AFTER UPDATE ON {TABLE}
    BEGIN DELETE FROM checksums WHERE key = old.key; END;
CREATE TRIGGER IF NOT EXISTS deleted AFTER DELETE ON {TABLE}
    BEGIN DELETE FROM checksums WHERE key = old.key; END;
"""


class Damaged(sqlite3.DatabaseError):
    def __init__(self, key: str, remains: Record | None = None) -> None:
        super().__init__(f"the record {key!r} is not what was written")
        self.key = key
        self.edition = remains.edition if remains else None  # By this a swap can write it anew.


def write(db: sqlite3.Connection, key: str, record: Record) -> None:
    db.execute("INSERT OR REPLACE INTO checksums VALUES (?, ?)", (key, of(key, *record)))


def verify(db: sqlite3.Connection, rows: list[tuple[str, Record]], where: str, *bounds: str) -> None:
    """`rows` are all the records whose keys meet the condition, as read in the same transaction."""
    found = dict(rows)
    for key, checksum in db.execute(f"SELECT key, checksum FROM checksums WHERE {where}", bounds).fetchall():
        if key not in found or of(key, *found[key]) != checksum:
            raise Damaged(key, found.get(key))


def verify_all(db: sqlite3.Connection) -> None:
    pairs = "SELECT key, value, revision, checksum FROM checksums LEFT JOIN records USING (key)"
    for key, value, edition, checksum in db.execute(pairs):
        if of(key, value, edition) != checksum:
            raise Damaged(key)


def fill_in(db: sqlite3.Connection) -> None:
    """It can take minutes, so each page of keys is a commit, and an interrupted upgrade keeps its work."""
    [(is_short,)] = db.execute(f"SELECT (SELECT count(*) FROM {TABLE}) > (SELECT count(*) FROM checksums)")
    if not is_short:
        return
    db.create_function("checksum_of", 3, of)
    page = f"SELECT max(key) FROM (SELECT key FROM {TABLE} WHERE key > ? ORDER BY key LIMIT ?)"
    after = ""
    while last := db.execute(page, (after, FILLED_AT_ONCE)).fetchall()[0][0]:
        if not isinstance(last, str) or last <= after:
            raise Damaged(last)
        db.execute(
            f"INSERT INTO checksums SELECT key, checksum_of(key, value, revision) FROM {TABLE} AS records "
            "WHERE key > ? AND key <= ? AND NOT EXISTS (SELECT 1 FROM checksums WHERE key = records.key)",
            (after, last),
        )
        after = last


def of(key: str, value: bytes | memoryview, edition: int) -> int:
    return zlib.crc32(msgspec.msgpack.encode((key, value, edition)))
