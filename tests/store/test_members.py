"""The start gate's hard cases, with real mongod processes."""

import asyncio
import contextlib
import math
import secrets
import shutil
import signal
import socket
from dataclasses import replace

import psutil
import pytest
from pymongo.errors import OperationFailure, PyMongoError

from shoal.cluster import stores
from shoal.config.ports import reserve_ports
from shoal.config.settings import parse_settings
from shoal.deploy.certificates import make_authority, make_certificate
from shoal.errors import BadInput
from shoal.store.base import StoreAway
from shoal.store.formats import TABLE
from shoal.store.keys import reinstate, suspended_accounts
from shoal.store.mongo import MongoStore
from shoal.store.replicas import mongod, repairs
from shoal.store.replicas.gate_http import Gates
from shoal.store.replicas.member import Member, MemberAddress, TlsFiles, connect, run_member
from shoal.store.replicas.replica_set import OwnMember
from shoal.system.durable import write_private
from tests.store.members import Members, founded, until
from tests.store.test_identity import upgraded

pytestmark = pytest.mark.cluster


async def write(store, name, count=20):
    """Returns the keys, each of which was acknowledged."""
    keys = [f"{name}/{index:03}" for index in range(count)]
    for key in keys:
        await until(lambda key=key: store.put_if_absent(key, b"first answer"))
    return keys


async def assert_kept(members, keys):
    async with members.store() as store:
        await until(lambda: store.scan(""))
        assert {(await store.put_if_absent(key, b"second answer")).value for key in keys} == {b"first answer"}


async def held_by(members, words):
    """Waits until the store is down for this cause."""

    async def is_held():
        found = await repairs.survey(members.settings())
        assert not found.serving
        return words in (found.obstacle or "")

    await until(is_held)


@pytest.mark.parametrize("disk", ["old", "empty", "corrupt"])
async def test_a_bad_disk_and_a_lagging_member_wait_for_the_one_that_knows(tmp_path, disk):
    async with founded(tmp_path) as members, members.store() as store:
        members.save_disk("a")
        members.kill("c")
        keys = await write(store, "id")
        members.kill("ab")
        members.spoil_disk("a", disk)
        members.start("ac")
        await members.waiting("ac")
        with pytest.raises(StoreAway):
            await store.put_if_absent(keys[0], b"second answer")
        members.start("b")
        await assert_kept(members, keys)
        await members.whole()
        members.kill("b")
        await assert_kept(members, keys)


async def test_a_running_member_stops_to_report_when_both_others_return(tmp_path):
    async with founded(tmp_path) as members, members.store() as store:
        members.save_disk("a")
        members.kill("c")
        keys = await write(store, "id")
        members.kill("a")
        members.spoil_disk("a", "old")
        members.start("ac")
        await assert_kept(members, keys)


async def test_writes_go_on_through_a_frozen_primary_a_killed_gate_and_a_rolling_restart(tmp_path):
    async with founded(tmp_path) as members, members.store() as store:
        frozen = await members.primary()
        members.signal(frozen, signal.SIGSTOP)
        keys = await write(store, "frozen", 5)
        members.signal(frozen, signal.SIGCONT)
        await members.whole()
        orphaning = members.processes[frozen]
        orphaning.kill()  # The gate alone: its mongod lives on.
        orphaning.wait()
        members.start(frozen)
        for name in "abc":
            await members.whole()
            await members.stop(name)
            keys += await write(store, name, 5)
            members.start(name)
        await assert_kept(members, keys)


async def test_a_primary_that_is_cut_off_acknowledges_nothing_and_comes_back(tmp_path):
    async with founded(tmp_path, proxied=True) as members, members.store() as store:
        old = await members.primary()
        settings = members.settings(old)
        beside_it = MongoStore(
            f"mongodb://{settings.local(settings.address.mongod_port).mongod}/shoal?directConnection=true",
            username="shoal",
            password=settings.password("clients"),
        )
        await beside_it.put_if_absent("before", b"")
        members.isolate(old)
        await asyncio.sleep(1)
        calls = [
            beside_it.put_if_absent("id/000", b"second answer"),
            beside_it.get("before"),
            beside_it.scan(""),
        ]
        keys, *answers = await asyncio.gather(write(store, "id"), *calls, return_exceptions=True)
        await beside_it.close()
        assert [type(answer) for answer in answers] == [StoreAway] * 3
        members.isolate("")
        await members.whole()
        members.kill(await members.primary())
        await assert_kept(members, keys)


