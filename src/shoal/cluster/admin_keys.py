"""The store notes each admin key that was replaced, for coordinators whose own files missed that.

A note is never removed, and a rotation always makes a key that has none. See journal/copies-of-a-secret.md.
"""

import asyncio
import contextlib

from shoal.config.secrets import Secrets, followed, key_digest, unordered_secret
from shoal.config.settings import Settings
from shoal.errors import BadInput
from shoal.store import mark
from shoal.store.base import Store, StoreAway, scan_all

PREFIX = "replaced-admin-key/"  # Before the key's digest, or the trace of a whole secret.
# Before 0.3.0 a rotation left no trace. Where two of its keys meet, either may be the stolen one, so
# neither counts. After a later rotation, none does.
LAST_UNORDERED, UNORDERED, ALL_UNORDERED = "last-unordered", "unordered/", "all-unordered"
LOOK_S = 1.0
REPLACED = (
    "This admin key has been replaced. Copy the latest `secret` to this coordinator, and use its key. "
    "If this is the latest, run `shoal rotate admin-key`."
)


async def is_replaced(store: Store, admin_key: str) -> bool:
    digest = key_digest(admin_key)
    if (secret := unordered_secret(admin_key)) and await _has_rival(store, digest, secret):
        return True
    return await store.get(PREFIX + digest) is not None


async def _has_rival(store: Store, digest: str, secret: str) -> bool:
    """Another key is none if it, or the secret beside it, is known to be replaced."""
    first = await store.put_if_absent(PREFIX + LAST_UNORDERED, digest.encode())  # All that 0.3.0 notes.
    await store.put_if_absent(PREFIX + UNORDERED + digest, secret.encode())
    seen = {first.value.decode(): ""}
    async for key, record in scan_all(store, PREFIX + UNORDERED):
        seen[key.rpartition("/")[2]] = record.value.decode()
    for other, its_secret in seen.items():
        if other != digest and not (await store.get(PREFIX + other) or await store.get(PREFIX + its_secret)):
            return True
    return await store.get(PREFIX + ALL_UNORDERED) is not None


def notes_of(secrets: Secrets) -> set[tuple[str, str]]:
    """Each is a name and a value."""
    notes = {(digest, "") for digest in (*secrets.replaced_keys, *secrets.traces[:-1])}
    if secrets.is_unordered:
        digest = key_digest(secrets.admin_key)
        notes |= {(LAST_UNORDERED, digest), (UNORDERED + digest, secrets.traces[-1])}
    elif secrets.retired_admins:
        notes.add((ALL_UNORDERED, ""))
    return notes


def notes_against(secrets: Secrets) -> list[str]:
    """The keys of the notes that would show it to be outdated."""
    return [PREFIX + key_digest(secrets.admin_key), PREFIX + secrets.traces[-1]]


async def note_replaced_forever(store: Store, settings: Settings) -> None:
    """So that a key ends for good even if nobody uses the next one."""
    noted: set[tuple[str, str]] = set()
    identity = ""
    while True:
        # Whoever next gives a key is told of a bad file. A store that is away must not hold up the next look.
        with contextlib.suppress(BadInput, StoreAway, TimeoutError):
            notes = notes_of(followed(settings))
            async with asyncio.timeout(LOOK_S):
                marked = await store.peek(mark.KEY) if notes else None
                if marked and (found := mark.decode(marked.value).id) != identity:
                    identity, noted = found, set()  # A restore or a forced start may have lost them.
                new = notes - noted
                await asyncio.gather(
                    *(store.put_if_absent(PREFIX + name, value.encode()) for name, value in new)
                )
            noted |= new
        await asyncio.sleep(LOOK_S)
