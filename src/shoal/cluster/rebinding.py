"""An operator gives an id from protocol 1 to another key, when the one that came first is lost or a thief's.

A deed has no end, and dispatchers never read the store. So the old one goes on the list of bans.
"""

import msgspec
from msgspec.structs import replace

from shoal.cluster import bans
from shoal.errors import BadInput
from shoal.ledger import deeds
from shoal.store.base import Store, upsert
from shoal.wire.credentials import deed_name


async def rebind(store: Store, device: str, public_key: str) -> None:
    """If it is interrupted, it can be run again."""
    if (holder := await deeds.key_of(store, device)) is None:
        raise BadInput(f"no key holds the id {device}")

    def change(value: bytes) -> bytes:
        listed = bans.read_bans(value)
        old, new = {deed_name(device, holder)}, {deed_name(device, public_key)}
        return msgspec.json.encode(
            replace(listed, devices=(listed.devices | old) - new, rebound=(listed.rebound - old) | new)
        )

    await upsert(store, bans.KEY, change)
    await deeds.rebind(store, device, public_key)


async def repeat(store: Store) -> None:
    """For a store that has gone back in time, and has been given the later bans."""
    record = await store.get(bans.KEY)
    listed = bans.read_bans(record.value if record else b"")
    for deed in listed.rebound - listed.devices:
        device, _, public_key = deed.partition("/")
        if deed_name(device, await deeds.bind(store, device, public_key)) in listed.devices:
            await deeds.rebind(store, device, public_key)
