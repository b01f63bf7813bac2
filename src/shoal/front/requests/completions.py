"""The routes that reply: deadlines, limits, and what all open requests need once a second."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable
from functools import partial

from aiohttp import web

from shoal.client import EARLY_HEADER
from shoal.cluster.role import Role
from shoal.front import errors
from shoal.front.accounts.keys import Account, Accounts
from shoal.front.accounts.quotas import Bill, Quotas
from shoal.front.accounts.shares import party_of
from shoal.front.engines.chat import ChatSurroundings, RemoteChat
from shoal.front.engines.isolation import Isolation
from shoal.front.http import as_api_error, bearer_key, read_body
from shoal.front.ids.answers import Answers
from shoal.front.ids.checkpoints import Checkpoints
from shoal.front.ids.orphans import Orphan, likeness
from shoal.front.ids.records import request_key
from shoal.front.queue.deadlines import Deadlines
from shoal.front.queue.line import Line
from shoal.front.requests.admission import Admission, Admitted, Asked
from shoal.front.requests.background import without_background
from shoal.front.requests.exchange import Exchange, Stage
from shoal.model.text.body import Kind, Request, parse_as_before, parse_request
from shoal.model.text.fields import RequestError
from shoal.tracebacks import drop_locals

MAX_OPEN_REQUESTS = 20_000
MAX_LANES = 16  # How many of one request's choices run at once.
CUT_OFF_STALL_S = 5.0
CUT_OFF_PROMPT_S = 30.0
UNMAPPING_S = 10.0  # After `away_s`, for a map without the coordinators that are gone.

JobView = Callable[[], Awaitable[web.StreamResponse]]  # Shows a job that has been accepted.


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
        answers: Answers,
        checkpoints: Checkpoints,
        quotas: Quotas,
        line: Line,
        isolation: Isolation,
    ) -> None:
        self.open: set[Exchange] = set()
        self.closing = 0  # Replies that have ended, and are still being read.
        self.draining = False
        self.unattended: set[RemoteChat] = set()  # Of jobs.
        self.accept_job: Callable[[Exchange, Account, bytes], Awaitable[JobView]]
        self._role, self._accounts, self._admission = role, accounts, admission
        self._engines, self._bulletins, self._traffic, _ = around
        self._answers, self._checkpoints, self._quotas = answers, checkpoints, quotas
        self._line, self._isolation, self._deadlines = line, isolation, Deadlines()

    def routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/chat/completions", partial(self._handle, kind="chat")),
            web.post("/v1/completions", partial(self._handle, kind="completion")),
            web.post("/v1/responses", partial(self._handle, kind="response")),
        ]

    def tick(self, now_s: float) -> None:
        """Once a second, for all requests together: one timer, in place of thousands."""
        self._engines.tick(now_s)
        self._isolation.tick(now_s)
        reaches_none, reached = self._engines.cut_off, self._engines.reached
        is_cut_off, uncovered = self._isolation.is_cut_off, set(self._role.uncovered)
        names = {engine.name for engine in reached}
        can_mirror = len({engine.coordinator for engine in reached}) > 1
        self._traffic.stuck.clear()
        for exchange in self.open:
            exchange.is_cut_off, exchange.uncovered = is_cut_off, uncovered
            exchange.tick()
        for chat in [*self.unattended, *(chat for exchange in self.open for chat in exchange.running)]:
            chat.leave_stranded_engine(now_s)
            if not is_cut_off and (missing := chat.missing_slice(uncovered)):
                self._traffic.stuck[missing] += 1
            if reaches_none or chat.homeless:
                self._rescue(chat, now_s)
            elif can_mirror:
                chat.replace_lost_mirror(names)

    def busy_versions(self) -> list[str]:
        """While a reader is behind, its next choices are at no engine yet."""
        running = {exchange.version for exchange in self.open if exchange.version}
        return list(running.union(self._admission.retried_versions, (c.version for c in self.unattended)))

    def end_all(self) -> None:
        for exchange in self.open:
            exchange.end(errors.unavailable("it is stopping"))

    def _patience_s(self, chat: RemoteChat) -> float:
        """For a chat that stands still, while no other coordinator's engine is reached."""
        if self._isolation.is_stranded:
            return CUT_OFF_STALL_S
        is_due = bool(chat.tokens or chat.waiting_for)
        patience_s = CUT_OFF_STALL_S if is_due else CUT_OFF_PROMPT_S
        if self._role.obstacle():
            return patience_s
        if not chat.homeless and (chat.expected_wait_s is not None or not is_due):
            return math.inf  # A chat may wait in line, or be read, for long.
        # If the store still answers, the others are more likely gone, and the map will say so.
        return patience_s if self._isolation.is_alone else self._role.settings.away_s + UNMAPPING_S

    def _rescue(self, chat: RemoteChat, now_s: float) -> None:
        """Keep-alives hold a client here, so a chat that would do better elsewhere must be ended."""
        stalled_s = now_s - max(chat.heard_s, chat.progressed_s, self._isolation.since_s)
        if stalled_s > CUT_OFF_STALL_S and stalled_s > self._patience_s(chat):
            chat.fail(errors.cut_off())
        elif chat.homeless and self._role.map and chat.version not in self._role.map.versions:
            chat.fail(errors.unavailable(f"it no longer has version {chat.version}"))
        elif chat.homeless:
            chat.try_all_again()

    async def _handle(self, request: web.Request, kind: Kind) -> web.StreamResponse:
        exchange = Exchange(request, self._checkpoints, self._line, self._deadlines)
        try:
            response = await self._answer_in_time(exchange, kind)
            exchange.outcome = exchange.outcome or ("completed" if exchange.computed else "replayed")
        except Exception as failure:
            response = exchange.fail(as_api_error(failure))
            drop_locals(failure)
        finally:
            self._traffic.outcomes[exchange.outcome or "hung_up"] += 1
        if callable(response):
            return await response()
        if exchange.outlet:
            self.closing += 1
            try:
                await exchange.outlet.close()
            finally:
                self.closing -= 1
        return response

    async def _answer_in_time(self, exchange: Exchange, kind: Kind) -> web.StreamResponse | JobView:
        if self.draining:
            raise errors.unavailable("it is stopping")
        if len(self.open) >= MAX_OPEN_REQUESTS:
            raise errors.overloaded()
        self.open.add(exchange)
        try:
            async with exchange.in_time():
                return await self._answer(exchange, kind)
        finally:
            self.open.remove(exchange)

    async def _answer(self, exchange: Exchange, kind: Kind) -> web.StreamResponse | JobView:
        account = await self._accounts.authenticate(bearer_key(exchange.request))
        party, exchange.stage = party_of(account.name) or account.name, Stage.LINE
        await self._line.arrivals.wait(party)
        exchange.stage = Stage.BODY
        key, body = request_key(account.name, exchange.request_id), None
        if kind == "response":  # Only its body says whether it is a job, which may wait for a free chat.
            async with self._quotas.reading(account):
                body = await read_body(exchange.request)
            if job_body := without_background(body):
                self._quotas.count_request(account, time.monotonic())
                await exchange.wait_in_line(party, len(body))
                view, exchange.outcome = await self.accept_job(exchange, account, job_body), "accepted"
                return view
        self._quotas.enter(account, key, time.monotonic())
        try:
            body = body or await read_body(exchange.request)
            await exchange.wait_in_line(party, len(body))
            may_be_retry = exchange.given_id is not None
            parsed, refusal = _read(body, kind, may_be_retry)
            if EARLY_HEADER in exchange.request.headers and not parsed.stream:
                raise RequestError(f"{EARLY_HEADER} needs 'stream'", "stream")
            asked = Asked(account, key, may_be_retry, parsed, body, exchange.deadline_s, refusal)
            if may_be_retry or parsed.stream:
                return await self._reply(exchange, asked)
            return await self._reply_to_unnamed(exchange, asked)
        finally:
            self._quotas.leave(account, key)

    async def _reply_to_unnamed(self, exchange: Exchange, asked: Asked) -> web.StreamResponse:
        version = (self._role.map and self._role.map.serving) or ""
        looks = likeness(asked.account.name, version, asked.request.kind, asked.body)
        if orphan := self._bulletins.adopt(looks):
            exchange.request_id = orphan.request_id
            asked = asked._replace(key=request_key(asked.account.name, orphan.request_id), may_be_retry=True)
        try:
            return await self._reply(exchange, asked)
        except asyncio.CancelledError:
            self._bulletins.abandon(Orphan(looks, exchange.request_id))
            raise

    async def _reply(self, exchange: Exchange, asked: Asked) -> web.StreamResponse:
        account, bill, chats = asked.account, Bill(asked.account, asked.key), None
        try:
            admitted = await self._admission.admit(asked, bill)
            chats = admitted.chats
            try:
                with (
                    self._quotas.holding(account, asked.key, admitted.weight),
                    self._quotas.lanes(account, min(chats.count if chats else 0, MAX_LANES)) as lanes,
                ):
                    keep = partial(self._answers.keep, asked.key, admitted.binding, admitted.seal)
                    return await exchange.reply(admitted, lanes, keep)
            except (Exception, asyncio.CancelledError) as failure:
                await self._withdraw(exchange, asked, admitted, failure)
                raise
        finally:
            self._quotas.settle(bill, chats.used_tokens if chats else 0, time.monotonic())

    async def _withdraw(
        self, exchange: Exchange, asked: Asked, admitted: Admitted, failure: BaseException
    ) -> None:
        """A client that left after its 200 never heard that its id was not taken, so that one stays bound."""
        is_cancelled = isinstance(failure, asyncio.CancelledError)
        has_left = is_cancelled and exchange.outlet is not None and exchange.outcome is None
        if exchange.may_withdraw and not (has_left and exchange.has_begun):
            await self._admission.withdraw(asked, admitted.claim, is_late=is_cancelled or exchange.has_begun)
