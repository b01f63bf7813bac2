"""Whether a convoy's rows should go in the same calls.

A holder reads an expert's weights once for all the rows of a call, and they share its frames. That outweighs
waiting for the other rows only if the holders are next door, and the experts large or the rows many.
"""

from shoal.dispatch.pool import Pool

LEAST_EXPERT_WEIGHTS = 250_000  # Fewer are read in less time than a frame takes.
FARTHEST_ROUND_TRIP_S = 0.002


def is_worth_sharing(pool: Pool, crowded: bool) -> bool:
    if pool.layer.expert_weights < LEAST_EXPERT_WEIGHTS and not crowded:
        return False
    # Pings, because a pace's round trip also holds the reading of the weights.
    return all(
        any(
            holding.device.benched_at is None and min(holding.device.round_trips_s) < FARTHEST_ROUND_TRIP_S
            for holding in (*lane[:3], *pool.whole[:3])
        )
        for lane in pool.lanes
    )
