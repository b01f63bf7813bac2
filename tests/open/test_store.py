"""Known bugs of going back. Each test asks for the right behaviour."""

import contextlib

import msgspec
import pytest

from shoal.store import election
from shoal.store.replicas import gate
from tests.store.test_gate import ALL, log, stopped
from tests.store.test_mark import used_store


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.2.0 reads no mark, and only SQLite stops it")
async def test_release_0_2_0_cannot_lead_an_upgraded_store(tmp_path):
    store, _ = await used_store(tmp_path)
    await election.outrank(store, 1)
    old_seat, seat = msgspec.defstruct("Seat", [("epoch", int), ("name", str), ("candidate", str)]), None
    with contextlib.suppress(msgspec.ValidationError):
        seat = msgspec.json.decode(store.records[election.KEY].value, type=old_seat)
    assert seat is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No mark says which store is live")
def test_two_live_disks_start_beside_one_from_before_a_restore():
    reports = stopped(a=log(2, 9), b=log(2, 9), c=log(3, 1))
    for name, store in zip(ALL, "221", strict=True):
        reports[name].config = gate.Config(store, 1, [])
    plan = gate.make_plan(reports, ALL)
    assert plan is not None
    assert sorted(plan.voters) == ["a", "b"]
