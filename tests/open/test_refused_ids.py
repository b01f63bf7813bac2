import pytest

from tests.front.conftest import rig, settings, two_versions  # noqa: F401
from tests.front.ids.test_request_ids import refuse_as_the_store_goes
from tests.front.scripted import Rig, chat


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/id-gone-though-it-never-ran.md")
async def test_a_refused_id_is_free_though_its_front_lost_the_store(rig: Rig, monkeypatch):  # noqa: F811
    await refuse_as_the_store_goes(rig, monkeypatch)
    rig.serve(rig.models[1])
    assert (await rig.ask(chat(), "id", front=1))[0] == 200
