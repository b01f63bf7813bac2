"""Known bugs of upgrades, going back and repairs. Each test asks for the right behaviour."""

import contextlib
import secrets
import shutil
from functools import partial

import msgspec
import pytest
from msgspec.structs import replace

from shoal.cluster.endings import effects
from shoal.cluster.fleets import CARDS_PREFIX, Card, Fleet, read_fleets
from shoal.cluster.state import all_published_since, without_hosts
from shoal.front.accounts.keys import Limits
from shoal.front.ids import records as ids
from shoal.steward.planner import FIRST_STATE
from shoal.store import backup, identity, keys
from shoal.store.base import closing
from shoal.store.replicas import gate
from shoal.store.replicas.replica_set import OwnMember
from shoal.store.sqlite import SqliteStore
from tests.store.endings.test_awaited import cluster, withholds
from tests.store.endings.test_copies import works
from tests.store.endings.test_orders_of_acts import restored_under_a_slow_clock
from tests.store.fakes import MemoryStore
from tests.store.members import TIMEOUT_S, founded, until
from tests.store.test_gate import ALL, log, running, stopped
from tests.store.test_identity import Coordinator
from tests.store.test_replacing import server  # noqa: F401
from tests.store.test_restores import accounts, restored_copy
from tests.upgrade.old_calls import binds_anew
from tests.upgrade.test_fence import USED, Site


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No mark says which store is live")
def test_two_live_disks_start_beside_one_from_before_a_restore():
    reports = stopped(a=log(2, 9), b=log(2, 9), c=log(3, 1))
    for name, store in zip(ALL, "221", strict=True):
        reports[name].config = gate.Config(store, 1, [])
    plan = gate.make_plan(reports, ALL)
    assert plan is not None
    assert sorted(plan.voters) == ["a", "b"]


@pytest.mark.cluster
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A member reads its mark only from its log")
async def test_a_member_knows_its_store_after_a_refusal_that_filled_its_whole_log(tmp_path):
    async def log_has_moved_on():
        await store.put_if_absent(secrets.token_hex(8), bytes(50_000))
        return await members.log_begins_after(marked_at)

    async with founded(tmp_path, oplog_mb=1) as members, members.store() as store:
        await until(lambda: store.put_if_absent(identity.KEY, identity.encode(identity.StoreIdentity("old"))))
        marked_at = await members.now()
        await until(log_has_moved_on)
        settings = members.settings(await members.primary())
        async with contextlib.aclosing(OwnMember(settings, settings.address.mongod_port)) as own:
            assert await own.last_written(identity.KEY, TIMEOUT_S)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an earlier release left no note of the drop")
def test_a_member_that_both_others_have_dropped_is_not_awaited():
    reports = stopped(a=log(1, 1)) | {"b": running("ab")}
    for name, report in reports.items():
        report.config, report.last_host = gate.Config("1", 3, list(reports)), name
    assert gate.next_step("b", reports, "abc").name == "STOP"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the one disk that says so may be an old one")
@pytest.mark.parametrize("outdated", "ab")
def test_a_dropped_member_is_not_awaited_beside_an_empty_disk(outdated):
    reports = stopped(a=log(1, 1), b=gate.Disk())
    reports["a"].config, reports["a"].last_host, reports["a"].dropped = (
        gate.Config("1", 3, ["a", "b"]),
        "a",
        ["c"],
    )
    assert gate.left_behind(outdated, reports, {name: name for name in ALL}) == ["c"]


@pytest.mark.cluster
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="MongoDB renames and makes a view in two commands"
)
def test_an_old_release_binds_no_id_under_store_uri_between_the_fences_two_commands(tmp_path, server):  # noqa: F811
    """One that the upgrade could not see. See journal/admitted.md."""
    (site := Site(tmp_path, server["between"])).upgrade_until("records renamed")
    assert not binds_anew(site.old, USED)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only the store that was lost had it")
async def test_an_id_that_was_bound_after_the_backup_stays_bound_through_a_restore(tmp_path):
    store, _ = await cluster(tmp_path, "a")
    restored = await restored_copy(store, tmp_path)
    await store.put_if_absent(key := ids.PREFIX + "later", b"first answer")
    await Coordinator(tmp_path, "a", store).copy()
    await Coordinator(tmp_path, "a", restored).copy()
    assert (await restored.put_if_absent(key, b"second answer")).value == b"first answer"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing that is left knows its name")
async def test_a_restore_waits_for_a_coordinator_that_first_served_after_the_backup(tmp_path):
    store, _ = await cluster(tmp_path, "a")
    restored = await restored_copy(store, tmp_path)
    await Coordinator(tmp_path, "b", store).copy()
    await Coordinator(tmp_path, "a", store).copy()
    shutil.rmtree(tmp_path / "a")
    await Coordinator(tmp_path, "a", restored).serve()
    assert await withholds(restored)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only clocks order two restores of one backup")
async def test_a_lost_revocation_ends_no_key_from_after_a_restore_under_a_slow_clock(tmp_path):
    async def lose(lost):
        await accounts(lost, tmp_path / "b").revoke("ada")

    store = await restored_under_a_slow_clock(tmp_path, lose)
    key = await accounts(store).rotate("ada", Limits())
    await effects.repeat(tmp_path / "b", store)
    assert await works(store, key)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/a-repair-failed-a-good-keys-jobs.md"
)
def test_a_repaired_account_keeps_its_jobs_if_0_4_0_revoked_it_and_gave_it_a_new_key():
    repaired = keys.suspended(b'{"account": {"name": "ada"}, "key_hash": "lost"}', "repair")
    revoked = keys.ended(repaired, 10, by_operator=True)
    assert keys.REPLACED.encode() in keys.ended(revoked, 11, by_operator=True, has_successor=True)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/a-restore-revives-a-forgotten-fleet.md"
)
async def test_a_fleet_that_was_forgotten_after_the_backup_stays_so(tmp_path):
    async with closing(SqliteStore(file := tmp_path / "backup")) as earlier:
        await earlier.put_if_absent(CARDS_PREFIX + "main", msgspec.msgpack.encode(Card(Fleet("main"))))
    saved = replace(FIRST_STATE, fleet="b", wanted="v2", fleets=(Fleet("b", wanted="v2"),))
    since = partial(all_published_since, partial(backup.read, file), saved)
    await backup.restore(store := MemoryStore(), file, None, without_hosts, since)
    assert "main" not in [each.name for each in await read_fleets(store)]
