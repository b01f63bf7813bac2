"""The market's constants. `benchmarks/market_rules.py` shows what each rule is worth."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Rules:
    # price = risk_weight x (risk now - risk with this device) + load_weight x utilisation^2
    risk_weight: float = 250.0
    load_weight: float = 4.0
    same_network: float = 1 / 3  # Each further holder on one network counts this much of the one before.
    reserve_share: float = 0.5  # Of the mean number of holders: what no load takes from a slice, up to three.
    demand_window_s: float = 10.0
    demand_floor: float = 1.0  # Times the mean demand, so that cold slices are ready to become hot.
    layer_holder_share: float = 0.1  # How much of a whole-layer holder's capacity a slice's price sees.

    urgent_price: float = 1.0  # From here on a slice is worth a move, and all of the origin.
    urgent_share: float = 0.95
    spare_share: float = 0.25
    gather_share: float = 0.03  # Of the time to send the model: a cold start's wait for the best links.
    late_factor: float = 1.5  # A first copy that takes this much longer than the median is duplicated.
    stall_s: float = 10.0

    move_gain: float = 2.0
    doubt_gain: float = 2.0  # A further margin on load, while a dispatcher is away or a leader is new.
    doubt_s: float = 20.0  # Over how long that margin then fades.
    grace_s: float = 600.0  # How long a holder that vanished is expected back.
    freeze_s: float = 10.0  # No moves for this long once many holders return.
    silence_s: float = 2.0  # A holder that is silent for less has not vanished.
    orphan_s: float = 15.0  # The same, when it was its dispatcher that vanished.

    proof_s: float = 30.0  # How long a device that says it has a slice may take to prove it.
    free_strikes: float = 3.0  # Newcomers that may fail before their network is distrusted.
