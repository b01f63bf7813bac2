import pytest

from shoal.front import admission
from tests.front.conftest import rig, settings, two_versions  # noqa: F401
from tests.front.scripted import Rig, chat
from tests.front.test_answers import answer_as_its_front_is_lost
from tests.front.test_request_ids import refuse_as_the_store_goes
from tests.front.test_upgrades import JSON


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/unsaved-answer-on-one-disk.md")
async def test_an_answer_outlives_a_front_that_reached_neither_the_store_nor_another_front(
    rig: Rig,  # noqa: F811
    monkeypatch,
):
    monkeypatch.setattr(rig.fronts[0]._answers, "_heirs", list)
    first, _ = await answer_as_its_front_is_lost(rig, monkeypatch)
    assert await rig.ask(chat(), "id", front=1) == first


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/id-gone-though-it-never-ran.md")
async def test_an_id_that_an_old_front_refused_at_the_door_is_free(rig: Rig, monkeypatch):  # noqa: F811
    async def stay_bound(self, asked, claim, is_late=False):
        pass

    with monkeypatch.context() as older:
        older.setattr(admission, "lowest_revision", lambda request, text: 1)
        older.setattr(admission, "CONFIRMING_REVISION", 0)
        older.setattr(admission.Admission, "withdraw", stay_bound)
        rig.script(busy_for_s=1e6)
        await rig.ask(chat(**JSON), "id")
    rig.script(busy_for_s=None)
    assert (await rig.ask(chat(**JSON), "id"))[0] == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/id-gone-though-it-never-ran.md")
async def test_so_is_one_whose_front_has_not_reached_the_store_since(rig: Rig, monkeypatch):  # noqa: F811
    await refuse_as_the_store_goes(rig, monkeypatch)
    rig.serve(rig.models[1])
    assert (await rig.ask(chat(), "id", front=1))[0] == 200
