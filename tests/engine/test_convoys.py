"""Convoys and shared calls: first the waiting rules alone, then the whole token path in virtual time."""

from types import SimpleNamespace

import pytest

from shoal.dispatch import sharing
from shoal.engine import convoys
from shoal.engine.convoys import LINGER_S, START_WAIT_S, Convoys
from shoal.model.work import HEADER
from shoal.wire.row_messages import Priority
from tests.promises.lies import flip_bit
from tests.promises.rig import Rig
from tests.promises.toys import SLICES

NEXT_DOOR_S = 0.0002


def first_passes(chats):
    return [
        SimpleNamespace(chat=chat, attended=0, priority=Priority.REPLY, convoy=None, live=True)
        for chat in chats
    ]


def two_convoys():
    subject = Convoys()
    assert subject.board(first_passes(range(12)), 0.0) == []
    return subject, subject.next_leaving(0.0), subject.next_leaving(0.0)


def test_a_convoy_goes_on_as_soon_as_it_is_whole():
    subject, first, second = two_convoys()
    assert len(first) == len(second) == 6
    subject.board(first[:5] + second[:3], 1.0)
    assert subject.next_leaving(1.0) == []
    subject.board(first[5:], 1.001)
    assert subject.next_leaving(1.001) == first


def test_stragglers_are_left_behind_together():
    subject, first, _ = two_convoys()
    subject.board(first[:4], 1.0)
    assert subject.due_at == 1.0 + LINGER_S
    assert subject.next_leaving(subject.due_at) == first[:4]
    subject.board(first[4:], 2.0)
    assert subject.next_leaving(2.0) == first[4:]


def test_a_lone_token_waits_for_company_but_not_for_long():
    subject, *_ = two_convoys()
    alone = first_passes([0])
    subject.board(alone, 1.0)
    assert subject.next_leaving(1.0) == []
    assert subject.next_leaving(1.0 + START_WAIT_S) == alone


@pytest.mark.parametrize("chats", [1, 2, 3])
def test_a_few_chats_never_wait_for_each_other(chats):
    subject = Convoys()
    for chat in 2 * list(range(chats)):
        runs = first_passes([chat])
        subject.board(runs, 1.0)
        assert subject.next_leaving(1.0) == runs


@pytest.mark.parametrize(("shared", "busy_s"), [(True, 0.6), (True, 0.05), (False, 0.9)])
def test_only_a_busy_engine_whose_calls_are_shared_wants_convoys(shared, busy_s):
    subject = Convoys()
    subject.review(shared, 0.0)
    subject.busy_s = busy_s
    subject.review(shared, 1.0)
    assert subject.wanted == (shared and busy_s > 0.5)


@pytest.fixture
def rig(monkeypatch):
    """The toy counts as a large model, and its engine as busy."""
    monkeypatch.setattr(sharing, "LEAST_EXPERT_WEIGHTS", 0)
    monkeypatch.setattr(convoys, "BUSY_TO_BEGIN", -1)
    monkeypatch.setattr(convoys, "BUSY_TO_END", -1)
    return Rig()


def drifting_chats(rig, max_tokens=30):
    for seed in range(12):
        rig.chat([seed + 1], max_tokens, seed)
        rig.run(0.0037)
    return rig.replies


@pytest.mark.parametrize(("delay_s", "shared"), [(NEXT_DOOR_S, True), (0.005, False)])
def test_rows_share_calls_only_at_holders_next_door(rig, delay_s, shared):
    device, rows = rig.device(delay_s=delay_s), []
    rig.warm_up()

    def count(work, sums, proofs):
        rows.append(HEADER.unpack_from(work)[0])
        return sums, proofs

    device.lie = count
    rig.finish(*drifting_chats(rig))
    assert sum(rows) / len(rows) > 3.5 if shared else set(rows) == {1}
    rig.settle()


@pytest.mark.parametrize("fault", ["lies", "is silent"])
@pytest.mark.parametrize("held", [range(SLICES), [1]])
def test_a_shared_call_that_fails_is_done_by_others(rig, fault, held):
    faulty = rig.device(held, NEXT_DOOR_S)
    for at in range(SLICES):
        rig.device([at], 3 * NEXT_DOOR_S)
    rig.warm_up()
    replies = drifting_chats(rig)
    rig.run_until(lambda: len(replies[0].tokens) > 10)
    if fault == "lies":
        faulty.lie = lambda work, sums, proofs: (flip_bit(sums, -9), proofs)
    else:
        faulty.withholds = lambda wants: True
    rig.finish(*replies)
    assert faulty.lies_told or faulty.withheld
    rig.settle()


def test_a_row_that_is_never_answered_holds_up_only_its_own_chat(rig):
    rig.device(delay_s=NEXT_DOOR_S)
    rig.warm_up()
    replies = drifting_chats(rig)
    rig.run_until(lambda: len(replies[0].tokens) > 10)
    rig.station.withholds = lambda message: hasattr(message, "mixed") and not rig.station.withheld
    rig.run(10)
    assert sum(reply.done for reply in replies) == len(replies) - 1
    rig.station.deliver(rig.station.withheld[0], rig.station.peer)
    rig.finish(*replies)
