"""A record that is read from SQLite is the one that was written, or an error."""

import contextlib
import functools
import shutil
import sqlite3

import pytest

from shoal.errors import BadInput
from shoal.store import checksums, sqlite_file
from shoal.store.backup import back_up, restore
from shoal.store.base import StoreAway
from shoal.store.sqlite import SqliteStore
from tests.repair.rig import spoil_index
from tests.store.fakes import MemoryStore

KEYS = "credit/total", "request/1", "request/2"


@contextlib.asynccontextmanager
async def opened(path):
    store = SqliteStore(path)
    try:
        yield store
    finally:
        await store.close()


async def fill(store):
    return {key: await store.put_if_absent(key, b"1000 of " + key.encode()) for key in KEYS}


async def test_no_flipped_bit_in_the_pages_of_records_changes_hides_or_adds_one(tmp_path, monkeypatch):
    monkeypatch.setattr("shoal.store.sqlite.first_edition", lambda: 0x123456789ABCD)
    path = tmp_path / "store.sqlite"
    async with opened(path) as store:
        written = await fill(store)
    whole, refused = path.read_bytes(), 0
    for place in [at for at in range(4096, len(whole)) if whole[at]]:
        for bit in 0x01, 0x40:
            path.write_bytes(whole[:place] + bytes([whole[place] ^ bit]) + whole[place + 1 :])
            async with opened(path) as store:
                try:
                    for key in KEYS:
                        with contextlib.suppress(StoreAway):
                            assert await store.get(key) == written[key], (place, bit)
                    assert dict(await store.scan("")) == written, (place, bit)
                except StoreAway:
                    refused += 1
    assert refused


async def test_damage_is_neither_backed_up_nor_restored(tmp_path):
    path = tmp_path / "store.sqlite"
    async with opened(path) as store:
        await fill(store)
    path.write_bytes(path.read_bytes().replace(b"1000 of credit", b"9000 of credit"))
    async with opened(path) as store:
        with pytest.raises(StoreAway, match="damaged"):
            await back_up(store, tmp_path / "backups" / "backup", "credit/", "credit/head")
    assert not list((tmp_path / "backups").iterdir())
    with pytest.raises(BadInput, match="not what was written"):
        await restore(MemoryStore(), path)


@pytest.mark.parametrize("wal", ["whole", "flipped", "lost"])
async def test_after_a_crash_the_wal_gives_every_write_or_the_store_is_away(tmp_path, wal):
    async with opened(tmp_path / "live" / "store.sqlite") as store:
        written = await fill(store)
        crashed = shutil.copytree(tmp_path / "live", tmp_path / "crashed")
    log = crashed / "store.sqlite-wal"
    if wal == "flipped":
        log.write_bytes(log.read_bytes().replace(b"1000 of request/2", b"9000 of request/2"))
    if wal == "lost":
        log.write_bytes(b"")
    async with opened(crashed / "store.sqlite") as store:
        with contextlib.nullcontext() if wal == "whole" else pytest.raises(StoreAway, match="back in time"):
            assert dict(await store.scan("")) == written


async def test_an_earlier_releases_writes_are_no_damage_and_get_their_checksums_at_the_upgrade(tmp_path):
    path = tmp_path / "store.sqlite"
    async with opened(path) as store:
        await fill(store)
    sqlite_file.take_down_fence(path)
    with contextlib.closing(sqlite3.connect(path)) as earlier, earlier:
        earlier.execute("INSERT INTO records VALUES ('new', ?, 1)", [b"5000 more"])
        earlier.execute("UPDATE records SET value = ?, revision = 2 WHERE key = 'credit/total'", [b"2000"])
        earlier.execute("DELETE FROM records WHERE key LIKE 'request/%'")
    sqlite_file.set_up_fence(path)
    async with opened(path) as store:
        assert await store.scan("") == [("credit/total", (b"2000", 2)), ("new", (b"5000 more", 1))]
    path.write_bytes(path.read_bytes().replace(b"5000 more", b"7000 more"))
    async with opened(path) as store:
        with pytest.raises(StoreAway, match="damaged"):
            await store.get("new")


def store_without_checksums(path, count):
    with contextlib.closing(sqlite3.connect(path)) as earlier, earlier:
        earlier.execute("CREATE TABLE records (key TEXT PRIMARY KEY, value BLOB, revision INTEGER)")
        earlier.executemany("INSERT INTO records VALUES (?, x'00', 1)", [[f"id/{n}"] for n in range(count)])


def test_upgrades_that_are_all_cut_short_still_get_every_checksum_filled_in(tmp_path, monkeypatch):
    class CutShort(sqlite3.Connection):
        def execute(self, sql, *values):
            done = super().execute(sql, *values)
            if sql.startswith("INSERT INTO checksums") and done.rowcount:
                raise KeyboardInterrupt
            return done

    monkeypatch.setattr(checksums, "FILLED_AT_ONCE", 2)
    store_without_checksums(path := tmp_path / "store.sqlite", 5)
    sqlite_file.connect(path, fences=True).close()
    for filled in 2, 4, 5, 5:
        with contextlib.suppress(KeyboardInterrupt), monkeypatch.context() as patch:
            patch.setattr(sqlite3, "connect", functools.partial(sqlite3.connect, factory=CutShort))
            sqlite_file.tidy(path)
        with contextlib.closing(sqlite3.connect(path)) as db:
            sqlite_file.read_any_format(db)
            checksums.verify_all(db)
            assert db.execute("SELECT count(*) FROM checksums").fetchall() == [(filled,)]


async def test_no_write_is_acknowledged_into_a_file_that_was_removed(tmp_path):
    async with opened(tmp_path / "store.sqlite") as store:
        await fill(store)
        (tmp_path / "store.sqlite").unlink()
        with pytest.raises(StoreAway):
            await store.put_if_absent("lost", b"")


@pytest.mark.parametrize("leads_to", [None, "request/1"])
async def test_a_delete_by_a_damaged_index_is_refused_and_takes_no_other_record(tmp_path, leads_to):
    async with opened(path := tmp_path / "store.sqlite") as store:
        written = await fill(store)
    spoil_index(path, "request/2", leads_to)
    async with opened(path) as store:
        with pytest.raises(StoreAway, match="'request/2' is not what was written"):
            await store.delete("request/2")
        assert await store.get("request/1") == written["request/1"]
