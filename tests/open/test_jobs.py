"""Open bugs of background responses."""

from functools import partial

import pytest

from tests.front.conftest import *  # noqa: F403
from tests.front.jobs.clients import job
from tests.front.jobs.conftest import *  # noqa: F403
from tests.front.jobs.test_lone_clock import reboot
from tests.front.jobs.test_upgrades import SCHEMA, after_upgrade
from tests.market.bazaar import Bazaar, layers

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@is_open(reason="this release can't finish that reply, and another would be the id's second")
async def test_a_job_whose_reply_an_earlier_grammar_steered_is_answered(rig, monkeypatch):
    done, _ = await after_upgrade(rig, monkeypatch, 5, SCHEMA, "Sure!")
    assert not done.error


@is_open(reason="it looks just like a reboot that took so long, after which the job must end")
async def test_a_lone_clock_that_boots_a_little_ahead_ends_no_job(rig, here, there, monkeypatch):
    rig.script(automatic=False)
    id = (await here.responses.create(**job(), extra_headers={"X-Deadline-Seconds": "100"})).id
    await reboot(rig, monkeypatch, ahead_s=100, uptime_s=10)
    assert not (await there.responses.retrieve(id)).error


@is_open(reason="it looks just like a clock that is ahead, which must end no job")
async def test_a_job_keeps_its_deadline_through_a_long_time_without_power(rig, here, there, monkeypatch):
    rig.script(automatic=False)
    id = (await here.responses.create(**job(), extra_headers={"X-Deadline-Seconds": "3600"})).id
    await reboot(rig, monkeypatch, ahead_s=7200, uptime_s=10)
    assert (await there.responses.retrieve(id)).status == "failed"


@is_open(reason="journal/bugs/a-pinned-job-failed-after-a-publish.md")
async def test_a_waiting_job_that_names_its_version_holds_up_no_later_publish(rig, here):
    rig.script(room=0)
    await rig.until_metric("room", 0)
    await here.responses.create(**job(model=rig.models[0].version))
    versions = {name: layers(2, 4, name) for name in "abc"}
    bazaar = Bazaar(versions["a"])
    bazaar.join("phone", 20, slices=1)
    bazaar.run(5)
    bazaar.offer("a", a=versions["a"], b=versions["b"])
    bazaar.run(20)
    if not rig.roles[0].busy_versions():
        del versions["a"]
    bazaar.offer("b", **versions)
    bazaar.run(120)
    assert bazaar.market.carries("c")
