"""A dispatcher that is behind, or whose answers are all late alike, must not make more work of each row."""

from functools import partial

import numpy as np
import pytest

from shoal.dispatch.load import Load
from shoal.dispatch.rules import Rules
from shoal.model.experts.work import HEADER, SUMS
from shoal.wire import frames
from shoal.wire.row_messages import Priority
from tests.dispatch.starved import StarvedLayer


@pytest.fixture
def layer_of(tmp_path, monkeypatch):
    return partial(StarvedLayer, tmp_path, monkeypatch)


def test_a_dispatchers_own_lag_is_not_learned_as_slow_experts(layer_of):
    layer = layer_of(sessions=320)
    gpus = [each._session.device.seat for each in layer.devices if each.profile.group.name == "gpus"]
    seats = layer.dispatcher._tables.seats
    calm_s = np.median(seats.expert_s[gpus])
    layer.own.starvation = 0.6
    layer.play(6)
    assert np.median(seats.expert_s[gpus]) < 1.5 * calm_s


def test_a_dispatcher_that_is_starved_makes_fewer_calls_for_a_row(layer_of):
    layer = layer_of(sessions=30)
    calm = layer.play(2)
    layer.own.starvation = 0.6
    starved = layer.play(6)
    assert starved.sum_calls + starved.hedges < 0.9 * (calm.sum_calls + calm.hedges)


def test_answers_that_are_all_late_alike_start_no_storm_of_hedges(layer_of):
    layer = layer_of(sessions=300)
    calm = layer.play(1)
    layer.path.starvation = 0.7
    assert layer.play(4).hedges < 0.5
    layer.path.starvation = 0
    layer.play(3)
    assert layer.play(1).row_s < 1.2 * calm.row_s


def test_lateness_that_all_answers_share_is_not_learned_as_slow_experts(layer_of):
    layer = layer_of(sessions=300)
    gpus = [each._session.device.seat for each in layer.devices if each.profile.group.name == "gpus"]
    seats = layer.dispatcher._tables.seats
    calm_s = np.median(seats.expert_s[gpus])
    layer.path.starvation = 0.7
    layer.play(4)
    assert np.median(seats.expert_s[gpus]) < 1.5 * calm_s
    assert layer.play(4).sum_calls < 1.2


def test_a_fleet_whose_uplinks_all_become_slower_is_not_taken_for_a_late_path(layer_of):
    layer = layer_of(sessions=300)
    every = [each._session.device.seat for each in layer.devices]
    seats = layer.dispatcher._tables.seats
    calm_s = np.median(seats.proof_s[every])
    for device in layer.devices:
        device.timeline._up_bytes_per_s /= 4
    layer.play(6)
    assert np.median(seats.proof_s[every]) > 2 * calm_s


def test_a_row_is_hedged_ever_less_often_while_nothing_is_answered(layer_of):
    layer = layer_of(sessions=3)
    layer.detour_s = 1.5
    assert layer.play(4).hedges < 60  # Seven doublings, for its sum and for the proofs of up to eight slices.


@pytest.mark.parametrize("starvation", [0, 0.6])
def test_an_outage_of_half_the_devices_is_hedged_at_once(layer_of, starvation):
    layer = layer_of(sessions=100)
    layer.own.starvation = starvation
    layer.play(2)
    for device in layer.devices[::2]:
        device.silent_until = layer.now + 3
    assert layer.play(4).slowest_row_s < 1


def test_the_counted_time_of_calls_includes_the_dispatchers_own_lag(layer_of):
    """`shoal bench` subtracts that lag, and would report a network that takes less than no time."""
    layer, sent_at, took_s = layer_of(sessions=320), {}, []
    layer.own.starvation, take = 0.6, layer._ticker._take

    def send(device, original, frame):
        original(frame)
        if frame[0] == frames.CALL:
            call_id, _, _, _, work = frames.unpack_call(frame)
            if HEADER.unpack_from(work)[3] & SUMS:
                sent_at[device._session, call_id] = layer.now

    def note_results(inbox, now):
        for source, item in inbox:
            if isinstance(item, bytes) and item[0] == frames.RESULT:
                call_id, _, _ = frames.unpack_result(memoryview(item))
                if (source, call_id) in sent_at:
                    took_s.append(min(now - sent_at[source, call_id], 1))
        take(inbox, now)

    layer._ticker._take = note_results
    for device in layer.devices:
        device.send = partial(send, device, device.send)
    layer.play(2)
    took_s.clear()
    before = layer.dispatcher.metrics()
    layer.play(2)
    grown = {name: total - before[name] for name, total in layer.dispatcher.metrics().items()}
    assert grown["sum_call_seconds_total"] / grown["sum_calls_total"] >= np.mean(took_s)


def test_a_dispatcher_with_too_little_cpu_goes_on_checking_and_keeps_rows_whole(layer_of):
    layer = layer_of(sessions=1000, rows=3, others_s=2)
    calm = layer.play(1)
    layer.own.starvation = 0.9
    starved = layer.play(10)
    assert starved.sum_calls < 1.2 * calm.sum_calls
    assert starved.checks_per_s > 0.5 * calm.checks_per_s
    layer.own.starvation = 0
    layer.play(2)
    assert layer.play(1).row_s < 1.5 * calm.row_s


def test_a_dispatcher_is_strained_by_bundles_that_do_not_say_when_they_were_sent(layer_of):
    """Engines don't time those that they send again, and a starved process never seems to fill its core."""
    layer = layer_of(sessions=300)
    layer.own.starvation = 0.9
    layer.play(4)
    assert layer.dispatcher.metrics()["strain"] == 1


def test_a_burst_of_replies_is_placed_however_long_other_work_takes(layer_of):
    layer, answers = layer_of(sessions=0), []
    layer.dispatcher.work = lambda now: False
    for _ in range(60):
        layer._chats._ask(Priority.REPLY, 3, 0, lambda: answers.append(layer.now))
    layer.run(layer.now + 1)
    assert len(answers) == 60


@pytest.mark.parametrize("row_s", [0.01, 0.5])
def test_frames_that_lie_unread_strain_a_dispatcher_however_slow_its_devices_seem(row_s):
    load = Load(Rules())
    for review in range(50):
        load.on_late(100, 0.25)
        load.review([], row_s, 0.2 * review)
    assert load.behind == load.strain == 1
