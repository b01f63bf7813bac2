"""Takes back the jobs whose clients were not told of them, since a write that timed out may have landed.

Nothing of this is stored beforehand: it is the store that was away. So the fleet's other fronts are told, and
whichever reaches the store first does it. A job still runs if all that know are lost, or stay cut off.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable, Iterable, Iterator

from msgspec.structs import replace

from shoal.front.errors import ApiError, Unreadable
from shoal.front.ids.records import STORE_RETRY_S
from shoal.front.jobs.records import Job, Name, Withdrawal
from shoal.front.jobs.storage import Storage
from shoal.runtime.tracebacks import drop_locals
from shoal.store.base import StoreAway

MOST = 20_000  # In a long outage, only the first jobs' writes can have landed.
AT_ONCE = 16


class Withdrawals:
    def __init__(
        self,
        storage: Storage,
        retire: Callable[[Name], Awaitable[None]],
        tell: Callable[[Withdrawal], None],
    ) -> None:
        self._storage, self._retire, self._tell = storage, retire, tell
        self._due: dict[Name, Withdrawal] = {}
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
            if may_withdraw and not is_refusal and self._add(due := self._storage.withdrawal_of(job, over)):
                self._tell(due)
            raise
        finally:
            if job.name not in self._due:
                self._storage.unsettled.discard(job.name)

    @contextlib.contextmanager
    def claiming(self, job: Job) -> Iterator[str]:
        """The same for a retry that has found the job. It gives the name of its claim."""
        attempt = replace(job, name=Name.new(job.name.key, job.name.expires_s))
        with self.on_failure(attempt):
            yield attempt.name.nonce

    def hear(self, front: str, withdrawals: Iterable[Withdrawal]) -> None:
        """Not from a lone coordinator's own front: once that has died, its jobs are shown without a claim."""
        if not self._storage.unsettled.is_shared_with(front):
            for each in withdrawals:
                self._add(each)

    async def run_forever(self) -> None:
        while await self._has_some.wait():
            if not all(await asyncio.gather(*map(self._withdraw, itertools.islice(self._due, AT_ONCE)))):
                await asyncio.sleep(STORE_RETRY_S)
            if not self._due:
                self._has_some.clear()

    def _add(self, withdrawal: Withdrawal) -> bool:
        if has_room := len(self._due) < MOST:
            self._due[withdrawal.name] = withdrawal
            self._has_some.set()
        return has_room

    async def _withdraw(self, name: Name) -> bool:
        try:
            with contextlib.suppress(Unreadable):
                for gone in await self._storage.withdraw(self._due[name]):
                    await self._retire(gone)
        except (ApiError, StoreAway) as failure:
            drop_locals(failure)
            self._due[name] = self._due.pop(name)  # The others come first.
            return False
        del self._due[name]
        self._storage.unsettled.discard(name)
        return True
