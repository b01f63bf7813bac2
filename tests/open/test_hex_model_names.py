"""Release 0.1.0 took any `model` as a name. Later ones take twelve or more hex digits as a version."""

import pytest

from tests.front.conftest import rig, settings, two_versions  # noqa: F401
from tests.front.scripted import Rig, chat
from tests.front.test_revisions import send, unsign_binding


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/old-ids-read-otherwise.md")
async def test_an_id_of_the_first_release_keeps_its_answer_under_a_name_of_hex_digits(rig: Rig):  # noqa: F811
    first = await send(rig, chat())
    await rig.until_answers_kept(1)
    await unsign_binding(rig)
    assert await send(rig, chat(model="abcdef123456")) == first
