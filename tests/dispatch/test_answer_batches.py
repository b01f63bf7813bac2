"""While frames queue in the network, an engine's answers leave together and share calls."""

import math
from statistics import fmean

import pytest

from shoal.model.experts.work import HEADER, SUMS
from shoal.wire.row_messages import Priority, Rows
from tests.dispatch.asking import Asker
from tests.dispatch.test_policy import throttle
from tests.promises import station
from tests.promises.rig import Rig
from tests.promises.toys import toy


class Distant(Asker):
    """Its frames seem to have taken a trip, of which a random part was spent in queues."""

    def __init__(self, rig, trip_s, queued_s):
        self.trip_s, self.queued_s = trip_s, queued_s
        super().__init__(rig)

    def tell(self, message):
        if isinstance(message, Rows):
            message.sent_at = self.rig.now - self.trip_s - self.rig.rng.choice([0, 2 * self.queued_s])
        super().tell(message)


def play(trip_s, queued_s, chats=12):
    rig = Rig()
    for at in range(12):
        throttle(rig.device(delay_s=0.01 + at / 3000), 0.0002)
    rig.warm_up()
    asker = Distant(rig, trip_s, queued_s)
    for _ in range(chats):
        rig.run(0.0037)
        asker.chats += 1
        asker.ask(asker.row())
    rig.run(6)
    for device in rig.devices:
        device.works.clear()
    asker.answered_at.clear()
    rig.run(2)
    headers = [HEADER.unpack_from(work) for device in rig.devices for work in device.works]
    calls = sum(wants == SUMS for *_, wants in headers)
    return rig, asker, len(set(asker.answered_at.values())) + calls


@pytest.mark.parametrize("clock_ahead_s", [50, -50])
def test_a_crowded_network_gets_fewer_packets(clock_ahead_s):
    _, calm, calm_packets = play(clock_ahead_s, 0)
    rig, crowded, packets = play(clock_ahead_s, 0.005)
    assert rig.station.dispatcher.metrics()["crowding"] == 1
    assert packets / len(crowded.answered_at) < 0.6 * calm_packets / len(calm.answered_at)
    crowded.queued_s = 0
    rig.run(6)
    assert rig.station.dispatcher.metrics()["crowding"] == 0


def test_no_answer_is_held_for_an_engine_with_few_replies_here():
    rig, _, _ = play(50, 0.005, chats=2)
    assert rig.station.dispatcher.metrics()["crowding"] == 1
    assert rig.station.dispatcher._bundles.batcher.held_s == 0


@pytest.mark.parametrize(("trip_s", "queued_s"), [(50, 0), (0.0001, 0.005)], ids=["far", "this machine"])
def test_neither_distance_nor_a_busy_machine_is_taken_for_queueing_delay(trip_s, queued_s):
    rig, _, _ = play(trip_s, queued_s)
    assert rig.station.dispatcher.metrics()["crowding"] == 0


def test_a_batch_leaves_a_row_behind_that_has_no_holder():
    rig = Rig()
    rig.device([0, 1, 2], delay_s=0.01)
    rig.warm_up()
    asker = Distant(rig, 50, 0.005)
    asker.tell(Rows(-1, toy().version, 0, Priority.REPLY, True, asker.row([0, 1, 2, 7])))
    for _ in range(400):
        bundle = asker.ask(asker.row([0, 1, 2, 3]))
        rig.run(0.02)
    rig.run(0.5)
    assert rig.station.dispatcher.metrics()["crowding"] == 1
    assert asker.answered_at[bundle] - asker.asked_at[bundle] < 0.05
    assert len(asker.checked_at) == 400


@pytest.mark.parametrize(
    "overload", [(0.005, 0.0), (0.0, 0.85)], ids=["frames wait", "its core is nearly full"]
)
def test_proofs_need_fewer_calls_at_an_overloaded_dispatcher(overload):
    def proofs_a_call(queued_s, cpu_share):
        rig = Rig()
        rig.station.cpu_share = cpu_share
        rig.device(delay_s=0.01)
        phones = [throttle(rig.device([at % 4], 0.01), 0.01) for at in range(24)]
        rig.warm_up()
        Distant(rig, 0.0001, queued_s).chat(16)
        rig.run(6)
        for phone in phones:
            phone.works.clear()
        rig.run(2)
        return fmean(HEADER.unpack_from(work)[1] for phone in phones for work in phone.works)

    assert proofs_a_call(*overload) > 2 * proofs_a_call(0.0, 0.5)


def test_the_timer_knows_of_a_batch_that_a_step_began(monkeypatch):
    monkeypatch.setattr(station, "PARTS_A_TURN", 99)
    rig, held = Rig(), []
    rig.device(delay_s=0.01)
    rig.warm_up()
    asker, dispatcher = Distant(rig, 50, 0.0012), rig.station.dispatcher

    def look(_):
        leaves_at = dispatcher._bundles.clients[asker.link].held_until
        held.append(leaves_at < math.inf)
        assert dispatcher.due_at <= leaves_at

    rig.after_tick = look
    for _ in range(4000):
        asker.ask(asker.row(), may_run_ahead=False)
        rig.run(0.002)
    assert any(held)
