"""Takes back the jobs whose clients were not told of them, since a write that timed out may have landed.

Nothing of this is stored beforehand: it is the store that was away. So a job still runs if this front
is killed first, or stays cut off while others take over its jobs.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable, Iterator

from shoal.front.errors import ApiError, Unreadable
from shoal.front.ids.records import STORE_RETRY_S
from shoal.front.jobs.records import Job, Name
from shoal.front.jobs.storage import Storage
from shoal.runtime.tracebacks import drop_locals
from shoal.store.base import StoreAway

MOST = 20_000  # In a long outage, only the first jobs' writes can have landed.
AT_ONCE = 16


class Withdrawals:
    def __init__(self, storage: Storage, retire: Callable[[Name], Awaitable[None]]) -> None:
        self._storage, self._retire = storage, retire
        self._due: dict[Name, tuple[Job, Name | None]] = {}  # Each with its gravestone, and what it replaced.
        self._has_some = asyncio.Event()

    def __contains__(self, name: Name) -> bool:
        return name in self._due

    @contextlib.contextmanager
    def on_failure(self, job: Job, over: Name | None = None) -> Iterator[None]:
        """Around all that comes between a new job's first write and its client's answer."""
        may_withdraw = self._storage.unsettled.add(job.name)
        try:
            yield
        except BaseException as failure:
            is_refusal = isinstance(failure, ApiError) and failure.status < 500  # Those leave no job.
            if may_withdraw and not is_refusal and len(self._due) < MOST:
                self._due[job.name] = job.withdrawn(), over
                self._has_some.set()
            raise
        finally:
            if job.name not in self._due:
                self._storage.unsettled.discard(job.name)

    async def run_forever(self) -> None:
        while await self._has_some.wait():
            if not all(await asyncio.gather(*map(self._withdraw, itertools.islice(self._due, AT_ONCE)))):
                await asyncio.sleep(STORE_RETRY_S)
            if not self._due:
                self._has_some.clear()

    async def _withdraw(self, name: Name) -> bool:
        try:
            with contextlib.suppress(Unreadable):
                if await self._storage.withdraw(name, *self._due[name]):
                    await self._retire(name)
        except (ApiError, StoreAway) as failure:
            drop_locals(failure)
            self._due[name] = self._due.pop(name)  # The others come first.
            return False
        del self._due[name]
        self._storage.unsettled.discard(name)
        return True
