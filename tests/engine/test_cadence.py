import math
import random
from types import SimpleNamespace

import numpy as np
import pytest

from shoal.engine.chat import Timing
from shoal.engine.plan.cadence import Cadence
from shoal.engine.plan.needs import need_s
from shoal.engine.rules import Rules
from shoal.wire.chat_messages import Load
from tests.engine.drafters import Oracle
from tests.engine.fleet import Fleet
from tests.promises.rig import Rig
from tests.promises.toys import Reply

DECODE_S = 0.2
CALM_GAP_S = DECODE_S * (1 + Rules().least_stretch)
DRAFTED_PASS_S = 1.225 * DECODE_S  # With the margin for drafts that fail.


def release_at(cadence, sampled_at, last_released_at, timing=None):
    token_buffer = SimpleNamespace(sampled_at=[sampled_at], released=0, prompt_tokens=0)
    chat = SimpleNamespace(token_buffer=token_buffer, timing=timing or Timing(last_released_at))
    return cadence.release_at(chat, False)


def cadence_after(decodes_s, lags_s):
    cadence = Cadence(Rules())
    for decode_s, lag_s in zip(decodes_s, lags_s, strict=True):
        cadence.decodes.add(decode_s, 0)
        cadence.lags.add(lag_s, 0)
    cadence.review(0)
    return cadence


def play(cadence, tokens, rng):
    """One token in ten is hedged, and checks take an uneven time. Returns samplings and releases."""
    sampled, released = [0.0], [math.inf]
    for _ in range(tokens):
        decode_s, lag_s = DECODE_S + 0.05 * (rng.random() < 0.1), rng.uniform(0.2, 0.3)
        sampled.append(sampled[-1] + decode_s)
        released.append(max(release_at(cadence, sampled[-1], released[-1]), sampled[-1] + lag_s))
        cadence.decodes.add(decode_s, sampled[-1])
        cadence.lags.add(lag_s, sampled[-1])
        cadence.review(sampled[-1])
    return np.array(sampled[201:]), np.array(released[201:])


def test_late_tokens_are_evened_out_at_a_bounded_delay():
    sampled, released = play(Cadence(Rules()), 1200, random.Random(0))
    assert np.quantile(np.diff(released), 0.99) < 1.1 * DECODE_S < np.quantile(np.diff(sampled), 0.99)
    assert max(released - sampled) <= 0.3 + Rules().longest_buffer_s


def test_the_buffer_that_a_reply_has_built_up_hides_a_slow_spell():
    cadence = cadence_after([DECODE_S] * 100, [0.3] * 100)
    sampled = np.cumsum([DECODE_S] * 60 + [1.5 * DECODE_S] * 3 + [DECODE_S] * 10)
    released = [math.inf]
    for sampled_at in sampled:
        released.append(max(release_at(cadence, sampled_at, released[-1]), sampled_at + 0.3))
    assert max(np.diff(released[1:])) < 1.05 * DECODE_S


def test_tokens_that_need_no_check_are_not_held():
    cadence = cadence_after([0.02] * 90 + [0.5] * 10, [0.0] * 100)
    assert release_at(cadence, 7.0, 6.99) == 7.0


def test_a_faults_slow_checks_do_not_set_the_delay():
    cadence = cadence_after([DECODE_S] * 90 + [30.0] * 10, [0.1] * 90 + [30.0] * 10)
    assert release_at(cadence, 7.0, math.inf) < 8.0


def check_reply(cadence, checks_s, begins_at=0.0):
    """Its tokens are sampled a decode apart, and each is checked so long after that."""
    sampled = begins_at + DECODE_S * np.arange(len(checks_s))
    token_buffer = SimpleNamespace(sampled_at=sampled, checked=0, prompt_tokens=0)
    chat = SimpleNamespace(token_buffer=token_buffer, timing=Timing(math.inf))
    for checked_at in np.maximum.accumulate(sampled + checks_s):
        token_buffer.checked += 1
        cadence.add_checks(chat, 1, checked_at)


def pace_after(checks_s, replies, calm_replies=0):
    cadence = cadence_after([DECODE_S] * 100, [0.5] * 100)
    for reply in range(replies + calm_replies):
        check_reply(cadence, checks_s if reply < replies else [0.4] * 100)
        cadence.review(reply)
    return cadence.pace_s


