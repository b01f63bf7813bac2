"""What a restored store gets back from the coordinators' folders."""

import asyncio
import contextlib
import shutil
import time
from types import SimpleNamespace
from unittest.mock import patch

import msgspec
import pytest

from shoal.cluster import bans, rebinding
from shoal.cluster.endings.entries import Listed
from shoal.cluster.library import Library
from shoal.cluster.publication import WANTED_KEY
from shoal.cluster.state import STATE_KEY, State, read_saved, without_hosts
from shoal.front.accounts import shares
from shoal.front.accounts.keys import Accounts
from shoal.front.errors import ApiError
from shoal.ledger import attestations
from shoal.origin.library_writer import LibraryWriter
from shoal.origin.replicator import Replicator
from shoal.steward.planner import FIRST_STATE
from shoal.steward.saved_state import SavedState
from shoal.steward.service import Steward, saved_bans
from shoal.store import election, guard, identity, keys
from shoal.store.backup import back_up, restore, verify
from shoal.store.base import StoreAway, upsert
from shoal.store.sqlite import SqliteStore
from tests.store.fakes import Hold, MemoryStore
from tests.store.logs import endings_in
from tests.store.test_backup import lone_coordinator, put, shoal_store
from tests.store.test_identity import Coordinator, used_store


@pytest.fixture(autouse=True)
def every_call_is_checked(monkeypatch):
    monkeypatch.setattr(guard, "TRUSTED_S", 0)


def accounts(store, folder=None):
    return Accounts(store, True, bytes(32), bans.Bans, endings_in(store, folder))


async def is_served(coordinator):
    with contextlib.suppress(StoreAway):
        return bool(await coordinator.serve())
    return False


async def serve_as_before(coordinator):
    """Release 0.3.0 let a live folder follow a trial, and such folders are still about."""
    with patch.object(identity.StoreIdentity, "is_trial_to", return_value=False):
        await coordinator.serve()


async def restored_copy(store, folder, trial=False):
    await back_up(store, folder / "backup", "credit/", "credit/head")
    await restore(copy := MemoryStore(), folder / "backup", change=without_hosts, trial=trial)
    return copy


async def test_a_restore_does_not_give_a_rebound_id_back_to_its_thief(tmp_path):
    store, _ = await used_store(tmp_path)
    device, thief, owner = "device", "aa" * 32, "bb" * 32
    await attestations.bind(store, device, thief)
    restored = await restored_copy(store, tmp_path)
    await rebinding.rebind(endings_in(store, tmp_path / "a"), store, device, owner)
    await Coordinator(tmp_path, "a", restored).serve()
    assert await attestations.key_of(restored, device) == owner


@pytest.mark.parametrize("folder_is_later", [True, False])
async def test_of_two_rebinds_of_an_id_the_later_one_holds_after_a_restore(tmp_path, folder_is_later):
    store, _ = await used_store(tmp_path)
    device, thief, owner = "device", "aa" * 32, "bb" * 32
    await attestations.bind(store, device, owner)
    copies, lists = [], []
    for key in thief, owner:
        await rebinding.rebind(endings_in(store), store, device, key)
        await Coordinator(tmp_path, key[0], store).copy()
        copies.append(await restored_copy(store, tmp_path / key))
        lists.append((await store.get(bans.KEY)).value)
    restored = copies[not folder_is_later]
    await Coordinator(tmp_path, (thief, owner)[folder_is_later][0], restored).serve()
    assert await attestations.key_of(restored, device) == owner
    assert bans.read_bans(restored.records[bans.KEY].value) == bans.read_bans(lists[1])


async def test_a_restore_does_not_offer_volunteers_keys_that_were_ended_since(tmp_path):
    store, first = await used_store(tmp_path)
    await store.put_if_absent(shares.KEY, terms := msgspec.json.encode(shares.ShareTerms(credit=1)))
    restored = await restored_copy(store, tmp_path)
    await accounts(store).set_terms(None)
    await first.copy()
    await Coordinator(tmp_path, "a", restored).serve()
    assert (await restored.get(shares.KEY)).value == b""
    await upsert(restored, shares.KEY, lambda _: terms)
    await Coordinator(tmp_path, "a", restored).serve()
    await Coordinator(tmp_path, "a", again := await restored_copy(restored, tmp_path / "again")).serve()
    assert (await again.get(shares.KEY)).value == terms


