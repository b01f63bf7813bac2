"""Learning a device's pace from its answers alone."""

import heapq
import random

import pytest

from shoal.dispatch.devices.pace import Booking, Pace
from shoal.dispatch.devices.table import PaceTable
from shoal.dispatch.rules import Rules

TRIP_S, SUM_S, PROOF_S, EXPERT_S = 0.012, 0.0017, 0.001, 0.0002
RULES = Rules()


class Bench:
    """A pace that starts out wrong, and the device that it is of."""

    def __init__(self, seed):
        self.pace, self.rng, self.now, self.overdue = Pace(PaceTable(), RULES), random.Random(seed), 0.0, []
        self.pace.on_pong(TRIP_S)
        self.pace.on_probe(TRIP_S + 0.02, 4, 1.0)

    def calls(self, count, at_once=1, jam_s=0.0):
        """Returns what the last took, over what it was expected to."""
        for _ in range(count):
            cpu_at, uplink_at, answers = self.now, self.now, []
            for number in range(at_once):
                booking, (sums, proofs, experts) = Booking(), self.rng.choice([(1, 0, 8), (0, 20, 10)])
                self.pace.book(booking, experts, sums, proofs, self.now)
                cpu_at += experts * EXPERT_S
                uplink_at = max(cpu_at, uplink_at) + sums * SUM_S + proofs * PROOF_S
                trip_s = TRIP_S * (1 + self.rng.expovariate(10)) + self.rng.uniform(0, jam_s)
                heapq.heappush(answers, (uplink_at + trip_s, number, booking))
            for self.now, _, booking in sorted(answers):
                ratio = (self.now - booking.sent_at) / booking.expected_s
                self.overdue.append(ratio > 1 + self.pace.slack)
                if self.overdue[-1]:
                    self.pace.on_overdue(booking)
                self.pace.on_answer(booking, self.now, teaches=True)
        return ratio

    def error(self):
        pace = self.pace
        return (pace.trip_s + pace.sum_s + 8 * pace.expert_s) / (1.1 * TRIP_S + SUM_S + 8 * EXPERT_S)


@pytest.mark.parametrize("at_once", [1, 8])
@pytest.mark.parametrize("seed", range(5))
def test_predictions_settle_and_few_calls_are_overdue(seed, at_once):
    bench = Bench(seed)
    bench.calls(2000, at_once)
    assert 0.8 < bench.error() < 1.25
    assert 0.7 * PROOF_S < bench.pace.proof_s < 1.3 * PROOF_S
    settled = bench.overdue[len(bench.overdue) // 2 :]
    assert 0.4 < sum(settled) / len(settled) / RULES.overdue_share < 1.6


def test_a_pace_that_was_learned_in_a_jam_is_soon_put_right():
    for seed in range(20):
        bench = Bench(seed)
        bench.calls(200, jam_s=0.05)
        assert bench.error() > 1.3
        bench.calls(30)
        assert 0.8 < bench.error() < 1.3


def test_an_overdue_call_that_was_overtaken_teaches_nothing():
    bench, lost = Bench(0), Booking()
    bench.calls(200)
    bench.pace.book(lost, 8, 1, 0, bench.now)
    bench.pace.on_overdue(lost)
    bench.calls(20)
    before = bench.error()
    bench.pace.on_answer(lost, bench.now + 3, teaches=True)
    assert bench.error() == before


def test_an_uplink_that_seemed_far_too_quick_is_put_right():
    bench = Bench(0)
    bench.pace.sum_s = bench.pace.proof_s = bench.pace.expert_s = PROOF_S / 100
    bench.calls(1000)
    assert 0.6 * PROOF_S < bench.pace.proof_s < 1.4 * PROOF_S


def test_a_probe_is_read_again_when_the_first_pongs_turn_out_to_have_been_held_up():
    pace = Pace(PaceTable(), RULES)
    pace.on_pong(0.2)
    pace.on_probe(TRIP_S + 0.04, 4, 1.0)
    pace.on_pong(TRIP_S)
    pace.on_probe(TRIP_S + 0.05, 4, 1.0)
    assert pace.proof_s + pace.expert_s == pytest.approx(0.01)


def test_a_standing_queue_is_not_taken_for_distance():
    """The device is kept busy by what is believed of it, and is far slower than was thought."""
    pace, now, uplink_at, answers = Pace(PaceTable(), RULES), 0.0, 0.0, []
    pace.on_pong(TRIP_S)
    pace.on_probe(TRIP_S, 4, 1.0)
    while now < 20:
        now += 0.001
        while answers and answers[0][0] < now:
            pace.on_answer(answers.pop(0)[1], now, teaches=True)
        if pace.queue_s(now) < 0.002:
            booking = Booking()
            pace.book(booking, 1, 0, 4, now)
            uplink_at = max(uplink_at, now) + 4 * 5 * PROOF_S
            answers.append((uplink_at + TRIP_S, booking))
    assert uplink_at - now < 0.05
    assert pace.trip_s < 3 * TRIP_S
