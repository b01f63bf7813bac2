"""The numbers in a report that a scenario's `[expect]` tables may limit."""

PROMISE_FIELDS = (
    "wrong_answers",
    "second_answers",
    "missed_deadlines",
    "stale_results_used",
    "credits_lost",
    "credits_doubled",
    "corrupt_results_used",
)

BENCH_FIELDS = (
    *PROMISE_FIELDS,
    "replies_completed",
    "replies_completed_last_30s",
    "tokens_checked",
    "stale_results_refused",
    "corrupt_results_refused",
    "gap_p99_s",
    "gap_p50_s",
    "stalled_share",
    "first_token_p50_s",
    "first_token_p99_s",
    "first_token_long_p99_s",
    "first_try_share",
    "tokens_per_s",
    "work_tokens_per_s",
    "bound_tokens_per_s",
    "work_over_bound",
    "uplink_share",
    "unpaced_gap_p99_s",
    "unpaced_gap_p50_s",
    "drafts_kept_share",
    "uncovered_slice_s",
    "covered_at_s",
    "downloads",
    "peak_downloads",
    "cached_downloads",
    "hedge_share",
    "pieces_per_core_s",
    "coordinator_gbit",
    "emulator_late_p99_ms",
    "refusal_429_p99_s",
    "bystander_gap_p99_s",
    "bystander_gap_max_s",
    "victim_gap_max_s",
    "unaccepted_s",
    "coordinator_peak_mb",
)

# What `shoal simulate` reports besides some of the above.
SIMULATE_FIELDS = (
    "uncovered_over_bound",
    "covered_over_bound",
    "overload_over_bound",
    "downloads_per_wiped",
    "downloads_last_quarter",
    "incomplete_s",
    "falsely_covered_s",
    "overloaded_until_s",
    "least_carried_share",
    "rolled_out_at_s",
    "stranger_origin_share",
)

LIMITABLE_FIELDS = frozenset(BENCH_FIELDS + SIMULATE_FIELDS)
