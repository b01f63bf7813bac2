import pytest

from shoal.front.choice import EngineLoad, Wish, choose
from tests.engine.fleet import Fleet


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/engine-without-dispatchers.md")
def test_a_chat_goes_to_an_engine_that_reaches_the_devices_and_not_to_one_that_does_not_yet():
    well, restarted = Fleet(), Fleet()
    restarted.engine.on_close(restarted._link, restarted.now)
    engines = [EngineLoad("restarted", "c0"), EngineLoad("well", "c1")]
    for engine, fleet in zip(engines, (restarted, well), strict=True):
        for _ in range(2):
            fleet.engine.tick(fleet.now)
        engine.report(fleet.engine.load())
    assert choose(engines, Wish(20)).name == "well"
