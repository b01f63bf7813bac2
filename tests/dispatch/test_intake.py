"""A carrier that is short of CPU, in virtual time: one queue for its checks, behind many quick devices."""

import heapq
from math import inf

import numpy as np
import pytest

from shoal.dispatch.planning.intake import Intake
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Tables
from shoal.model.experts.work import PROOFS

BATCH, DEVICE_S, TICK_S = 32, 0.25, 0.005
OFFERED_PER_TICK = 3  # Batches.
STARVED_BY = 15


def play(pieces_per_s, seconds=10.0, pause_s=0.0, starved_s=0.0):
    """Returns the later half's pieces a second and waits, and how often prompts were held back."""
    tables, rules, answers, waits_s, free_at, held_back = Tables(), Rules(), [], [], 0.0, 0
    intake, seat = Intake(tables, rules), tables.seats.claim()
    tables.seats.carrier[seat] = 1
    for tick, now in enumerate(np.arange(0, seconds, TICK_S)):
        while answers and answers[0][0] <= now:
            _, slot, held_s = heapq.heappop(answers)
            tables.calls.overdue_at[slot], tables.calls.taken[slot] = inf, False
            intake.on_proofs(1, held_s)
            waits_s += [held_s] * bool(now > seconds / 2)
        if tick % round(rules.review_s / TICK_S) == 0:
            intake.review()
        intake.before_deal()
        for _ in range(OFFERED_PER_TICK):
            if tables.proof_room[1] > 0:
                tables.proof_room[1] -= BATCH
                slot, calls = tables.calls.claim(), tables.calls
                calls.seat[slot], calls.wants[slot], calls.pieces[slot] = seat, PROOFS, BATCH
                calls.overdue_at[slot], comes_at = 0.0, now + DEVICE_S
                free_at = max(free_at, comes_at, (1 + pause_s) * (comes_at > 1))
                free_at += BATCH / pieces_per_s * (STARVED_BY if 1 < free_at < 1 + starved_s else 1)
                heapq.heappush(answers, (free_at, slot, free_at - comes_at))
        held_back += intake.is_full and now > seconds / 2
    return len(waits_s) * BATCH / (seconds / 2), waits_s, held_back


@pytest.mark.parametrize("pieces_per_s", [5000, 15000])
def test_a_carrier_that_cannot_keep_up_stays_busy_with_a_short_queue(pieces_per_s):
    carried, waits_s, held_back = play(pieces_per_s)
    assert carried > 0.9 * pieces_per_s and max(waits_s) < 0.15 and held_back


@pytest.mark.parametrize("pause_s", [0, 0.5])
def test_one_that_keeps_up_is_not_held_back_even_after_a_pause(pause_s):
    carried, _, held_back = play(30000, pause_s=pause_s)
    assert carried == pytest.approx(OFFERED_PER_TICK * BATCH / TICK_S, 0.01) and not held_back


def test_one_that_was_starved_for_seconds_has_all_its_work_back_two_seconds_later():
    carried, _, held_back = play(30000, seconds=14, starved_s=4)
    assert carried == pytest.approx(OFFERED_PER_TICK * BATCH / TICK_S, 0.01) and not held_back
