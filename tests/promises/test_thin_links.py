"""A layer leaves a primary whose link can't carry its work, and comes back once it can."""

import pytest

from shoal.engine.remote.lags import AVOIDED_ECHOES, ECHO_TICKS
from shoal.engine.rules import TICK_S
from shoal.wire.cluster_map import Cell
from shoal.wire.row_messages import ExpertOutput, Verdict
from tests.promises.rig import Rig
from tests.promises.toys import LAYERS

AVOIDED_S = AVOIDED_ECHOES[0] * ECHO_TICKS * TICK_S


def narrow(station):
    """Each of its answers then takes `answer_s` of its link, and all that follows waits."""
    rig, deliver, free_at, station.answer_s = station.rig, station.deliver, 0.0, 0.0

    def in_turn(message, peer):
        nonlocal free_at
        free_at = max(free_at, rig.now) + station.answer_s * isinstance(message, ExpertOutput)
        rig.after(free_at - rig.now, deliver, message, peer)

    station.deliver = in_turn
    return station


@pytest.fixture
def rig():
    rig = Rig(2)
    rig.device(delay_s=0.04)
    rig.warm_up()
    return rig


def answers(rig, seconds):
    """Of each dispatcher, while twelve chats run."""
    before = [station.answers for station in rig.stations.values()]
    for _ in range(int(4 * seconds)):
        for _ in range(12 - sum(not reply.done for reply in rig.replies)):
            rig.chat([5], 40, len(rig.replies))
        rig.run(0.25)
    return [station.answers - had for station, had in zip(rig.stations.values(), before, strict=True)]


def test_work_leaves_a_thin_link_and_returns_to_a_mended_one(rig):
    primary, sound = narrow(rig.station), answers(rig, 3)
    assert sound[0] and not sound[1]
    primary.answer_s = 0.025
    answers(rig, 4)
    thin = answers(rig, 3)
    assert not thin[0] and thin[1] > 0.8 * sound[0]
    answers(rig, AVOIDED_S)  # It is tried again, and then left for longer.
    assert not answers(rig, AVOIDED_S)[0]
    primary.answer_s = 0.0
    rig.finish(*rig.replies)
    rig.run(3 * AVOIDED_S)
    assert not answers(rig, 2)[1]


def test_work_returns_as_soon_as_the_starvation_that_made_echoes_late_is_over(rig):
    primary = narrow(rig.station)
    starvation = primary.dispatcher.load.starvation
    answers(rig, 1)
    primary.answer_s, starvation.grade = 0.025, 1
    rig.stations[rig.names[1]].dispatcher.load.starvation.grade = 1
    answers(rig, 4)
    assert not answers(rig, 1)[0]
    primary.answer_s, starvation.grade = 0.0, 0
    answers(rig, 1)
    assert not answers(rig, 2)[1]


@pytest.mark.parametrize("cause", ["pauses", "a full core", "slow devices"])
def test_other_delays_move_nothing(rig, cause):
    primary = narrow(rig.station)
    answers(rig, 1)
    if cause == "a full core":
        primary.cpu_share, primary.answer_s = 1.0, 0.025
    elif cause == "slow devices":
        rig.devices[0].delay_s *= 4
    for _ in range(2):
        primary.answer_s += 0.025 * (cause == "pauses")
        assert not answers(rig, 0.75)[1]
        primary.answer_s *= cause != "pauses"
        assert not answers(rig, 2)[1]


def delay(station, delay_s):
    """All that it sends, or only its answers, comes so much later."""
    deliver, station.delay_s, station.delays_all = station.deliver, delay_s, False

    def later(message, peer):
        is_late = station.delays_all or isinstance(message, ExpertOutput | Verdict)
        station.rig.after(station.delay_s * is_late, deliver, message, peer)

    station.deliver = later
    return station


@pytest.fixture
def apart():
    """The first layer is d0's, with d1 as its standby. The others are d2's."""
    rig = Rig(3)
    rig.cells = [Cell(layer, ("d2",) if layer else ("d0", "d1")) for layer in range(LAYERS)]
    rig.tell_engine()
    for station in rig.stations.values():
        station.follow(rig.models)
    rig.device(delay_s=0.01)
    rig.warm_up()
    return rig


def test_a_starved_primary_keeps_most_work_from_a_standby_that_proves_slower(apart):
    delay(apart.stations["d1"], 0.03)
    apart.station.dispatcher.load.starvation.grade = 2
    answers(apart, 2)
    primary, standby, _ = answers(apart, 15)
    assert primary > 5 * standby


def test_a_starved_primary_that_is_slower_gets_no_work_back(apart):
    delay(apart.station, 0.03).dispatcher.load.starvation.grade = 2
    answers(apart, 2)
    assert not answers(apart, 15)[0]


def test_a_full_primary_that_is_far_behind_the_other_layers_is_relieved(apart):
    delay(apart.station, 0.15).cpu_share = 1.0
    answers(apart, 5)
    primary, standby, _ = answers(apart, 15)
    assert standby > 5 * primary


def test_a_link_without_work_is_not_blamed_for_late_echoes(apart, caplog):
    delay(apart.station, 0.1).delays_all = True
    apart.run(5)
    assert "is avoided" not in caplog.text


def test_a_starved_primarys_long_stalls_are_not_charged_to_its_standby(apart):
    """The standby answers what stood at the primary, and the primary only what came between its stalls."""

    def stall():
        apart.station.pause()
        apart.after(0.6, apart.station.wake)
        apart.after(0.8, stall)

    answers(apart, 1)
    stall()
    answers(apart, 3)
    apart.station.dispatcher.load.starvation.grade = 2
    answers(apart, 2)
    primary, standby, _ = answers(apart, 8)
    assert primary < standby / 50
