"""All of a dispatcher's tuning. docs/dispatch.md gives the rules that these belong to.

A device's unit is the time of its smallest call: its round trip and one proof. Other times are in the
pool's unit, which is its holders' mean, weighted by how much each can carry.
"""

from dataclasses import dataclass, replace


@dataclass(frozen=True)
class Rules:
    # How often things are done.
    tick_s: float = 0.001  # What an event loop's timers can resolve.
    least_turn_s: float = 2e-4  # Of work that no reply waits for, between two looks at the sockets.
    longest_side_check_s: float = 0.02  # After that, proofs wait no more for the thread that checks them.
    serves_a_unit: float = 16.0  # While rows wait, all that waits is offered to holders.
    steps_a_unit: float = 3.0  # Sums are held against their proofs, and proofs are dealt.
    least_lesson_s: float = 0.025  # Paces are learned once a unit, but that costs as much as ten calls.
    review_s: float = 0.2  # Pools are arranged, tables swept, and engines and the market told.
    round_s: float = 1.0  # Devices are looked after, and credit is stored.
    busy_rows: int = 16  # With fewer in a review, and none that wait, a pool is arranged once a round.
    memory_units: float = 16.0  # Of a pool's rates.
    least_unit_s: float = 0.005  # A call costs both ends too much for batches to be any shorter.
    next_door_s: float = 0.001  # No round trip over the internet is this short.

    # Learning a device's pace.
    first_samples: int = 3  # Pings, and then probes.
    probe_pieces: int = 4
    least_probe_trips: float = 0.1  # A shorter time is lost in the round trip's jitter.
    first_compute_share: float = 0.25  # Calls of other shapes tell computing from sending.
    learning_gain: float = 0.25
    far_early: float = 0.6  # Chance only makes an answer later, so one this early is believed whole.
    least_blame: float = 0.15  # Or an estimate that is far too small would never be blamed, and never grow.
    most_trip_growth: float = 1.5  # A busy device's round trip is believed up to so many times its quickest.
    repeated_expert_cost: float = 0.1  # Its weights are already in the cache.

    # A call is overdue when it has taken 1 + slack times its prediction. Each device's slack settles
    # where this share of its calls are overdue.
    overdue_share: float = 0.015
    slack_gain: float = 0.3
    first_slack: float = 0.5
    most_slack: float = 3.0
    least_slack_s: float = 0.002  # Timers and event loops are no steadier than this.

    # Work waits in order of arrival, and a long prompt's as if it had come this much later.
    long_prompt_tokens: int = 256
    long_prompt_units: float = 240.0
    batch_bundle_units: float = 480.0  # The same, for work that nobody waits for.
    passing_rows: int = 3  # For so many rows of shorter prompts, one of a long prompt goes along.
    passing_replies: int = 2  # For so many replies' rows, one of a prompt goes, though no holder is free.
    most_rows_a_serve: int = 128
    replies_a_serve_behind: int = 32  # A burst fills the large holders, and splits rows among the small.
    most_passed_over: int = 32
    longest_queue_units: float = 4.0  # Past this, even replies wait at the dispatcher.

    # A reply's row may take this much longer than it must, to need fewer holders.
    deadline_stretch: float = 1.3
    queue_weight: float = 2.0  # A wait counts so many times more, for the delay that it passes on to others.
    call_cost_rows: float = 0.2  # It waits this share of an idle row's time longer, to share a call.
    # The same for a bundle of several rows, whose calls are its own. Each of its rows adds a call's cost.
    bundle_stretch: float = 1.3
    bundle_queue_weight: float = 2.0  # Divided by its rows, since it waits only for the slowest.
    bundle_call_cost_rows: float = 0.2
    # While the network is crowded or the core is filling, it mostly makes do with one call.
    thrifty_bundle_stretch: float = 1.6
    thrifty_bundle_call_cost_rows: float = 0.4

    # The network is crowded once frames queue for this share of an idle row's time, and wholly at twice that.
    queueing_delay_rows: float = 0.05
    queueing_delay_gain: float = 0.1
    clock_drift: float = 2e-4  # Seconds a second, between two machines.
    # Then a lone row's three rules move to these, so that rows share calls, and answers wait for batches.
    crowded_stretch: float = 1.6
    crowded_queue_weight: float = 0.5
    crowded_call_cost_rows: float = 2.0
    hold_rows: float = 0.7
    most_batched_answers: int = 10

    # Rows also share calls once frames lie unread for this share of an idle row's time; wholly at twice that.
    behind_rows: float = 0.5
    behind_gain: float = 0.3
    longest_lag_s: float = 0.05  # A single pause counts for no more.
    # If the promptest quarter of so many devices are late, every call gets so many times that as grace.
    alike_devices: int = 16
    alike_grace: float = 3.0
    carried_grace: float = 2.0  # Or so many times what carriers have lately added to a sum.
    carried_gain: float = 0.1
    hedge_backoff: float = 2.0  # A hedge's hedge is given at least so many times as long.

    # A batch of prompt rows is so many of its device's units long.
    batch_units: float = 2.0
    least_batch_share: float = 0.25  # Of that, while few rows wait.
    # Any batch is short for a holder that has had a reply's row lately, and, while prompts wait or the
    # dispatcher is strained, for the nearest of its size.
    short_batch_units: float = 1 / 3
    short_batch_trips: float = 8.0
    kept_for_replies: float = 1.5  # Times those that have had one.

    # A batch of proofs is so many of the pool's units long. Checks need be no quicker than tokens come, so
    # it grows to a share of an idle gap.
    proof_batch_units: float = 3.0
    batch_gaps: float = 0.5
    most_batch_units: float = 8.0
    # It also grows once frames queue anywhere for this share of an idle row's time; wholly at twice that.
    overload_rows: float = 0.1
    straining_busy: tuple[float, float] = 0.65, 0.8  # Or as its own core fills, before frames queue for it.
    overloaded_batch_s: float = 1 / 3  # With longer ones, checks outlast the engines' release buffer.
    overloaded_steps: float = 1.0  # Steps and learning then take up to so much longer to come round.
    whole_rows_margin: float = 1.2  # Fully strained, prompts wait for the largest holders if those have this.
    linger_batches: float = 0.25  # Proofs wait this long for a batch to fill.
    kept_for_sums: float = 3.0  # The largest holders, up to so many times what sums have lately needed.
    rank_units: float = 4.0  # Proofs wait this long, times its rank, before one of those is asked.
    standing_share: float = 1 / 3  # While no rows wait, so much of a queue's age counts as a wait.

    # Calls for so many proofs may be answered compactly. The setting `compact_proofs` decides.
    compact_proofs: bool = True
    least_compact_pieces: int = 16
    most_compact_pieces: int = 64  # A power of two, since a proof is padded to one.
    # Larger ones weigh less for each proof, and delay checks. So they grow only as the pool fills.
    growing_fullness: tuple[float, float] = 0.5, 0.8
    full_proof_growth: float = 3.0
    harmless_queue_s: float = 0.2  # So does a holder's queue, but beyond this only to one whole call.

    # A holder counts unless it keeps missing calls, or its smallest call is slower than the timeout.
    # That is so many of the median device's units, within what is of use to a person who waits.
    timeout_units: float = 16.0
    least_timeout_s: float = 0.5
    most_timeout_s: float = 2.0
    slow_holder_s: float = 10.0  # For so long after a sign of work, its slices are not called missing.
    most_misses: float = 3.0
    miss_decay: float = 0.75  # For each call that is answered in time.
    rows_a_canary: int = 32  # For idle holders.
    speed_change: float = 1.5  # The market is told of one this large.

    # After failures, a device gets only canaries until it has done so many right pieces. Each failure by one
    # that had done enough raises that, from one piece.
    probation_s: float = 600.0
    probation_growth: int = 4
    most_pieces_after_lies: int = 4096
    most_pieces_after_drops: int = 64
    most_batches_ahead: int = 32  # While work waits, so many of them get a batch of proofs in each review,
    most_rows_ahead: int = 4096  # of the last so many rows.
    networks_forgiven: int = 8  # With more that lie, all newcomers must.

    # With fewer holders a slice, one outage can take them all. Those that are quiet so long are then pinged.
    thin_holders: int = 8
    thin_quiet_s: float = 1.5
    loading_quiet_s: float = 2.5  # A device reports its download more often than this.
    roll_call_share: float = 0.01  # With so many heartbeats a little late, a network may be down.

    # A dispatcher with spare cores has a carrier for so many devices, once it has more than the least.
    least_wide_row_bytes: int = 1024  # Narrower ones gain little: journal/a-lone-dispatcher.md.
    devices_a_carrier: int = 64
    least_carried_devices: int = 128
    most_carriers: int = 12  # With more, the dispatcher's own core would be the limit.
    # One whose results have all waited so long for their checks gets a window, which each review moves.
    standing_check_s: float = 0.015
    window_cut: float = 0.85
    window_growth: float = 1.05
    idle_checks: float = 0.9  # If this share waited under half as long, what held it up has passed.
    idle_window_growth: float = 1.5
    least_window: int = 512
    porters_at_carriers: tuple[int, ...] = 5, 8  # With fewer, the hop costs more than it spares.

    # What is waited for, and how long. After that, a device claims its credit.
    heartbeats_a_term: int = 6
    greeting_timeout_s: float = 15.0
    proofs_timeout_s: float = 20.0
    call_timeout_s: float = 60.0

    def under_load(self, sharing: float, strain: float) -> "Rules":
        def towards(calm: float, loaded: float, share: float) -> float:
            return calm + share * (loaded - calm)

        if not (thrift := max(sharing, strain)):
            return self
        return replace(
            self,
            deadline_stretch=towards(self.deadline_stretch, self.crowded_stretch, sharing),
            queue_weight=towards(self.queue_weight, self.crowded_queue_weight, sharing),
            call_cost_rows=towards(self.call_cost_rows, self.crowded_call_cost_rows, sharing),
            bundle_stretch=towards(self.bundle_stretch, self.thrifty_bundle_stretch, thrift),
            bundle_call_cost_rows=towards(
                self.bundle_call_cost_rows, self.thrifty_bundle_call_cost_rows, thrift
            ),
        )
