"""Each fleet's own records, such as its leader and its map, stand under a prefix. All others are shared.

The first fleet has no prefix, so a store from before there were fleets is that fleet's as it stands.
"""

from shoal.store.base import Record, Store

MAIN = "main"
PREFIX = "fleet/"


def prefix_of(fleet: str) -> str:
    return "" if fleet == MAIN else f"{PREFIX}{fleet}/"


def split(key: str) -> tuple[str, str]:
    """The fleet, and the key as that fleet calls it. A shared record seems to be the first fleet's."""
    if not key.startswith(PREFIX):
        return MAIN, key
    fleet, _, own = key.removeprefix(PREFIX).partition("/")
    return fleet, own


class FleetStore:
    """One fleet's part of a store."""

    def __init__(self, store: Store, fleet: str) -> None:
        self._store, self._prefix = store, prefix_of(fleet)

    async def get(self, key: str) -> Record | None:
        return await self._store.get(self._prefix + key)

    async def peek(self, key: str) -> Record | None:
        return await self._store.peek(self._prefix + key)

    async def put_if_absent(self, key: str, value: bytes) -> Record:
        return await self._store.put_if_absent(self._prefix + key, value)

    async def cas(self, key: str, edition: int, value: bytes) -> bool:
        return await self._store.cas(self._prefix + key, edition, value)

    async def scan(self, prefix: str, after: str = "", limit: int = 1000) -> list[tuple[str, Record]]:
        found = await self._store.scan(self._prefix + prefix, after and self._prefix + after, limit)
        return [(key.removeprefix(self._prefix), record) for key, record in found]

    async def delete(self, key: str) -> None:
        await self._store.delete(self._prefix + key)

    async def close(self) -> None:
        """The whole store is its opener's to close."""
