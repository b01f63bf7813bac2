"""Open bugs of background responses."""

from functools import partial

import pytest

from tests.front.conftest import *  # noqa: F403
from tests.front.jobs.clients import job
from tests.front.jobs.conftest import *  # noqa: F403
from tests.front.jobs.test_lone_clock import reboot
from tests.market.bazaar import Bazaar, layers

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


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


@is_open(reason="journal/lone-clock.md")
async def test_a_lone_coordinators_job_ends_in_time_without_a_synchronised_clock(
    rig, here, there, monkeypatch
):
    rig.script(automatic=False)
    id = (await here.responses.create(**job(), extra_headers={"X-Deadline-Seconds": "100"})).id
    await reboot(rig, monkeypatch, ahead_s=100, uptime_s=10)  # The time without power.
    assert (await there.responses.retrieve(id)).status == "failed"
