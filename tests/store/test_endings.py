"""What was ended stays ended after a restore or a forced start."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from shoal.cluster import admin_keys
from shoal.cluster.endings import effects
from shoal.cluster.endings.entries import Deleted, Entry
from shoal.cluster.endings.folder import Folder
from shoal.config.secrets import Secrets
from shoal.config.settings import load_settings
from shoal.front.accounts.attestations import Attestations
from shoal.front.jobs.records import Name
from shoal.front.jobs.storage import Storage
from shoal.ledger import attestations
from shoal.store import identity
from shoal.store.backup import back_up
from shoal.store.base import Record
from shoal.system.durable import write_private
from shoal.wire.credentials import id_of_secret
from tests.clusters import eventually
from tests.store.fakes import MemoryStore
from tests.store.logs import endings_in
from tests.store.test_backed_up_jobs import stored
from tests.store.test_backup import lone_coordinator, shoal_store
from tests.store.test_identity import Coordinator, every_call_is_checked, used_store  # noqa: F401
from tests.store.test_orders import TERMS, accounts, store_with_a_key, works_after_a_restore
from tests.store.test_restores import is_served, restored_copy

STOLEN = Secrets.unchanged("s" * 32)


async def test_a_deleted_file_stays_deleted(tmp_path):
    store, _ = await used_store(tmp_path)
    store.records |= stored("gone", b"", "0") | (kept := stored("kept", b"", "0"))
    restored = await restored_copy(store, tmp_path)
    await Storage(store, [b""], endings_in(store, tmp_path / "a")).delete_for_good(Name("gone", "of-gone", 1))
    await Coordinator(tmp_path, "a", restored).serve()
    assert {key for key in restored.records if key.startswith("jobs/")} == kept.keys()


async def test_a_moved_id_stays_with_its_key(tmp_path, monkeypatch):
    store, _ = await used_store(tmp_path)
    restored, device = await restored_copy(store, tmp_path), id_of_secret(secret := b"a" * 64)
    monkeypatch.setattr("shoal.front.accounts.attestations.read_body", AsyncMock(return_value=secret))
    routes = Attestations(
        store, Mock(of=AsyncMock(return_value=Mock(total=1))), b"", endings_in(store, tmp_path / "a")
    )
    await routes._move(Mock(match_info={"device": device, "key": "bb" * 32}))
    await Coordinator(tmp_path, "a", restored).serve()
    assert await attestations.bind(restored, device, "a thief's") == "bb" * 32


async def test_a_store_that_lost_a_confirmed_delete_is_refused(tmp_path):
    store, _ = await used_store(tmp_path)
    front = await Coordinator(tmp_path, "a", store, process="front").serve()
    await front.store.put_if_absent("jobs/head/file", b"")
    before = dict(store.records)
    await front.store.delete("jobs/head/file")
    assert not await is_served(Coordinator(tmp_path, "a", MemoryStore(before), process="front"))


async def test_new_terms_in_another_store_revive_no_ended_key(tmp_path):
    store, key = await store_with_a_key(tmp_path)
    restored = await restored_copy(store, tmp_path)
    await accounts(store).set_terms(None)
    await Coordinator(tmp_path, "a", store).copy()
    on_detour = await Coordinator(tmp_path, "a", detour := MemoryStore(), bootstrap=True).serve()
    await accounts(detour).set_terms(TERMS)
    await on_detour.copy()
    await identity.set_back(restored, "in its place", on_detour.witness.read())
    assert not await works_after_a_restore(key, tmp_path, restored)


@pytest.mark.parametrize("stale", [STOLEN, STOLEN.with_new_admin_key()], ids=["as it was", "new admin key"])
async def test_a_forced_store_learns_of_a_rotation_again_and_its_backup_refuses_the_old_secret(
    tmp_path, monkeypatch, stale
):
    monkeypatch.setattr(admin_keys, "LOOK_S", 0.05)
    config, (store, _) = lone_coordinator(tmp_path, "c"), await used_store(tmp_path)
    write_private(tmp_path / "secret", STOLEN.rotated().text())
    before, noting = (
        dict(store.records),
        asyncio.create_task(admin_keys.note_replaced_forever(store, load_settings(config))),
    )
    for forced_start in "first", "second":
        store.records = dict(before)
        await identity.set_back(store, forced_start, secret="")
        await eventually(lambda: store.records.keys() >= set(admin_keys.notes_against(STOLEN)))
    noting.cancel()
    assert await admin_keys.is_replaced(store, STOLEN.admin_key)
    await back_up(store, tmp_path / "b", "credit/", "credit/head")
    write_private(tmp_path / "secret", stale.text())
    done = await asyncio.to_thread(
        shoal_store, "restore", "--replace", tmp_path / "b", "--yes", "--config", config
    )
    assert done.exit_code and "has been replaced" in done.output


async def test_deletes_that_the_backup_already_has_cost_no_scan_each(tmp_path, monkeypatch):
    monkeypatch.setattr("os.fsync", lambda _: None)
    records = {}
    for index in range(1000):
        records[f"part/{index:04}//empty"] = Record(b"", 1)
        if index % 100 in (1, 2):
            records[f"part/{index:04}/text"] = Record(b"private", 1)
        if index % 2:
            Folder(tmp_path).append([Entry(Deleted(f"head/{index}", b"", f"part/{index:04}/"), 1, index)])
    store = MemoryStore(records)
    store.scan = AsyncMock(wraps=store.scan)
    await effects.repeat(tmp_path, store)
    assert [key for key, record in records.items() if record.value] == [
        f"part/{index:04}/text" for index in range(2, 1000, 100)
    ]
    assert store.scan.await_count < 50
