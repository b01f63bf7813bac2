"""The fence around each kind of store, as an upgrade sets it up, or takes it down when it cannot go on."""

import asyncio
import contextlib
import secrets
import sqlite3
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Protocol

from shoal.cluster.stores import EMBEDDED_NAME, has_embedded, open_mongo
from shoal.config.settings import Settings
from shoal.errors import BadInput
from shoal.store import sqlite_file
from shoal.store.base import Store, closing, upsert
from shoal.store.formats import FIRST_TABLE, TABLE

if TYPE_CHECKING:
    from shoal.store.mongo import MongoStore

RUNS_TABLE, LATEST_RUN = "upgrades", "latest"

Look = Callable[[Store], Awaitable[None]]


class Fence(Protocol):
    async def take_over(self) -> None:
        """From any earlier run of the upgrade, which may be dead, paused or at work."""

    async def is_taken_over(self) -> bool: ...

    async def look_before(self, look: Look) -> None:
        """Shows the records of a store that has no fence, if a coordinator might be using them."""

    async def set_up(self) -> None: ...

    async def take_down(self) -> None: ...

    async def refuse_two_stores(self) -> None:
        """For a store that had its fence, beside which an earlier release may have made another."""


def fence_of(settings: Settings) -> Fence:
    return SqliteFence(settings.dir / EMBEDDED_NAME) if has_embedded(settings) else MongoFence(settings)


class SqliteFence:
    """Its caller holds the folder's lock."""

    def __init__(self, path: Path) -> None:
        self._path = path

    async def take_over(self) -> None:
        pass

    async def is_taken_over(self) -> bool:
        return False

    async def look_before(self, look: Look) -> None:
        pass

    async def set_up(self) -> None:
        await self._run(sqlite_file.set_up_fence)

    async def take_down(self) -> None:
        await self._run(sqlite_file.take_down_fence)

    async def refuse_two_stores(self) -> None:
        pass

    async def _run(self, step: Callable[[Path], None]) -> None:
        try:
            await asyncio.to_thread(step, self._path)
        except (sqlite3.Error, OSError) as error:
            raise BadInput(f"the store in {self._path} failed: {error}") from None


class MongoFence:
    def __init__(self, settings: Settings) -> None:
        self._settings, self._run = settings, secrets.token_bytes(16)

    async def take_over(self) -> None:
        async with self._opened(RUNS_TABLE) as runs:
            await upsert(runs, LATEST_RUN, lambda _: self._run)

    async def is_taken_over(self) -> bool:
        async with self._opened(RUNS_TABLE) as runs:
            latest = await runs.get(LATEST_RUN)
        return latest is None or latest.value != self._run

    async def look_before(self, look: Look) -> None:
        async with self._opened(FIRST_TABLE) as store:
            if await store.has_first_table():
                await look(store)
                await self._refuse_sleepers(store)

    async def set_up(self) -> None:
        async with self._opened(TABLE) as store:
            await store.set_up_fence()

    async def take_down(self) -> None:
        async with self._opened(TABLE) as store:
            await store.take_down_fence()

    async def refuse_two_stores(self) -> None:
        async with self._opened(TABLE) as store:
            if await store.has_first_table():
                raise BadInput(
                    f"the database holds an upgraded store in `{TABLE}`, and an earlier release's in "
                    f"`{FIRST_TABLE}`: rename the one that is not live, and run this again"
                )
            await store.set_up_fence()

    async def _refuse_sleepers(self, store: "MongoStore") -> None:
        """Without keys, 0.2.0 could bind a used id if it woke between the fence's two commands."""
        if self._settings.store_uri and not self._settings.api_keys and (found := await store.old_clients()):
            hosts = ", ".join(sorted({client.rpartition(":")[0] for client in found}))
            raise BadInput(
                f"an old coordinator is still connected to MongoDB from {hosts}: stop it, even if it is "
                "paused. If that is another program, add an `appName` of your choice to `store_uri`"
            )

    def _opened(self, table: str) -> "contextlib.AbstractAsyncContextManager[MongoStore]":
        return closing(open_mongo(self._settings, table))
