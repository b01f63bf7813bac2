"""The store notes each admin key that was replaced, for coordinators whose own files missed that.

A note is never removed, and a rotation always makes a key that has none. See journal/copies-of-a-secret.md.
"""

import asyncio
import contextlib

from shoal.config.secrets import Secrets, followed, is_unordered, key_digest
from shoal.config.settings import Settings
from shoal.errors import BadInput
from shoal.store import identity
from shoal.store.base import Store, StoreAway

PREFIX = "replaced-admin-key/"  # Before the key's digest, or the trace of a whole secret.
UNPROVEN = f"{PREFIX}unproven-"  # Before the digest of a first key that 0.2.x may have replaced unseen.
LOOK_S = 1.0
REPLACED = (
    "This admin key has been replaced, or a release before 0.3.0 may have done so. Copy the latest `secret` "
    "to this coordinator, and use its key. If this is the latest, run `shoal rotate admin-key`."
)


async def is_replaced(store: Store, admin_key: str) -> bool:
    """A rotation before 0.3.0 left no trace, so any key that one made may have been replaced by the next."""
    notes = (store.get(prefix + key_digest(admin_key)) for prefix in (PREFIX, UNPROVEN))
    return is_unordered(admin_key) or any(await asyncio.gather(*notes))


def notes_of(secrets: Secrets) -> set[str]:
    return {*secrets.replaced_keys, *secrets.traces[:-1]}


def notes_against(secrets: Secrets) -> list[str]:
    """The keys of the notes that would show it to be outdated."""
    return [PREFIX + key_digest(secrets.admin_key), PREFIX + secrets.traces[-1]]


async def note_replaced_forever(store: Store, settings: Settings) -> None:
    """So that a key ends for good even if nobody uses the next one."""
    noted: set[str] = set()
    store_id = ""
    while True:
        # Whoever next gives a key is told of a bad file. A store that is away must not hold up the next look.
        with contextlib.suppress(BadInput, StoreAway, TimeoutError):
            notes = notes_of(followed(settings))
            async with asyncio.timeout(LOOK_S):
                marked = await store.peek(identity.KEY) if notes else None
                if marked and (found := identity.decode(marked.value).id) != store_id:
                    store_id, noted = found, set()  # A restore or a forced start may have lost them.
                new = notes - noted
                await asyncio.gather(*(store.put_if_absent(PREFIX + name, b"") for name in new))
            noted |= new
        await asyncio.sleep(LOOK_S)
