"""A front that can't serve leaves new connections to a sibling that can."""

import asyncio
import math

import pytest

from tests.front.scripted import Rig, until


@pytest.mark.parametrize("cause", ["no model", "stopping"])
async def test_it_answers_only_once_no_sibling_is_ready(rig: Rig, cause):
    front, held = rig.fronts[0], rig.roles[0].counts.held
    await until(lambda: held.values("ready at"))
    if cause == "stopping":
        front._completions.draining = True
    else:
        rig.roles[0].obstacle = lambda: cause
    await until(lambda: not held.values("ready at"))
    with pytest.MonkeyPatch.context() as sibling:
        sibling.setattr(held, "values", lambda name: [math.inf] * (name == "ready at"))
        asking = asyncio.create_task(rig.get("/readyz"))
        await asyncio.sleep(0.3)
        assert not asking.done()
    status, body = await asking
    assert status == 503 and cause in body["error"]["message"]
