import contextlib

import msgspec
import pytest

from shoal.cluster import bans, rebinding
from shoal.cluster.state import without_hosts
from shoal.front import shares
from shoal.ledger import deeds
from shoal.store import election, guard, keys
from shoal.store.backup import back_up, restore
from shoal.store.base import StoreAway, upsert
from tests.cluster.test_planner import NAMES, settled
from tests.store.fakes import MemoryStore
from tests.store.test_mark import ACCOUNT, Coordinator, used_store

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/what-a-restore-still-gets-wrong.md"
)


@pytest.fixture(autouse=True)
def every_call_is_checked(monkeypatch):
    monkeypatch.setattr(guard, "TRUSTED_S", 0)


async def is_served(coordinator):
    with contextlib.suppress(StoreAway):
        return bool(await coordinator.serve())
    return False


async def restored_copy(store, folder):
    await back_up(store, folder / "backup", "credit/", "credit/head")
    await restore(copy := MemoryStore(), folder / "backup", change=without_hosts)
    return copy


async def test_a_store_that_the_last_release_restored_after_a_downgrade_is_served(tmp_path):
    await used_store(tmp_path)
    restored = MemoryStore()  # With no mark, as that release leaves it.
    await restored.put_if_absent("account/ada", keys.suspended(ACCOUNT, ""))
    await election.outrank(restored, 1)
    assert await is_served(Coordinator(tmp_path, "a", restored))


async def test_a_drill_in_a_live_coordinators_own_folder_stops_no_other(tmp_path):
    live, _ = await used_store(tmp_path)
    other = await Coordinator(tmp_path, "b", live).serve()
    await Coordinator(tmp_path, "a", await restored_copy(live, tmp_path)).serve()
    await is_served(Coordinator(tmp_path, "a", live))
    assert await is_served(other)


async def test_a_coordinator_that_joined_after_a_restore_warns_others_of_the_store_from_before(tmp_path):
    old, first = await used_store(tmp_path)
    await Coordinator(tmp_path, "b", await restored_copy(old, tmp_path)).serve()
    await is_served(Coordinator(tmp_path, "b", old))
    assert not await is_served(first)


async def test_a_restore_does_not_give_a_rebound_id_back_to_its_thief(tmp_path):
    store, _ = await used_store(tmp_path)
    device, thief, owner = "device", "aa" * 32, "bb" * 32
    await deeds.bind(store, device, thief)
    restored = await restored_copy(store, tmp_path)
    await rebinding.rebind(store, device, owner)
    await Coordinator(tmp_path, "a", restored).serve((await store.get(bans.KEY)).value)
    assert await deeds.key_of(restored, device) != thief


async def test_a_restore_does_not_offer_volunteers_keys_that_were_ended_since(tmp_path):
    store, first = await used_store(tmp_path)
    await store.put_if_absent(shares.KEY, terms := msgspec.json.encode(shares.ShareTerms(credit=1)))
    restored = await restored_copy(store, tmp_path)
    await upsert(store, shares.KEY, lambda _: b"")  # As `shoal keys volunteers --off` does it.
    await first.serve()
    await Coordinator(tmp_path, "a", restored).serve()
    record = await restored.get(shares.KEY)
    assert record is None or record.value != terms


def test_a_store_from_before_the_last_publish_serves_the_version_that_all_coordinators_have():
    world = settled()
    world.ready, world.carried = {name: ["v2"] for name in NAMES}, {"v2"}
    world.elect()
    assert world.run(120).serving == "v2"
