"""A holder counts only while it serves real calls in time."""

import pytest

from shoal.dispatch.lease_manager import LeaseManager
from shoal.model.experts.work import HEADER, PROOFS, SUMS, read_work
from shoal.wire import frames
from tests.dispatch.asking import SCALE, Asker, as_the_market_sees
from tests.promises.rig import NEAR_S, Rig
from tests.promises.toys import HIDDEN, SLICES


def shirk(device, late_s, kinds=(SUMS, PROOFS)):
    """It pongs at once, and answers at once whatever earns no credit, as if it could tell."""

    def intercept(wire, frame):
        if frame[0] != frames.RESULT or wire.wants(frame) not in kinds or not device.shirks:
            return False
        if frames.unpack_result(frame)[0] in wire.probes:
            return False
        if late_s:
            device.rig.after(late_s, wire.post, frame)
        return True

    device.intercept, device.shirks = intercept, True
    return device


@pytest.fixture
def rig(monkeypatch):
    """Its wires are told which calls are probes."""
    rig, probe = Rig(), LeaseManager.probe

    def spy(lease_manager, holder, slices, now):
        probe(lease_manager, holder, slices, now)
        (wire,) = (wire for wire in rig.station.wires if wire.far_end is holder.device.connection)
        wire.probes = {
            *getattr(wire, "probes", ()),
            list(lease_manager._planner.caller.owed[holder.seat])[-1],
        }

    monkeypatch.setattr(LeaseManager, "probe", spy)
    return rig


@pytest.mark.parametrize("kinds", [(SUMS, PROOFS), (SUMS,), (PROOFS,)], ids=["all", "sums", "proofs"])
@pytest.mark.parametrize("late_s", [3, None], ids=["late", "never"])
def test_the_nearest_holders_shirk_and_cost_only_seconds(rig, late_s, kinds):
    rig.device(delay_s=0.01)
    rig.warm_up()
    asker = Asker(rig)
    asker.chat(6)
    rig.run(2)
    usual = asker.rate(3)
    shirkers = [shirk(rig.device(), late_s, kinds) for _ in range(3)]
    rig.run(12)
    for _ in range(6):
        assert asker.rate(5) > 0.85 * usual
        assert asker.health.strength == SLICES
        assert not any(as_the_market_sees(rig, device).answering for device in shirkers)
    for device in shirkers:
        device.shirks = False
    rig.run(8)
    assert asker.health.strength == 4 * SLICES
    assert not any(as_the_market_sees(rig, device).slow for device in shirkers)


@pytest.mark.parametrize("late_s", [3, None], ids=["late", "never"])
def test_a_layer_that_only_shirkers_hold_is_not_covered(rig, late_s):
    shirkers = [shirk(rig.device(), late_s) for _ in range(3)]
    rig.warm_up()
    asker = Asker(rig)
    asker.chat(6)
    rig.run(10)
    for _ in range(30):
        rig.run(1)
        assert asker.health is None
        assert all(as_the_market_sees(rig, device).slow for device in shirkers)
    assert bool(asker.stuck) == (not late_s), "a slice is called missing only if its holders never answer"
    assert bool(asker.checked_at) == bool(late_s), "late answers are better than none"
    rig.device(delay_s=0.01)
    rig.run(8)
    assert asker.rate(2) > 100


def test_a_doubted_holder_counts_again_if_there_is_no_work_to_try_it_on(rig):
    only = shirk(rig.device(), None)
    rig.warm_up()
    asker = Asker(rig)
    asker.ask(asker.row())
    rig.run_until(lambda: asker.health is None)
    rig.station.dispatcher.on_link_closed(asker.link)
    rig.run(10)
    assert as_the_market_sees(rig, only).answering


