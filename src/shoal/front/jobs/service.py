"""Puts the jobs' parts together, with their routes."""

import math
import time
from collections.abc import Awaitable, Callable
from functools import partial

from aiohttp import web

from shoal.cluster.endings.writer import Endings
from shoal.cluster.stores import is_embedded
from shoal.front.accounts.keys import ANONYMOUS, Account, Accounts
from shoal.front.engines.gossip import Gossip
from shoal.front.errors import ApiError
from shoal.front.fleets.choice import Home
from shoal.front.http import authorize, refuse_proxied
from shoal.front.jobs.batch_runs import BatchRuns
from shoal.front.jobs.batches import Batches
from shoal.front.jobs.clock import Clock
from shoal.front.jobs.files import Files, Room
from shoal.front.jobs.pausing import Pause
from shoal.front.jobs.records import BatchJob, Job, ResponseJob, key_of
from shoal.front.jobs.requester import Requester
from shoal.front.jobs.responses import Responses
from shoal.front.jobs.runner import Runner
from shoal.front.jobs.storage import Storage
from shoal.front.jobs.unsettled import Unsettled
from shoal.front.requests.router import Router
from shoal.process.role import Role
from shoal.store.base import Store

STOPPING = "it is stopping"
NO_LISTS = (
    "All callers without a key share one account, so its files and batches are found only by their ids. "
    "To list yours, make them with a key from `shoal keys create`."
)

Handler = Callable[[web.Request, Account], Awaitable[web.StreamResponse]]


class Jobs:
    def __init__(
        self,
        role: Role,
        store: Store,
        accounts: Accounts,
        endings: Endings,
        gossip: Gossip,
        requester: Requester,
        router: Router,
        obstacle: Callable[[], str | None],
    ) -> None:
        self._accounts, self._requester, self._router = accounts, requester, router
        self._needs_keys = role.settings.api_keys
        self.clock = clock = Clock(role.name, lambda: requester.usage.minute)
        self._role = role
        self.storage = storage = Storage(store, role.secrets.derive_all("jobs"), endings, clock.earliest)
        if is_embedded(role.settings):
            storage.unsettled = Unsettled(role.settings.name, role.counts.held)
        self.runner = runner = Runner(role.name, storage, clock, gossip.tell_of_jobs, obstacle, router.fleets)
        gossip.on_jobs = runner.hear
        room, self.pause = Room(storage), Pause(store, storage)
        self.responses = Responses(storage, runner, requester, self.pause, role.secret("seeds"))
        self._files = Files(storage, room, clock)
        runs = BatchRuns(storage, runner, requester, self._files, self.pause)
        self._batches = Batches(runs, self._files, router)
        runner.works["batch"] = runs.work

    def routes(self) -> list[web.RouteDef]:
        responses, files, batches = self.responses, self._files, self._batches
        handlers: list[tuple[str, str, Handler]] = [
            ("GET", "/v1/responses/{id}", responses.fetch),
            ("DELETE", "/v1/responses/{id}", responses.delete),
            ("POST", "/v1/responses/{id}/cancel", responses.cancel),
            ("POST", "/v1/files", files.create),
            ("GET", "/v1/files", files.list),
            ("GET", "/v1/files/{id}", files.fetch),
            ("DELETE", "/v1/files/{id}", files.delete),
            ("GET", "/v1/files/{id}/content", files.content),
            ("POST", "/v1/batches", batches.create),
            ("GET", "/v1/batches", batches.list),
            ("GET", "/v1/batches/{id}", batches.fetch),
            ("POST", "/v1/batches/{id}/cancel", batches.cancel),
        ]
        return [web.route(method, path, partial(self._handle, handler)) for method, path, handler in handlers]

    def tick(self) -> None:
        for name, neighbour in self._role.neighbours.items():
            self.clock.hear(name, time.monotonic() + neighbour.clock_offset_s)
        self.runner.tick()
        self._requester.tick()
        self.responses.tick(time.monotonic())

    async def oldest_minute(self) -> float:
        """In which an account's response was accepted that is still open. Its page must stay open too."""
        entries = await self.storage.queue_entries("response/")
        return min((each.minute for each in entries if each.account != ANONYMOUS.name), default=math.inf)

    async def homes(self) -> list[Home]:
        """Of all fleets' open jobs."""
        return [each.home for each in await self.storage.queue_entries()]

    async def sweep(self, now_s: float) -> None:
        await self._requester.usage.read_minute()  # For the clock.
        await self.storage.sweep(now_s)

    async def hand_over(self) -> None:
        """A front that stops need not wait for its jobs: the others go on with them at once."""
        self.responses.streams.send_elsewhere(STOPPING)
        await self.runner.stop(STOPPING)

    async def _handle(self, handler: Handler, request: web.Request) -> web.StreamResponse:
        refuse_proxied(request)
        account = await authorize(request, self._accounts.authenticate)
        if (
            not self._needs_keys
            and account is ANONYMOUS
            and handler in (self._files.list, self._batches.list)
        ):
            raise ApiError(401, "invalid_api_key", NO_LISTS)
        if handler in (self._files.create, self._batches.create) and not self._router.is_forwarded(request):
            self._requester.count_request(account)
        await self.storage.folder_wait.check_over()
        await self._requester.set_clock(self.clock)
        job = await self._job_for(handler, request, account) if self._router.may_forward(request) else None
        keepers = await self.runner.keepers_of(job) if job and job.is_open else []
        far = await self._router.pass_on(request, keepers)
        return await handler(request, account) if far is None else far

    async def _job_for(self, handler: Handler, request: web.Request, account: Account) -> Job | None:
        """For the calls that the job's own fleet answers better. Without it, the store must do."""
        id = request.match_info.get("id", "")
        if handler in (self.responses.fetch, self.responses.cancel, self.responses.delete):
            return await self.storage.find(ResponseJob, key_of("response", account.name, id))
        if handler == self._batches.cancel:
            return await self.storage.find(BatchJob, key_of("batch", account.name, id))
        return None
