"""Keeps a coordinator off a store that holds only part of a backup."""

from shoal.store.backup import RESTORING
from shoal.store.base import Record, Store, StoreAway


class UnlessRestoring:
    """It is away until the restore has ended. Part of a ledger would be taken for the whole, and built on."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._is_whole = False  # For good, since a restore begins only in an empty store.

    async def get(self, key: str) -> Record | None:
        return await (await self._whole()).get(key)

    async def put_if_absent(self, key: str, value: bytes) -> Record:
        return await (await self._whole()).put_if_absent(key, value)

    async def cas(self, key: str, revision: int, value: bytes) -> bool:
        return await (await self._whole()).cas(key, revision, value)

    async def scan(self, prefix: str, after: str = "", limit: int = 1000) -> list[tuple[str, Record]]:
        return await (await self._whole()).scan(prefix, after, limit)

    async def delete(self, key: str) -> None:
        await (await self._whole()).delete(key)

    async def close(self) -> None:
        await self._store.close()

    async def _whole(self) -> Store:
        if not self._is_whole and await self._store.get(RESTORING):
            raise StoreAway("the store holds only part of a backup: run `shoal store restore` again")
        self._is_whole = True
        return self._store
