"""The fence around each kind of store, as an upgrade sets it up, or calls it off when it cannot go on."""

import asyncio
import contextlib
import re
import sqlite3
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Protocol

from shoal.cluster.stores import EMBEDDED_NAME, has_embedded, open_mongo
from shoal.config.settings import Settings
from shoal.errors import BadInput
from shoal.store import sqlite_file
from shoal.store.base import Store, StoreAway, closing
from shoal.store.formats import FIRST_TABLE, TABLE

if TYPE_CHECKING:
    from shoal.store.mongo import MongoStore

Look = Callable[[Store], Awaitable[None]]


class Fence(Protocol):
    async def look_before(self, look: Look) -> None:
        """Shows the records of a store that has no fence, if its fence could not be taken down."""

    async def set_up(self) -> None: ...

    async def call_off(self) -> bool:
        """Leaves the store to the old release. False if it is too late for that."""

    async def refuse_two_stores(self) -> None:
        """For a store that had its fence, beside which an earlier release may have made another."""


def fence_of(settings: Settings, old_password: str | None) -> Fence:
    if has_embedded(settings):
        return SqliteFence(settings.dir / EMBEDDED_NAME)
    return MongoFence(settings, old_password)


class SqliteFence:
    """Its caller holds the folder's lock."""

    def __init__(self, path: Path) -> None:
        self._path = path

    async def look_before(self, look: Look) -> None:
        pass

    async def set_up(self) -> None:
        await self._run(sqlite_file.set_up_fence)

    async def call_off(self) -> bool:
        await self._run(sqlite_file.take_down_fence)
        return True

    async def refuse_two_stores(self) -> None:
        pass

    async def _run(self, step: Callable[[Path], None]) -> None:
        try:
            await asyncio.to_thread(step, self._path)
        except (sqlite3.Error, OSError) as error:
            raise BadInput(f"the store in {self._path} failed: {error}") from None


class MongoFence:
    def __init__(self, settings: Settings, old_password: str | None = None) -> None:
        self._settings, self._old_password = settings, old_password
        self._draft: str | None = None

    async def look_before(self, look: Look) -> None:
        async with self._opened(FIRST_TABLE) as store:
            if await store.has_first_table():
                self._draft = await store.draft_fence()
                try:
                    await look(store)
                    await store.index_copies()  # Every read behind the fence needs that index.
                except (BadInput, StoreAway):
                    if await store.has_first_table():  # Or another run has moved the records meanwhile.
                        raise
                await self._refuse_sleepers(store)

    async def set_up(self) -> None:
        async with self._opened(TABLE) as store:
            await store.set_up_fence(self._draft)

    async def call_off(self) -> bool:
        async with self._opened(TABLE) as store:
            return await store.call_off_fence()

    async def refuse_two_stores(self) -> None:
        async with self._opened(TABLE) as store:
            if await store.has_first_table():
                raise BadInput(
                    f"the database holds an upgraded store in `{TABLE}`, and an earlier release's in "
                    f"`{FIRST_TABLE}`: rename the one that is not live, and run this again"
                )
            await store.set_up_fence(None)

    async def _refuse_sleepers(self, store: "MongoStore") -> None:
        """Without keys, 0.2.0 could bind a used id if it woke between the fence's two commands."""
        if not (uri := self._settings.store_uri) or self._settings.api_keys:
            return
        await self._refuse_old_password(uri)  # First, so that none can connect after the look.
        if found := await store.old_clients():
            hosts = ", ".join(sorted({client.rpartition(":")[0] for client in found}))
            raise BadInput(
                f"an old coordinator is still connected to MongoDB from {hosts}: stop it, even if it is "
                "paused. If that is another program, add an `appName` of your choice to `store_uri`"
            )

    async def _refuse_old_password(self, uri: str) -> None:
        """One that is cut off has no connection to be found by."""
        from shoal.store import mongo_fence  # PyMongo is slow to import.

        if not re.match("[^/]*//[^/:]*:[^/]+@", uri):  # Unlike `urlsplit`, PyMongo takes a "#" in it.
            return
        if not self._old_password:
            raise BadInput(
                "without API keys, an old coordinator that is paused could answer an id twice: change the "
                "password of its MongoDB user, put that in `store_uri`, and give the last as --old-password"
            )
        if await mongo_fence.takes_password(uri, self._old_password):
            raise BadInput("MongoDB still takes the old password: change it, and put the new in `store_uri`")

    def _opened(self, table: str) -> "contextlib.AbstractAsyncContextManager[MongoStore]":
        return closing(open_mongo(self._settings, table))
