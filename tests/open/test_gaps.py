"""Open bugs of the release buffer. Made-up replies go through the real one, in virtual time."""

import random

import pytest

from benchmarks.engine.replayed_pace import replay
from benchmarks.engine.traced_engine import Trace
from shoal.engine.rules import Rules

RAMP_S, SECONDS = 20, 60
is_open = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/real-chats-gap.md")


def gaps_s(passes_and_checks_s, drafts):
    """The median, each window's p99, and the p99.9. Each draft is right seven times in ten."""
    rng, traces = random.Random(0), []
    for start in range(4 * (RAMP_S + SECONDS)):
        now, trace = start / 4 - RAMP_S, Trace()
        while len(trace.sampled) < 80:
            pass_s, check_s = passes_and_checks_s(now)
            pass_s, tokens = pass_s * rng.uniform(0.8, 1.2), 1
            while tokens <= drafts and rng.random() < 0.7:
                tokens += 1
            now += pass_s
            trace.decodes.append((now + RAMP_S, pass_s, drafts, tokens))
            trace.sampled += [now + RAMP_S] * tokens
            checked_at = now + RAMP_S + check_s * rng.lognormvariate(0, 0.3)
            trace.checked += [max([checked_at, *trace.checked[-1:]])] * tokens
        traces.append(trace)
    return replay(traces, Rules(), RAMP_S, SECONDS)[:3]


@is_open
def test_with_drafts_the_p999_gap_is_within_one_and_a_half_medians():
    median_s, _, p999_s = gaps_s(lambda now: (0.17, 0.3), drafts=2)
    assert p999_s <= 1.5 * median_s


@is_open
def test_a_crowd_that_slows_checks_lengthens_the_p99_gap_by_a_third_at_most():
    _, (calm_s, crowded_s), _ = gaps_s(lambda now: (0.053, 0.2) if now < 32 else (0.066, 0.5), drafts=0)
    assert crowded_s <= 1.35 * calm_s
