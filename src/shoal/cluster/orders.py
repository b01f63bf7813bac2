"""A restore gets later orders from the coordinators' folders, so an order's answer waits for those.

Whoever confirms an order first notes it in its own folder. The note stays until that folder's steward has
saved what the store says since, so it can't bring back a ban that was lifted later.
"""

import asyncio
import contextlib
import secrets
from pathlib import Path

import msgspec

from shoal.cluster.bans import Bans
from shoal.cluster.state import MEMBERS_PREFIX
from shoal.durable import make_folder, write_whole
from shoal.store import summed
from shoal.store.base import Store, StoreAway, scan_all

PATIENCE_S = 2.0  # The order holds all the same if a steward is dead, or its disk hangs.
LOOK_S = 0.1
NOTE_PREFIX = "order-"


class Order(msgspec.Struct, frozen=True):
    bans: Bans = Bans()
    keys_ended_s: int = 0


async def save(folder: Path, store: Store, order: Order | None) -> None:
    """For one that the store has. None stands for one that ends nothing."""
    if order:
        path, value = folder / f"{NOTE_PREFIX}{secrets.token_hex(8)}", msgspec.json.encode(order)
        try:
            make_folder(folder)
            await asyncio.to_thread(write_whole, path, summed.with_sum(value))
        except OSError as error:
            raise StoreAway(
                f"the order is in force, but this coordinator cannot save it ({error.strerror}), "
                "so a restore may undo it. Give it again"
            ) from None
    await _wait_for_stewards(store)


def noted(folder: Path) -> dict[Path, Order]:
    found = {}
    for path in folder.glob(NOTE_PREFIX + "?" * 16):
        with contextlib.suppress(OSError, msgspec.DecodeError):
            found[path] = msgspec.json.decode(summed.checked(path.read_bytes()), type=Order)
    return found


async def _wait_for_stewards(store: Store) -> None:
    """A steward beats, and then reads and saves. So it has done that between two beats."""
    with contextlib.suppress(StoreAway, TimeoutError):
        async with asyncio.timeout(PATIENCE_S):
            first = now = await _beats(store)
            while any(now.get(key) in (count, count + 1) for key, count in first.items()):
                await asyncio.sleep(LOOK_S)
                now = await _beats(store)


async def _beats(store: Store) -> dict[str, int]:
    return {key: record.revision async for key, record in scan_all(store, MEMBERS_PREFIX)}