async def test_a_member_whose_place_in_the_log_is_gone_copies_everything(tmp_path):
    async with founded(tmp_path, oplog_mb=1) as members, members.store() as store:
        members.kill("c")
        keys = await write(store, "id")

        async def log_has_moved_on():
            await store.put_if_absent(secrets.token_hex(8), bytes(50_000))
            return await members.log_begins_after(left_at)

        left_at = await members.now()
        await until(log_has_moved_on)  # MongoDB cuts its log after a checkpoint, once a minute.
        members.start("c")
        await members.whole()
        assert (tmp_path / "c" / "set-aside").exists()
        members.kill("a")
        await assert_kept(members, keys)


async def test_a_member_that_crashes_once_on_a_bad_block_copies_everything_before_it_votes(tmp_path):
    async with founded(tmp_path) as members, members.store() as store:
        values = {f"id/{index}": secrets.token_bytes(100_000) for index in range(10)}
        for key, value in values.items():
            await until(lambda key=key, value=value: store.put_if_absent(key, value))
        await members.whole()
        settings = members.settings("a")
        async with contextlib.aclosing(OwnMember(settings, settings.address.mongod_port)) as own:
            records = own._client.shoal[TABLE]

            async def own_copy():
                with contextlib.suppress(PyMongoError):
                    return {each["_id"]: each["value"] async for each in records.find({"_id": {"$gt": "id"}})}
                return {}

            async def has_them_on_disk():
                """A start replays what came after the last checkpoint, and would meet the block too."""
                with contextlib.suppress(PyMongoError):
                    await own._client.admin.command("fsync")
                    return (await own.status())["lastStableRecoveryTimestamp"] >= written_at

            async def is_readable():
                """A read that fails on a connection from before the restart would not meet the block."""
                with contextlib.suppress(PyMongoError):
                    return (await own.status())["myState"] in (1, 2)  # Any read of the table meets it.

            async def has_crashed():
                return "exited with status" in (tmp_path / "a.log").read_text()

            async def is_mended():
                return values.items() <= (await own_copy()).items()

            written_at = await members.now()
            await until(has_them_on_disk)
            table = (await records.database.command("collStats", records.name))["wiredTiger"]["uri"]
            await members.stop("a")
            file = tmp_path / "a" / "data" / f"{table.rpartition(':')[2]}.wt"
            file.write_bytes(file.read_bytes().replace(values["id/5"][5000:5100], bytes(100)))
            members.start("a")
            await members.whole()
            await until(is_readable)
            if copy := await own_copy():  # The read may end only after the crash, and meet the new copy.
                assert await has_crashed() and (tmp_path / "a" / "set-aside").exists()
                assert values.items() <= copy.items()
            await until(has_crashed)
            await members.whole()
            assert (tmp_path / "a" / "set-aside").exists()
            await until(is_mended)


async def test_a_spare_port_is_given_to_nobody_else_until_mongod_listens(tmp_path):
    with mongod.Mongod(Members(tmp_path).settings()).spare_port() as port:
        with socket.socket() as other, pytest.raises(OSError, match="in use"):
            other.bind(("127.0.0.1", port))
        socket.create_server(("127.0.0.1", port)).close()  # As mongod does it.


