"""A member gives up the data of another store only if the others' store names that one as replaced."""

import contextlib
import shutil

import pymongo
import pytest
from msgspec.structs import replace

from shoal.store import backup, identity
from shoal.store.formats import TABLE
from shoal.store.identity import StoreIdentity
from shoal.store.replicas import gate
from shoal.store.replicas.gate import Phase, Step
from shoal.store.replicas.replica_set import OwnMember
from shoal.store.replicas.settings import DATABASE
from tests.store.members import TIMEOUT_S, founded, until
from tests.store.test_gate import ALL, EMPTY, log, steps, stopped
from tests.store.test_identity import Coordinator
from tests.store.test_members import assert_kept, write

OLD = StoreIdentity("old", beats={"a": 90})
NEW = StoreIdentity("new", past=frozenset({"old"}), beats={"a": 1})


def holding(running="", **marks):
    reports = stopped(**{name: log(1, 1) if each else EMPTY for name, each in marks.items()})
    for name, report in reports.items():
        if marks[name]:
            report.identity, report.config = marks[name], gate.Config(f"set of {marks[name].id}", 1, [])
        if name in running:
            report.phase, report.voters = Phase.RUNNING, list(ALL)
    return reports


@pytest.mark.parametrize("running", ["", "b", "ab", "bc", "abc"])
def test_only_the_replaced_disk_gives_way(running):
    taken = steps(holding(running, a=NEW, b=NEW, c=OLD))
    assert [step is Step.GIVE_WAY for step in taken] == [False, False, True]


@pytest.mark.parametrize("running", ["", "ab"])
@pytest.mark.parametrize(
    "other",
    [
        NEW.as_trial(),
        NEW.without_beats(),
        replace(NEW, doubted=True),
        replace(NEW, past=frozenset(), begun=9),
    ],
    ids=["a trial", "never served", "doubted", "only later"],
)
def test_no_disk_gives_way_to_a_store_that_has_not_replaced_it(running, other):
    assert steps(holding(running, a=other, b=other, c=OLD)) == [Step.WAIT] * 3


@pytest.mark.parametrize("running", ["", "ab"])
def test_a_folder_that_an_operator_put_back_stays(running):
    reports = holding(running, a=NEW, b=NEW, c=OLD)
    reports["c"].put_back = True
    assert steps(reports) == [Step.WAIT] * 3


@pytest.mark.parametrize("marks", [{"a": NEW, "b": OLD, "c": OLD}, {"a": NEW, "c": OLD}])
def test_one_disk_of_three_ousts_none(marks):
    assert set(steps(holding(**marks))) == {Step.WAIT}


@pytest.mark.cluster
async def test_a_disk_from_before_a_restore_is_kept_aside_and_its_member_catches_up(tmp_path):
    def put_old_disk_back():
        shutil.rmtree(tmp_path / "c")
        shutil.copytree(tmp_path / "c-old", tmp_path / "c")

    async def all_have_read_their_identities():
        return sum(bool(each.identity) for each in (await members.reports(ALL)).values()) == len(ALL)

    async with founded(tmp_path) as members:
        async with members.store() as store:
            await store.delete("serving")  # A store with records and no identity is an old one.
            await until(Coordinator(tmp_path, "coordinator", store, bootstrap=True).serve)
            await members.serving()
            await until(lambda: backup.back_up(store, tmp_path / "backup", "ledger/", "ledger/head"))
        await members.stop("c")
        members.start("c")
        await members.whole()  # So it has the identity.
        await members.stop("c")
        members.kill("ab")
        (tmp_path / "c").rename(tmp_path / "c-old")
        for name in "ab":
            members.spoil_disk(name, "empty")
        members.start(ALL, bootstrap=True)
        await members.whole()
        async with members.store() as store:
            await store.delete("serving")
            await until(lambda: backup.restore(store, tmp_path / "backup"))

        members.kill("c")
        put_old_disk_back()
        members.start("c")
        await until(all_have_read_their_identities)
        assert not (tmp_path / "c" / "set-aside").exists()
        async with members.store() as store:
            await until(Coordinator(tmp_path, "coordinator", store).serve)
            written = await write(store, "id")
        await members.whole()
        assert (tmp_path / "c" / "set-aside" / "WiredTiger").exists()

        members.kill(ALL)
        put_old_disk_back()
        (tmp_path / "c" / "data" / "replica-set").unlink()  # As release 0.3.0 left it.
        members.start(ALL)
        await members.whole()
        assert (tmp_path / "c" / "set-aside" / "WiredTiger").exists()
        await assert_kept(members, written)


@pytest.mark.cluster
@pytest.mark.parametrize(("doubts", "thousands"), [(3, 0), (1, 25)], ids=["doubted again", "a long refusal"])
async def test_a_member_finds_the_identity_of_a_store_that_was_refused(tmp_path, doubts, thousands):
    async with founded(tmp_path) as members, members.store() as store:
        await until(lambda: store.put_if_absent(identity.KEY, identity.encode(OLD)))
        for _ in range(doubts):
            await identity.doubt(store, lambda _: True)
        settings = members.settings(await members.primary())
        async with contextlib.aclosing(OwnMember(settings, settings.address.mongod_port)) as own:
            with pymongo.timeout(TIMEOUT_S):
                filler = own._client[DATABASE]["filler"]
                await filler.insert_many({"n": 0} for _ in range(1000))
                for _ in range(thousands):
                    await filler.update_many({}, {"$inc": {"n": 1}})
                assert await own.last_written(identity.KEY) == identity.encode(replace(OLD, doubted=True))
                await own._client[DATABASE][TABLE].delete_one({"_id": identity.KEY})
                assert await own.last_written(identity.KEY) is None
