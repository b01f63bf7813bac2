"""Finds a way to fit slices of a few sizes into devices, if there is one.

It goes through the devices with a table: for each count of the rarer sizes that is placed, the most slices of
the commonest size that fit besides. Packing is NP-hard, so a table that would hold up the market is not made.
"""

import math
from functools import lru_cache

import numpy as np

# A step is one entry of the table for one way to fill a device. A way costs as much as so many steps.
MOST_STEPS, STEPS_A_WAY = 10_000_000, 200
_UNREACHED = -(1 << 40)

Way = tuple[tuple[int, ...], int]  # The counts of the rarer sizes, and the room that they leave.


@lru_cache(8)  # A fleet that does not fit is asked about at each review.
def fit_exactly(wanted: tuple[tuple[int, int], ...], rooms: tuple[int, ...]) -> list[dict[int, int]] | None:
    """`wanted` has each size with its count, the commonest first. Returns each room's counts by size."""
    if len(wanted) < 2 or not _may_fit(wanted, rooms):
        return None
    (common, common_count), *rarer = wanted
    shape = tuple(count + 1 for _, count in rarer)
    ways, ways_left = [], MOST_STEPS // (STEPS_A_WAY + math.prod(shape))
    for room in rooms:
        ways.append(_ways(rarer, max(room, 0), ways_left))
        if not ways[-1]:
            return None
        ways_left -= len(ways[-1])
    tables = [np.full(shape, _UNREACHED)]
    tables[0].flat[0] = 0
    for its_ways in ways:
        before, table = tables[-1], np.full(shape, _UNREACHED)
        for counts, left in its_ways:
            into = table[tuple(slice(count, None) for count in counts)]
            np.maximum(into, before[tuple(map(slice, into.shape))] + left // common, out=into)
        tables.append(table)
    placed = tuple(count for _, count in rarer)
    if tables[-1][placed] < common_count:
        return None
    shares = []
    for its_ways in reversed(ways):
        most = tables.pop()[placed]
        for counts, left in its_ways:
            earlier = tuple(total - count for total, count in zip(placed, counts, strict=True))
            if min(earlier) >= 0 and tables[-1][earlier] + left // common == most:
                break
        placed, taken = earlier, min(left // common, common_count)
        common_count -= taken
        shares.append({common: taken} | {size: count for (size, _), count in zip(rarer, counts, strict=True)})
    return shares[::-1]


def _may_fit(wanted: tuple[tuple[int, int], ...], rooms: tuple[int, ...]) -> bool:
    has_places = all(sum(room // size for room in rooms if room > 0) >= count for size, count in wanted)
    return has_places and sum(room for room in rooms if room > 0) >= sum(
        size * count for size, count in wanted
    )


def _ways(rarer: list[tuple[int, int]], room: int, most: int) -> list[Way]:
    """Empty if there are more than `most`."""
    ways: list[Way] = [((), room)]
    for size, count in rarer:
        if sum(min(count, left // size) + 1 for _, left in ways) > most:
            return []
        ways = [
            ((*counts, more), left - more * size)
            for counts, left in ways
            for more in range(min(count, left // size) + 1)
        ]
    return ways
