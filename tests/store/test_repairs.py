"""Members wait in the middle of a repair, and the status says what holds them up."""

from unittest.mock import AsyncMock, Mock

import pytest

from shoal.store.replicas import gate, repairs
from shoal.store.replicas.gate_http import Gates
from tests.store.members import Members
from tests.store.test_gate import log, running, stopped


def test_an_old_disk_and_a_retired_machine_await_the_member_that_neither_knows():
    reports = stopped(a=log(1, 1), retired=log(1, 1))
    for name, report in reports.items():
        report.config, report.last_host = gate.Config("1", 1, list(reports)), name
    assert {gate.next_step(name, reports, ["a", "retired", "b"]).name for name in reports} == {"WAIT"}


@pytest.mark.parametrize(
    ("listed", "dropped", "others_hosts", "excused"),
    [("abc", "c", "ab", "c"), ("abc", "", "ab", ""), ("ac", "c", "ab", ""), ("abc", "c", "abc", "")],
    ids=["seen dropped", "never seen", "beside a retired machine", "added again"],
)
def test_only_a_member_that_was_seen_dropped_is_not_awaited(listed, dropped, others_hosts, excused):
    reports = stopped(a=log(1, 1), b=log(1, 1))
    for name, hosts in ("a", "ab"), ("b", others_hosts):
        reports[name].config, reports[name].last_host = gate.Config("1", 3, list(hosts)), name
    reports["a"].dropped = list(dropped)
    assert gate.left_behind("a", reports, {name: name for name in listed}) == list(excused)


async def test_the_status_names_a_cause_when_another_gate_holds_the_start_up(tmp_path, monkeypatch):
    reports = stopped(a=log(1, 1), b=log(1, 2), c=log(1, 1))
    monkeypatch.setattr(Gates, "reports", AsyncMock(return_value=reports))
    assert (await repairs.survey(settings := Members(tmp_path).settings())).obstacle
    reports["b"].obstacle = "waiting for d"
    assert (await repairs.survey(settings)).obstacle == "b says: waiting for d"


async def test_a_store_is_not_whole_while_its_secondaries_are_cut_from_each_other(tmp_path, monkeypatch):
    settings, reports = Members(tmp_path).settings(), {name: running() for name in "abc"}
    states = [{"name": address.mongod, "stateStr": "SECONDARY"} for address in settings.members.values()]
    primary = AsyncMock(status=AsyncMock(return_value={"members": states}))
    monkeypatch.setattr(Gates, "reports", AsyncMock(return_value=reports))
    monkeypatch.setattr(repairs, "ReplicaSet", Mock(return_value=primary))
    assert (await repairs.survey(settings)).whole
    reports["b"].unreached = (settings.members["c"].mongod,)
    found = await repairs.survey(settings)
    assert not found.whole and "cut off" in found.members["b"]
