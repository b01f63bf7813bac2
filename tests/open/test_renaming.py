"""A known bug of a model's new name among several fleets. The test asks for the right behaviour."""

import pytest

from tests.front.conftest import settings, two_versions  # noqa: F401
from tests.front.fleets.conftest import rig  # noqa: F401
from tests.front.fleets.test_decisions import ended, make_room, short_pauses  # noqa: F401
from tests.front.jobs.clients import job, sdk

PAGE = "journal/bugs/a-job-for-the-default-model-got-its-successor.md"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=PAGE)
async def test_a_job_for_the_default_model_outlasts_its_new_name(rig):  # noqa: F811
    await rig.fill(0)
    async with sdk(rig.urls[0]) as client:
        id = (await client.responses.create(**job(model=""))).id
        await rig.arrange(("renamed", 0), ("org/far", 1))
        make_room(rig, 0)
        assert (await ended(client, id)).error is None
