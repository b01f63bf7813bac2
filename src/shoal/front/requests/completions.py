"""The routes that reply: deadlines, limits, and what all open requests need once a second."""

import asyncio
import contextlib
import time
import weakref
from collections.abc import Awaitable, Callable, Iterator
from functools import partial

from aiohttp import web

from shoal.api.adapters import ADAPTERS, Adapter
from shoal.api.legacy import parse_as_before
from shoal.api.request import parse_request
from shoal.client import EARLY_HEADER
from shoal.cluster.fleets import Fleet
from shoal.front import errors
from shoal.front.accounts.keys import Account, Accounts
from shoal.front.accounts.quotas import Quotas
from shoal.front.accounts.shares import tenant_of
from shoal.front.engines.chat import ChatSurroundings
from shoal.front.fleets.choice import Wish
from shoal.front.http import as_api_error, authorize, confirm, json_response, read_body
from shoal.front.ids.orphans import Claims, Orphan, likeness
from shoal.front.ids.signed import new_nonce
from shoal.front.queue.deadlines import Deadlines
from shoal.front.queue.rests import Rests
from shoal.front.queue.wait_queue import WaitQueue
from shoal.front.requests.admission import Admission
from shoal.front.requests.attempt import Attempt, Listener, quota_key
from shoal.front.requests.background import outline_of, without_background
from shoal.front.requests.exchange import Exchange, Stage
from shoal.front.requests.replies import Replies
from shoal.front.requests.router import Router
from shoal.front.requests.senders import StreamSender, WholeSender
from shoal.front.requests.trace import Trace
from shoal.front.weights import Weight, weigh_body
from shoal.ingress.strangers import Visit
from shoal.process.role import Role
from shoal.runtime.tracebacks import drop_locals
from shoal.text.body import Kind, Request
from shoal.text.fields import RequestError

MAX_OPEN_REQUESTS = 20_000

JobView = Callable[[], Awaitable[web.StreamResponse]]  # Shows a job that has been accepted.
_Respond = Callable[[Exchange, Attempt], Awaitable[web.StreamResponse]]


def _read(body: bytes, kind: Kind, may_be_retry: bool) -> tuple[Request, RequestError | None]:
    """A body that is refused now may have been answered by an earlier release. Its id will show."""
    try:
        return parse_request(body, kind), None
    except RequestError as refusal:
        if may_be_retry:
            with contextlib.suppress(RequestError):
                return parse_as_before(body, kind), refusal
        raise


