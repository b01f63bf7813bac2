"""Which version the operator wants, and what they say of it besides its files. It outlasts any leader."""

from collections.abc import Mapping

import msgspec

from shoal.model.picks import Picks
from shoal.store.base import Record, Store

PUBLICATIONS_PREFIX = "cluster/publication/"  # Then the version. It is written before that is wanted.
WANTED_KEY = "cluster/wanted"  # The version that is to serve. Every release acts on it.
STAGED_KEY = "cluster/staged"  # A `Staging`, or empty.
FLEET_HEADER = "X-Shoal-Fleet"  # That a publish is for. The origins of any other refuse it.


class Publication(msgspec.Struct, frozen=True):
    is_staged: bool = False  # The fleet gets ready for it, but it does not serve.
    picks: Picks = []  # By layer and slice. Empty without a calibration.


class Staging(msgspec.Struct, frozen=True):
    version: str
    beside: str  # It stands only while this one is to serve, so a switch takes effect in one write.


async def read_publication(store: Store, version: str) -> Publication:
    record = await store.get(PUBLICATIONS_PREFIX + version)
    return msgspec.msgpack.decode(record.value, type=Publication) if record else Publication()


async def read_choice(store: Store, is_serving: bool = True) -> tuple[str | None, bool]:
    """The version that was published last, and whether `STAGED_KEY` names it.

    A fleet that serves nothing, as one that was forgotten, first needs the version that it was staged beside.
    """
    staged = await store.get(STAGED_KEY)  # It is written last.
    wanted = record.value.decode() if (record := await store.get(WANTED_KEY)) else None
    staging = msgspec.msgpack.decode(staged.value, type=Staging) if staged and staged.value else None
    return (staging.version, True) if is_serving and staging and staging.beside == wanted else (wanted, False)


def choice_records(version: str, staged_beside: str | None) -> dict[str, bytes]:
    """In the order of writing."""
    staging = msgspec.msgpack.encode(Staging(version, staged_beside)) if staged_beside else b""
    return {WANTED_KEY: (staged_beside or version).encode(), STAGED_KEY: staging}


class Commit:
    """One publish's writes. Each is a swap on what it read at first, so it undoes no later publish."""

    def __init__(self, store: Store, version: str, seen: Mapping[str, Record | None]) -> None:
        self._store, self._version, self._seen = store, version, seen

    @classmethod
    async def begin(cls, store: Store, version: str) -> "Commit":
        keys = PUBLICATIONS_PREFIX + version, WANTED_KEY, STAGED_KEY
        return cls(store, version, {key: await store.get(key) for key in keys})

    async def finish(self, publication: Publication, serving: str | None) -> bool:
        """False if another publish came between."""
        records = {PUBLICATIONS_PREFIX + self._version: msgspec.msgpack.encode(publication)}
        records |= choice_records(self._version, serving if publication.is_staged else None)
        for key, value in records.items():
            if not await self._swap(key, value):
                return False
        return True

    async def _swap(self, key: str, value: bytes) -> bool:
        if seen := self._seen[key]:
            return await self._store.cas(key, seen.edition, value)
        return (await self._store.put_if_absent(key, value)).value == value
