"""The store notes each admin key that was replaced, for coordinators whose own files missed that.

A note is never removed, and a rotation always makes a key that has none. See journal/copies-of-a-secret.md.
"""

import asyncio
import contextlib

from shoal.cluster.secrets import followed, key_digest
from shoal.cluster.settings import Settings
from shoal.errors import BadInput
from shoal.store.base import Store, StoreAway

PREFIX = "replaced-admin-key/"  # Before the key's digest.
LOOK_S = 1.0
REPLACED = "This admin key has been replaced. Copy the latest `secret` to this coordinator, and use its key."


async def is_replaced(store: Store, admin_key: str) -> bool:
    return await store.get(PREFIX + key_digest(admin_key)) is not None


async def note_replaced_forever(store: Store, settings: Settings) -> None:
    """So that a key ends for good even if nobody uses the next one."""
    noted: set[str] = set()
    while True:
        # Whoever next gives a key is told of a bad file. A store that is away must not hold up the next look.
        with contextlib.suppress(BadInput, StoreAway, TimeoutError):
            new = followed(settings).replaced_keys - noted
            async with asyncio.timeout(LOOK_S):
                await asyncio.gather(*(store.put_if_absent(PREFIX + digest, b"") for digest in new))
            noted |= new
        await asyncio.sleep(LOOK_S)