async def test_wiped_disks_found_no_new_store_and_force_starts_the_last_one(tmp_path):
    async with founded(tmp_path) as members, members.store() as store:
        keys = await write(store, "id")
        survivor = await members.primary()
        lost = "abc".replace(survivor, "")
        members.kill("abc")
        for name in lost:
            members.spoil_disk(name, "empty")
        members.start(survivor)
        members.start(lost, bootstrap=True)
        await members.waiting("abc")
        assert "force-start" in (await repairs.survey(members.settings())).obstacle
        members.kill(lost)
        await repairs.force_start(members.settings(survivor))
        await assert_kept(members, keys)
        members.start(lost)
        await members.whole()


async def test_no_client_takes_a_key_between_a_forced_start_and_its_members_word_of_it(tmp_path, monkeypatch):
    async def never(self, start):
        pass

    monkeypatch.setattr(Member, "_tell_of_forced_start", never)
    async with founded(tmp_path, "ab") as members:
        monkeypatch.setattr(stores, "open_store", lambda settings: connect(members.settings()))
        values = {
            "name": "z",
            "dir": "z",
            "secret_file": "secret",
            "store_uri": "mongodb://the-members/?tls=false",
        }
        outsider = parse_settings(values, tmp_path)
        write_private(outsider.secret_file, "z" * 32)
        async with members.store() as store:
            await until(lambda: store.put_if_absent("account/ada", b'{"key_hash": "revoked"}'))
            await until(lambda: upgraded(store))
        members.kill("ab")
        survivor = asyncio.create_task(run_member(members.settings("a")))
        store = stores.open_guarded(outsider, may_name=True)
        try:
            await members.waiting("a")
            await repairs.force_start(members.settings("a"))
            await until(lambda: store.get("account/ada"))
            assert await suspended_accounts(store) == ["ada"]
            await reinstate(store, ["ada"])
            await store.close()
            store = stores.open_guarded(outsider, may_name=True)
            await until(lambda: store.get("account/ada"))
            assert await suspended_accounts(store) == []
        finally:
            await store.close()
            survivor.cancel()
            await asyncio.wait([survivor])


async def test_a_member_is_replaced_by_one_at_another_address(tmp_path):
    async with founded(tmp_path) as members, members.store() as store:
        members.kill("c")
        keys = await write(store, "id")
        port, gone = reserve_ports(2), members.addresses.pop("c")
        members.addresses["d"] = MemberAddress("127.0.0.1", port, port + 1)
        assert await repairs.replace_members(members.settings()) == ([gone.mongod], [f"127.0.0.1:{port}"])
        members.start("d")
        await members.whole()
        await members.stop("a")
        await assert_kept(members, keys)


async def test_two_members_with_tls_keep_strangers_out_and_survive_an_empty_disk(tmp_path):
    authority, authority_key = make_authority()
    tls = TlsFiles(tmp_path / "authority.pem", tmp_path / "member.pem")
    tls.authority.write_text(authority)
    tls.certificate_and_key.write_text(make_certificate("member", ["127.0.0.1"], authority, authority_key))
    async with founded(tmp_path, "ab", tls=tls) as members, members.store() as store:
        keys, settings = await write(store, "id", 5), members.settings()
        for stranger in replace(settings, secret=b"a guess"), replace(settings, tls=None):
            async with contextlib.aclosing(Gates(stranger)) as gates:
                assert await gates.reports("ab") == {}
        strangers = [
            connect(replace(settings, secret=b"a guess")),
            connect(replace(settings, tls=None)),
            MongoStore(f"mongodb://{settings.address.mongod}/?replicaSet=shoal", **settings.tls_options()),
        ]
        answers = await asyncio.gather(*(client.get(keys[0]) for client in strangers), return_exceptions=True)
        await asyncio.gather(*(client.close() for client in strangers))
        assert [type(answer) for answer in answers] == [StoreAway] * 3
        (mongod,) = psutil.Process(members.processes["a"].pid).children()
        listening = {link.laddr for link in mongod.net_connections("all") if link.status == "LISTEN"}
        assert listening == {("127.0.0.1", settings.address.mongod_port)}
        members.kill("a")
        members.spoil_disk("a", "empty")
        members.start("a")
        await assert_kept(members, keys)


