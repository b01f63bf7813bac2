"""A burst of messages is taken over many turns of the loop, so that keep-alives leave in between."""

import asyncio

from shoal.engine.inboxes import Inboxes
from shoal.runtime import chores
from tests.engine.hosting import Link


async def test_links_take_turns_in_order_and_the_loop_runs_in_between(monkeypatch):
    monkeypatch.setattr(chores, "TURN_S", 0)
    taken, busy, other = [], Link(None), Link(None)
    inboxes = Inboxes(lambda link, message: taken.append(message), lambda link: taken.append("closed"))
    for link, message in [(busy, 1), (busy, 2), (busy, 3), (busy, None), (other, "other")]:
        inboxes.add(link, message)
    for count in range(5):
        assert len(taken) == count
        await asyncio.sleep(0)
    assert taken == [1, "other", 2, 3, "closed"]


async def test_a_message_that_fails_ends_only_its_own_link():
    asyncio.get_running_loop().set_exception_handler(lambda loop, context: None)
    taken, bad, other = [], Link(None), Link(None)
    inboxes = Inboxes(lambda link, message: taken.append(1 / message), taken.append)
    for link, message in [(bad, 0), (bad, 2), (other, 1)]:
        inboxes.add(link, message)
    for _ in range(5):
        await asyncio.sleep(0)
    assert taken == [bad, 1] and bad.closed
