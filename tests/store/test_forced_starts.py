"""A member is killed after each of its steps in a forced start, and a revoked key works at none."""

import asyncio
import contextlib
import signal

import msgspec
import pytest

from shoal.cluster import stores
from shoal.config.settings import parse_settings
from shoal.errors import BadInput
from shoal.store import election, forcing, identity, keys
from shoal.store.replicas import repairs
from shoal.store.replicas.member import connect
from shoal.system.durable import write_private
from tests.store.members import TIMEOUT_S, founded, until
from tests.store.test_identity import ACCOUNT
from tests.store.test_members import assert_kept, write

pytestmark = pytest.mark.cluster

ADA = keys.PREFIX + "ada"
LEADERSHIP = msgspec.json.encode(election.Leadership(7, "a", "a"))
UNTIL_IT_SERVES = ["note", "start"]
WHILE_IT_SERVES = ["impose", "owed", ADA, election.KEY, "settled", "end"]


@contextlib.asynccontextmanager
async def stopped_with_a_key(folder):
    """Yields two members, and the keys of what they have acknowledged."""
    async with founded(folder, "ab") as members:
        async with members.store() as store:
            await until(
                lambda: store.put_if_absent(identity.KEY, identity.encode(identity.StoreIdentity("first")))
            )
            await until(lambda: store.put_if_absent(ADA, ACCOUNT))
            await until(lambda: store.put_if_absent(election.KEY, LEADERSHIP))
            written = await write(store, "id", 3)
        members.kill("ab")
        yield members, written


async def force_until_killed(members, step):
    whole, members.program = members.program, ["-m", "tests.store.dying_member", step]
    members.start("a")
    members.program = whole
    await members.waiting("a")
    with contextlib.suppress(BadInput):  # It may die before it has answered.
        await repairs.force_start(members.settings("a"))

    async def has_died():
        return members.processes["a"].poll() is not None

    await until(has_died)
    assert members.processes["a"].returncode == -signal.SIGKILL


def end_orphan(members):
    with contextlib.suppress(ProcessLookupError):
        members.signal("a", signal.SIGKILL)
    del members.processes["a"]


async def test_a_coordinator_that_is_no_member_finds_the_key_suspended_after_any_step(tmp_path, monkeypatch):
    values = {
        "name": "z",
        "dir": "z",
        "secret_file": "secret",
        "store_uri": "mongodb://the-members/?tls=false",
    }
    outsider = parse_settings(values, tmp_path)
    write_private(outsider.secret_file, "z" * 32)
    async with stopped_with_a_key(tmp_path) as (members, written):
        monkeypatch.setattr(stores, "open_store", lambda settings: connect(members.settings()))
        for step in *UNTIL_IT_SERVES, *WHILE_IT_SERVES:
            await force_until_killed(members, step)
            assert bool(forcing.owed(tmp_path / "a")) == (step != "end")
            if step in WHILE_IT_SERVES:
                store = stores.open_guarded(outsider, may_name=True)
                try:
                    await until(lambda store=store: store.get(ADA))
                    assert await keys.suspended_accounts(store) == ["ada"], step
                    await keys.reinstate(store, ["ada"])  # For the next step.
                finally:
                    await store.close()
                await assert_kept(members, written)
            end_orphan(members)


@pytest.mark.parametrize("step", ["note", "impose"])
async def test_the_members_finish_it_although_their_next_start_needs_no_force(tmp_path, step):
    async with stopped_with_a_key(tmp_path) as (members, written):
        await force_until_killed(members, step)
        end_orphan(members)
        members.spoil_disk("b", "empty")
        members.start("ab")
        await assert_kept(members, written)

        async def is_finished():
            return not forcing.owed(tmp_path / "a")

        await until(is_finished)
        async with members.store() as store:
            await until(lambda: store.get(ADA))
            assert await keys.suspended_accounts(store) == ["ada"]
            assert (
                msgspec.json.decode((await store.get(election.KEY)).value, type=election.Leadership).epoch > 7
            )


@pytest.mark.parametrize(("dying", "other"), ["ab", "ba"])
async def test_a_member_that_crashed_in_a_forced_start_suspends_no_key_when_it_returns(
    tmp_path, dying, other
):
    def has_told(name):
        async def condition():
            return not forcing.owed(tmp_path / name)

        return condition

    async with founded(tmp_path) as members:
        members.kill("c")
        async with members.store() as store:
            await until(lambda: store.put_if_absent(ADA, ACCOUNT))
        members.kill("ab")
        members.start(other)
        whole, members.program = members.program, ["-m", "tests.store.dying_member", "note"]
        members.start(dying)
        members.program = whole
        await members.waiting("ab")
        await repairs.force_start(members.settings(other))
        assert await asyncio.to_thread(members.processes.pop(dying).wait, TIMEOUT_S) == -signal.SIGKILL
        async with members.store() as store:
            await until(lambda: keys.suspended_accounts(store))
            await until(has_told(other))
            await keys.reinstate(store, ["ada"])
            members.start(dying)
            await until(has_told(dying))
            assert not await keys.suspended_accounts(store)
