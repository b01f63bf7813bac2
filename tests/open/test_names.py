"""Known bugs of models' names. Each test asks for the right behaviour."""

import pytest

from tests.front.conftest import settings, two_versions  # noqa: F401
from tests.front.fleets.conftest import rig  # noqa: F401
from tests.front.fleets.test_lookalikes import TWO_CLOSED, break_off_as_0_4_0
from tests.front.scripted import chat

PAGE = "journal/bugs/a-closed-job-ran-in-another-closed-fleet.md"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=PAGE)
async def test_a_signed_id_of_0_4_0_stays_in_its_closed_fleet_if_its_retry_names_another(rig, monkeypatch):  # noqa: F811
    await rig.arrange(*TWO_CLOSED, closed=[0, 1])
    id = await break_off_as_0_4_0(rig, monkeypatch, "hr", 1)
    await rig.ask(chat(model="lab"), id)
    assert "c0" not in rig.chats_at()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/a-like-name-gave-a-retry-409.md")
async def test_a_retry_outlasts_a_new_name_whose_short_form_is_the_old_one(rig):  # noqa: F811
    await rig.arrange(("near", 0), ("far", 1))
    if (await rig.ask(chat(model="near"), "id"))[0] != 200:
        pytest.fail("It had no first answer.")
    await rig.arrange(("org/near", 0), ("far", 1))
    assert (await rig.ask(chat(model="near"), "id"))[0] == 200
