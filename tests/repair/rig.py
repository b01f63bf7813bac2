"""A stopped lone coordinator, whose store can be backed up, damaged and repaired."""

import asyncio
import contextlib
import sqlite3
import uuid

from shoal.cluster.stores import open_store
from shoal.config.settings import load_settings
from shoal.repair.pages import PAGE_BYTES
from shoal.store import identity, sqlite_file
from shoal.store.base import closing
from shoal.store.formats import TABLE
from shoal.system.durable import write_private
from tests.store.test_backup import lone_coordinator, shoal_store
from tests.store.test_replacing import own_database


class Site:
    def __init__(self, folder, server=None):
        self.folder, self.config, self.records = folder, lone_coordinator(folder, "c"), None
        self.file, self.backup = folder / "c" / "store.sqlite", folder / "backup"
        write_private(folder / "secret", "ab" * 32)
        if server:
            own_database(folder, server, name := uuid.uuid4().hex)
            self.records = server[name][TABLE]
            self.file.parent.mkdir()
        else:
            sqlite_file.connect(self.file, create=True).close()
        self.settings = load_settings(self.config)
        self.put({identity.KEY: identity.encode(own := identity.StoreIdentity("live", beats={"c": 5}))})
        asyncio.run(identity.Witness(self.file.parent).save(identity.seen_after(None, own)))

    def use(self, work):
        async def run():
            async with closing(open_store(self.settings)) as store:
                return await work(store)

        return asyncio.run(run())

    def put(self, values):
        async def put_all(store):
            for key, value in values.items():
                if (record := await store.put_if_absent(key, value)).value != value:
                    await store.cas(key, record.edition, value)

        self.use(put_all)

    def values(self):
        return {key: record.value for key, record in self.use(lambda store: store.scan("", limit=10**5))}

    def back_up(self):
        done = shoal_store("backup", self.backup, "--config", self.config)
        assert done.exit_code == 0, done.output

    def damage(self, *keys):
        for key in keys:
            if self.records is not None:
                self.records.update_one({"_id": key}, {"$set": {"value": b"\xc1damaged"}})
            else:
                spoil(self.file, key)

    def try_repair(self, *options, **more):
        backup = ["--backup", self.backup] if self.backup.exists() else []
        return shoal_store("repair", "--config", self.config, *backup, *options, **more)

    def repair(self, *options):
        done = self.try_repair(*options, catch_exceptions=False)
        assert done.exit_code == 0, done.output
        assert "has no damage" in self.try_repair().output
        return done.output


def spoil(file, key):
    """As if on the disk: its checksum stays."""
    with contextlib.closing(sqlite3.connect(file)) as db, db:
        [checksum] = db.execute("SELECT * FROM checksums WHERE key = ?", [key])
        db.execute(f"UPDATE {sqlite_file.table_of(db)} SET value = ? WHERE key = ?", [b"\xc1damaged", key])
        db.execute("INSERT INTO checksums VALUES (?, ?)", checksum)


def spoil_index(file, key, leads_to=None):
    """Its entry in the rows' index gets another last letter, or the row of another key."""
    with contextlib.closing(sqlite3.connect(file)) as db:
        [(root,)] = db.execute(f"SELECT rootpage FROM sqlite_master WHERE name LIKE '%autoindex_{TABLE}%'")
        rowids = dict(db.execute(f"SELECT key, rowid FROM {TABLE}"))
    data = bytearray(file.read_bytes())
    end = data.index(key.encode(), (root - 1) * PAGE_BYTES, root * PAGE_BYTES) + len(key)
    if leads_to:
        data[end] = rowids[leads_to]
    else:
        data[end - 1] ^= 0x40
    file.write_bytes(data)
