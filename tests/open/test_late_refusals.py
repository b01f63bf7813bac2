"""An open bug of requests that are refused after they have waited in line."""

import pytest

from tests.front.conftest import rig, settings, two_versions  # noqa: F401
from tests.front.requests.test_late_refusals import in_line, refuse
from tests.front.scripted import Rig, chat


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/a-late-429-used-up-its-id.md")
async def test_a_429_at_a_chats_turn_leaves_its_id_free(rig: Rig):  # noqa: F811
    answer, stream = await in_line(rig, chat(), "id")
    refuse(rig, stream)
    if (await answer)[0] != 429:
        pytest.fail("It was not refused.")
    rig.script(automatic=True, busy_for_s=None)
    assert (await rig.ask(chat("something else"), "id"))[0] == 200
