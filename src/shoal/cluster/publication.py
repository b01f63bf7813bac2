"""What an operator says of a version besides its files. It is in the store, so it outlasts any leader."""

import msgspec

from shoal.model.picks import Picks
from shoal.store.base import Store

PUBLICATIONS_PREFIX = "cluster/publication/"  # Then the version. It is written before that is wanted.


class Publication(msgspec.Struct, frozen=True):
    is_staged: bool = False  # The fleet gets ready for it, but it does not serve.
    picks: Picks = []  # By layer and slice. Empty without a calibration.


async def read_publication(store: Store, version: str) -> Publication:
    record = await store.get(PUBLICATIONS_PREFIX + version)
    return msgspec.msgpack.decode(record.value, type=Publication) if record else Publication()
