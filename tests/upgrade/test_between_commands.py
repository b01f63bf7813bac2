"""Under `store_uri`, the name `records` is free for a moment, or for longer after a kill."""

import asyncio
from unittest.mock import AsyncMock

import pymongo
import pytest
from pymongo.errors import PyMongoError

from shoal.front.jobs import unfinishable
from shoal.store import mongo_fence
from shoal.store.base import StoreAway
from shoal.upgrade import procedure
from shoal.upgrade.fences import MongoFence
from tests.store.test_replacing import server  # noqa: F401
from tests.upgrade.old_calls import opens_folder
from tests.upgrade.test_fence import Site, as_old_releases_read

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


@pytest.mark.parametrize("step", ["old scans stopped", "records renamed", "store fenced"])
def test_a_refusal_after_an_earlier_kill_leaves_the_fence_and_the_next_run_ends_it(site, monkeypatch, step):
    if step == "old scans stopped":
        with monkeypatch.context() as patch:
            patch.setattr(mongo_fence, "_rename", AsyncMock(side_effect=StoreAway("it is away")))
            assert site.upgrade().exit_code
    else:
        site.upgrade_until(step)
    done = site.upgrade("--backup", site.config / "backup")
    assert done.exit_code and procedure.TOO_LATE in done.output
    assert not opens_folder(site.data)
    with pytest.raises(PyMongoError):
        site.old.scan()
    assert site.upgrade().exit_code == 0
    site.assert_is_upgraded()


def test_a_refusal_after_a_kill_before_the_fence_leaves_all_to_the_old_release(site):
    site.upgrade_until("folder fenced")
    site.settings.secret_file.write_text("x" * 32)
    assert "the old release can use it" in site.upgrade("--fail-jobs").output
    site.assert_is_the_old_releases()
    assert set(site.database.list_collection_names()) == {"records", "barriers", mongo_fence.BARRIERS}


def test_a_job_that_begins_after_the_last_look_is_named_and_is_in_a_backup_to_go_back_with(site, monkeypatch):
    async def find(store, secrets):
        return [unfinishable.Unfinishable("resp_1", "ada", "it has begun")] if await store.get("job") else []

    def wake(_):
        site.old.insert("job", b"")
        site.records["job"] = b""
        return []

    monkeypatch.setattr(unfinishable, "find", find)
    monkeypatch.setattr(MongoFence, "_refuse_sleepers", AsyncMock(side_effect=wake))
    done, file = site.upgrade(), site.data / procedure.BACKUP_NAME
    assert done.exit_code and "resp_1" in done.output and f"go back to it with {file}" in done.output
    assert as_old_releases_read(file) == site.records
    assert site.upgrade("--fail-jobs").exit_code == 0
    site.assert_is_upgraded()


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
