"""A store that went back withholds what the folders that are away may have ended."""

import asyncio
import shutil
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from shoal.cli.store import accounts as commands
from shoal.cluster.endings import awaited
from shoal.cluster.endings.entries import Deleted
from shoal.cluster.endings.folder import Folder
from shoal.cluster.fleets import CARDS_PREFIX, Card, Fleet
from shoal.cluster.state import SAVED_NAME, STATE_KEY
from shoal.errors import BadInput
from shoal.front.accounts.keys import Account
from shoal.repair.damage import Damage, Remains
from shoal.repair.plan import plan
from shoal.steward.planner import FIRST_STATE
from shoal.steward.service import Steward
from shoal.store import identity
from shoal.store.base import StoreAway, upsert
from tests.store.endings.test_copies import SOON_S, no_flushes, works  # noqa: F401
from tests.store.fakes import MemoryStore
from tests.store.logs import endings_in
from tests.store.test_identity import Coordinator, every_call_is_checked  # noqa: F401
from tests.store.test_killed_commands import stores_left_by_kills
from tests.store.test_restores import accounts, restored_copy


def state_of(members):
    return msgspec.msgpack.encode(replace(FIRST_STATE, members=list(members)))


async def withholds(store):
    return (await awaited.read(store, await identity.read(store))).withholds


async def cluster(folder, names):
    await Coordinator(folder, names[0], store := MemoryStore(), bootstrap=True).serve()
    await store.put_if_absent(STATE_KEY, state_of(names))
    return store, [await Coordinator(folder, name, store).copy() for name in names]


@pytest.fixture
async def forced(tmp_path, monkeypatch):
    """Only `a` and `b` know that Eve's key and a file were ended, and only `c` has met the forced store."""

    async def command(name, *arguments):
        await asyncio.to_thread(getattr(commands, name).callback, *arguments, away.settings)

    store, (*knowing, away) = await cluster(tmp_path, "abc")
    good, revoked = [await accounts(store).create(Account(name)) for name in ("ada", "eve")]
    await store.put_if_absent("file/1", b"private")
    before = dict(store.records)
    await accounts(store).revoke("eve")
    await endings_in(store).add(Deleted("file/1", b"", "no parts"), SOON_S)
    await store.delete("file/1")
    for each in knowing:
        await each.copier.copy(await endings_in(store).last_stamp())
    store.records = before
    await identity.set_back(store, "forced", away.witness.read())
    await Coordinator(tmp_path, "c", store).copy()
    monkeypatch.setattr(commands, "with_store", lambda _, work: asyncio.run(work(store)))
    return store, good, revoked, command


async def test_what_was_ended_stays_so_while_the_folders_that_know_are_away(tmp_path, forced, capsys):
    store, good, revoked, command = forced
    await command("reinstate", (), True)
    assert "The folders of a, b may know" in capsys.readouterr().out
    assert await withholds(store) and not await works(store, revoked)
    for name in "ab":
        await Coordinator(tmp_path, name, store).serve()
        assert not await works(store, revoked) and not await store.get("file/1")
    assert await works(store, good) and not await withholds(store)


async def test_the_operator_may_vouch_for_one_key_or_give_the_folders_up(tmp_path, forced):
    store, good, revoked, command = forced
    await command("reinstate", ("ada",), False)
    assert await works(store, good) and await withholds(store)
    await command("stop_waiting")
    assert not await withholds(store) and not await works(store, revoked)
    await command("reinstate", (), True)
    assert await works(store, revoked)
    await Coordinator(tmp_path, "a", store).serve()
    assert not await works(store, revoked) and not await withholds(store)


@pytest.mark.parametrize("is_in_store", [False, True])
async def test_beside_a_closed_fleet_no_open_account_is_reinstated_during_the_wait(
    tmp_path, forced, is_in_store
):
    store, good, _, command = forced
    closed = await accounts(store).create(Account("bob", closed_only=True))
    await identity.set_back(store, "again")
    fleet = Fleet(name="members", is_closed=True)
    if is_in_store:
        await store.put_if_absent(CARDS_PREFIX + fleet.name, msgspec.msgpack.encode(Card(fleet)))
    else:
        (tmp_path / "c" / SAVED_NAME).write_bytes(
            msgspec.msgpack.encode(replace(FIRST_STATE, fleets=(fleet,)))
        )
    with pytest.raises(BadInput, match="a, b may know that 'ada' is for closed fleets only"):
        await command("reinstate", ("bob", "ada"), False)
    await command("reinstate", ("bob",), False)
    assert await works(store, closed) and not await works(store, good)
    await command("stop_waiting")
    await command("reinstate", ("ada",), False)
    assert await works(store, good)


