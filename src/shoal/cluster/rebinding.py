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
        devices = (listed.devices | {deed_name(device, holder)}) - {deed_name(device, public_key)}
        return msgspec.json.encode(replace(listed, devices=devices))

    await upsert(store, bans.KEY, change)
    await deeds.rebind(store, device, public_key)