def test_the_pace_is_the_quickest_that_would_have_kept_tokens_on_time():
    slow_tenth = [0.4] * 10 + [0.9] + [0.4] * 89  # That is 0.4 s beyond the first token's hold.
    assert pace_after([0.4] * 100, 20) == pytest.approx(CALM_GAP_S)
    assert pace_after(slow_tenth, 20) == pytest.approx(DECODE_S + 0.4 / 10, rel=0.02)
    assert pace_after(slow_tenth, 20, 60) == pytest.approx(CALM_GAP_S)


def test_a_much_slower_pace_is_taken_only_where_late_tokens_would_set_the_p99():
    def pace_with_one_late_token_in(tokens):
        return pace_after([0.4] * 4 + [0.9] + [0.4] * (tokens - 5), 20)

    assert pace_with_one_late_token_in(100) == pytest.approx(DECODE_S + 0.4 / 4, rel=0.02)
    assert pace_with_one_late_token_in(150) == pytest.approx((1 + Rules().mild_stretch) * DECODE_S)
    assert pace_with_one_late_token_in(250) == pytest.approx(CALM_GAP_S)


def drafting_cadence(decode_s, lag_s=0.8):
    """Its decodes yield one to three tokens."""
    cadence = Cadence(Rules())
    for burst in [1, 2, 3] * 30:
        cadence.add_decode(SimpleNamespace(timing=Timing(0.0)), decode_s, burst, 0)
        cadence.lags.add(lag_s, 0)
    cadence.review(0)
    return cadence


@pytest.mark.parametrize(("decode_s", "extra_s"), [(0.2, 0.3), (2.0, 1.5), (3.5, 2.5), (30.0, 3.5)])
def test_drafts_add_less_than_a_long_pass_to_a_first_tokens_hold(decode_s, extra_s):
    assert release_at(drafting_cadence(decode_s), 7.0, math.inf) == pytest.approx(7.0 + 0.8 + extra_s)


def test_where_passes_are_long_a_young_reply_survives_a_failed_draft_before_any_token_was_late():
    cadence = drafting_cadence(decode_s := 2.0)
    released_at = release_at(cadence, 0.0, math.inf)
    for sampled_at in decode_s, 2 * decode_s:
        released_at = release_at(cadence, sampled_at, released_at)
        assert released_at >= sampled_at + 0.8
    assert cadence.pace_s < 0.8 * decode_s


def test_the_pace_follows_long_passes_as_they_lengthen():
    cadence = Cadence(Rules())
    for review in range(300):
        for _ in range(6):
            cadence.decodes.add(2.0 if review < 270 else 3.0, 0.2 * review)
        cadence.review(0.2 * review)
    assert cadence.pace_s == pytest.approx(3.0, rel=0.1)


@pytest.mark.parametrize(("others", "stretch"), [(1.2, 1.2), (0.5, 1.04), (9.0, 1.6)])
def test_engines_share_their_median_pace_as_far_as_their_own_tokens_allow(others, stretch):
    cadence = cadence_after([DECODE_S] * 100, [0.5] * 100)
    for _ in range(20):
        check_reply(cadence, [0.4] * 4 + [0.9] + [0.4] * 95)
    busy, idle = (Load(chats, 1, [], pace_s=others * DECODE_S + 9 * (not chats)) for chats in (1, 0))
    cadence.review(0, [busy] * 2 + [idle] * 4)
    assert cadence.wanted_pace_s == pytest.approx(1.5 * DECODE_S, rel=0.02)
    assert cadence.pace_s == pytest.approx(stretch * DECODE_S)


def test_the_pace_has_a_limit_and_a_pause_does_not_move_it():
    assert pace_after([0.4, 1.2] + [0.4] * 98, 20) == pytest.approx((1 + Rules().most_stretch) * DECODE_S)
    assert pace_after([0.4] * 20 + [5.0] * 80, 20) == pytest.approx(CALM_GAP_S)


