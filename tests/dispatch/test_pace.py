import random

from shoal.dispatch.pace import Pace

ROUND_TRIP_S, ROW_S, PIECE_S = 0.012, 0.0017, 0.001


def call(pace, rng, now, jam_s=0.0):
    """One call, with or without its proofs, to a device on which another dispatcher may have work queued."""
    pieces = rng.choice([0, 8])
    queued = pace.book(1, pieces, now)
    expected_s = pace.free_at - now
    took_s = ROUND_TRIP_S * (1 + rng.expovariate(10)) + ROW_S + pieces * PIECE_S + rng.uniform(0, jam_s)
    pace.learn(1, pieces, queued, expected_s, took_s - expected_s, now + took_s)
    pace.free_at = now + took_s
    return now + took_s


def test_a_pace_that_was_learned_in_a_jam_is_soon_put_right():
    errors = []
    for seed in range(20):
        rng, now = random.Random(seed), 0.0
        pace = Pace(ROUND_TRIP_S, now)
        for _ in range(200):
            now = call(pace, rng, now, jam_s=0.05)
        for _ in range(30):
            now = call(pace, rng, now)
        errors.append((pace.rtt_s + pace.row_s) / (1.1 * ROUND_TRIP_S + ROW_S))
    assert 0.8 < min(errors) < max(errors) < 1.3
