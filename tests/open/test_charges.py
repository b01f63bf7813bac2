"""Known bugs of charges, credit and retries. Each test asks for the right behaviour."""

import pytest

from shoal.front.accounts import use_records
from tests.dispatch import test_chains
from tests.dispatch.test_old_tickets import asked_pieces
from tests.front.accounts.test_usage import add, started
from tests.front.conftest import rig, two_versions  # noqa: F401
from tests.front.ids.test_one_bill import used_tokens
from tests.front.jobs.clients import job
from tests.front.jobs.test_withdrawals import NAMED, Outage, clients, refused, settings  # noqa: F401
from tests.steward.test_planner import settled
from tests.store.fakes import MemoryStore


def is_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{reason}.md")


@is_open("a-job-ran-after-its-503")
async def test_a_job_costs_nothing_after_its_503_though_its_front_is_lost_unheard(rig, monkeypatch, clients):  # noqa: F811
    await refused(outage := Outage(rig, monkeypatch), clients[0].responses.create(**job()))
    await rig.fronts[0]._jobs.runner.stop("it is lost")
    rig.fronts[1]._jobs.runner.roster.doubt()
    await outage.until_no_job_is_open()
    assert not await used_tokens(rig)


@is_open("use-beyond-a-full-page-was-free")
async def test_use_that_reaches_the_store_after_three_days_is_counted(tmp_path):
    (away := tmp_path / "away").mkdir()
    absent, present = started(store := MemoryStore(), away), started(store, tmp_path)
    add(absent, tokens=10)
    add(present, tokens=1)
    await present.write()
    for _ in "ab":
        await use_records.sweep(store, 3 * 86_400)
    assert (await absent.read_all())["ada"]["tokens"] == 11


@is_open("anchors-on-one-disk")
def test_the_last_calls_of_a_lost_disk_are_paid_after_a_new_secret(tmp_path, monkeypatch):
    monkeypatch.setattr(test_chains, "Unstored", lambda *_: None)
    fleet, receipts = test_chains.lose_power_after_a_call(tmp_path)
    [device] = fleet.devices
    fleet.run(6)
    assert fleet.balances() == {device.name: asked_pieces(device, receipts)}


@is_open("unsaved-answer-on-one-disk")
def test_a_version_stays_while_a_coordinator_that_may_have_its_only_answers_is_away():
    world = settled()
    world.beating.remove("c")
    world.ready |= {"a": ["v1", "v2"], "b": ["v1", "v2"]}
    world.wanted = "v2"
    world.carried.add("v2")
    assert world.run(600).versions == ["v1", "v2"]