@pytest.mark.parametrize("recovers", [True, False])
def test_a_slow_device_that_is_left_without_slices_is_measured_anew_on_the_next(rig, recovers):
    rig.device(), rig.device()
    slow = rig.device(delay_s=0.6)
    rig.run(20)
    assert as_the_market_sees(rig, slow).slow
    slots, slow.slots = slow.slots, []
    rig.grant(slow)
    rig.run(30)
    if recovers:
        slow.delay_s = NEAR_S
        rig.run(60)
        assert not as_the_market_sees(rig, slow).slow, "the market gives a slow device nothing"
    slow.slots = slots
    rig.grant(slow)
    rig.run(20)
    assert as_the_market_sees(rig, slow).slow != recovers


def test_a_dispatchers_own_pause_makes_nobody_slow():
    rig = Rig()
    devices = [rig.device(), *rig.phones()]
    rig.warm_up()
    asker = Asker(rig)
    asker.chat(10)
    usual, told = asker.rate(3), len(rig.station.reports)
    for _ in range(5):
        rig.station.pause()
        rig.run(3)
        rig.station.wake()
        rig.run(0.3)
    assert asker.rate(2) > 0.9 * usual
    assert all(each.answering for report in rig.station.reports[told:] for each in report.devices)
    assert all(as_the_market_sees(rig, device).speed.rtt_s < 0.1 for device in devices)


def test_probes_look_like_the_calls_around_them():
    rig = Rig()
    rig.device()
    rig.warm_up()
    asker = Asker(rig)
    asker.chat(4)
    rig.run(1)
    newcomer = rig.device([0])
    rig.run_until(lambda: newcomer.works)
    probe = read_work(newcomer.works[0], HIDDEN)
    assert probe.wants == PROOFS
    for row in probe.rows:
        assert 0.85 * SCALE < row.scale < 1.15 * SCALE
        assert (row.values[0], abs(row.values[1:]).max() <= 40) == (127, True)
        assert len(row.picks) == 1 and 0 < row.picks[0][1] < 1
        assert not any(row.values.tobytes() in real for real in asker.rows)
    rig.run(2)
    assert {HEADER.unpack_from(work)[3] for device in rig.devices for work in device.works} == {SUMS, PROOFS}


def test_an_idle_holder_of_a_thin_layer_is_missed_within_seconds(rig):
    silent, _ = rig.device(), rig.device()
    rig.warm_up()
    rig.run(10)
    silent.intercept = lambda wire, frame: True
    rig.run(5)
    assert not as_the_market_sees(rig, silent).answering


def test_an_idle_holder_whose_link_turns_very_slow_stays_slow_until_it_recovers(rig):
    lagging, _ = rig.device(), rig.device()
    rig.warm_up()
    rig.run(10)
    lagging.intercept = lambda wire, frame: rig.after(3.5, wire.post, frame) or True
    rig.run(8)
    for _ in range(30):
        rig.run(1)
        assert as_the_market_sees(rig, lagging).slow
    lagging.intercept = lambda wire, frame: False
    rig.run(6)
    assert as_the_market_sees(rig, lagging).answering


@pytest.mark.parametrize("silent_s", [0, 5])
def test_a_redial_clears_no_doubt(rig, silent_s):
    rig.device(delay_s=0.01)
    shirker = shirk(rig.device(), None)
    rig.warm_up()
    asker = Asker(rig)
    asker.chat(6)
    rig.run_until(lambda: as_the_market_sees(rig, shirker).slow)
    rig.run(0.5)
    shirker.wire.post = lambda frame: None
    rig.run(silent_s)
    shirker.wire.close()
    for _ in range(50):
        rig.run(0.1)
        assert asker.health.strength == SLICES
    assert shirker.wire.open


@pytest.mark.parametrize(("lost", "missed"), [(1, False), (20, True)])
def test_idle_holders_that_go_in_a_crowd_are_missed_early(rig, lost, missed):
    devices = [rig.device() for _ in range(40)]
    rig.warm_up()
    rig.run(15)
    for device in devices[:lost]:
        device.intercept = lambda wire, frame: True
    rig.run(4.5)
    assert all(as_the_market_sees(rig, device).answering != missed for device in devices[:lost])
    assert all(as_the_market_sees(rig, device).answering for device in devices[lost:])
