"""A known bug of the trial of a restore. The test asks for the right behaviour."""

import pytest
from msgspec.structs import replace

from shoal.cluster import trials
from tests.front.conftest import rig, settings, two_versions  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/a-live-worker-joined-a-trial.md")
async def test_a_trial_names_no_dispatcher_to_a_live_worker_of_0_4_0(rig):  # noqa: F811
    """That one reads its fleet's directory with this plain request, and dials whatever it lists."""
    role, url = rig.roles[0], "ws://localhost:1" + trials.PATH
    role.map = replace(role.map, dispatchers=[replace(role.map.engines[0], device_url=url)])
    async with rig.session.get(f"{rig.urls[0]}/v1/directory") as response:
        assert url not in await response.text()