def test_a_tokens_need_is_its_least_slope_from_any_earlier_one():
    rng, corners, points = random.Random(0), [(0, 1.0)], [(0, 1.0)]
    now = 0.5
    for position in sorted(rng.sample(range(1, 1000), 400)):
        now += rng.expovariate(5)
        assert need_s(corners, position, now) == min((now - at_s) / (position - at) for at, at_s in points)
        points.append((position, now))
    assert len(corners) < 20


def test_only_a_thin_buffer_has_the_slow_pace():
    cadence = cadence_after([DECODE_S] * 100, [0.5] * 100)
    cadence.pace_s = 1.5 * DECODE_S
    assert release_at(cadence, 7.0, 7.3) - 7.3 == pytest.approx(1.5 * DECODE_S)
    assert release_at(cadence, 7.0, 8.5) - 8.5 == pytest.approx(CALM_GAP_S)


def test_a_reply_whose_drafts_do_far_worse_than_the_others_has_its_own_pace():
    cadence, unlucky = Cadence(Rules()), Timing(7.0)
    for _ in range(200):
        for timing, burst in [*((Timing(0.0), 3) for _ in range(100)), (unlucky, 1)]:
            cadence.add_decode(SimpleNamespace(timing=timing), DECODE_S, burst, 0)
        cadence.lags.add(0.5, 0)
    cadence.review(0)
    assert release_at(cadence, 7.0, 7.0, unlucky) - 7.0 == pytest.approx(DRAFTED_PASS_S, rel=0.02)
    assert cadence.pace_s == pytest.approx(DRAFTED_PASS_S / 3, rel=0.02)


def test_a_reply_that_came_to_a_fresh_engine_is_not_taken_for_one_whose_drafts_fail():
    cadence, early = Cadence(Rules()), Timing(7.0)
    for timing in [early, *(Timing(0.0) for _ in range(100))]:
        cadence.add_decode(SimpleNamespace(timing=timing), DECODE_S, 3, 0)
        cadence.lags.add(0.5, 0)
    cadence.review(0)
    assert release_at(cadence, 7.0, 7.0, early) == pytest.approx(release_at(cadence, 7.0, 7.0))
    assert release_at(cadence, 7.0, 7.0) - 7.0 == pytest.approx(DRAFTED_PASS_S / 3, rel=0.01)


def test_a_reply_that_is_all_checked_empties_a_buffer_of_eight_tokens_within_a_decode():
    cadence = cadence_after([DECODE_S] * 100, [0.5] * 100)
    chat = SimpleNamespace(token_buffer=None, timing=Timing(0.0, last_gap_s=DECODE_S))
    assert 0 < 8 * cadence.release_at(chat, True) <= DECODE_S


def test_the_delay_has_a_limit():
    cadence = cadence_after([30.0], [30.0])
    assert (release_at(cadence, 7.0, math.inf), release_at(cadence, 7.0, 6.0)) == (8.25, 10.25)


def test_a_first_token_waits_only_for_its_check_and_the_buffer_then_fills():
    play(cadence := Cadence(Rules()), 300, random.Random(0))
    released = [math.inf]
    for token in range(30):
        released.append(release_at(cadence, token * DECODE_S, released[-1]))
    assert released[1] <= 0.3 < 0.35 < released[-1] - 29 * DECODE_S
    assert max(np.diff(released[1:])) < 1.1 * DECODE_S


@pytest.mark.parametrize("drafter", [None, Oracle(0.7)])
def test_a_freeze_of_every_device_does_not_hold_back_a_later_first_token(drafter):
    def first_token_s():
        began, reply = fleet.now, fleet.start(Reply(max_tokens=40, seed=fleet.rng.randrange(1000)))
        return fleet.finish(reply).heard_at[0] - began

    fleet = Fleet(drafter=drafter)
    calm_s = max(first_token_s() for _ in range(3))
    frozen = [fleet.start(Reply([5], 1, seed)) for seed in range(200)]
    fleet.turn()
    fleet.pass_time(12)
    fleet.run_until(lambda: all(reply.done for reply in frozen))
    fleet.run(1)
    assert first_token_s() < calm_s + 0.5


def split_rig():
    rig = Rig()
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
    decodes_s, gaps_s = rig.engine._chats._cadence.decodes.sorted(), np.diff(reply.heard_at[100:])
    assert max(gaps_s) < np.mean(decodes_s) + 0.01 < np.quantile(decodes_s, 0.99)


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
