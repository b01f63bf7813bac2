"""Chains of drafts before real dispatchers, while devices lie and dispatchers fail."""

import itertools

import pytest

from shoal.model.experts.work import HEADER, SUMS
from shoal.wire.row_messages import Verdict
from tests.engine.drafters import Oracle
from tests.promises.lies import add_to_sums
from tests.promises.rig import Rig
from tests.promises.toys import toy


def crowded_rig():
    """Chains under way, whose sums come from a near holder ahead of their proofs."""
    rig = Rig(dispatchers=2, drafter=Oracle())
    rig.gpu, rig.provers = rig.device(), rig.phones(copies=2)
    rig.warm_up()
    for seed in range(6):
        rig.chat([seed + 1], 250, seed)
        rig.run(0.0037)
    rig.run_until(lambda: len(rig.replies[0].tokens) > 5)
    return rig


@pytest.fixture
def crowded():
    return crowded_rig()


def lie_once(device, nth):
    lie, turns = add_to_sums(1), itertools.count()

    def answer(work, sums, proofs):
        turn = next(turns) if HEADER.unpack_from(work)[3] == SUMS else -1
        return lie(work, sums, proofs) if turn == nth else (sums, proofs)

    device.lie = answer


def hold_back(station, kind):
    station.withholds = lambda message: isinstance(message, kind)


@pytest.mark.parametrize("nth", range(4))
def test_one_lie_among_a_chains_sums_is_rolled_back(crowded, nth):
    lie_once(crowded.gpu, nth)
    crowded.finish(*crowded.replies)
    assert crowded.rollbacks and crowded.station.barred_s(crowded.gpu)
    crowded.settle()


def test_a_lie_that_is_found_before_the_chains_last_sum_is_never_used():
    rig = Rig(drafter=Oracle())
    liar, _, _ = rig.device([0, 1]), rig.device([2, 3]), rig.phones(copies=2)
    rig.warm_up()
    liar.lie = add_to_sums(1)
    for device in rig.devices[1:]:
        device.withholds = lambda wants: wants & SUMS
    reply = rig.chat([5], max_tokens=20)
    rig.run_until(lambda: rig.station.barred_s(liar))
    assert not rig.station.answers
    for device in rig.devices:
        device.let_go()
    rig.finish(reply)


def test_a_lie_is_still_checked_after_its_bundle_was_stuck(crowded):
    crowded.gpu.lie = add_to_sums(1)
    crowded.run(0.01)
    crowded.gpu.lie = None
    for device in crowded.devices:
        device.pause()
    crowded.run(3)
    assert crowded.gpu.lies_told
    for device in crowded.devices:
        device.wake()
    crowded.finish(*crowded.replies)
    assert crowded.rollbacks


@pytest.mark.parametrize("fault", ["crash", "pause"])
@pytest.mark.parametrize("lying", [False, True])
def test_the_standby_finishes_a_chains_bundles_and_checks_those_that_ran_ahead(crowded, fault, lying):
    hold_back(crowded.station, Verdict)
    crowded.gpu.lie = add_to_sums(1) if lying else None
    crowded.run(0.01)
    crowded.gpu.lie = None
    getattr(crowded.station, fault)()
    crowded.finish(*crowded.replies)
    assert bool(crowded.rollbacks) == lying


def test_a_primary_that_wakes_without_its_cell_disturbs_no_bundle_of_the_standby(crowded):
    crowded.station.pause()
    crowded.station.follow([])
    answered = crowded.stations["d1"].answers
    crowded.run_until(lambda: crowded.stations["d1"].answers > answered + 20)
    crowded.station.wake()
    crowded.finish(*crowded.replies)


def test_chats_that_hang_up_leave_no_bundles(crowded):
    for reply in crowded.replies[::2]:
        reply.stop_on(crowded.engine, crowded.now)
        crowded.run(0.003)
    crowded.finish(*crowded.replies[1::2])
    crowded.run(1)
    assert not crowded.station.bundles
    crowded.settle()


def test_chains_wait_for_a_slice_without_a_holder(crowded):
    lost = crowded.gpu.slots[-1]
    for device in crowded.devices:
        device.all_slots, device.slots = device.slots, [slot for slot in device.slots if slot != lost]
        crowded.grant(device)
    crowded.run(10)
    assert {reply.waiting_for for reply in crowded.replies} == {toy().manifest.slices[-1][-1].name}
    for device in crowded.devices:
        device.slots = device.all_slots
        crowded.grant(device)
    crowded.finish(*crowded.replies)
    crowded.settle()
