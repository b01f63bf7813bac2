"""Takes a request to the fleets that may answer it, one after another, until one does not refuse."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from aiohttp import web

from shoal.client import DEFAULT_DEADLINE_S, EARLY_HEADER
from shoal.cluster.fleets import Fleet
from shoal.front import errors
from shoal.front.accounts.keys import Account
from shoal.front.accounts.quotas import Quotas
from shoal.front.errors import ApiError
from shoal.front.fleets import choice
from shoal.front.fleets.choice import Home, Way, Wish
from shoal.front.http import error_body, read_json
from shoal.front.requests.admission import Admission
from shoal.front.requests.attempt import Attempt
from shoal.front.requests.crossing import Call, Crossings, Decision, Lost, Refused, Unsent
from shoal.front.requests.events import EventStream, OpenResponse
from shoal.front.requests.exchange import QUEUE_SILENT_S, WAITED_HEADER, Exchange
from shoal.front.requests.far_use import FarUse, Use
from shoal.process.role import Role
from shoal.runtime.tracebacks import drop_locals
from shoal.store.base import Store
from shoal.text.fields import TooLong

USE_PATH = "/fleets/use"
DEADLINE_HEADER = "X-Deadline-Seconds"
# For another front's status line: that of a call about a job, and that of a reply, which may wait in line.
CALL_S, REPLY_S = 30.0, DEFAULT_DEADLINE_S + 10

T = TypeVar("T")


def _may_pass_elsewhere(error: ApiError) -> bool:
    return error.status == 503 or error.code == "overloaded"


def _larger(fleets: list[Fleet], name: str) -> list[Fleet]:
    """Those with a longer context than the one with this name."""
    context = next((fleet.context for fleet in fleets if fleet.name == name), math.inf)
    return [fleet for fleet in fleets if fleet.context > context]


def _deadline_of(request: web.Request) -> dict[str, str]:
    return {DEADLINE_HEADER: request.headers[DEADLINE_HEADER]} if DEADLINE_HEADER in request.headers else {}


class Router:
    def __init__(
        self, role: Role, store: Store, admission: Admission, quotas: Quotas, is_ready: Callable[[], bool]
    ) -> None:
        self.fleets, self.crossings = admission.fleets, Crossings(role, store)
        self._admission = admission
        self._role, self._quotas, self._is_ready = role, quotas, is_ready
        self._far_use = FarUse()
        self._telling: set[asyncio.Task[None]] = set()
        self._passing: set[OpenResponse] = set()  # The open ones that no exchange has.

    def routes(self) -> list[web.RouteDef]:
        return [web.post(USE_PATH, self._hear_use)]

    def is_forwarded(self, request: web.Request) -> bool:
        """Then its account's requests and chats have been counted, and it goes no further."""
        return self.crossings.passage_of(request) is not None

    def sender_of(self, request: web.Request) -> str:
        """The coordinator that has forwarded it, if one has."""
        return passage.sender if (passage := self.crossings.passage_of(request)) else ""

    def decision_on(self, request: web.Request) -> Decision:
        return passage.decision if (passage := self.crossings.passage_of(request)) else Decision()

    async def wish(self, request: web.Request, given: str | None, account: Account) -> Wish:
        """Only the first front looks the name up. An account may have been closed since."""
        if wish := self.decision_on(request).wish:
            return wish._replace(is_closed=wish.is_closed or account.closed_only)
        return await self.fleets.wish(given, account)

    def home_for(self, request: web.Request, wish: Wish) -> Home:
        return self.fleets.home_for(wish, self.sender_of(request))

    def may_forward(self, request: web.Request) -> bool:
        return self.fleets.are_several and not self.is_forwarded(request)

    def tick(self, now_s: float) -> None:
        self.crossings.tick(now_s)
        for outlet in self._passing:
            outlet.tick(lambda: "keep-alive")
        self._tell_use(self._far_use.news(now_s))

    async def answer(
        self,
        exchange: Exchange,
        wish: Wish,
        body: bytes,
        here: Callable[[], Awaitable[T]],
        attempt: Attempt | None = None,
        first: Iterable[Fleet] = (),
    ) -> T | web.StreamResponse:
        """`attempt` is that of a request which would use tokens at once. `first` has its job already."""
        able = choice.for_new(wish, self.fleets.all)
        ways, tried = self._ways(first) + (self._ways(able) if able else [None]), set[Way | None]()
        refusals: list[ApiError] = []
        pointer: ApiError | None = None  # The last word on where else to ask.
        while ways := [way for way in ways if way not in tried]:
            tried.add(way := ways[0])
            try:
                if way is None:
                    exchange.is_forwarding = False
                    return await here()
                if attempt:
                    await self._check_tokens(attempt)
                return await self._forward(exchange, way, wish, body)
            except (ApiError, TooLong) as error:
                if error.code == TooLong.code:
                    able = _larger(able, way.fleet if way else self.fleets.own)
                    if exchange.has_begun or not able:
                        raise
                    drop_locals(error)
                    ways = self._ways(able)
                    continue
                assert isinstance(error, ApiError)
                # Under a new id, another fleet would answer a second time, and the account would pay twice.
                may_have_run = isinstance(error, Lost) or (isinstance(error, Refused) and error.was_bound)
                if (
                    exchange.has_begun
                    or (may_have_run and not exchange.given_id)
                    or not _may_pass_elsewhere(error)
                ):
                    raise
                drop_locals(error)
                if isinstance(error, errors.Elsewhere | Refused) and error.version:
                    able, refusals = choice.for_retry(wish, error.version, self.fleets.all), []
                    ways, pointer = self._ways(able), error
                else:
                    refusals.append(error)
        if None not in tried and attempt and exchange.given_id and await self._admission.stored(attempt):
            return await here()
        raise refusals[0] if refusals else pointer or errors.fleets_away(fleet.name for fleet in able)

    async def pass_on(
        self, request: web.Request, *choices: Iterable[Fleet], body: bytes = b"", new: Decision | None = None
    ) -> web.StreamResponse | None:
        """For a call about a job. None if this fleet comes first, or none can be reached.

        A `new` one has one id in all fleets, so the next may be asked though the last may have stored it.
        """
        outlets: list[OpenResponse] = []
        refusals: list[ApiError] = []

        async def opener(kind: type[OpenResponse], headers: dict[str, str]) -> OpenResponse:
            outlets.append(await kind.open(request, headers))
            self._passing.update(outlets)
            return outlets[0]

        for way in (way for fleets in choices for way in self._ways(fleets)):
            if way is None:
                return None
            try:
                call = Call(request, body, _deadline_of(request), new or Decision(), CALL_S)
                response = await self.crossings.relay(call, way, opener)
            except Unsent:
                continue
            except ApiError as error:
                if not outlets and new and error.status == 503:
                    drop_locals(error)
                    refusals.append(error)
                    continue
                if not outlets:
                    raise
                outlets[0].fail(error_body(request, error))
                response = outlets[0].response
            finally:
                self._passing.difference_update(outlets)
            for outlet in outlets:
                await outlet.close()
            return response
        if refusals:
            raise refusals.pop()
        return None

    async def metering(self, sender: str, attempt: Attempt, answer: Awaitable[T]) -> T:
        """A forwarded request's tokens also count against the limit where its client called."""
        if not attempt.account.tokens_per_minute or sender in ("", self._role.settings.name):
            return await answer
        debt = self._far_use.begin(sender, attempt)
        try:
            return await answer
        finally:
            self._tell_use(self._far_use.end(debt, time.monotonic()))

    async def _check_tokens(self, attempt: Attempt) -> None:
        """What refuses a new request does not refuse one that was accepted before."""
        try:
            self._quotas.check_tokens(attempt.account, time.monotonic())
        except ApiError:
            with contextlib.suppress(
                errors.Elsewhere
            ):  # Only a fleet with its version can check a signed id.
                if not await self._admission.known(attempt):
                    raise

    def _ways(self, fleets: Iterable[Fleet]) -> list[Way | None]:
        return choice.ways(fleets, self.fleets.own, self._is_ready(), self._role.neighbours)

    async def _forward(self, exchange: Exchange, way: Way, wish: Wish, body: bytes) -> web.StreamResponse:
        async def opener(kind: type[OpenResponse], headers: dict[str, str]) -> OpenResponse:
            exchange.begin(headers.get("X-Request-Id", exchange.request_id))
            outlet = await exchange.open(kind, headers)
            if exchange.is_early and isinstance(outlet, EventStream):
                outlet.send_headers(headers)
            return outlet

        exchange.forward()
        exchange.trace.facts["forwarded_to"] = way.entrance.coordinator
        if EARLY_HEADER in exchange.request.headers:
            exchange.open_at(time.monotonic() + QUEUE_SILENT_S, EventStream, {EARLY_HEADER: "1"})
        more = _deadline_of(exchange.request) | {WAITED_HEADER: f"{time.monotonic() - exchange.asked_s:.3f}"}
        call = Call(exchange.request, body, more, Decision(wish, exchange.request_id), REPLY_S)
        response = await self.crossings.relay(call, way, opener)
        exchange.outcome = "forwarded"
        return response

    def _tell_use(self, untold: dict[str, Use]) -> None:
        for way in (Way(fleet.name, each) for fleet in self.fleets.all for each in fleet.entrances):
            if use := untold.get(way.entrance.coordinator):
                task = asyncio.create_task(self.crossings.tell(way, USE_PATH, list(use.items())))
                self._telling.add(task)
                task.add_done_callback(self._telling.discard)

    async def _hear_use(self, request: web.Request) -> web.Response:
        if not self.is_forwarded(request):
            raise ApiError(401, "invalid_api_key", "Only the cluster's fronts may call this.")
        for (name, limit), tokens in await read_json(request, list[tuple[tuple[str, int], int]]):
            self._quotas.charge(Account(name, tokens_per_minute=limit), tokens, time.monotonic())
        return web.Response()
