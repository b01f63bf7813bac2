"""A known bug of batches whose file is from 0.4.0. The test asks for the right behaviour."""

import pytest

from tests.front.conftest import settings, two_versions  # noqa: F401
from tests.front.fleets.conftest import rig  # noqa: F401
from tests.front.fleets.test_decisions import new_batch
from tests.front.jobs.clients import sdk
from tests.front.scripted import chat

PAGE = "journal/bugs/a-publish-failed-a-pinned-batch.md"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=PAGE)
async def test_a_later_line_of_an_old_file_keeps_its_version(rig, monkeypatch):  # noqa: F811
    monkeypatch.setattr("shoal.front.jobs.files.with_versions", lambda *_: ())  # As 0.4.0 stored it.
    await rig.fill(0)
    async with sdk(rig.urls[0]) as client:
        await new_batch(client, chat(), chat(model=rig.models[0].version))
    assert rig.roles[0].busy_versions() == [rig.models[0].version]