class Completions:
    def __init__(
        self,
        role: Role,
        around: ChatSurroundings,
        accounts: Accounts,
        admission: Admission,
        replies: Replies,
        quotas: Quotas,
        queue: WaitQueue,
        claims: Claims,
        router: Router,
    ) -> None:
        self.open: set[Exchange] = set()
        self.closing = 0  # Replies that have ended, and are still being read.
        self.draining = False
        self.accept_job: Callable[[Exchange, Account, bytes, Wish], Awaitable[JobView]]
        self.keepers_of_job: Callable[[str, str], Awaitable[list[Fleet]]]  # By account and request id.
        self._role, self._accounts, self._admission, self._replies = role, accounts, admission, replies
        self._gossip, self._traffic, self._claims = around.gossip, around.traffic, claims
        self._quotas, self._queue, self._deadlines = quotas, queue, Deadlines()
        self._router, self._heavy_bodies = router, Rests()
        self._heavy_jobs = weakref.WeakValueDictionary[str, asyncio.Lock]()

    def routes(self) -> list[web.RouteDef]:
        return [
            web.post(path, partial(self._handle, api=api, respond=respond))
            for api in ADAPTERS.values()
            for path, respond in ((api.path, self._reply), (api.counting_path, self._count))
            if path
        ]

    def tick(self, now_s: float) -> None:
        """Once a second, for all requests together: one timer, in place of thousands."""
        self._replies.tick(now_s)
        self._router.tick(now_s)
        for exchange in self.open:
            exchange.tick(now_s)

    def end_all(self) -> None:
        for exchange in self.open:
            exchange.end(errors.unavailable("it is stopping"))

    async def _handle(self, request: web.Request, api: Adapter, respond: _Respond) -> web.StreamResponse:
        trace = Trace("arrival", Visit.of(request).asked_s)
        try:
            exchange = Exchange(request, self._queue, self._deadlines, trace)
        except errors.ApiError as error:
            trace.write(api.kind, error.code)
            raise
        try:
            response = await self._answer_in_time(exchange, api, respond)
        except Exception as failure:
            response = exchange.fail(as_api_error(failure))
            drop_locals(failure)
        finally:
            self._traffic.outcomes[exchange.outcome or "hung_up"] += 1
            trace.write(api.kind, exchange.outcome or "hung_up")
        if callable(response):
            return await response()
        if exchange.outlet:
            self.closing += 1
            try:
                await exchange.outlet.close()
            finally:
                self.closing -= 1
        return response

    async def _answer_in_time(
        self, exchange: Exchange, api: Adapter, respond: _Respond
    ) -> web.StreamResponse | JobView:
        if self.draining:
            raise errors.unavailable("it is stopping")
        if len(self.open) >= MAX_OPEN_REQUESTS:
            raise errors.overloaded()
        self.open.add(exchange)
        try:
            async with exchange.in_time():
                return await self._answer(exchange, api, respond)
        finally:
            self.open.remove(exchange)

    async def _answer(
        self, exchange: Exchange, api: Adapter, respond: _Respond
    ) -> web.StreamResponse | JobView:
        account = await authorize(exchange.request, self._accounts.authenticate)
        exchange.trace.account = account.name
        tenant, exchange.stage = tenant_of(account.name) or account.name, Stage.QUEUE
        await self._queue.arrivals.wait(tenant)
        exchange.stage = Stage.BODY
        nonce, body = new_nonce(), None
        key = quota_key(account, exchange.given_id or nonce)
        is_chat = respond == self._reply
        if api.has_jobs or not is_chat:  # Only its body says whether it is a job, which may wait for a chat.
            async with self._quotas.reading(account):
                body = await read_body(exchange.request)
            if is_chat and (job_body := without_background(body)):
                return await self._answer_job(exchange, account, tenant, body, job_body)
        with self._counted(exchange, account, key, is_chat):
            body = await read_body(exchange.request) if body is None else body
            await exchange.wait_in_queue(tenant, len(body))
            with self._quotas.holding(account, key, weight := weigh_body(body)):
                async with self._parsing(weight):
                    await confirm(exchange.request)
                    parsed, refusal = _read(body, api.kind, may_be_retry=exchange.given_id is not None)
                if EARLY_HEADER in exchange.request.headers and not parsed.stream:
                    raise RequestError(f"{EARLY_HEADER} needs 'stream'", "stream")
                times_s = exchange.deadline_s, exchange.ends_s
                attempt = Attempt(
                    account,
                    exchange.given_id,
                    parsed,
                    body,
                    *times_s,
                    exchange.trace,
                    nonce=nonce,
                    refusal=refusal,
                )
                return await self._route(exchange, attempt, respond)

    @contextlib.contextmanager
    def _counted(self, exchange: Exchange, account: Account, key: str, is_chat: bool) -> Iterator[None]:
        """As a request at the front that its client called, and as a chat wherever it is open."""
        is_forwarded = self._router.is_forwarded(exchange.request)
        if is_chat and is_forwarded:
            self._quotas.open_chat(account, key)
        elif is_chat:
            self._quotas.enter(account, key, time.monotonic())
        elif not is_forwarded:
            self._quotas.count_request(account, time.monotonic())
        try:
            yield
        finally:
            if is_chat:
                self._quotas.leave(account, key)

    async def _route(self, exchange: Exchange, attempt: Attempt, respond: _Respond) -> web.StreamResponse:
        wish = attempt.wish = await self._router.wish(
            exchange.request, attempt.request.model, attempt.account
        )
        here = partial(respond, exchange, attempt)
        if not self._router.may_forward(exchange.request):
            return await self._router.metering(self._router.sender_of(exchange.request), attempt, here())
        metered = attempt if respond == self._reply else None
        return await self._router.answer(exchange, wish, attempt.body, here, metered)

    async def _answer_job(
        self, exchange: Exchange, account: Account, tenant: str, body: bytes, job_body: bytes
    ) -> web.StreamResponse | JobView:
        async def here() -> JobView:
            async with self._accepting(tenant, weight := weigh_body(body)):
                async with self._parsing(weight):
                    await confirm(exchange.request)
                    acceptance = self.accept_job(exchange, account, job_body, wish)
                view, exchange.outcome = await acceptance, "accepted"
            return view

        if self._router.is_forwarded(exchange.request):  # A fleet that refused it may have stored it.
            exchange.request_id = exchange.trace.request_id = self._router.decision_on(
                exchange.request
            ).request_id
        else:
            self._quotas.count_request(account, time.monotonic())
        await exchange.wait_in_queue(tenant, len(body))
        outline = outline_of(body)
        wish = await self._router.wish(exchange.request, outline.model, account)
        if not self._router.may_forward(exchange.request):
            return await here()
        if EARLY_HEADER in exchange.request.headers and not outline.stream:
            raise RequestError(f"{EARLY_HEADER} needs 'stream'", "stream")
        keepers = await self.keepers_of_job(account.name, exchange.given_id) if exchange.given_id else []
        return await self._router.answer(exchange, wish, body, here, first=keepers)

    def _accepting(self, tenant: str, weight: Weight) -> contextlib.AbstractAsyncContextManager[None]:
        """A tenant has one heavy job at a time parsed and waiting for the store. That bounds memory."""
        if not weight.extra_bytes:
            return contextlib.nullcontext()
        return self._heavy_jobs.setdefault(tenant, asyncio.Lock())

    def _parsing(self, weight: Weight) -> contextlib.AbstractAsyncContextManager[None]:
        return self._heavy_bodies.turn() if weight.extra_bytes else contextlib.nullcontext()

    async def _count(self, exchange: Exchange, attempt: Attempt) -> web.StreamResponse:
        exchange.attempt = attempt
        tokens, exchange.outcome = await self._admission.count_tokens(attempt), "counted"
        return json_response({"input_tokens": tokens})

    async def _reply(self, exchange: Exchange, attempt: Attempt) -> web.StreamResponse:
        exchange.attempt = attempt
        sender = StreamSender(exchange) if attempt.request.stream else WholeSender(exchange, attempt)
        if attempt.request_id or attempt.request.stream:
            await self._replies.run(attempt, sender)
        else:
            await self._run_unnamed(exchange, attempt, sender)
        exchange.outcome = exchange.outcome or ("replayed" if attempt.is_replay else "completed")
        return sender.response

    async def _run_unnamed(self, exchange: Exchange, attempt: Attempt, sender: Listener) -> None:
        version = (self._role.map and self._role.map.serving) or ""
        looks = likeness(attempt.account.name, version, attempt.request.kind, attempt.body)
        try:
            if (orphan := self._gossip.adopt(looks)) and await self._claims.win(orphan):
                attempt.request_id = orphan.request_id
                try:
                    await self._replies.run(attempt, sender)
                    return
                except errors.ApiError as refusal:
                    # Its version may have retired. The client knows nothing of that id.
                    if refusal.status not in (410, 503) or exchange.has_begun:
                        raise
                    drop_locals(refusal)
                attempt.request_id = attempt.version = None
                attempt.running.clear()
            await self._replies.run(attempt, sender)
        except (asyncio.CancelledError, errors.ApiError) as end:
            # An error after the headers looks like a lost connection. The next try then meets it at once.
            is_unseen = not isinstance(end, errors.ApiError) or (end.status == 422 and exchange.outlet)
            if attempt.request_id and is_unseen:
                self._gossip.abandon(Orphan.new(looks, attempt.request_id, time.time()))
            raise
