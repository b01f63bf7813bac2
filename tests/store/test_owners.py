import os

import pytest

from shoal.store import sqlite_file
from shoal.store.sqlite import SqliteStore

NOBODY = 65534


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make another user's files")
async def test_what_root_makes_beside_a_users_store_is_that_users(tmp_path):
    path = tmp_path / "store.sqlite"
    sqlite_file.connect(path, create=True).close()
    for each in set(tmp_path.iterdir()) - {path}:
        each.unlink()
    os.chown(path, NOBODY, NOBODY)
    store = SqliteStore(path)
    await store.put_if_absent("key", b"value")
    await store.close()
    owners = {each.name: each.stat().st_uid for each in tmp_path.iterdir()}
    assert set(owners.values()) == {NOBODY} and "store.sqlite-count" in owners
