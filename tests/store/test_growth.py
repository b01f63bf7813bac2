"""Growing, forcing and founding anew lose nothing, with real mongod processes."""

import asyncio
import contextlib
import shutil
import time
from dataclasses import replace

import pytest
from bson import Int64, Timestamp

from shoal.config.ports import reserve_ports
from shoal.errors import BadInput
from shoal.store import keys
from shoal.store.replicas import repairs
from shoal.store.replicas.gate import Phase
from shoal.store.replicas.gate_http import Gates
from shoal.store.replicas.member import MemberAddress, run_member
from shoal.store.replicas.moving_in import move_in
from shoal.store.replicas.replica_set import ReplicaSet
from shoal.store.sqlite import SqliteStore
from tests.store.members import Members, founded, until
from tests.store.test_backup import put
from tests.store.test_members import assert_kept, held_by, write

pytestmark = pytest.mark.cluster


def add(members, name):
    port = reserve_ports(2)
    members.addresses[name] = MemberAddress("127.0.0.1", port, port + 1)


def start_with_embedded(members, names, **options):
    for name in names:
        members.start(name, embedded=members.folder / f"{name}.sqlite", **options)


@contextlib.contextmanager
def killing(members):
    try:
        yield members
    finally:
        members.kill("".join(members.processes))


async def test_a_clones_file_and_an_old_folder_each_hold_a_growth_up_until_they_are_moved_away(tmp_path):
    for name, key in ("a", "live"), ("b", "cloned"):
        await put(SqliteStore(tmp_path / f"{name}.sqlite"), key)
    with killing(Members(tmp_path)) as members:
        start_with_embedded(members, "abc", bootstrap=True)
        await held_by(members, "each have a `store.sqlite`")
        (tmp_path / "b.sqlite").unlink()
        await members.whole()
        async with members.store() as store:
            assert [key for key, _ in await store.scan("")] == ["live", "serving"]

        async def have_noted_the_opening():
            return not list(tmp_path.glob("*/unopened"))

        await until(have_noted_the_opening)
        members.kill("abc")
        await put(SqliteStore(tmp_path / "a.sqlite"), "later")
        start_with_embedded(members, "abc")
        await held_by(members, "holds a store too")
        members.kill("abc")
        for name in "abc":
            shutil.rmtree(tmp_path / name)
        start_with_embedded(members, "abc", bootstrap=True)
        await members.whole()
        async with members.store() as store:
            assert await store.get("later")


async def test_a_store_is_not_whole_until_the_embedded_one_has_moved_in(tmp_path, monkeypatch):
    begun, may_end = asyncio.Event(), asyncio.Event()

    async def slow_move_in(store, embedded):
        begun.set()
        await may_end.wait()
        await move_in(store, embedded)

    async def is_led():
        found = await repairs.survey(members.settings())
        assert not found.whole
        return sorted(found.members.values()) == ["primary", "secondary"] and begun.is_set()

    monkeypatch.setattr("shoal.store.replicas.member.move_in", slow_move_in)
    await put(SqliteStore(tmp_path / "a.sqlite"), "live")
    with killing(Members(tmp_path, "ab")) as members:
        members.start("b")
        founder = replace(members.settings("a"), embedded=tmp_path / "a.sqlite", bootstrap=True)
        running = asyncio.create_task(run_member(founder))
        try:
            await until(is_led)
            may_end.set()
            await members.whole()
        finally:
            running.cancel()
            await asyncio.wait([running])


async def test_a_third_member_enters_by_itself_and_is_asked_by_those_whose_settings_lack_it(tmp_path):
    async with founded(tmp_path, "ab") as members, members.store() as store:
        two = dict(members.addresses)
        add(members, "c")
        members.start("c")
        await members.whole()
        members.kill("b")
        written = await write(store, "id")
        members.kill("a")
        members.spoil_disk("a", "empty")
        members.start("ab", members=two)
        await assert_kept(members, written)
        await members.whole()


async def test_members_that_were_all_stopped_start_at_other_addresses_or_under_other_host_names(tmp_path):
    async with founded(tmp_path) as members:
        async with members.store() as store:
            written = await write(store, "id", 5)
        members.kill("abc")
        add(members, "a")
        for name in "bc":
            members.addresses[name] = members.addresses[name]._replace(host="localhost")
        members.start("abc")
        await members.whole()
        await assert_kept(members, written)


@pytest.mark.parametrize("replaced", [False, True])
async def test_a_store_that_stops_before_or_after_a_replace_starts_with_the_new_member(tmp_path, replaced):
    async with founded(tmp_path) as members:
        members.kill("c")
        async with members.store() as store:
            written = await write(store, "id", 5)
        members.spoil_disk("c", "empty")
        add(members, "c")

        async def is_replaced():
            with contextlib.suppress(BadInput):  # During an election.
                return await repairs.replace_members(members.settings())

        if replaced:
            await until(is_replaced)
        members.kill("ab")
        members.start("abc")
        await members.whole()
        await assert_kept(members, written)


@pytest.mark.parametrize("moves", [False, True])
async def test_members_with_outdated_settings_start_without_the_one_that_they_saw_dropped(tmp_path, moves):
    async with founded(tmp_path) as members:
        before = members.addresses
        members.kill("c")
        members.addresses = {name: before[name] for name in "ab"}
        if moves:
            members.spoil_disk("c", "empty")
            add(members, "c")

        async def is_replaced():
            with contextlib.suppress(BadInput):  # During an election.
                return await repairs.replace_members(members.settings())

        async def both_have_heard():
            configs = [each.config for each in (await members.reports("ab")).values() if each.config]
            return sum(before["c"].mongod not in config.hosts for config in configs) == 2

        await until(is_replaced)
        members.start("c" * moves)
        await members.whole()
        await until(both_have_heard)
        async with members.store() as store:
            written = await write(store, "id", 5)
        for outdated in "ab", "b":
            members.kill(everyone := "".join(members.addresses))
            members.start(outdated, members=before)
            members.start(everyone.replace(outdated, ""))
            await members.whole()
            await assert_kept(members, written)


