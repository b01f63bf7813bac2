"""The market's constants. `benchmarks/market/rules.py` shows what each rule is worth."""

import math
from dataclasses import dataclass


@dataclass(frozen=True)
class Rules:
    # price = risk_weight x (risk now - risk with this device) + load_weight x utilisation^2
    risk_weight: float = 250.0
    load_weight: float = 4.0
    same_network: float = 1 / 3  # Each further holder on one network counts this much of the one before.
    reserve_share: float = 0.5  # Of the mean number of holders: what no load takes from a slice, up to three.
    demand_window_s: float = 10.0
    demand_floor: float = 0.5  # Times the mean demand, so that cold slices are ready to become hot.

    urgent_price: float = 1.0  # From here on a slice is worth a move, and all of the origin.
    # Of the origin: a download starts only while those that run take less.
    urgent_share: float = 0.95
    spare_share: float = 0.9
    network_share: float = 0.45  # A spare copy's also waits while those of its own network take this much.
    deferred_share: float = 0.25  # For one that is better made later, such as after a rollout.
    gather_share: float = 0.03  # Of the time to send the model: a cold start's wait for the best links.
    late_factor: float = 1.25  # A first copy is duplicated by a device that would finish this much sooner.
    stall_s: float = 10.0

    # A slice is a bottleneck while its work waits so many round trips, and so many times the cell's median.
    wait_round_trips: float = 4.0
    wait_over_usual: float = 2.0
    wait_s: float = 6.0  # For at least so long.
    wave_s: float = 20.0  # Moves go on for so long after it, since a device changes one slice at a time.
    timeout_s: float = 60.0  # Before holders that vanished are replaced for their capacity alone.
    doubt_s: float = 20.0  # Waits show nothing for this long after a dispatcher or a slice was missing.

    move_gain: float = 2.0
    payback_s: float = 1800.0  # A move for load must gain that within so long, with its download's time lost.
    cell_gain: float = 1.2  # A device goes to a cell that waits only from one that stays this much stronger.
    grace_s: float = 600.0  # How long a holder that vanished is expected back.
    slow_grace_s: float = 30.0  # The same, for one that has turned too slow.
    freeze_s: float = 10.0  # No moves while many holders return, for at most this long.
    silence_s: float = 2.0  # A holder that is silent for less has not vanished.
    roll_call_s: float = 8.0  # From a network's fall until its idle devices have been missed too.
    orphan_s: float = 15.0  # The same, when it was its dispatcher that vanished.

    proof_s: float = 30.0  # How long a device that says it has a slice may take to prove it.
    free_strikes: float = 3.0  # Newcomers that may fail before their network is distrusted.

    @property
    def urgent_utilisation(self) -> float:
        return math.sqrt(self.urgent_price / self.load_weight)
