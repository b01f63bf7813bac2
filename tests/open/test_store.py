"""Known bugs of going back and of repairs. Each test asks for the right behaviour."""

import contextlib

import msgspec
import pytest

from shoal.store import election
from shoal.store.replicas import gate
from tests.store.test_gate import log, running, stopped
from tests.store.test_mark import used_store


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.2.0 reads no mark, and only SQLite stops it")
async def test_release_0_2_0_cannot_lead_an_upgraded_store(tmp_path):
    store, _ = await used_store(tmp_path)
    await election.outrank(store, 1)
    old_seat, seat = msgspec.defstruct("Seat", [("epoch", int), ("name", str), ("candidate", str)]), None
    with contextlib.suppress(msgspec.ValidationError):
        seat = msgspec.json.decode(store.records[election.KEY].value, type=old_seat)
    assert seat is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a gate awaits every member of its settings")
def test_a_member_that_both_others_have_dropped_is_not_awaited():
    reports = stopped(a=log(1, 1)) | {"b": running("ab")}
    for name, report in reports.items():
        report.config, report.seat = gate.Config("1", 3, list(reports)), name
    assert gate.next_step("b", reports, "abc").name == "STOP"
