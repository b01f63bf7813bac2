"""An operator gives an id from protocol 1 to another key, when the one that came first is lost or a thief's.

An attestation has no end, and dispatchers never read the store. So the old one goes on the list of bans.
"""

from shoal.cluster.endings.entries import Rebound
from shoal.cluster.endings.writer import Endings
from shoal.errors import BadInput
from shoal.ledger import attestations
from shoal.store.base import Store
from shoal.wire.credentials import attestation_name


async def rebind(endings: Endings, store: Store, device: str, public_key: str) -> None:
    """If it is interrupted, it can be run again."""
    if (holder := await attestations.key_of(store, device)) is None:
        raise BadInput(f"no key holds the id {device}")
    act = Rebound(attestation_name(device, holder), attestation_name(device, public_key))
    await endings.save(await endings.enforce(act))
