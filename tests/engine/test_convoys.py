"""Convoys and shared calls: first the waiting rules alone, then the whole token path in virtual time."""

import itertools
from types import SimpleNamespace

import numpy as np
import pytest

from shoal.dispatch import sharing
from shoal.engine import convoys
from shoal.engine.convoys import CROWDED_ROWS, START_WAIT_S, Convoys
from shoal.model.experts.work import HEADER, SUMS
from shoal.wire.row_messages import CellHealth, Mixed, Priority, Verdict
from tests.promises.lies import add_to_sums, flip_bit
from tests.promises.rig import Rig
from tests.promises.station import Crowded
from tests.promises.toys import SLICES, toy

NEXT_DOOR_S = 0.0002


def first_passes(count):
    return [
        SimpleNamespace(chat=chat, attended=0, start=4, end=5, priority=Priority.REPLY, live=True)
        for chat in range(count)
    ]


def reviewed(chats, busy_s=0.6, **hints):
    subject = Convoys()
    subject.review([], chats, 0.0)
    subject.busy_s = busy_s
    subject.review([CellHealth(0, 1, 0.01, 0.0, **hints)], chats, 1.0)
    return subject


def test_a_crowd_leaves_as_convoys_of_like_size_one_at_a_time():
    subject, runs = reviewed(12, shares_calls=True), first_passes(12)
    assert subject.board(runs, 1.0) == []
    assert [subject.next_leaving(1.0) for _ in range(3)] == [runs[::2], runs[1::2], []]


def test_a_lone_token_joins_the_next_convoy():
    subject, runs = reviewed(100, crowded=True), first_passes(1 + CROWDED_ROWS)
    subject.board(runs[:1], 1.0)
    assert subject.next_leaving(1.0) == []
    subject.board(runs[1:], 1.001)
    assert subject.next_leaving(1.001) == runs


def test_a_lone_token_waits_for_company_but_not_for_long():
    subject, alone = reviewed(12, shares_calls=True), first_passes(1)
    subject.board(alone, 1.0)
    assert subject.next_leaving(1.0) == []
    assert subject.next_leaving(1.0 + START_WAIT_S) == alone


@pytest.mark.parametrize("chats", [1, 2, 3])
@pytest.mark.parametrize("hint", ["shares_calls", "crowded"])
def test_a_few_chats_never_wait_for_each_other(chats, hint):
    subject, runs = reviewed(chats, **{hint: True}), first_passes(1)
    subject.board(runs, 1.0)
    assert subject.next_leaving(1.0) == runs


@pytest.mark.parametrize(
    ("hints", "busy_s", "least_rows"),
    [
        ({"shares_calls": True}, 0.6, 10),
        ({"shares_calls": True}, 0.05, 0),
        ({"crowded": True}, 0.05, CROWDED_ROWS),
        ({}, 0.9, 0),
    ],
)
def test_convoys_form_only_where_they_save_reading_weights_or_frames(hints, busy_s, least_rows):
    assert reviewed(30, busy_s, **hints).least_rows == least_rows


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

    replies = drifting_chats(rig, max_tokens=120)
    rig.run(0.25)  # Until the engine has counted its chats.
    device.lie = count
    rig.finish(*replies)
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


def crowded_rig():
    """Convoys under way, whose sums come from a near holder ahead of their proofs."""
    rig = Rig(dispatchers=2, planner=Crowded)
    rig.gpu, rig.provers = rig.device(), rig.phones(copies=2)
    rig.warm_up()
    replies = drifting_chats(rig, max_tokens=120)
    rig.run_until(lambda: len(replies[0].tokens) > 40)
    return rig


@pytest.fixture
def crowded():
    return crowded_rig()


def lie_once(device, nth, afterwards=lambda: None):
    lie, turns = add_to_sums(1), itertools.count()

    def answer(work, sums, proofs):
        turn = next(turns) if HEADER.unpack_from(work)[3] == SUMS else -1
        if turn > nth:
            afterwards()
        return lie(work, sums, proofs) if turn == nth else (sums, proofs)

    device.lie = answer


def hold_back(station, kind):
    station.withholds = lambda message: isinstance(message, kind)


def test_a_convoy_is_one_job_and_its_sums_share_calls(crowded):
    hold_back(crowded.station, Mixed)
    crowded.run(0.1)
    assert 2 <= len(crowded.station.withheld) <= len(crowded.replies) / CROWDED_ROWS
    calls = [HEADER.unpack_from(work) for work in crowded.gpu.works[-5:]]
    assert (2, SUMS) in {(rows, wants) for rows, _, _, wants in calls}


@pytest.mark.parametrize("nth", range(4))
def test_one_lie_among_a_convoys_sums_is_rolled_back(crowded, nth):
    lie_once(crowded.gpu, nth)
    crowded.finish(*crowded.replies)
    assert crowded.engine.scheduler.rollbacks and crowded.station.barred_s(crowded.gpu)
    crowded.settle()


