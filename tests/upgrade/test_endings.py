"""What was ended outlasts an upgrade, and what a folder keeps after going back does no harm."""

import asyncio
import shutil

import msgspec
import pytest

from shoal.cluster import folders
from shoal.cluster.endings import pages
from shoal.cluster.endings.entries import FIRST_STAMP, Entry, KeyEnded, Listed
from shoal.cluster.endings.folder import Folder
from shoal.cluster.state import read_saved
from shoal.process.supervisor import own_folder
from shoal.steward.planner import FIRST_STATE
from shoal.steward.saved_state import SavedState
from shoal.store import keys
from shoal.store.base import update
from tests.store.test_backup import shoal_store
from tests.upgrade.test_first_admin_key import OldSite


def test_a_restore_straight_after_the_upgrade_revives_no_revoked_key(tmp_path):
    site = OldSite(tmp_path, "bd8e9b3f")
    assert site.upgrade("--fail-jobs").exit_code == 0
    [name] = site.run(keys.revoked_accounts)
    assert KeyEnded(name) in [each.act for each in pages.page_of(site.run(pages.read_head)).entries]
    with_key = msgspec.json.encode({"account": {"name": name}, "key_hash": "stolen"})
    site.run(lambda store: update(store, keys.PREFIX + name, lambda _: with_key))
    file = tmp_path / "from before it was revoked"
    for step in ("backup", file), ("restore", file, "--replace", "--yes"), ("reinstate", "--all"):
        assert shoal_store(*step, "--config", site.config).exit_code == 0
    assert site.run(keys.revoked_accounts) == [name]


def test_an_earlier_release_finds_no_state_of_this_one_and_its_own_counts_afterwards(tmp_path):
    earlier, later = (msgspec.structs.replace(FIRST_STATE, wanted=name) for name in ("old", "new"))
    for _ in range(2):
        (tmp_path / "state").write_bytes(msgspec.msgpack.encode(earlier))
        assert read_saved(tmp_path) == earlier
        asyncio.run(SavedState(tmp_path).save(later))
        assert read_saved(tmp_path) == later and not (tmp_path / "state").exists()


@pytest.mark.parametrize("had_a_log", [False, True])
def test_a_log_is_set_aside_once_a_release_without_one_has_served(tmp_path, had_a_log):
    folders.make_current(tmp_path)
    asyncio.run(SavedState(tmp_path).save(FIRST_STATE))
    Folder(tmp_path).append([lift := Entry(Listed("devices", "a" * 24, False), stamp=FIRST_STAMP)])
    if not had_a_log:
        shutil.rmtree(tmp_path / folders.LOCK)
    (tmp_path / "state").write_bytes(msgspec.msgpack.encode(FIRST_STATE))
    with own_folder(tmp_path):
        assert list(Folder(tmp_path).read()) == [lift] * had_a_log
        Folder(tmp_path).append([lift])
    with own_folder(tmp_path):
        assert lift in Folder(tmp_path).read()