async def test_a_steward_that_is_killed_as_it_ends_the_wait_still_reinstates(tmp_path, forced):
    async def hear(store):
        await awaited.hear(store, Coordinator(tmp_path, "b", store).settings)

    store, good, revoked, command = forced
    await command("reinstate", (), True)
    await Coordinator(tmp_path, "a", store).serve()
    async for left in stores_left_by_kills(store, hear):
        await hear(left)
        assert await works(left, good) and not await works(left, revoked)


async def test_an_old_copy_of_a_folder_does_not_end_the_wait(tmp_path, forced):
    store, *_ = forced
    shutil.rmtree(Folder((old := Coordinator(tmp_path, "a", store)).settings.dir).path)
    await old.serve()
    assert await withholds(store)


@pytest.mark.parametrize(("names", "heard"), [("a", "a"), ("ab", "ba"), ("abc", "axybc")])
@pytest.mark.parametrize("are_empty", [False, True])
async def test_it_waits_for_every_coordinator_whatever_its_folder(tmp_path, names, heard, are_empty):
    restored = await restored_copy((await cluster(tmp_path, names))[0], tmp_path)
    for name in heard:
        assert await withholds(restored)
        if are_empty:
            shutil.rmtree(tmp_path / name, ignore_errors=True)
        await Coordinator(tmp_path, name, restored).serve()
    assert not await withholds(restored)


@pytest.mark.parametrize("is_forced", [False, True])
async def test_it_waits_for_a_coordinator_that_the_leader_had_dropped(tmp_path, is_forced):
    store, _ = await cluster(tmp_path, "ab")
    await upsert(store, STATE_KEY, lambda _: state_of("a"))
    if is_forced:
        await identity.set_back(store, "forced")
    else:
        store = await restored_copy(store, tmp_path)
    shutil.rmtree(tmp_path / "a")
    for name in "ab":
        assert await withholds(store)
        await Coordinator(tmp_path, name, store).serve()
    assert not await withholds(store)


async def test_a_coordinator_that_joined_after_the_backup_is_awaited_through_a_second_rollback(tmp_path):
    restored = await restored_copy((await cluster(tmp_path, "a"))[0], tmp_path)
    (tmp_path / "a" / SAVED_NAME).write_bytes(state_of("ab"))
    await Coordinator(tmp_path, "a", restored).serve()
    (tmp_path / "a" / SAVED_NAME).write_bytes(state_of("a"))
    await identity.set_back(restored, "again")
    await Coordinator(tmp_path, "a", restored).serve()
    assert await withholds(restored)


async def test_a_leader_that_is_quicker_than_its_folders_entries_makes_nobody_forgotten(tmp_path):
    async def lead(epoch):
        await upsert(restored, STATE_KEY, lambda _: state_of("a"))
        raise asyncio.CancelledError

    restored = await restored_copy((await cluster(tmp_path, "abc"))[0], tmp_path)
    first, steward = Coordinator(tmp_path, "a", restored), Steward.__new__(Steward)
    steward._store, steward._role = first.store, Mock(settings=first.settings)
    steward._election, steward._lead = Mock(epoch=1), lead
    with pytest.raises(asyncio.CancelledError):
        await steward._lead_when_elected()
    await first.serve()
    assert await withholds(restored)


async def test_neither_a_trial_waits_nor_a_store_that_an_earlier_release_has_served(tmp_path):
    store, _ = await cluster(tmp_path, "abc")
    assert not await withholds(await restored_copy(store, tmp_path / "trial", trial=True))
    restored = await restored_copy(store, tmp_path)
    await identity.beat(restored, "a", await identity.read(restored), "")
    await Coordinator(tmp_path, "new", restored).serve()
    assert not await withholds(restored)


async def test_the_wait_needs_no_record_that_the_store_could_serve_without(forced):
    async def all_others_are_damaged(call, key, effect):
        if key != identity.KEY:
            raise StoreAway("damaged")
        return effect()

    store, *_ = forced
    damaged = store.client(all_others_are_damaged)
    assert await withholds(damaged)
    await awaited.give_up(damaged)
    assert not await withholds(damaged)


async def test_a_repair_forgets_nobody_who_is_awaited(tmp_path, forced):
    store, *_ = forced
    survivor = await Coordinator(tmp_path, "c", store).serve()
    await upsert(store, STATE_KEY, lambda _: state_of("c"))
    lost = {key: Remains() for key in store.records if key.startswith((identity.KEY, "endings/"))}
    for key, value in (await plan(store, Damage(lost), survivor.settings, None)).changes.items():
        await (store.delete(key) if value is None else upsert(store, key, lambda _, value=value: value))
    assert (await awaited.read(store, await identity.read(store))).away == set("abc")