def test_a_lie_that_is_found_before_the_convoys_last_sum_is_rolled_back():
    def stop_sums():
        for device in rig.devices:
            device.withholds = lambda wants: wants & SUMS

    found_early = 0
    for nth in range(4):
        rig = crowded_rig()
        lie_once(rig.gpu, nth, stop_sums)
        rig.run(0.3)
        found_early += any(job.wrong and job.missing for job in rig.station.client.jobs.values())
        rig.gpu.lie = None
        for device in rig.devices:
            device.let_go()
        rig.finish(*rig.replies)
    assert found_early


def test_a_lie_is_still_checked_after_its_convoy_is_split(crowded):
    crowded.gpu.lie = add_to_sums(1)
    crowded.run(0.01)
    crowded.gpu.lie = None
    for device in crowded.devices:
        device.pause()
    crowded.run(3)
    assert crowded.gpu.lies_told and all(len(job.rows) <= 1 for job in crowded.station.client.jobs.values())
    for device in crowded.devices:
        device.wake()
    crowded.finish(*crowded.replies)
    assert crowded.engine.scheduler.rollbacks


@pytest.mark.parametrize("fault", ["crash", "pause"])
@pytest.mark.parametrize("lying", [False, True])
def test_the_standby_finishes_a_convoys_jobs_and_checks_those_that_ran_ahead(crowded, fault, lying):
    crowded.watch_for_silence()
    hold_back(crowded.station, Verdict)
    crowded.gpu.lie = add_to_sums(1) if lying else None
    crowded.run(0.01)
    crowded.gpu.lie = None
    getattr(crowded.station, fault)()
    crowded.finish(*crowded.replies)
    assert bool(crowded.engine.scheduler.rollbacks) == lying


def test_a_primary_that_wakes_without_its_cell_disturbs_no_job_of_the_standby(crowded):
    crowded.watch_for_silence()
    crowded.station.pause()
    crowded.station.follow([])
    answered = crowded.stations["d1"].answers
    crowded.run_until(lambda: crowded.stations["d1"].answers > answered + 20)
    crowded.station.wake()
    crowded.finish(*crowded.replies)


def test_convoys_pass_over_a_far_holder_of_the_whole_layer():
    rig = Rig(planner=Crowded)
    rig.device(delay_s=0.1)
    for at in 2 * list(range(SLICES)):
        rig.device([at], 0.005)
    rig.warm_up()
    rig.finish(*drifting_chats(rig, max_tokens=60))
    assert max(np.median(np.diff(reply.heard_at)) for reply in rig.replies) < 0.1


def test_chats_that_hang_up_leave_their_convoys(crowded):
    for reply in crowded.replies[::2]:
        crowded.engine.stop(reply.listener, crowded.now)
        crowded.run(0.003)
    crowded.finish(*crowded.replies[1::2])
    crowded.run(1)
    assert not crowded.station.client.jobs
    crowded.settle()


def test_a_row_without_a_holder_holds_up_only_its_own_chat(crowded):
    """The last layer loses a slice, so exactly the chats whose tokens need it stop."""
    lost = crowded.gpu.slots[-1]
    for device in crowded.devices:
        device.all_slots, device.slots = device.slots, [slot for slot in device.slots if slot != lost]
        crowded.grant(device)
    crowded.run(0.3)
    before = [len(reply.tokens) for reply in crowded.replies]
    crowded.run(1)
    assert any(len(reply.tokens) > had for reply, had in zip(crowded.replies, before, strict=True))
    crowded.run(10)
    assert {reply.waiting_for for reply in crowded.replies} == {toy().manifest.slices[-1][-1].name}
    jobs = crowded.station.client.jobs.values()
    layer = next(iter(crowded.station.dispatcher.router.planners.values())).pool.layer
    for row in (row for job in jobs for row in job.rows):
        assert SLICES - 1 in {layer.slice_of[expert] for expert in row.experts}
    assert sum(len(job.rows) for job in jobs) >= len(crowded.replies)
    for device in crowded.devices:
        device.slots = device.all_slots
        crowded.grant(device)
    crowded.finish(*crowded.replies)
    crowded.settle()


@pytest.mark.parametrize(("chats", "crowded"), [(2, False), (6, True)])
def test_the_rows_of_all_its_layers_together_crowd_a_dispatcher(chats, crowded):
    rig = Rig()
    rig.device(delay_s=NEXT_DOOR_S)
    rig.warm_up()
    for seed in range(chats):
        rig.chat([seed + 1], 1000, seed)
    rig.run(1)
    planners = rig.station.dispatcher.router.planners.values()
    assert all(planner.rows_per_s < planner.crowded_rows_per_s for planner in planners)
    assert {(planner.crowded, planner.sharing) for planner in planners} == {(crowded, crowded)}
