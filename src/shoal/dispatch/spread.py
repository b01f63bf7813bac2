"""Shares picks among the holders of their slices, so that the last one finishes soonest."""

import math
from typing import NamedTuple

from shoal.dispatch import lanes
from shoal.dispatch.device import Device
from shoal.dispatch.jobs import Item, Row, by_slice
from shoal.dispatch.pool import Holding, Pool

# One more call is worth this much waiting: it costs a frame, and is one more chance to be slow.
CALL_COST_S = 0.0005


class Plan(NamedTuple):
    calls: dict[Holding, list[Item]]
    unplaced: list[Item]
    takes_s: float


def spread(pool: Pool, items: list[Item], avoid: Device | None, spare: bool, now: float) -> Plan:
    """With `spare`, holders that are reserved for replies are a last resort."""
    calls: dict[Holding, list[Item]] = {}
    takes_s: dict[Holding, float] = {}
    unplaced: list[Item] = []
    longest_s = 0.0
    for slice_at, group in by_slice(items, pool.layer).items():
        rows = len(group)
        pieces = sum(picks.bit_count() for _, picks in group)
        lane = [holding for holding in pool.lanes[slice_at] if holding not in calls]
        best, best_s = lanes.earliest(lane, rows, pieces, now, avoid, spare)
        limit_s = max(best_s + CALL_COST_S, longest_s)
        for holding, so_far_s in takes_s.items():
            if slice_at in holding.slices:
                joined_s = so_far_s + pieces * holding.pace.piece_s + (rows - 1) * holding.pace.row_s
                if joined_s <= limit_s:
                    best, best_s, limit_s = holding, joined_s, joined_s
        if best is None and spare:
            best, best_s = lanes.earliest(lane, rows, pieces, now, avoid)
        if best is None:
            unplaced += group
        else:
            calls.setdefault(best, []).extend(group)
            takes_s[best], longest_s = best_s, max(longest_s, best_s)
    calls, unplaced = {holding: _merged(group) for holding, group in calls.items()}, _merged(unplaced)
    return Plan(calls, unplaced, math.inf if unplaced else longest_s + CALL_COST_S * len(calls))


def _merged(items: list[Item]) -> list[Item]:
    """One item a row, so that the holder returns one sum for it."""
    if len(items) < 2:
        return items
    masks: dict[Row, int] = {}
    for row, picks in items:
        masks[row] = masks.get(row, 0) | picks
    return list(masks.items())