@pytest.mark.parametrize("folder_saw_them_ended", [False, True])
@pytest.mark.parametrize("backup_is_later", [False, True])
async def test_a_restore_does_not_revive_volunteers_keys_that_were_ended_before_new_terms(
    tmp_path, backup_is_later, folder_saw_them_ended
):
    async def key_in(store):
        await accounts(store).set_terms(shares.ShareTerms(credit=1))
        return await accounts(store).give_volunteer("d", await accounts(store).nonce("d"), 1, {})

    async def works_after_a_restore(key, store):
        await Coordinator(tmp_path, "a", store).serve()
        await keys.reinstate(store, await keys.suspended_accounts(store))
        await accounts(store).set_terms(shares.ShareTerms(credit=1))
        with contextlib.suppress(ApiError):
            return bool(await accounts(store).authenticate(key))
        return False

    first = await Coordinator(tmp_path, "a", store := MemoryStore(), bootstrap=True).serve()
    key, restored = await key_in(store), await restored_copy(store, tmp_path)
    await accounts(store).set_terms(None)
    if folder_saw_them_ended:
        await first.copy()
    later_key = await key_in(store)
    if backup_is_later:
        key, restored = later_key, await restored_copy(store, tmp_path / "later")
    await first.copy()
    assert await works_after_a_restore(key, restored) == backup_is_later
    await Coordinator(tmp_path, "a", restored).serve()
    assert await works_after_a_restore(await key_in(restored), await restored_copy(restored, tmp_path / "2"))


async def test_a_steward_saves_a_ban_from_just_before_its_stop(tmp_path, monkeypatch):
    async def rest(_):
        visited.set()
        await asyncio.Event().wait()

    monkeypatch.setattr("shoal.steward.copier.cadence.rest", rest)
    monkeypatch.setattr("shoal.steward.copier.LOOK_S", 3600)
    (store, first), visited = await used_store(tmp_path), asyncio.Event()
    visits = asyncio.create_task(first.copier.run())
    await visited.wait()
    await endings_in(store).enforce(Listed("blanked", "rude", True))
    visits.cancel()
    await asyncio.wait([visits])
    assert bans.read_bans(saved_bans(tmp_path / "a")).blanked == {"rude"}


async def test_ended_terms_outlast_a_store_that_had_none(tmp_path):
    store, first = await used_store(tmp_path)
    await store.put_if_absent(shares.KEY, msgspec.json.encode(shares.ShareTerms(credit=1)))
    await back_up(store, tmp_path / "backup", "credit/", "credit/head")
    await accounts(store).set_terms(None)
    await first.copy()
    await Coordinator(tmp_path, "a", MemoryStore(), bootstrap=True).serve()
    await restore(restored := MemoryStore(), tmp_path / "backup", first.witness.read())
    await Coordinator(tmp_path, "a", restored).serve()
    assert (await restored.get(shares.KEY)).value == b""


@pytest.mark.parametrize("leapt_s", [-3600, 0, 86_400])
async def test_a_store_without_an_identity_is_refused_by_a_folder_that_has_seen_one(tmp_path, leapt_s):
    await used_store(tmp_path)
    leadership = election.Leadership(int(time.time()) + leapt_s, "a", "")
    await (copy := MemoryStore()).put_if_absent(election.KEY, msgspec.json.encode(leadership))
    assert not await is_served(Coordinator(tmp_path, "a", copy))


async def test_a_coordinator_that_joined_a_restored_cluster_warns_others_of_the_store_from_before(tmp_path):
    old, _ = await used_store(tmp_path)
    absent = await Coordinator(tmp_path, "b", old).serve()
    restored = await restored_copy(old, tmp_path)
    for name in "ac":
        await Coordinator(tmp_path, name, restored).serve()
    assert not await is_served(Coordinator(tmp_path, "c", old))
    assert not await is_served(absent)


async def test_a_coordinator_that_joined_after_a_restore_warns_others_of_the_store_from_before(tmp_path):
    old, first = await used_store(tmp_path)
    await Coordinator(tmp_path, "b", await restored_copy(old, tmp_path)).serve()
    assert not await is_served(Coordinator(tmp_path, "b", old))
    assert not await is_served(first)


