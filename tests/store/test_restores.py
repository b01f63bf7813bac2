"""What a restored store gets back from the coordinators' folders."""

import asyncio
import contextlib
import shutil
import time

import msgspec
import pytest

from shoal.cluster import bans, rebinding
from shoal.cluster.state import STATE_KEY, WANTED_KEY, State, without_hosts
from shoal.cluster.steward.planner import FIRST_STATE
from shoal.cluster.steward.service import Steward
from shoal.front import shares
from shoal.ledger import deeds
from shoal.store import election, guard, keys, mark
from shoal.store.backup import back_up, restore
from shoal.store.base import StoreAway, upsert
from shoal.store.sqlite import SqliteStore
from tests.store.fakes import MemoryStore
from tests.store.test_backup import lone_coordinator, put, shoal_store
from tests.store.test_mark import ACCOUNT, Coordinator, used_store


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


async def test_a_restore_does_not_give_a_rebound_id_back_to_its_thief(tmp_path):
    store, _ = await used_store(tmp_path)
    device, thief, owner = "device", "aa" * 32, "bb" * 32
    await deeds.bind(store, device, thief)
    restored = await restored_copy(store, tmp_path)
    await rebinding.rebind(store, device, owner)
    await Coordinator(tmp_path, "a", restored).serve((await store.get(bans.KEY)).value)
    assert await deeds.key_of(restored, device) == owner


async def test_a_restore_does_not_offer_volunteers_keys_that_were_ended_since(tmp_path):
    store, first = await used_store(tmp_path)
    await store.put_if_absent(shares.KEY, terms := msgspec.json.encode(shares.ShareTerms(credit=1)))
    restored = await restored_copy(store, tmp_path)
    await upsert(store, shares.KEY, lambda _: b"")  # As `shoal keys volunteers --off` does it.
    await first.serve()
    await Coordinator(tmp_path, "a", restored).serve()
    assert (await restored.get(shares.KEY)).value == b""
    await upsert(restored, shares.KEY, lambda _: terms)
    await Coordinator(tmp_path, "a", restored).serve()
    await Coordinator(tmp_path, "a", again := await restored_copy(restored, tmp_path / "again")).serve()
    assert (await again.get(shares.KEY)).value == terms


@pytest.mark.parametrize("leapt_s", [-3600, 86_400])
async def test_a_store_without_a_mark_that_was_restored_earlier_or_by_a_wrong_clock_is_refused(
    tmp_path, leapt_s
):
    await used_store(tmp_path)
    seat = election.Seat(int(time.time()) + leapt_s, "a", "")
    await (copy := MemoryStore()).put_if_absent(election.KEY, msgspec.json.encode(seat))
    assert not await is_served(Coordinator(tmp_path, "a", copy))


async def test_a_coordinator_that_joined_a_restored_cluster_warns_others_of_the_store_from_before(tmp_path):
    old, _ = await used_store(tmp_path)
    absent = await Coordinator(tmp_path, "b", old).serve()
    restored = await restored_copy(old, tmp_path)
    for name in "ac":
        await Coordinator(tmp_path, name, restored).serve()
    assert not await is_served(Coordinator(tmp_path, "c", old))
    assert not await is_served(absent)


def state_with(version, serial):
    cluster_map = msgspec.structs.replace(FIRST_STATE.map, serial=serial, versions=[version], serving=version)
    return msgspec.msgpack.encode(State(cluster_map, [], {}, version))


@pytest.mark.parametrize(
    ("folders_store", "folders_serial", "version"), [("live", 6, "v2"), ("live", 4, "v1"), ("trial", 6, "v1")]
)
def test_a_restore_keeps_a_later_publish_that_the_folder_has_seen_in_that_store(
    tmp_path, folders_store, folders_serial, version
):
    records = {mark.KEY: mark.encode(mark.Mark("live")), STATE_KEY: state_with("v1", 5), WANTED_KEY: b"v1"}
    for key, value in records.items():
        asyncio.run(put(SqliteStore(tmp_path / "backup"), key, value))
    (folder := tmp_path / "c").mkdir()
    asyncio.run(mark.Witness(folder).save(mark.Mark(folders_store)))
    (folder / "state").write_bytes(state_with("v2", folders_serial))
    shoal_store("restore", tmp_path / "backup", "--yes", "--config", lone_coordinator(tmp_path, "c"))
    wanted, state = (
        asyncio.run(put(SqliteStore(folder / "store.sqlite"), key)) for key in (WANTED_KEY, STATE_KEY)
    )
    assert wanted.decode() == msgspec.msgpack.decode(state, type=State).map.serving == version


@pytest.mark.parametrize("crashed", [False, True])
async def test_a_copy_of_a_stores_file_is_restored_without_a_write_to_its_folder(tmp_path, crashed):
    live = SqliteStore(tmp_path / "store.sqlite")
    await live.put_if_absent("request/1", b"first answer")
    if not crashed:
        await live.close()
    (shelf := tmp_path / "shelf").mkdir()
    for name in ("store.sqlite", "store.sqlite-wal")[: 1 + crashed]:
        shutil.copy(tmp_path / name, shelf)
    if crashed:
        await live.close()
    before = {path: path.read_bytes() for path in shelf.iterdir()}
    await restore(restored := MemoryStore(), shelf / "store.sqlite")
    assert restored.records["request/1"].value == b"first answer"
    assert {path: path.read_bytes() for path in shelf.iterdir()} == before


@pytest.mark.parametrize("epoch", [1, 2 * 10**9])
async def test_a_peer_that_missed_a_restore_or_a_bootstrap_brings_no_earlier_map_back(tmp_path, epoch):
    def state(version, epoch, serial):
        state = msgspec.msgpack.decode(state_with(version, serial), type=State)
        return msgspec.structs.replace(state, map=msgspec.structs.replace(state.map, epoch=epoch))

    steward = Steward.__new__(Steward)
    steward._saved, steward._state, steward._store_answers = tmp_path / "state", None, False
    steward._testimony = (await used_store(tmp_path))[1]._testimony
    steward._adopt_stored(state("serving", epoch, 11))
    steward._hear_rumour(state("retired", 5, 21))
    assert steward._state.wanted == "serving"
    steward._hear_rumour(msgspec.structs.replace(state("next", epoch, 12), begun=steward._state.begun))
    assert steward._state.wanted == "next"
