"""Every change to stored records, by the format that it leads to.

A step gets the store while no coordinator runs, in an upgrade or in the restore of an older backup. It may
be killed anywhere, and then all steps run again. A repeated restore first puts back what they deleted.
An upgrade that was paused may go on with a step while the store serves, so each write must be conditional.
Only the raised format shuts out a release from 0.4 on, so a step must leave that one able to serve.
"""

from collections.abc import Awaitable, Callable

from shoal.cluster.bans import Bans
from shoal.cluster.endings import pages
from shoal.cluster.endings.entries import Entry, Latest
from shoal.cluster.legacy import note_replaced_keys
from shoal.config.secrets import Secrets
from shoal.store import keys
from shoal.store.base import Store
from shoal.store.formats import FORMAT
from shoal.store.legacy import add_guards

Step = Callable[[Store, Secrets], Awaitable[None]]


async def guard_documents(store: Store, secrets: Secrets) -> None:
    await add_guards(store)


async def revoked_keys(store: Store) -> list[Entry]:
    """Releases before 0.4 noted those nowhere else, so a restore of an older backup would revive them."""
    return Latest().unlogged(Bans(), await keys.revoked_accounts(store))


async def log_revoked_keys(store: Store, secrets: Secrets) -> None:
    entries = [] if await pages.read_head(store) else await revoked_keys(store)
    for start in range(0, len(entries), pages.APPENDED_AT_ONCE):
        await pages.append(store, entries[start : start + pages.APPENDED_AT_ONCE])


MIGRATIONS: dict[int, list[Step]] = {
    2: [guard_documents, note_replaced_keys, log_revoked_keys],
    3: [],
}


async def migrate(secrets: Secrets, store: Store, found: int) -> None:
    for later in range(found + 1, FORMAT + 1):
        for step in MIGRATIONS[later]:
            await step(store, secrets)
