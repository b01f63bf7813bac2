"""What a front takes an engine to hold, once that has left."""

import pytest

from tests.front.scripted import Rig, until


@pytest.mark.parametrize(("held", "status"), [(100, 400), (200, 429)])
async def test_it_holds_no_more_of_a_later_version_than_it_held_before(rig: Rig, held, status):
    (old, new), engines = rig.models, rig.fronts[0]._engines
    rig.script(load={"context": {old.version: 100}})
    rig.engines[2].load = {"context": {old.version: held}}
    rig.engines[2].report()
    await until(lambda: engines.possible_context(old) == held)
    rig.unmap(rig.engines[2])
    rig.serve(new)
    rig.script(load={"context": {new.version: 100}})
    await until(lambda: all(new.version in each.contexts for each in engines.reached))
    assert (await rig.ask({"prompt": [5] * 150, "max_tokens": 1}))[0] == status
