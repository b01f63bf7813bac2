"""Bans, rebinds and ends of volunteers' keys reach the folders, from which a restore gets them."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest
from aiohttp import ClientResponseError, test_utils, web

from shoal.cluster import bans, orders, rebinding
from shoal.cluster.state import MEMBERS_PREFIX, overwrite
from shoal.front.accounts.admin import AdminRoutes
from shoal.front.accounts.keys import Accounts
from shoal.front.accounts.shares import ShareTerms
from shoal.front.errors import ApiError
from shoal.ledger import attestations
from shoal.steward.service import Steward
from shoal.store import guard, keys
from shoal.store.base import StoreAway
from tests.store.fakes import MemoryStore
from tests.store.test_mark import Coordinator
from tests.store.test_restores import restored_copy

TERMS = ShareTerms(credit=1)
OWNER = "bb" * 32


@pytest.fixture(autouse=True)
def every_call_is_checked(monkeypatch):
    monkeypatch.setattr(guard, "TRUSTED_S", 0)


def accounts(store):
    return Accounts(store, True, bytes(32), bans.Bans)


async def store_with_a_key(folder):
    await Coordinator(folder, "a", store := MemoryStore(), bootstrap=True).serve()
    await accounts(store).set_terms(TERMS)
    return store, await accounts(store).give_volunteer("d", await accounts(store).nonce("d"), 1, {})


async def call_front(folder, store, method, path, body=None):
    app = web.Application()
    app.add_routes(AdminRoutes(store, accounts(store), None, lambda: "admin", folder).routes())
    async with test_utils.TestClient(test_utils.TestServer(app), raise_for_status=True) as client:
        await client.request(method, path, json=body, headers={"Authorization": "Bearer admin"})


async def ban(folder, store):
    await call_front(folder, store, "POST", "/v1/bans", {"subject": "192.0.2.1"})


async def is_banned(store):
    record = await store.get(bans.KEY)
    return bool(record) and bans.read_bans(record.value).networks == {"192.0.2.1/32"}


async def is_rebound(store):
    return await attestations.key_of(store, "device") == OWNER


async def has_no_terms(store):
    return await accounts(store).terms() is None


async def restore_with(folder, name, restored):
    saved = folder / name / "bans"
    await Coordinator(folder, name, restored).serve(saved.read_bytes() if saved.exists() else b"")


async def works_after_a_restore(key, folder, restored):
    await restore_with(folder, "a", restored)
    await keys.reinstate(restored, await keys.suspended_accounts(restored))
    with contextlib.suppress(ApiError):
        return bool(await accounts(restored).authenticate(key))
    return False


async def steward_of(folder, name, store, pause_s):
    async def beat(state):
        await overwrite(store, MEMBERS_PREFIX + name, b"")
        await asyncio.sleep(pause_s)

    coordinator, steward = await Coordinator(folder, name, store).serve(), Steward.__new__(Steward)
    steward._store, steward._mark_sync = coordinator.store, coordinator._mark_sync
    steward._heartbeat, steward._hub = Mock(beat=beat), Mock()
    steward._state, steward._store_answers, steward._bans_are_saved = None, True, True
    steward._saved_bans, steward._bans = folder / name / "bans", b""
    await beat(None)
    return steward


each_order = pytest.mark.parametrize(
    ("order", "holds"),
    [
        (ban, is_banned),
        (lambda *where: rebinding.rebind(*where, "device", OWNER), is_rebound),
        (lambda *where: call_front(*where, "DELETE", "/v1/volunteer-terms"), has_no_terms),
    ],
)


@pytest.mark.parametrize("kept", ["a", "b"])
@each_order
async def test_an_order_from_just_before_a_kill_outlasts_a_restore(tmp_path, monkeypatch, order, holds, kept):
    monkeypatch.setattr(orders, "PATIENCE_S", 3600)
    store, _ = await store_with_a_key(tmp_path)
    await attestations.bind(store, "device", "aa" * 32)
    stewards = [await steward_of(tmp_path, "a", store, 0.05), await steward_of(tmp_path, "b", store, 0.3)]
    restored = await restored_copy(store, tmp_path)
    visits = [asyncio.create_task(each._visit_store()) for each in stewards]
    await order(tmp_path / "a", store)
    for steward, visit in zip(stewards, visits, strict=True):
        steward._follow_store = Mock(side_effect=StoreAway)  # A kill leaves no time for a last visit.
        visit.cancel()
    await asyncio.wait(visits)
    await restore_with(tmp_path, kept, restored)
    assert await holds(restored)


@pytest.mark.parametrize("store_goes_away", [False, True])
async def test_an_order_succeeds_although_no_steward_saves_it(tmp_path, monkeypatch, store_goes_away):
    monkeypatch.setattr(orders, "PATIENCE_S", 0.2)
    await (store := MemoryStore()).put_if_absent(MEMBERS_PREFIX + "dead", b"")
    if store_goes_away:
        monkeypatch.setattr(store, "scan", Mock(side_effect=StoreAway))
    await ban(tmp_path, store)
    assert await is_banned(store)


async def test_a_steward_that_sees_new_terms_late_ends_no_keys_of_theirs(tmp_path):
    store, _ = await store_with_a_key(tmp_path)
    await accounts(store).set_terms(None)
    for name in "ab":
        await (await Coordinator(tmp_path, name, store).serve()).serve()
    await accounts(store).set_terms(TERMS)
    await Coordinator(tmp_path, "b", store).serve()
    key = await accounts(store).give_volunteer("d", await accounts(store).nonce("d"), 1, {})
    restored = await restored_copy(store, tmp_path)
    await Coordinator(tmp_path, "a", store).serve()
    assert await works_after_a_restore(key, tmp_path, restored)


@each_order
async def test_an_order_outlasts_a_restore_although_every_steward_was_down(tmp_path, order, holds):
    store, _ = await store_with_a_key(tmp_path)
    await attestations.bind(store, "device", "aa" * 32)
    restored = await restored_copy(store, tmp_path)
    await order(tmp_path / "a", store)
    await restore_with(tmp_path, "a", restored)
    assert await holds(restored)


@each_order
async def test_an_order_that_its_folder_cannot_save_holds_but_is_not_confirmed(tmp_path, order, holds):
    store, _ = await store_with_a_key(tmp_path)
    await attestations.bind(store, "device", "aa" * 32)
    (no_folder := tmp_path / "file").touch()
    with pytest.raises((StoreAway, ClientResponseError)):
        await order(no_folder, store)
    assert await holds(store)


async def test_a_ban_that_another_coordinator_lifted_does_not_return_from_its_note(tmp_path):
    store, _ = await store_with_a_key(tmp_path)
    restored = await restored_copy(store, tmp_path)
    await ban(tmp_path / "a", store)
    await call_front(tmp_path / "b", store, "DELETE", "/v1/bans", {"subject": "192.0.2.1"})
    await (await steward_of(tmp_path, "a", store, 0))._follow_store()
    await restore_with(tmp_path, "a", restored)
    assert not await is_banned(restored)
