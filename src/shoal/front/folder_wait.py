"""What a front holds back while a store that went back waits for coordinators' folders."""

import asyncio

from shoal.cluster.endings import awaited
from shoal.front.cache import Cache
from shoal.front.errors import Unreadable
from shoal.front.ids.records import patiently, unless_damaged
from shoal.store import guard, identity
from shoal.store.base import Store


class Withheld(Unreadable):
    def __init__(self) -> None:
        super().__init__(
            "the store has gone back in time, and waits for coordinators that may know of a delete or a ban"
        )


class FolderWait:
    def __init__(self, store: Store) -> None:
        self._store, self._looking = store, asyncio.Lock()
        self.store_id = ""  # Of the identity that it last read.
        self._holds: Cache[bool] = Cache(guard.TRUSTED_S, is_strict=True)

    async def holds(self) -> bool:
        return await self._holds.get(self._read)

    async def check_over(self) -> None:
        if await patiently(lambda: unless_damaged(self.holds())):
            raise Withheld

    async def until_over(self) -> None:
        async with self._looking:  # Thousands may wait.
            while await self.holds():
                await asyncio.sleep(guard.TRUSTED_S)

    async def _read(self) -> bool:
        record = await self._store.peek(identity.KEY)
        found = identity.decode(record.value) if record else None
        self.store_id = found.id if found else ""
        return (await awaited.read(self._store, found)).withholds
