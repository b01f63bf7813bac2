"""An open bug of background responses."""

from functools import partial

import pytest

from shoal.front.requests import admission
from tests.front.conftest import *  # noqa: F403
from tests.front.jobs.clients import ended, job, once, sdk
from tests.front.scripted import until

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@is_open(reason="this release can't finish that reply, and another would be the id's second")
async def test_a_job_that_an_earlier_release_began_is_answered(rig, monkeypatch):
    tools = [{"type": "function", "name": "f", "parameters": {"type": "object", "properties": {}}}]
    rig.script(automatic=False)
    async with sdk(rig.urls[0]) as old, sdk(rig.urls[1]) as new:
        await until(lambda: rig.fronts[0]._jobs.runner.roster._is_fit)
        with monkeypatch.context() as patch:
            patch.setattr(admission, "REVISION", 5)
            patch.setattr(admission, "lowest_revision", lambda *_: 5)
            id = (await old.responses.create(**job(tools=tools))).id
            await once(new.responses.retrieve, id, "in_progress")
        rig.script(automatic=True)
        await rig.fronts[0]._jobs.runner.stop("it is upgraded")
        assert not (await ended(new, id)).error
