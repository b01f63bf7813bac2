"""Open bugs that the manual or the journal had passed off as limits."""

import numpy as np
import pytest

from tests.front.accounts.test_keys import bearer
from tests.front.conftest import *  # noqa: F403
from tests.front.scripted import chat
from tests.market.bazaar import Bazaar, layers
from tests.market.test_versions import run_rollout

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/admitted.md")


async def test_tokens_are_in_an_accounts_use_before_their_reply_ends(rig):
    """A front that is killed loses whatever it has not counted."""
    ada = await bearer(rig, "create", "ada")
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), **ada) as response:
        stream = await rig.next_stream()
        stream.send(2)
        async for line in response.content:
            if b'"content":"' in line and b'"content":""' not in line:
                break
        prompt = len(stream.start.prompt)
        assert (await rig.fronts[0]._usage.read_all())["ada"]["tokens"] > prompt - prompt // 2


def test_a_version_of_another_shape_is_placed_evenly_as_often_as_in_0_2_1():
    even = 0
    for seed in range(30):
        bazaar = Bazaar(layers(2, 4))
        bazaar.market.allocator._ties = np.random.default_rng(seed)
        bazaar.join("worker", 8, slices=3)
        bazaar.run(5)
        run_rollout(bazaar, layers(1, 6, "b"))
        even += set(bazaar.holders("b")) == {4}
    assert even >= 25
