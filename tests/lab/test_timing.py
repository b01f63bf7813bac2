from array import array

from shoal.lab.load.records import Timing, Try
from shoal.lab.load.timing import Absence, Gaps, deadline_fields, failover_fields, gap_fields, request_fields


def reply(times_s, *, ended_s=None, tries=None, prompt=10):
    """It is unfinished if it has an `ended_s`."""
    finished = ended_s is None
    ended_s = times_s[-1] if finished else ended_s
    sent_s = times_s[0] - 1 if times_s else 0
    tries = tries or [Try(0, sent_s, sent_s, ended_s, "finished" if finished else "hung_up")]
    return Timing(prompt, 60, tries, [], array("f", times_s).tobytes(), ended_s, finished)


def test_a_gap_counts_in_every_window_that_it_touches():
    fields = gap_fields(Gaps([reply([28, 29, 61, 62]), reply([95, 97])]), 125)
    assert fields["gap_p99_windows_s"] == [32, 32, 32, 2, None]
    assert (fields["gap_p99_s"], fields["gap_p50_s"], fields["stalled_share"]) == (32, 1, 0.5)


def test_an_unfinished_gap_runs_to_the_end():
    assert gap_fields(Gaps([reply([1, 2], ended_s=60)]), 60)["gap_p99_windows_s"] == [58, 58]


def test_the_ramp_counts_only_with_gaps_that_reach_the_timed_part():
    fields = gap_fields(Gaps([reply([-30, -2, 1, 2])]), 30)
    assert (fields["gap_p99_s"], fields["stalled_share"]) == (3, 0)


def test_the_p99_leaves_out_one_gap_in_a_hundred():
    quick = [reply([1, 2]) for _ in range(99)]
    assert gap_fields(Gaps([*quick, reply([1, 9])]), 30)["gap_p99_s"] == 1
    assert gap_fields(Gaps([*quick[1:], reply([1, 9]), reply([1, 9])]), 30)["gap_p99_s"] == 8


def test_the_p999_leaves_out_one_gap_in_a_thousand():
    quick = [reply([1, 2]) for _ in range(999)]
    assert gap_fields(Gaps([*quick, reply([1, 9])]), 30)["gap_p999_s"] == 1
    fields = gap_fields(Gaps([*quick[1:], reply([1, 9]), reply([1, 9])]), 30)
    assert (fields["gap_p99_s"], fields["gap_p999_s"]) == (1, 8)


def test_the_worst_window_is_held_against_the_calmest_if_each_has_gaps():
    gaps = Gaps([reply([1, 4]), reply([31, 33]), reply([61, 66])])
    ratios = [gap_fields(gaps, duration_s)["gap_worst_over_calmest"] for duration_s in (30, 60, 90, 120)]
    assert ratios == [None, 1.5, 2.5, None]


def test_no_replies_give_no_figures():
    assert gap_fields(Gaps([]), 30)["gap_p99_s"] is None
    assert request_fields([], 30)["first_try_share"] is None


def test_the_first_token_is_timed_from_the_first_attempt():
    retried = [Try(0, 1, None, 1.5, "error", 429), Try(1, 4, 4, 9, "finished")]
    timings = [reply([8, 9], tries=retried), reply([-1, 50], prompt=65), reply([], ended_s=40, prompt=65)]
    fields = request_fields(timings, 60)
    assert (fields["first_token_p99_s"], fields["first_token_long_p99_s"]) == (7, 40)
    assert (fields["first_try_share"], fields["refusal_429_p99_s"]) == (2 / 3, 0.5)
    assert (fields["replies_completed"], fields["replies_completed_last_30s"]) == (2, 1)
    assert fields["tokens_per_s"] == 3 / 60


def test_only_a_fault_of_its_own_front_excuses_an_attempt():
    tries = [
        Try(0, 1, 1, 12, "cut"),
        Try(1, 1, 1, 12, "overdue"),
        Try(0, 21, 21, 29, "overdue"),
        Try(1, 1, 1, 8, "error", 504),
    ]
    fields = deadline_fields([reply([], ended_s=30, tries=tries)], [Absence(0, 10, 20)])
    assert fields == {"missed_deadlines": 2, "deadlines_excused": 1}


def test_a_cut_may_precede_its_kill_only_by_the_skew_of_two_clocks():
    tries = [Try(0, 1, 1, 9.986, "cut"), Try(0, 1, 1, 9.9, "cut"), Try(1, 1, 1, 9.986, "cut")]
    fields = deadline_fields([reply([], ended_s=30, tries=tries)], [Absence(0, 10, 20)])
    assert fields == {"missed_deadlines": 2, "deadlines_excused": 1}


def test_a_fault_tells_the_victims_chats_from_the_others():
    moved = [Try(0, 8, 8, 10, "cut"), Try(1, 11, 11, 18, "finished")]
    waited = [Try(1, 12, None, 13, "error", 503), Try(2, 16, 17, 19, "finished")]
    timings = [
        reply([9, 17, 18], tries=moved),
        reply([9, 11, 12], tries=[Try(2, 8, 8, 12, "finished")]),
        reply([18, 19], tries=waited),
        reply([50, 59]),
    ]
    fields = failover_fields(timings, Gaps(timings), [Absence(0, 10, 15)])
    assert (fields["victim_gap_max_s"], fields["bystander_gap_max_s"], fields["unaccepted_s"]) == (8, 2, 5)


def test_a_chat_is_a_bystander_of_one_fault_even_if_a_later_one_strikes_its_front():
    tries = [Try(1, 8, 8, 41, "cut"), Try(2, 42, 42, 50, "finished")]
    timings = [reply([9, 14, 15, 16, 39, 50], tries=tries)]
    fields = failover_fields(timings, Gaps(timings), [Absence(0, 0, 0.5), Absence(1, 40, 45)])
    assert fields["bystander_gap_max_by_fault_s"] == [5, None]
    assert fields["victim_gap_max_by_fault_s"] == [None, 11]


def test_a_bystanders_pause_ends_at_its_own_deadline_but_at_no_other_error():
    for status, pause_s in (504, 1), (503, 7):
        tries = [Try(1, 4, 4, 12, "error", status), Try(2, 16, 16, 18, "finished")]
        timings = [reply([11, 18], tries=tries)]
        assert failover_fields(timings, Gaps(timings), [Absence(0, 10, 15)])["bystander_gap_max_s"] == pause_s


def test_work_counts_a_prompt_when_its_first_token_comes_in_the_timed_part():
    early, timed, late = reply([-1, 1], prompt=100), reply([2, 3], prompt=20), reply([10, 11], prompt=300)
    unanswered = reply([], ended_s=5, prompt=4000)
    assert request_fields([early, timed, late, unanswered], 10)["work_tokens_per_s"] == (3 + 20) / 10


def test_refusals_in_the_ramp_count_against_the_first_try():
    refused = [Try(0, -9, None, -8.9, "error", 429), Try(1, -5, -5, 2, "finished")]
    assert request_fields([reply([1, 2], tries=refused), reply([1, 2])], 10)["first_try_share"] == 0.5
