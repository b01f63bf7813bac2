"""Under `store_uri`, the name `records` is free for a moment, or for longer after a kill."""

import asyncio

import pymongo
import pytest
from pymongo.asynchronous.collection import AsyncCollection
from pymongo.errors import PyMongoError

from shoal.store import mongo_fence
from shoal.store.base import StoreAway
from shoal.upgrade import procedure
from tests.store.test_replacing import server  # noqa: F401
from tests.upgrade.test_fence import Site

pytestmark = pytest.mark.cluster


@pytest.fixture
def site(tmp_path, server, monkeypatch):  # noqa: F811
    monkeypatch.setattr(procedure, "QUIET_S", 0)
    return Site(tmp_path, server[tmp_path.name])


def test_no_old_release_finds_the_store_empty_after_a_kill_there(site):
    """With `--bootstrap` it would found another, and its folder would then stop the real one."""
    site.old.scan()
    site.upgrade_until("records renamed")
    with pytest.raises(PyMongoError):
        site.old.scan()
    assert site.upgrade().exit_code == 0
    site.assert_is_upgraded()


def test_nor_where_the_fence_is_half_taken_down(site, monkeypatch):
    async def rename(collection, name):
        if name == "records":
            raise StoreAway("it is away")
        return await real(collection, name)

    real = AsyncCollection.rename
    with monkeypatch.context() as patch:
        patch.setattr(AsyncCollection, "rename", rename)
        assert site.upgrade("--backup", site.config / "backup").exit_code
    assert "records" not in site.database.list_collection_names()
    with pytest.raises(PyMongoError):
        site.old.scan()
    assert "the old release can use it" in site.upgrade("--backup", site.config / "backup").output
    site.assert_is_the_old_releases()


def test_a_refusal_after_an_earlier_kill_lets_the_old_release_scan_again(site):
    site.run(
        lambda store: mongo_fence._stop_old_scans(store.collection.database), procedure.open_own_or_shared
    )
    site.settings.secret_file.write_text("x" * 32)
    assert "the old release can use it" in site.upgrade().output
    site.assert_is_the_old_releases()


@pytest.mark.parametrize("way_out", ["stopping it", "an appName"])
async def test_a_paused_coordinator_without_keys_makes_the_upgrade_refuse(site, way_out):
    site.config.write_text(f"api_keys = false\n{site.config.read_text()}")
    async with pymongo.AsyncMongoClient(site.settings.store_uri) as paused:
        await paused.get_default_database()["records"].find_one()
        done = await asyncio.to_thread(site.upgrade)
        assert done.exit_code and "still connected to MongoDB from 127.0.0.1" in done.output
        site.assert_is_the_old_releases()
        if way_out == "stopping it":
            await paused.close()
        else:
            site.config.write_text(site.config.read_text().replace("replicaSet=r", "replicaSet=r&appName=a"))
        assert (await asyncio.to_thread(site.upgrade)).exit_code == 0
