"""Choosing a holder from a lane, which is sorted nearest first."""

import math

from shoal.dispatch.device import Device
from shoal.dispatch.pool import Holding

# A hedge goes to another network unless that is this much slower.
SAME_NETWORK_PENALTY = 1.25
MOST_RESERVED = 0.75


def earliest(
    lane: list[Holding], rows: int, pieces: int, now: float, avoid: Device | None = None, spare: bool = False
) -> tuple[Holding | None, float]:
    """The holder that would answer such a call first, and in how long."""
    best, best_s = None, math.inf
    for holding in lane:
        pace = holding.pace
        if pace.rtt_s + pace.row_s >= best_s:
            break
        wait_s = pace.free_at - now
        takes_s = (wait_s if wait_s > pace.rtt_s else pace.rtt_s) + rows * pace.row_s + pieces * pace.piece_s
        if takes_s < best_s and holding.device.benched_at is None and not (spare and holding.reserved):
            if avoid is not None and holding.device.domain == avoid.domain:
                takes_s *= SAME_NETWORK_PENALTY
                if holding.device is avoid or takes_s >= best_s:
                    continue
            best, best_s = holding, takes_s
    return best, best_s


def idle(lane: list[Holding], until: float) -> Holding | None:
    """The nearest spare holder that could start on a call sent by `until`."""
    for holding in lane:
        pace = holding.pace
        if pace.free_at <= until + pace.rtt_s and not holding.reserved and holding.device.benched_at is None:
            return holding
    return None


def reserve(lane: list[Holding], calls_per_s: float, rows: int, pieces: int) -> None:
    """Marks enough of the nearest holders to answer so many such calls, and always leaves some."""
    live = [holding for holding in lane if holding.device.benched_at is None]
    for holding in live[: int(len(live) * MOST_RESERVED)]:
        if calls_per_s <= 0:
            break
        holding.reserved = True
        calls_per_s -= 1 / (rows * holding.pace.row_s + pieces * holding.pace.piece_s)
