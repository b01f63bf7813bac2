from math import inf
from types import SimpleNamespace

import pytest

from shoal.dispatch.engines.outbox import Outbox
from shoal.dispatch.strain import Transit


def outbox(owed, platoon_jobs=8):
    sent = []
    box = Outbox(SimpleNamespace(send=sent.append), platoon_jobs)
    for _ in range(owed):
        box.owe_reply()
    return box, sent


def test_answers_wait_for_the_last_that_is_owed():
    box, sent = outbox(owed=3)
    box.send_reply("first", 5, now=0)
    box.send_reply("second", 5, now=1)
    assert (sent, box.due_at) == ([], 5)
    box.send_reply("third", 5, now=2)
    assert (sent, box.due_at) == (["first", "second", "third"], inf)


@pytest.mark.parametrize(("owed", "hold_s", "platoon_jobs"), [(1, 5, 8), (3, 0, 8), (3, 5, 1)])
def test_an_answer_leaves_at_once_if_it_is_alone_or_nothing_queues_or_its_platoon_is_full(
    owed, hold_s, platoon_jobs
):
    box, sent = outbox(owed, platoon_jobs)
    box.send_reply("answer", hold_s, now=0)
    assert sent == ["answer"]


def test_a_job_that_was_dropped_is_not_waited_for():
    box, sent = outbox(owed=2)
    box.forget_reply()
    box.send_reply("answer", 5, now=0)
    assert sent == ["answer"]


def test_nothing_overtakes_what_waits():
    box, sent = outbox(owed=2)
    box.send_reply("answer", 5, now=0)
    box.send_by("right", due_at=9)
    box.send("wrong")
    assert sent == ["answer", "right", "wrong"]


@pytest.mark.parametrize("offset_s", [-1e6, 0, 1e6])
@pytest.mark.parametrize("drift", [-1e-4, 1e-4])
def test_queueing_shows_whatever_the_clocks_and_the_distance(offset_s, drift):
    transit = Transit()
    for second in range(1000):
        sent_at = offset_s + second * (1 + drift)
        assert transit.queued_s(sent_at, second + 0.04) < 0.0002
    assert transit.queued_s(sent_at, second + 0.045) == pytest.approx(0.005, abs=0.0002)