async def test_a_member_on_a_full_disk_waits_for_room_and_keeps_its_data(tmp_path, monkeypatch):
    async with founded(tmp_path) as members, members.store() as store:
        members.save_disk("b")
        members.kill("c")
        keys = await write(store, "id", 5)
        members.kill("ab")
        members.spoil_disk("b", "old")
        members.start("bc")
        with monkeypatch.context() as patch:
            full = shutil.disk_usage(tmp_path)._replace(free=0)
            patch.setattr(shutil, "disk_usage", lambda path: full)
            member = asyncio.create_task(run_member(members.settings("a")))
            await members.waiting("bc")
            await held_by(members, "MiB free")
        await members.whole()
        await assert_kept(members, keys)
        with monkeypatch.context() as patch:
            patch.setattr(shutil, "disk_usage", lambda path: full)

            async def is_frail():
                return "disk space on a" in ((await repairs.survey(members.settings())).frailty or "")

            await until(is_frail)
        member.cancel()
        await asyncio.wait([member])
        assert not (tmp_path / "a" / "set-aside").exists()


async def test_a_missing_mongod_says_how_to_get_it(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(BadInput, match="conda-forge"):
        await run_member(Members(tmp_path).settings())


async def test_mongod_restarts_when_the_clock_goes_back_although_a_member_is_dead(tmp_path, monkeypatch):
    offset_s = 0
    monkeypatch.setattr(mongod, "_clock_offset_s", lambda: offset_s)
    lock = tmp_path / "a" / "data" / "mongod.lock"
    async with founded(tmp_path) as members, members.store() as store:
        await members.stop("a")
        running = asyncio.create_task(run_member(members.settings("a")))
        try:
            await members.whole()
            members.kill("c")
            keys = await write(store, "before")
            first_pid, offset_s = lock.read_text(), -5 * 3600

            async def restarted():
                return lock.read_text() not in ("", first_pid)

            await until(restarted)
            await assert_kept(members, keys + await write(store, "after"))
        finally:
            running.cancel()
            await asyncio.wait([running])


async def test_a_mongod_that_runs_but_never_answers_is_restarted(tmp_path, monkeypatch):
    """A stopped one that is not seen to be stopped stands in for a deadlock."""
    monkeypatch.setattr(mongod, "MAX_STOPPED_LOOKS", math.inf)
    monkeypatch.setattr(mongod, "STOP_TIMEOUT_S", 1)
    monkeypatch.setattr("shoal.store.replicas.member.DEAF_S", 6)
    async with founded(tmp_path) as members, members.store() as store:
        await members.stop("a")
        running = asyncio.create_task(run_member(members.settings("a")))
        try:
            await members.whole()
            keys = await write(store, "before")
            deaf = psutil.Process(int((tmp_path / "a" / "data" / "mongod.lock").read_text()))
            deaf.suspend()
            await until(lambda: asyncio.to_thread(lambda: not deaf.is_running()))
            await members.whole()
            await assert_kept(members, keys)
        finally:
            running.cancel()
            await asyncio.wait([running])


async def test_a_member_that_waits_for_the_log_of_a_frozen_one_restarts_and_keeps_its_vote(tmp_path):
    async with founded(tmp_path) as members, members.store() as store:
        primary = await members.primary()
        frozen, follower = (name for name in "abc" if name != primary)
        settings = members.settings(follower)

        async def misled():
            # mongod takes the order only until its heartbeats have found the other one to be down.
            members.signal(frozen, signal.SIGCONT)
            await members.whole()
            await own.status()
            members.signal(frozen, signal.SIGSTOP)
            with contextlib.suppress(OperationFailure):
                return await own._client.admin.command("replSetSyncFrom", members.addresses[frozen].mongod)

        async with contextlib.aclosing(OwnMember(settings, settings.address.mongod_port)) as own:
            await until(misled)
        keys = await write(store, "id")
        assert "waits for the log of one that is down" in (tmp_path / f"{follower}.log").read_text()
        await assert_kept(members, keys)
