"""Learning a device's pace from its answers alone."""

import random

import numpy as np
import pytest

from shoal.dispatch import _kernels
from shoal.dispatch.devices.pace import Pace, learn
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Tables, pack_items
from shoal.model.experts.work import PROOFS, SUMS
from tests.dispatch.asking import Asker
from tests.dispatch.made_up import make_pool, make_row
from tests.promises.rig import Rig

TRIP_S, SUM_S, PROOF_S, EXPERT_S = 0.012, 0.0017, 0.001, 0.0002
RULES = Rules(repeated_expert_cost=0.0)

# What is wanted, and its items; and its sums, proofs and different experts. Both rows have the same experts.
ONE_SUM = SUMS, pack_items([0], [0xFF]), 1, 0, 8
TWENTY_PROOFS = PROOFS, pack_items([0, 1], [0x3FF] * 2), 0, 20, 10
FOUR_PROOFS = PROOFS, pack_items([0] * 4, [1] * 4), 0, 4, 1


class Bench:
    """A pace that starts out wrong, and the device that it is of."""

    def __init__(self, seed=0, probe_s=0.02):
        self.tables, self.rng, self.now, self.overdue = Tables(), random.Random(seed), 0.0, []
        self.seats, self.pool = self.tables.seats, make_pool(self.tables, 1, 1, 10, 10, RULES)
        _kernels.load(self.tables.bound, self.pool.bound, 0, 2 * make_row(range(10)), 0.0, "job", True)
        self.pace = Pace(self.seats, self.seats.claim(), RULES)
        self.pace.on_pong(TRIP_S)
        self.pace.on_probe(TRIP_S + probe_s, 4, 1.0)

    def book(self, wants, items):
        slot = self.tables.calls.claim()
        _kernels.write_call(self.tables.bound, self.pool.bound, slot, 0, wants, items, False, self.now)
        return slot

    def answer(self, slot):
        calls = self.tables.calls
        self.overdue.append(self.now > calls.overdue_at[slot])
        if self.overdue[-1]:
            self.pace.on_overdue(calls.in_flight[slot])
        _kernels.note_answer(self.tables.bound, slot, 0.0, self.now)

    def learn(self, slots):
        learn(self.seats, self.tables.calls, np.array(slots), RULES)
        self.tables.calls.taken[slots] = False

    def calls(self, count, at_once=1, jam_s=0.0, a_step=1):
        """One step learns from so many answers."""
        for _ in range(count):
            cpu_at, uplink_at, answers, unlearned = self.now, self.now, [], []
            for _ in range(at_once):
                wants, items, sums, proofs, experts = self.rng.choice([ONE_SUM, TWENTY_PROOFS])
                cpu_at += experts * EXPERT_S
                uplink_at = max(cpu_at, uplink_at) + sums * SUM_S + proofs * PROOF_S
                trip_s = TRIP_S * (1 + self.rng.expovariate(10)) + self.rng.uniform(0, jam_s)
                answers.append((uplink_at + trip_s, self.book(wants, items)))
            for self.now, slot in sorted(answers):
                self.answer(slot)
                unlearned.append(slot)
                if len(unlearned) == a_step:
                    self.learn(unlearned)
                    unlearned = []

    def error(self):
        seats = self.seats
        return (seats.trip_s + seats.sum_s + 8 * seats.expert_s)[0] / (1.1 * TRIP_S + SUM_S + 8 * EXPERT_S)


@pytest.mark.parametrize(
    ("offered", "second_row", "expert_s", "busy_s"),
    [
        (False, 0x3E0, 0.0002, 0.002 + 2 * SUM_S),
        (True, 0x3E0, 0.0002, 0.001 + 2 * SUM_S),
        (True, 0x3E0, 0.002, 0.02 + SUM_S),
        (True, 0x1F, 0.002, 0.01 + 2 * SUM_S),  # Reading the same experts twice would cost more.
    ],
)
def test_a_reply_goes_row_by_row_where_that_is_quicker(offered, second_row, expert_s, busy_s):
    bench, items = Bench(), pack_items([0, 1], [0x1F, second_row])
    seats, calls, slot = bench.seats, bench.tables.calls, bench.tables.calls.claim()
    seats.row_by_row[0], seats.sum_s[0], seats.expert_s[0] = offered, SUM_S, expert_s
    *_, row_by_row = _kernels.write_call(
        bench.tables.bound, bench.pool.bound, slot, 0, SUMS, items, True, 0.0
    )
    assert row_by_row == (offered and second_row != 0x1F)
    assert calls.expected_s[slot] == pytest.approx(TRIP_S + busy_s)


@pytest.mark.parametrize(("at_once", "a_step"), [(1, 1), (8, 1), (8, 8)])
@pytest.mark.parametrize("seed", range(5))
def test_predictions_settle_and_few_calls_are_overdue(seed, at_once, a_step):
    bench = Bench(seed)
    bench.calls(2000, at_once, a_step=a_step)
    assert 0.8 < bench.error() < 1.25
    assert 0.7 * PROOF_S < bench.seats.proof_s[0] < 1.3 * PROOF_S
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
    rig = Rig()
    device, asker = rig.device(delay_s=0.01), Asker(rig)
    rig.warm_up()
    device.withholds = lambda wants: not device.withheld
    asker.chat(4)
    rig.run(1)
    asker.chats = 0
    rig.run(1)
    pace, late = device.wire.session.device.pace, rig.station.pieces("late")
    before = pace.speed
    device.let_go()
    rig.run(0.5)
    assert rig.station.pieces("late") > late
    assert pace.speed == before


def test_an_uplink_that_seemed_far_too_quick_is_put_right():
    bench = Bench()
    bench.seats.sum_s[0] = bench.seats.proof_s[0] = bench.seats.expert_s[0] = PROOF_S / 100
    bench.calls(1000)
    assert 0.6 * PROOF_S < bench.seats.proof_s[0] < 1.4 * PROOF_S


def test_a_probe_is_read_again_when_the_first_pongs_turn_out_to_have_been_held_up():
    seats = Tables().seats
    pace = Pace(seats, seats.claim(), RULES)
    pace.on_pong(0.2)
    pace.on_probe(TRIP_S + 0.04, 4, 1.0)
    pace.on_pong(TRIP_S)
    pace.on_probe(TRIP_S + 0.05, 4, 1.0)
    assert seats.proof_s[0] + seats.expert_s[0] == pytest.approx(0.01)


def test_a_standing_queue_is_not_taken_for_distance():
    """The device is kept busy by what is believed of it, and is far slower than was thought."""
    bench, uplink_at, answers = Bench(probe_s=0.0), 0.0, []
    while bench.now < 20:
        bench.now += 0.001
        while answers and answers[0][0] < bench.now:
            _, slot = answers.pop(0)
            bench.answer(slot)
            bench.learn([slot])
        if max(bench.seats.cpu_at[0], bench.seats.uplink_at[0]) - bench.now < 0.002:
            uplink_at = max(uplink_at, bench.now) + 4 * 5 * PROOF_S
            answers.append((uplink_at + TRIP_S, bench.book(*FOUR_PROOFS[:2])))
    assert uplink_at - bench.now < 0.05
    assert bench.seats.trip_s[0] < 3 * TRIP_S
