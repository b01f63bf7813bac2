"""Known bugs of restores, repairs and going back. Each test asks for the right behaviour."""

import contextlib
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from shoal.cli.loopback import LoopbackCluster
from shoal.cluster import admin_keys
from shoal.cluster.library import Library
from shoal.config import secrets
from shoal.config.secrets import Secrets
from shoal.errors import BadInput
from shoal.store import election
from shoal.store.replicas import gate, repairs
from shoal.store.replicas.gate_http import Gates
from shoal.store.replicas.replica_set import MongoAdmin, ReplicaSet
from tests.front.conftest import *  # noqa: F403
from tests.store.fakes import MemoryStore
from tests.store.members import Members
from tests.store.test_gate import log, running, stopped
from tests.store.test_mark import used_store

# As two rotations by 0.2.1 leave them.
STOLEN, LATEST = (Secrets("s" * 32, "s" * 32, admin * 32) for admin in "ab")


def known_bug(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, reason=reason, raises=raises)


@known_bug("of two keys from rotations by 0.2.1, the first to be seen wins")
async def test_an_upgrade_keeps_no_replaced_admin_key(monkeypatch):
    monkeypatch.setattr(admin_keys, "takes_unordered", lambda _: True)
    store = MemoryStore()
    for each in STOLEN, LATEST:
        await admin_keys.is_replaced(store, each.admin_key)
    assert await admin_keys.is_replaced(store, STOLEN.admin_key)


@known_bug("the folder keeps a trace that no secret of 0.2.1 can have", BadInput)
def test_a_second_upgrade_takes_a_key_that_the_old_release_rotated_in_between(tmp_path):
    secrets.add_known(tmp_path, STOLEN)
    secrets.check_known(tmp_path, tmp_path / "secret", LATEST)


@known_bug("0.2.0 reads no mark, and can read the leader's record")
async def test_release_0_2_0_cannot_lead_an_upgraded_store(tmp_path):
    store, _ = await used_store(tmp_path)
    await election.outrank(store, 1)
    old_seat, seat = msgspec.defstruct("Seat", [("epoch", int), ("name", str), ("candidate", str)]), None
    with contextlib.suppress(msgspec.ValidationError):
        seat = msgspec.json.decode(store.records[election.KEY].value, type=old_seat)
    assert seat is None


@known_bug("0.2.1 opens the check keys of later slices, and blames the device for their layout")
def test_release_0_2_1_finds_no_keys_of_a_new_slice(tmp_path):
    Library(tmp_path, b"secret").save_keys(name := "ab" * 32, b"of arithmetic 2")
    assert not (tmp_path / "keys" / name).exists()


@known_bug("`shoal up` writes a setting at which 0.2.1 stops")
def test_release_0_2_1_reads_the_settings_of_a_plain_up():
    assert "local_only" not in LoopbackCluster._defaults(Mock(_wishes=Mock(settings={})))


@known_bug("a gate awaits a dropped member for as long as its own settings have it")
def test_two_members_start_again_after_the_third_was_dropped():
    reports = stopped(a=log(1, 1)) | {"b": running("ab")}
    for report in reports.values():
        report.config = gate.Config("1", 2, ["a", "b"])
    assert gate.next_step("b", reports, "abc") is gate.Step.STOP


@known_bug("a survey knows only the obstacle that its own settings give")
async def test_the_status_names_a_cause_when_another_gate_holds_the_start_up(tmp_path, monkeypatch):
    monkeypatch.setattr(
        Gates, "reports", AsyncMock(return_value=stopped(a=log(1, 1), b=log(1, 2), c=log(1, 1)))
    )
    found = await repairs.survey(Members(tmp_path).settings())
    assert found.serving or found.obstacle


@known_bug("only the primary is asked whom it reaches")
async def test_a_store_is_not_whole_while_its_secondaries_are_cut_from_each_other(tmp_path, monkeypatch):
    async def status(asked):
        return {"members": [{"state": state} for state in (1, 2, 2 if isinstance(asked, ReplicaSet) else 8)]}

    monkeypatch.setattr(MongoAdmin, "status", status)
    config = {"members": [{"host": name, "votes": 1} for name in "abc"]}
    monkeypatch.setattr(ReplicaSet, "_committed_config", AsyncMock(return_value=config))
    async with contextlib.aclosing(ReplicaSet(Members(tmp_path).settings())) as replica_set:
        assert not await replica_set.is_whole()
