import math
import random

import numpy as np

from shoal.engine.cadence import LONGEST_DELAY_S, Cadence
from tests.promises.rig import Rig
from tests.promises.station import SplitProofs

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


def split_rig():
    rig = Rig(planner=SplitProofs)
    rig.gpu, rig.provers = rig.device(delay_s=0.01), rig.phones(copies=2)
    rig.warm_up()
    return rig


def test_an_engine_hides_a_late_sum_from_the_reader():
    rig = split_rig()
    reply = rig.chat(max_tokens=300)
    while not reply.done:
        rig.run(1)
        rig.gpu.pause()
        rig.run(0.03)
        rig.gpu.wake()
    strides_s, gaps_s = rig.engine.scheduler.cadence.strides_s, np.diff(reply.heard_at[100:])
    assert max(gaps_s) < np.mean(strides_s) + 0.01 < np.quantile(strides_s, 0.99)


def test_a_stall_does_not_slow_later_replies():
    rig = split_rig()
    rig.gpu.delay_s = 0.001
    rig.finish(before := rig.chat(max_tokens=200))
    struck = rig.chat(max_tokens=100, seed=2)
    rig.run_until(lambda: len(struck.tokens) > 50)
    rig.station.pause()
    rig.run(3)
    rig.station.wake()
    rig.finish(struck)
    rig.finish(after := rig.chat(max_tokens=200, seed=3))
    assert np.ptp(after.heard_at) < 1.2 * np.ptp(before.heard_at)
