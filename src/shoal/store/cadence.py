"""Lets a cluster's processes call the store at the same moments, without a word between them.

A replica set spends about 9 ms of CPU on each round of replication, however many writes share it. Clocks that
differ cost only that saving. See journal/store-cost.md.
"""

import asyncio
import time


async def next_tick(period_s: float) -> None:
    """Sleeps until the wall clock's next multiple of the period."""
    await asyncio.sleep(-time.time() % period_s)


async def rest(period_s: float, phase: float = 0.0) -> None:
    """Between the rounds of a loop, which then come a period apart. One that ran late still gets a pause.

    `phase` is the share of the period by which they follow its multiples.
    """
    least_s = period_s / 10
    await asyncio.sleep(least_s + (phase * period_s - time.time() - least_s) % period_s)
