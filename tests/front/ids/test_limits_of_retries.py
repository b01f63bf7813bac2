"""Where a retry can't have its first answer, it gets an error and never a second one."""

from tests.front.ids.test_answers import answer_as_its_front_is_lost
from tests.front.ids.test_revisions import send, unsign_id_record
from tests.front.scripted import Rig, chat


async def test_an_answer_whose_only_disk_is_away_gets_410_once_its_version_has_retired(rig: Rig, monkeypatch):
    monkeypatch.setattr(rig.fronts[0]._answers, "_successors", list)
    await answer_as_its_front_is_lost(rig, monkeypatch)
    assert (await rig.ask(chat(), "id", front=1))[0] == 410


async def test_an_id_of_the_first_release_is_answered_only_without_its_name_of_hex_digits(rig: Rig):
    first = await send(rig, chat())
    await rig.until_answers_kept(1)
    await unsign_id_record(rig)
    assert (await send(rig, chat(model="abcdef123456")))[0] == 409
    assert await send(rig, chat()) == first
