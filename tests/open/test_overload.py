"""At eight times the capacity, too many chats are let in before the fleet's load shows."""

import pytest

from tests.engine.fleet import Fleet
from tests.engine.test_admission import ask
from tests.engine.test_overload import offer


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an overload's first replies miss their deadlines"
)
def test_the_first_replies_of_an_overload_end_in_time_or_are_refused():
    fleet = Fleet()
    fleet.rows_a_turn = 4
    fleet.finish(ask(fleet, 1, max_tokens=40))
    replies = offer(fleet, 20, 12, 6.0, lambda: ask(fleet, 1, 6.0, max_tokens=40))
    assert sum(reply.done for reply in replies) > 0.8 * sum(not reply.failure for reply in replies)