async def test_a_member_that_ran_on_while_it_was_replaced_does_not_stand_in_for_its_successor(tmp_path):
    async with founded(tmp_path) as members:
        before, old = members.addresses, members.settings("c")
        async with members.store() as store:
            await write(store, "early", 1)
        members.addresses = {name: before[name] for name in "ab"}
        add(members, "d")

        async def is_replaced():
            with contextlib.suppress(BadInput):  # During an election.
                return await repairs.replace_members(members.settings())

        async def has_heard_of_it():
            async with contextlib.aclosing(Gates(old)) as gates:
                return [each.phase for each in (await gates.reports("c")).values()] == [Phase.STOPPED]

        await until(is_replaced)
        await until(has_heard_of_it)
        members.start("d")
        await members.whole()
        members.kill("bc")
        async with members.store() as store:
            written = await write(store, "id", 5)
        members.kill("ad")
        members.spoil_disk("a", "empty")
        now, members.addresses = members.addresses, before
        members.start("abc")
        await held_by(members, f"waiting for {now['d'].mongod};")
        members.kill("abc")
        members.addresses = now
        members.start("abd")
        await assert_kept(members, written)


@pytest.mark.parametrize("notes", ["kept", "none, as under 0.2.0"])
async def test_a_replaced_member_that_returns_empty_does_not_stand_in_for_its_successor(tmp_path, notes):
    async with founded(tmp_path) as members:
        before = members.addresses
        members.kill("c")
        members.addresses = {name: before[name] for name in "ab"}
        add(members, "d")

        async def is_replaced():
            with contextlib.suppress(BadInput):  # During an election.
                return await repairs.replace_members(members.settings())

        await until(is_replaced)
        members.start("d")
        await members.whole()
        members.save_disk("a")
        members.kill("b")
        async with members.store() as store:
            written = await write(store, "id", 5)
        members.kill("ad")
        members.spoil_disk("a", "old")
        members.spoil_disk("c", "empty")
        if notes != "kept":
            for note in [*tmp_path.glob("*/seat"), *tmp_path.glob("*/known-hosts")]:
                note.unlink()
        now, members.addresses = members.addresses, before
        members.start("abc")
        await members.waiting("abc")
        await held_by(members, f"waiting for {now['d'].mongod};")
        members.kill("abc")
        members.addresses = now
        members.start("abd")
        await assert_kept(members, written)


async def test_the_members_suspend_the_keys_of_a_forced_start_and_then_take_in_new_addresses(tmp_path):
    async with founded(tmp_path) as members, members.store() as store:
        await until(lambda: store.put_if_absent("account/ada", b'{"key_hash": "good"}'))
        survivor = await members.primary()
        lost = "abc".replace(survivor, "")
        members.kill(lost)
        await repairs.force_start(members.settings(survivor))  # And the command is killed.
        async with members.store() as forced:
            await until(lambda: keys.suspended_accounts(forced))
        for name in lost:
            members.spoil_disk(name, "empty")
            add(members, name)
        dropped, added = await repairs.replace_members(members.settings(survivor))
        assert len(dropped) == len(added) == 2
        members.start(lost)
        await members.whole()


async def test_a_disk_from_before_the_store_was_founded_anew_waits_untouched(tmp_path):
    async with founded(tmp_path) as members:
        await members.stop("c")  # Killed so soon after its first copy, it may have no log on its disk.
        members.kill("ab")
        (tmp_path / "c").rename(tmp_path / "c-old")
        for name in "ab":
            members.spoil_disk(name, "empty")
        await asyncio.sleep(1)  # A replica set's id counts seconds.
        members.start("abc", bootstrap=True)
        await members.whole()
        async with members.store() as store:
            written = await write(store, "id")
        members.kill("abc")
        members.spoil_disk("c", "old")
        members.start("abc")
        await members.waiting("abc")
        assert "different stores" in (await repairs.survey(members.settings())).obstacle
        members.kill("c")
        (tmp_path / "c").rename(tmp_path / "c-old")
        members.start("c")
        await members.whole()
        members.kill("c")
        members.spoil_disk("c", "old")
        (tmp_path / "c" / "data" / "replica-set").unlink()  # As release 0.3.0 left it.
        members.start("c")

        async def is_held_back():
            return "holds another store" in (await repairs.survey(members.settings())).members["c"]

        await until(is_held_back)
        assert not (tmp_path / "c" / "set-aside").exists()
        members.kill("c")
        members.spoil_disk("c", "empty")
        members.start("c")
        await members.whole()
        await assert_kept(members, written)


async def test_a_log_whose_time_is_over_a_year_ahead_is_taken_by_all(tmp_path):
    async with founded(tmp_path) as members, members.store() as store:
        ahead = Timestamp(int(time.time()) + 400 * 86_400, 1)
        replica_set = ReplicaSet(members.settings())
        async with contextlib.aclosing(replica_set), replica_set._client.start_session() as session:
            unsigned = {"hash": bytes(20), "keyId": Int64(0)}  # As a member with a wrong clock sends it.
            session.advance_cluster_time({"clusterTime": ahead, "signature": unsigned})
            await replica_set._client.local["system.replset"].find_one(session=session)
        written = await write(store, "id", 5)
        assert await members.now() > ahead
        members.kill("abc")
        members.start("abc")
        await members.whole()
        await assert_kept(members, written)
