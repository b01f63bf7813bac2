"""A forced start is named after its plan, and gets a new plan when a member crashes."""

from types import SimpleNamespace

import pytest

from shoal.store import forcing, keys, mark
from shoal.store.gate import GateReport, Plan
from shoal.store.member import Member
from tests.store.test_mark import used_store


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/a-forced-start-had-two-names.md")
async def test_a_member_that_crashed_in_a_forced_start_suspends_no_key_when_it_returns(tmp_path):
    store, _ = await used_store(tmp_path)
    for stop_id, names in ("first", "ab"), ("second", "a"):
        plan = Plan(dict.fromkeys(names, stop_id), list(names), 1)
        for name in names:
            member = SimpleNamespace(_settings=SimpleNamespace(dir=tmp_path / name / "store"))
            Member._note_force(member, {"a": GateReport(stop_id, plan=plan, forced=True)})
    await mark.set_back(store, forcing.owed(tmp_path / "a" / "store"))
    await keys.reinstate(store, ["ada"])
    await mark.set_back(store, forcing.owed(tmp_path / "b" / "store"))
    assert not await keys.suspended_accounts(store)
