import math
import random

import numpy as np

from shoal.engine.cadence import LONGEST_DELAY_S, Cadence

STRIDE_S = 0.2


def play(cadence, tokens, rng):
    """One token in ten is hedged, and checks take an uneven time. Returns samplings and releases."""
    sampled, released = [0.0], [math.inf]
    for _ in range(tokens):
        stride_s, lag_s = STRIDE_S + 0.05 * (rng.random() < 0.1), rng.uniform(0.2, 0.3)
        sampled.append(sampled[-1] + stride_s)
        released.append(max(cadence.release_at(sampled[-1], released[-1]), sampled[-1] + lag_s))
        cadence.strides_s.append(stride_s)
        cadence.lags_s.append(lag_s)
        cadence.review()
    return np.array(sampled[1:]), np.array(released[1:])


def test_late_tokens_are_evened_out_at_a_bounded_delay():
    cadence, rng = Cadence(), random.Random(0)
    play(cadence, 200, rng)
    sampled, released = play(cadence, 1000, rng)
    assert np.quantile(np.diff(released), 0.99) < 1.1 * STRIDE_S < np.quantile(np.diff(sampled), 0.99)
    assert max(released - sampled) < 0.4


def test_tokens_that_need_no_check_are_not_held():
    cadence = Cadence()
    cadence.lags_s += [0.0] * 100
    cadence.strides_s += [0.02] * 90 + [0.5] * 10
    cadence.review()
    assert cadence.release_at(7.0, 6.99) == 7.0


def test_the_delay_has_a_limit():
    cadence = Cadence()
    cadence.lags_s.append(30.0)
    cadence.strides_s.append(30.0)
    cadence.review()
    assert cadence.release_at(7.0, math.inf) == 7.0 + LONGEST_DELAY_S
