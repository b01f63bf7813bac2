"""An open bug of replies that move to an engine which lacks their KV."""

import pytest

from tests.engine.fleet import Fleet
from tests.engine.test_admission import ask


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It is read at the pace of long prompts")
def test_a_reply_that_has_begun_goes_before_short_prompts_though_it_lacks_much_kv():
    lost, fleet = Fleet(), Fleet()
    moved = ask(lost, 900, max_tokens=20)
    lost.run_until(lambda: moved.tokens)
    fleet.health["backlog_s"] = 0.17  # A load of 1.13.
    ask(fleet, 1, max_tokens=1000)
    fleet.run(3)
    had = len(moved.tokens)
    fleet.start(moved)
    later = [ask(fleet, 450) for _ in range(4)]
    fleet.run_until(lambda: len(moved.tokens) > had)
    assert not all(reply.done for reply in later)
