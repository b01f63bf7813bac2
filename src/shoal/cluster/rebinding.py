"""An operator gives an id from protocol 1 to another key, when the one that came first is lost or a thief's.

An attestation has no end, and dispatchers never read the store. So the old one goes on the list of bans.
"""

import time
from pathlib import Path

import msgspec

from shoal.cluster import bans, orders
from shoal.errors import BadInput
from shoal.ledger import attestations
from shoal.store.base import Store, upsert
from shoal.wire.credentials import attestation_name


async def rebind(folder: Path, store: Store, device: str, public_key: str) -> None:
    """If it is interrupted, it can be run again."""
    if (holder := await attestations.key_of(store, device)) is None:
        raise BadInput(f"no key holds the id {device}")

    def change(value: bytes) -> bytes:
        listed = bans.read_bans(value)
        at = max([int(time.time()), *(each + 1 for each in listed.rebound.values())])
        order = bans.Bans(
            frozenset({attestation_name(device, holder)}), rebound={attestation_name(device, public_key): at}
        )
        return msgspec.json.encode(listed | order)

    await upsert(store, bans.KEY, change)
    await attestations.rebind(store, device, public_key)
    await orders.save(folder, store, orders.Order(await _listed(store)))


async def repeat(store: Store) -> None:
    """For a store that has gone back in time, and has been given the later bans."""
    listed = await _listed(store)
    for attestation in listed.rebound:
        device, _, public_key = attestation.partition("/")
        if attestation_name(device, await attestations.bind(store, device, public_key)) in listed.devices:
            await attestations.rebind(store, device, public_key)


async def _listed(store: Store) -> bans.Bans:
    record = await store.get(bans.KEY)
    return bans.read_bans(record.value if record else b"")
