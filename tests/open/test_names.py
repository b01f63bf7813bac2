"""Known bugs of models' names. Each test asks for the right behaviour."""

from functools import partial

import pytest

from shoal.front.fleets.choice import Home, keeper_of
from tests.front.conftest import settings, two_versions  # noqa: F401
from tests.front.fleets.conftest import rig  # noqa: F401
from tests.front.fleets.test_decisions import ended, make_room, short_pauses  # noqa: F401
from tests.front.fleets.test_later_changes import break_off
from tests.front.fleets.test_lookalikes import fleet
from tests.front.jobs.clients import job, sdk
from tests.front.scripted import chat

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@is_open(reason="journal/bugs/a-job-for-the-default-model-got-its-successor.md")
async def test_a_job_outlasts_a_new_name_and_then_a_new_version(rig):  # noqa: F811
    await rig.fill(0)
    async with sdk(rig.urls[0]) as client:
        id = (await client.responses.create(**job(model="near"))).id
        await rig.arrange(("renamed", 0), ("org/far", 1))
        await rig.arrange(("renamed", 1), ("org/far", 1))
        make_room(rig, 0)
        assert (await ended(client, id)).output


@is_open(reason="journal/bugs/a-closed-reply-went-on-under-another-name.md")
async def test_a_signed_id_of_0_4_0_stays_closed_if_its_retry_names_the_open_model(rig, monkeypatch):  # noqa: F811
    await rig.arrange(("public", 0), ("secret", 0))  # So that the id does not say that its fleet is closed.
    with monkeypatch.context() as earlier:
        earlier.setattr("shoal.front.requests.admission.REPLY_REVISION", 9)
        earlier.setattr("shoal.front.requests.admission.tag_of", lambda name: "")
        id = await break_off(rig, chat(model="secret"), None, 1)
    await rig.arrange(("public", 0), ("secret", 0), closed=[1])
    await rig.ask(chat(model="public"), id)
    assert rig.chats_at() == []


@is_open(reason="journal/bugs/a-signed-id-got-a-false-409.md")
async def test_a_signed_id_without_its_name_outlasts_a_swap_of_names(rig, monkeypatch):  # noqa: F811
    with monkeypatch.context() as earlier:
        earlier.setattr("shoal.front.requests.admission.tag_of", lambda name: "")
        id = await break_off(rig, chat(model="near"), None, 0)
    await rig.arrange(("org/far", 0), ("near", 1))
    assert (await rig.ask(chat(model="near"), id))[0] == 200


@is_open(reason="journal/bugs/a-closed-job-ran-in-another-closed-fleet.md")
def test_a_closed_fleets_begun_job_goes_to_no_closed_fleet_of_another_name():
    home, other = Home("hr", "hr", is_closed=True, version="0"), fleet("lab", "lab", "0", is_closed=True)
    assert keeper_of(home, "0", [fleet("hr", "hr", "0", is_closed=True, is_stalled=True), other]).name == "hr"
