"""Open bugs of background responses."""

from functools import partial

import pytest

from shoal.front.jobs.records import ResponseJob
from shoal.store.base import upsert
from tests.front.conftest import *  # noqa: F403
from tests.front.jobs.clients import job
from tests.front.jobs.conftest import *  # noqa: F403
from tests.front.jobs.test_endings import restore_after_40_days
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


@is_open(reason="journal/bugs/an-old-backup-showed-deleted-jobs.md")
async def test_a_job_that_was_open_in_an_old_backup_stays_deleted(rig, here, monkeypatch):
    rig.script(automatic=False)
    id = (await here.responses.create(**job())).id
    backup = await rig.store.real.scan("jobs/head/")
    await here.responses.delete(id)
    for key, record in backup:
        await upsert(rig.store.real, key, lambda _, record=record: record.value)
    await restore_after_40_days(rig, monkeypatch)
    assert not await rig.fronts[0]._jobs.storage.heads(ResponseJob, "response/")
