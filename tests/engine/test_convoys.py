"""Convoys and shared calls: first the waiting rules alone, then the whole token path in virtual time."""

from types import SimpleNamespace

import pytest

from shoal.dispatch import sharing
from shoal.engine import convoys
from shoal.engine.convoys import CROWDED_ROWS, START_WAIT_S, Convoys
from shoal.model.work import HEADER, SUMS
from shoal.wire.row_messages import CellHealth, Mixed, Priority, Verdict
from tests.promises.lies import add_to_sums, flip_bit
from tests.promises.rig import BundledSums, Rig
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


@pytest.fixture
def crowded():
    """Convoys under way, whose sums come from a near holder ahead of their proofs."""
    rig = Rig(dispatchers=2, planner=BundledSums)
    rig.gpu, rig.provers = rig.device(), rig.phones(copies=2)
    rig.warm_up()
    replies = drifting_chats(rig, max_tokens=120)
    rig.run_until(lambda: len(replies[0].tokens) > 40)
    return rig


def hold_back(station, kind):
    station.withholds = lambda message: isinstance(message, kind)


def test_a_convoy_is_one_job_and_its_sums_share_calls(crowded):
    hold_back(crowded.station, Mixed)
    crowded.run(0.1)
    assert 2 <= len(crowded.station.withheld) <= len(crowded.replies) / CROWDED_ROWS
    calls = [HEADER.unpack_from(work) for work in crowded.gpu.works[-5:]]
    assert (2, SUMS) in {(rows, wants) for rows, _, _, wants in calls}


@pytest.mark.parametrize("nth", [0, 1, 2, 3])
@pytest.mark.parametrize("withheld", [0, SUMS])
def test_one_lie_among_a_convoys_sums_is_rolled_back(crowded, nth, withheld):
    """With the other sums withheld, the lie is found before its job is answered."""
    gpu, lie, turns = crowded.gpu, add_to_sums(1), iter(range(10**6))

    def lie_once(work, sums, proofs):
        turn = next(turns) if HEADER.unpack_from(work)[3] == SUMS else -1
        gpu.withholds = lambda wants: turn > nth and wants == withheld
        return lie(work, sums, proofs) if turn == nth else (sums, proofs)

    gpu.lie = lie_once
    crowded.finish(*crowded.replies)
    assert crowded.engine.scheduler.rollbacks and crowded.station.barred_s(gpu)
    crowded.settle()


@pytest.mark.parametrize("unanswered", [Mixed, Verdict])
@pytest.mark.parametrize("fault", ["crash", "silence"])
def test_the_standby_finishes_a_convoys_jobs(crowded, unanswered, fault):
    station, engine = crowded.station, crowded.engine
    hold_back(station, unanswered)
    crowded.gpu.lie = add_to_sums(1)
    crowded.run_until(lambda: station.withheld and crowded.gpu.lies_told)
    crowded.gpu.lie = None
    if fault == "crash":
        station.crash()
    else:
        station.withholds = lambda message: True
        while station.peer not in engine.routes.tick():
            engine.routes.peers["d1"].quiet_ticks = 0
        engine.scheduler.experts.on_quiet(station.peer)
    crowded.finish(*crowded.replies)
    assert engine.scheduler.rollbacks or unanswered is Mixed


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
    crowded.run(10)
    held_up = [(len(reply.tokens), reply.waiting_for) for reply in crowded.replies]
    assert {name for _, name in held_up} == {toy().manifest.slices[-1][-1].name}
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
