"""Members start again in the middle of a repair, and the status says what holds them up."""

import contextlib
from unittest.mock import AsyncMock, Mock

import pytest

from shoal.config.ports import reserve_ports
from shoal.errors import BadInput
from shoal.store.replicas import gate, repairs
from shoal.store.replicas.gate_http import Gates
from shoal.store.replicas.settings import MemberAddress
from tests.store.members import Members, founded, until
from tests.store.test_gate import log, running, stopped


@pytest.mark.parametrize(
    ("of_a", "of_b", "step"),
    [("ab", "ab", "STOP"), ("abc", "ab", "WAIT"), ("ab", "abc", "WAIT"), ("", "ab", "WAIT")],
)
def test_a_dropped_member_is_awaited_unless_both_others_know_of_that(of_a, of_b, step):
    reports = stopped(a=log(1, 1)) | {"b": running("ab")}
    for name, hosts in ("a", of_a), ("b", of_b):
        if hosts:
            reports[name].config, reports[name].seat = gate.Config("1", 5 - len(hosts), list(hosts)), name
    assert gate.next_step("b", reports, "abc").name == step


@pytest.mark.cluster
@pytest.mark.parametrize("has_successor", [False, True])
async def test_members_restart_while_one_still_has_a_dropped_member_in_its_settings(tmp_path, has_successor):
    async def replaced():
        with contextlib.suppress(BadInput):
            return await repairs.replace_members(members.settings())

    async with founded(tmp_path) as members:
        old, port = dict(members.addresses), reserve_ports(2)
        await members.stop("c")
        members.spoil_disk("c", "empty")
        del members.addresses["c"]
        if has_successor:
            members.addresses["c"] = MemberAddress("127.0.0.1", port, port + 1)
        await until(replaced)
        members.start("c" * has_successor)
        await members.whole()
        async with members.store() as store:
            await until(lambda: store.put_if_absent("confirmed", b""))
        if has_successor:
            members.kill("abc")
            members.start("b", members=old)
            members.start("ac")
        else:
            await members.stop("a")
            members.start("a")
        await members.whole()
        assert (await repairs.survey(members.settings())).members.keys() == members.addresses.keys()
        async with members.store() as store:
            assert await store.get("confirmed")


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
