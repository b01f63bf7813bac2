"""A restore gets later orders from the coordinators' folders, so an order's answer waits for those."""

import asyncio
import contextlib

from shoal.cluster.state import MEMBERS_PREFIX
from shoal.store.base import Store, StoreAway, scan_all

PATIENCE_S = 2.0  # The order holds all the same if a steward is dead, or its disk hangs.
LOOK_S = 0.1


async def wait_until_saved(store: Store) -> None:
    """A steward beats, and then reads and saves. So it has done that between two beats."""
    with contextlib.suppress(StoreAway, TimeoutError):
        async with asyncio.timeout(PATIENCE_S):
            first = now = await _beats(store)
            while any(now.get(key) in (count, count + 1) for key, count in first.items()):
                await asyncio.sleep(LOOK_S)
                now = await _beats(store)


async def _beats(store: Store) -> dict[str, int]:
    return {key: record.revision async for key, record in scan_all(store, MEMBERS_PREFIX)}
