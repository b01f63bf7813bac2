"""The operator's pause before an upgrade: jobs are accepted and wait, and those that have begun finish."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable

from aiohttp import web

from shoal.front.cache import Cache
from shoal.front.errors import Unreadable
from shoal.front.http import json_response
from shoal.front.ids.records import patiently, unless_damaged
from shoal.front.jobs.records import QueueEntry
from shoal.front.jobs.storage import Storage, persistently
from shoal.store.base import Store, upsert
from shoal.version import __version__

KEY = "jobs/pause"  # It has the release that was paused. So no pause outlasts the upgrade that it was for.
PATH = "/v1/job-pause"
KEPT_S = 1.0
NOTE = "held back while the operator has paused jobs"


class Pause:
    def __init__(self, store: Store, storage: Storage) -> None:
        self._store, self._storage, self._looking = store, storage, asyncio.Lock()
        self._holds: Cache[bool] = Cache(KEPT_S)

    async def holds(self) -> bool:
        return await self._holds.get(self._read)

    async def until_over(self) -> None:
        async with self._looking:  # Thousands may wait.
            while await persistently(self.holds):
                await asyncio.sleep(KEPT_S)

    def routes(self, admit: Callable[[web.Request], Awaitable[None]]) -> list[web.RouteDef]:
        async def handle(request: web.Request) -> web.Response:
            await admit(request)
            if request.method == "POST":
                await patiently(lambda: upsert(self._store, KEY, lambda _: __version__.encode()))
            elif request.method == "DELETE":
                await patiently(lambda: self._store.delete(KEY))
            self._holds.clear()
            counts = Counter(map(_group, await patiently(self._storage.queue_entries)))
            groups = {name: counts[name] for name in ("running", "waiting", "batches")}
            return json_response({"paused": await self.holds(), **groups})

        return [web.route(method, PATH, handle) for method in ("GET", "POST", "DELETE")]

    async def _read(self) -> bool:
        try:
            record = await patiently(lambda: unless_damaged(self._store.get(KEY)))
        except Unreadable:  # Only a pause leaves a record, and resuming deletes it.
            return True
        return bool(record and record.value == __version__.encode())


def _group(queue_entry: QueueEntry) -> str:
    return "batches" if queue_entry.kind == "batch" else "running" if queue_entry.has_started else "waiting"
