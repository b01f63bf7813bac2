import pytest

from tests.engine.fleet import Pair
from tests.promises.toys import Reply


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/engine-without-dispatchers.md")
def test_an_engine_that_reaches_no_dispatcher_gives_its_chat_up_to_a_mirror_that_does():
    pair = Pair()
    fleet, reply = pair.fleet, pair.start(Reply(max_tokens=200))
    pair.run_to(reply, 5)
    fleet.engine.on_close(fleet._link, fleet.now)
    for _ in range(200):
        fleet.now += 0.1
        fleet.engine.tick(fleet.now)
        pair.heir.pass_time(0.1)
        pair.deliver()
    assert reply.failure
