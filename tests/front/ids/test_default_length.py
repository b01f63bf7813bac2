"""The setting for the default length holds for new ids, and never changes an old one's answer."""

import pytest
from msgspec.structs import replace

from shoal.front.ids.answers import ANSWER_KEPT_S
from tests.front.ids.test_request_ids import sweep_after
from tests.front.scripted import Rig, chat


@pytest.mark.parametrize("id", [None, "named"])
@pytest.mark.parametrize(("settings", "length"), [({"default_max_tokens": 3}, 3), ({}, 48)])
async def test_a_retry_keeps_the_length_that_its_id_was_bound_with(rig: Rig, id, length):
    body = chat(max_tokens=None)
    _, first = await rig.ask(body, id)
    assert first["usage"]["completion_tokens"] == length
    await rig.until_answers_kept(1)
    await sweep_after(rig, ANSWER_KEPT_S + 2)
    assert not await rig.store.real.scan("answer/")
    rig.roles[1].settings = replace(rig.roles[1].settings, default_max_tokens=5)
    assert await rig.ask(body, first["shoal"]["request_id"], front=1) == (200, first)
    for asked, tokens in (None, 5), (7, 7):
        _, new = await rig.ask(chat("other", max_tokens=asked), front=1)
        assert new["usage"]["completion_tokens"] == tokens
