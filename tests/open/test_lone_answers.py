import pytest

from shoal.front import admission, answers
from tests.front.conftest import rig, settings, two_versions  # noqa: F401
from tests.front.scripted import Rig, chat
from tests.front.test_answers import answer_as_its_front_is_lost
from tests.front.test_upgrades import JSON


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/unsaved-answer-on-one-disk.md")
async def test_an_answer_in_parts_outlives_a_front_that_dies_before_the_store_is_back(
    rig: Rig,  # noqa: F811
    monkeypatch,
):
    monkeypatch.setattr(answers, "WHOLE_BYTES", 0)
    first, _ = await answer_as_its_front_is_lost(rig, monkeypatch)
    assert await rig.ask(chat(), "id", front=1) == first


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/id-gone-though-it-never-ran.md")
async def test_an_id_that_an_old_front_refused_at_the_door_is_free(rig: Rig, monkeypatch):  # noqa: F811
    async def stay_bound(self, asked, admitted):
        pass

    with monkeypatch.context() as older:
        older.setattr(admission, "lowest_revision", lambda request, text: 1)
        older.setattr(admission.Admission, "withdraw", stay_bound)
        rig.script(busy_for_s=1e6)
        await rig.ask(chat(**JSON), "id")
    rig.script(busy_for_s=None)
    assert (await rig.ask(chat(**JSON), "id"))[0] == 200