async def test_a_second_drill_in_a_live_coordinators_folder_stops_nobody_else(tmp_path):
    live, first = await used_store(tmp_path)
    other = Coordinator(tmp_path, "b", live)
    await back_up(live, tmp_path / "backup", "credit/", "credit/head")
    for each in other, first:
        await each.serve()
    for _ in range(2):
        await restore(
            copy := MemoryStore(), tmp_path / "backup", identity.Witness(tmp_path / "a").read(), trial=True
        )
        for _ in range(5):
            await serve_as_before(Coordinator(tmp_path, "a", copy, host="spare"))
            await other.serve()
    assert not await is_served(Coordinator(tmp_path, "a", live))
    assert await is_served(other)


async def test_two_drills_at_different_places_stop_no_other_coordinator(tmp_path):
    live, _ = await used_store(tmp_path)
    other = await Coordinator(tmp_path, "b", live).serve()
    await back_up(live, tmp_path / "backup", "credit/", "credit/head")
    for host in "spare", "another":
        await restore(
            copy := MemoryStore(), tmp_path / "backup", identity.Witness(tmp_path / "a").read(), trial=True
        )
        for _ in range(5):
            await serve_as_before(Coordinator(tmp_path, "a", copy, host=host))
            await other.serve()
    await is_served(Coordinator(tmp_path, "a", live))
    assert await is_served(other)


async def test_a_second_real_restore_does_not_make_the_first_pass_for_a_drill(tmp_path):
    old, _ = await used_store(tmp_path)
    absent = Coordinator(tmp_path, "b", old)
    await back_up(old, tmp_path / "backup", "credit/", "credit/head")
    for _ in range(5):
        await absent.serve()
    for beats in 40, 2:
        await restore(copy := MemoryStore(), tmp_path / "backup", identity.Witness(tmp_path / "a").read())
        for _ in range(beats):
            await Coordinator(tmp_path, "a", copy, host="new").serve()
    assert not await is_served(Coordinator(tmp_path, "a", old))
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
    assert served_after_a_restore(tmp_path, identity.StoreIdentity(folders_store), folders_serial) == version


RESTORED_BEFORE = identity.StoreIdentity("restored", begun=1, past=frozenset({"live"}))


@pytest.mark.parametrize(
    ("seen", "folders_serial", "on_disk", "version"),
    [
        (RESTORED_BEFORE, 4, ["v2"], "v2"),
        (RESTORED_BEFORE, 6, ["v1", "v2"], "v2"),
        (RESTORED_BEFORE, 4, ["v1", "v2"], "v1"),
        (RESTORED_BEFORE, 6, [], "v1"),
        (msgspec.structs.replace(RESTORED_BEFORE, founded=True), 6, ["v2"], "v1"),
        (identity.StoreIdentity("trial", begun=1), 6, ["v2"], "v1"),
        (None, 6, ["v2"], "v2"),
    ],
)
def test_a_restore_keeps_the_model_of_a_store_that_succeeded_the_backups(
    tmp_path, monkeypatch, seen, folders_serial, on_disk, version
):
    monkeypatch.setattr(Library, "manifest", lambda self, version: version in on_disk or None)
    assert served_after_a_restore(tmp_path, seen, folders_serial) == version


def served_after_a_restore(tmp_path, seen, folders_serial):
    """The backup has v1 and the folder v2. With nothing `seen`, both are from before identities."""
    records = {STATE_KEY: state_with("v1", 5), WANTED_KEY: b"v1"}
    (folder := tmp_path / "c").mkdir()
    if seen:
        records[identity.KEY] = identity.encode(identity.StoreIdentity("live"))
        asyncio.run(identity.Witness(folder).save(seen))
    for key, value in records.items():
        asyncio.run(put(SqliteStore(tmp_path / "backup"), key, value))
    (folder / "state").write_bytes(state_with("v2", folders_serial))
    shoal_store(
        "restore", "--replace", tmp_path / "backup", "--yes", "--config", lone_coordinator(tmp_path, "c")
    )
    wanted, state = (
        asyncio.run(put(SqliteStore(folder / "store.sqlite"), key)) for key in (WANTED_KEY, STATE_KEY)
    )
    assert wanted.decode() == msgspec.msgpack.decode(state, type=State).map.serving
    return wanted.decode()


