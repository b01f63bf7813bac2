"""All of a dispatcher's tuning. docs/dispatch.md gives the rules that these belong to.

A device's unit is the time of its smallest call: its round trip and one proof. Other times are in the
pool's unit, which is its holders' mean, weighted by how much each can carry.
"""

from dataclasses import dataclass


@dataclass(frozen=True)
class Rules:
    # Learning a device's pace.
    learning_gain: float = 0.25
    repeated_expert_cost: float = 0.1  # Its weights are already in the cache.
    # A busy device's round trip is believed up to so many times its quickest, plus this share of an upload.
    most_trip_growth: float = 1.5
    download_share: float = 0.5
    first_pings: int = 3
    first_probes: int = 3
    probe_pieces: int = 4

    # A call is overdue when it has taken 1 + slack times its prediction. Each device's slack settles
    # where this share of its calls are overdue.
    overdue_share: float = 0.03
    slack_gain: float = 0.3
    first_slack: float = 0.5
    least_slack: float = 0.02
    most_slack: float = 3.0
    least_slack_s: float = 0.002  # Timers and event loops are no steadier than this.

    # Work waits in order of arrival, and a long prompt's as if it had come this much later.
    long_prompt_tokens: int = 256
    long_prompt_units: float = 240.0

    # A reply's row may take this much longer than it must, to need fewer holders.
    deadline_stretch: float = 1.3
    queue_weight: float = 2.0  # A wait counts so many times more, for the delay that it passes on to others.
    longest_queue_units: float = 4.0  # Past this, even replies wait at the dispatcher.

    # A batch of prompt rows is so many of its device's units long.
    batch_units: float = 2.0
    least_batch_share: float = 0.25  # Of that, while few rows wait.
    most_passed_over: int = 32
    most_rows_a_serve: int = 128
    serves_a_batch: float = 16.0  # How often the queues are looked at. For prompts, in a unit.
    # Any batch is short for a holder that has had a reply's row lately, and for the nearest of its size.
    short_batch_units: float = 1 / 3
    short_batch_trips: float = 8.0
    kept_for_replies: float = 1.5  # Times those that have had one.

    # A batch of proofs is so many of the pool's units long. Checks need be no quicker than tokens come, so
    # it grows to a share of an idle gap; under strain too, within some gaps.
    proof_batch_units: float = 3.0
    batch_gaps: float = 0.5
    most_batch_gaps: float = 3.0
    most_batch_units: float = 8.0
    linger_batches: float = 0.25  # Proofs wait this long for a batch to fill.
    rank_units: float = 4.0  # And this long, times a device's rank, before it is asked for them.

    # Calls cost the dispatcher far more than rows do. Past this share of its CPU it is thrifty: batches and
    # the wait for them grow. While its timers lag, prompts are rationed.
    easy_share: float = 0.5
    most_thrift: float = 4.0
    # These are in an idle row's time.
    call_cost_rows: float = 0.2  # A reply's row waits this much longer, times the thrift, to share a call.
    most_lag_rows: float = 0.5
    # Prompt rows in a unit. The ration shrinks while timers lag by more than that, and grows otherwise.
    least_ration_rows: float = 16.0
    most_ration_rows: float = 2048.0
    ration_units: float = 8.0  # It grows e times in so long.

    # An answer waits for its engine's other replies for so many times what a frame queues on its way here.
    hold_queues: float = 3.0
    most_hold_rows: float = 0.6
    platoon_jobs: int = 8

    # A holder counts unless it keeps missing calls, or its smallest call is slower than the patience.
    # That is so many of the median device's units, within what is of use to a person who waits.
    patience_units: float = 16.0
    least_patience_s: float = 0.5
    most_patience_s: float = 2.0
    most_misses: float = 3.0
    miss_decay: float = 0.75  # For each call that is answered in time.
    rows_a_trial: int = 32

    next_door_s: float = 0.001  # No round trip over the internet is this short.
    least_unit_s: float = 0.005  # A call costs both ends too much for batches to be any shorter.
    tick_s: float = 0.002  # What an event loop's timers can resolve.
