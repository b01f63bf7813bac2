"""A front collects its garbage by the clock, since every collection holds up all its streams.

Python begins one when the heap has grown. Where requests end as fast as they come it does not grow, so all
open requests stay young, and the next collection scans them at once. journal/front-cost.md has the figures.
"""

import asyncio
import gc
import sys
from collections.abc import Callable

THRESHOLDS = 50_000, 0, 2**31 - 1  # Python's own are for a burst within one period, and are never full.
PERIOD_S, PERIODS_A_LOOK = 0.2, 300
# Of the allocator. Requests leave no cycles, so a full collection waits for growth that they don't explain.
BLOCKS_A_REQUEST, MOST_GROWTH_BLOCKS = 1000, 2_000_000


async def collect_forever(open_requests: Callable[[], int]) -> None:
    usual_thresholds, kept_blocks = gc.get_threshold(), sys.getallocatedblocks()
    gc.set_threshold(*THRESHOLDS)
    try:
        while True:
            for _ in range(PERIODS_A_LOOK):
                await asyncio.sleep(PERIOD_S)
                gc.collect(1)
            explained_blocks = BLOCKS_A_REQUEST * open_requests()
            if sys.getallocatedblocks() > kept_blocks + explained_blocks + MOST_GROWTH_BLOCKS:
                gc.collect()
                kept_blocks = sys.getallocatedblocks() - explained_blocks
    finally:
        gc.set_threshold(*usual_thresholds)
