"""Choosing a holder from a lane, which is sorted nearest first."""

import math

from shoal.dispatch.device import Device
from shoal.dispatch.pool import Holding

# A hedge goes to another network unless that is this much slower.
SAME_NETWORK_PENALTY = 1.25
MOST_RESERVED = 0.75
# Past this, work waits at the dispatcher. After a stall, the first holder to answer would get it all.
LONGEST_QUEUE_S = 0.25
# A call may be sent this long before its device is free, so that the device never idles.
OVERLAP_S = 0.01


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
        if wait_s > pace.rtt_s + LONGEST_QUEUE_S:
            continue
        if takes_s < best_s and holding.device.benched_at is None and not (spare and holding.reserved):
            if avoid is not None and holding.device.domain == avoid.domain:
                takes_s *= SAME_NETWORK_PENALTY
                if holding.device is avoid or takes_s >= best_s:
                    continue
            best, best_s = holding, takes_s
    return best, best_s


def free(lane: list[Holding], call_s: float, waited_s: float, now: float) -> Holding | None:
    """The nearest spare holder that is about to run out of work.

    One too far to answer within `call_s` is worth using once the wait for a near one has been as long.
    """
    soon = now + OVERLAP_S
    for holding in lane:
        pace = holding.pace
        if pace.free_at <= soon + pace.rtt_s and not holding.reserved and holding.device.benched_at is None:
            return holding if pace.rtt_s - max(call_s, 2 * lane[0].pace.rtt_s) <= waited_s else None
    return None


def busy_s(holding: Holding, call_s: float) -> float:
    """How much work to put in a call that should be answered within `call_s`."""
    return max(call_s - holding.pace.rtt_s, call_s / 3)


def unloaded_s(lane: list[Holding], pieces: int) -> float:
    """What one row would take at the nearest holder if nothing queued."""
    paces = (holding.pace for holding in lane if holding.device.benched_at is None)
    return next((pace.rtt_s + pace.row_s + pieces * pace.piece_s for pace in paces), math.inf)


def nearest(lane: list[Holding], rows_per_s: float, pieces: int) -> list[Holding]:
    """Enough of the nearest holders to answer so many rows, but never all of them."""
    live = [holding for holding in lane if holding.device.benched_at is None] if rows_per_s else []
    chosen = []
    for holding in live[: int(len(live) * MOST_RESERVED)]:
        if rows_per_s <= 0:
            break
        chosen.append(holding)
        rows_per_s -= 1 / (holding.pace.row_s + pieces * holding.pace.piece_s)
    return chosen
