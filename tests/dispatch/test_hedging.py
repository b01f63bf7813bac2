"""Hedges after a stall, when every call is overdue at once."""

from types import SimpleNamespace

from shoal.dispatch.hedging import BURST_PIECES, PIECES_PER_S, Hedging
from shoal.dispatch.jobs import Call
from shoal.dispatch.lanes import LONGEST_QUEUE_S, earliest
from shoal.dispatch.pace import Pace
from shoal.model.experts.work import PROOFS, SUMS


def holder():
    return SimpleNamespace(pace=Pace(0.01, 0.0), device=SimpleNamespace(benched_at=None), reserved=False)


def overdue_calls(hedging, wants, count):
    calls = [Call(holder(), wants, [], None, 1) for _ in range(count)]
    for call in calls:
        call.pieces, call.sent_at, call.expected_at, call.drift_s, call.queued = 10, 0.0, 0.1, 0.0, False
        hedging.watch(call)
    assert len(hedging.overdue(1.0)) == count
    return calls


def test_hedges_take_turns_and_none_is_skipped():
    hedging = Hedging()
    calls = overdue_calls(hedging, PROOFS, 1000)
    hedged = hedging.next_hedges(1.0)
    assert len(hedged) * 10 == BURST_PIECES
    for tick in range(1, 1001):
        hedged += hedging.next_hedges(1.0 + tick * 11 / PIECES_PER_S)
    assert hedged == calls


def test_a_reply_does_not_wait_behind_proofs():
    hedging = Hedging()
    overdue_calls(hedging, PROOFS, 1000)
    (sum_call,) = overdue_calls(hedging, SUMS, 1)
    assert sum_call in hedging.next_hedges(1.0)


def test_the_only_holder_that_answers_does_not_get_an_endless_queue():
    only = holder()
    while earliest([only], 1, 8, 0.0)[0] and only.pace.free_at < 60:
        only.pace.book(1, 8, 0.0)
    assert LONGEST_QUEUE_S < only.pace.free_at < 2 * LONGEST_QUEUE_S
