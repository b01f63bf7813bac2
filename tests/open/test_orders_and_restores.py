"""A restore gets later bans and ends of keys from the folders, which learn of them only afterwards."""

import contextlib

import msgspec
import pytest
from aiohttp import test_utils, web

from shoal.cluster import bans
from shoal.cluster.state import KEYS_ENDED_KEY
from shoal.front.accounts import Accounts
from shoal.front.admin import AdminRoutes
from shoal.front.errors import ApiError
from shoal.front.shares import ShareTerms
from shoal.store import guard, keys
from tests.store.fakes import MemoryStore
from tests.store.test_mark import Coordinator
from tests.store.test_restores import restored_copy

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/a-restore-undid-a-last-ban-or-ended-keys.md"
)
TERMS = ShareTerms(credit=1)


@pytest.fixture
async def store(tmp_path, monkeypatch):
    monkeypatch.setattr(guard, "TRUSTED_S", 0)
    await Coordinator(tmp_path, "a", store := MemoryStore(), bootstrap=True).serve()
    return store


def accounts(store):
    return Accounts(store, True, bytes(32), bans.Bans)


async def test_a_ban_from_just_before_a_kill_outlasts_a_restore(tmp_path, store):
    restored, app = await restored_copy(store, tmp_path), web.Application()
    app.add_routes(AdminRoutes(store, accounts(store), None, lambda: "admin").routes())
    async with test_utils.TestClient(test_utils.TestServer(app), raise_for_status=True) as client:
        await client.post(
            "/v1/bans", json={"subject": "192.0.2.1"}, headers={"Authorization": "Bearer admin"}
        )
    saved = tmp_path / "a" / "bans"  # No steward has visited the store since.
    await Coordinator(tmp_path, "a", restored).serve(saved.read_bytes() if saved.exists() else b"")
    record = await restored.get(bans.KEY)
    assert record and msgspec.json.decode(record.value)["networks"] == ["192.0.2.1/32"]


async def test_keys_that_were_ended_stay_so_if_an_older_front_set_the_next_terms(tmp_path, store):
    await accounts(store).set_terms(TERMS)
    key = await accounts(store).give_volunteer("d", await accounts(store).nonce("d"), 1, {})
    restored = await restored_copy(store, tmp_path)
    for terms in None, TERMS:
        await accounts(store).set_terms(terms)
        await store.delete(KEYS_ENDED_KEY)  # An older front does the same, but for this record.
        await Coordinator(tmp_path, "a", store).serve()
    await Coordinator(tmp_path, "a", restored).serve()
    await keys.reinstate(restored, await keys.suspended_accounts(restored))
    with contextlib.suppress(ApiError):
        assert not await accounts(restored).authenticate(key)