@pytest.mark.parametrize("crashed", [False, True])
async def test_a_copy_of_a_stores_file_is_restored_without_a_write_to_its_folder(tmp_path, crashed):
    live = SqliteStore(tmp_path / "store.sqlite")
    await live.put_if_absent("request/1", b"first answer")
    if not crashed:
        await live.close()
    (aside := tmp_path / "aside").mkdir()
    for name in ("store.sqlite", "store.sqlite-wal")[: 1 + crashed]:
        shutil.copy(tmp_path / name, aside)
    if crashed:
        await live.close()
    before = {path: path.read_bytes() for path in aside.iterdir()}
    await restore(restored := MemoryStore(), aside / "store.sqlite")
    assert restored.records["request/1"].value == b"first answer"
    assert {path: path.read_bytes() for path in aside.iterdir()} == before


def state_in_epoch(version, epoch, serial, begun=0):
    state = msgspec.msgpack.decode(state_with(version, serial), type=State)
    return msgspec.structs.replace(state, map=msgspec.structs.replace(state.map, epoch=epoch), begun=begun)


async def steward_without_its_store(folder, epoch):
    steward = Steward.__new__(Steward)
    steward._role = SimpleNamespace(settings=SimpleNamespace(fleet="main"))
    steward._saved, steward._state, steward._store_answers = SavedState(folder), None, False
    steward._identity_sync = (await used_store(folder))[1]._identity_sync
    steward._adopt_stored(state_in_epoch("serving", epoch, 11))
    return steward


@pytest.mark.parametrize("epoch", [1, 2 * 10**9])
async def test_a_peer_that_missed_a_restore_or_a_bootstrap_brings_no_earlier_map_back(tmp_path, epoch):
    steward = await steward_without_its_store(tmp_path, epoch)
    steward._hear_rumour(state_in_epoch("retired", 5, 21))
    assert steward._state.wanted == "serving"
    steward._hear_rumour(state_in_epoch("next", epoch, 12, steward._state.begun))
    assert steward._state.wanted == "next"


async def test_a_peer_with_a_folder_from_a_drill_brings_no_map_of_its_own(tmp_path):
    steward = await steward_without_its_store(tmp_path, 1)
    steward._hear_rumour(state_in_epoch("retired", 2 * 10**9, 21, steward._state.begun + 1))
    assert steward._state.wanted == "serving"


async def test_a_model_is_deleted_on_the_stores_word_and_not_on_a_peers(tmp_path):
    """The peer's folder may be a clone's, which ran on with the same identity."""
    steward, library = await steward_without_its_store(tmp_path, 1), Library(tmp_path / "library")
    replicator = Replicator(
        SimpleNamespace(library=library, report_metrics=lambda read: None), LibraryWriter(library), None
    )
    library.mark_ready("serving")
    steward._hear_rumour(other := state_in_epoch("other", 2, 21, steward._state.begun))
    await steward._saved.save(steward._state)
    for state in steward._state, read_saved(tmp_path):
        replicator._sweep(state)
    assert library.ready_versions() == ["serving"]
    steward._adopt_stored(other)
    replicator._sweep(steward._state)
    assert library.ready_versions() == []


@pytest.mark.parametrize("key", ["account/ada", election.KEY, identity.KEY])
@pytest.mark.parametrize("call", ["get", "cas"])
async def test_a_paused_restore_changes_nothing_in_a_store_that_another_has_finished(tmp_path, call, key):
    old, _ = await used_store(tmp_path)
    await election.outrank(old, 1)
    await back_up(old, file := tmp_path / "backup", "credit/", "credit/head")
    store, hold = MemoryStore(), Hold(call, key)
    await store.put_if_absent(identity.RESTORING, verify(file).encode())
    for each in "account/ada", election.KEY, identity.KEY:  # As an interrupted try leaves them.
        await store.put_if_absent(each, old.records[each].value)
    paused = asyncio.create_task(restore(store.client(hold), file))
    await hold.reached.wait()
    await restore(store, file)
    await Coordinator(tmp_path, "a", store).serve()
    await keys.reinstate(store, ["ada"])
    await election.outrank(store, 1 << 40)
    served = dict(store.records)
    hold.released.set()
    with pytest.raises(StoreAway):
        await paused
    assert store.records == served
