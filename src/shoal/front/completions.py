"""The two completion routes: deadlines, limits, and the reply, whole or streamed."""

import asyncio
import math
import re
import time
import uuid
from collections.abc import Callable
from functools import partial

from aiohttp import web

from shoal.client import DEFAULT_DEADLINE_S, MAX_DEADLINE_S
from shoal.cluster.role import Role
from shoal.front import errors
from shoal.front.accounts import Accounts
from shoal.front.admission import Admission, Asked
from shoal.front.chat import Chat
from shoal.front.checkpoints import Checkpoints
from shoal.front.engines import Engines
from shoal.front.errors import ApiError
from shoal.front.events import EventStream
from shoal.front.http import as_api_error, bearer_key, json_response, read_body
from shoal.front.quotas import Quotas
from shoal.front.records import Answer, Records, request_key
from shoal.front.traffic import Traffic
from shoal.model.text.completion import Completion, Usage
from shoal.model.text.request import Kind, parse_request

MAX_EARLY_S = 1.0  # The error has to reach the client before the deadline.
MAX_OPEN_REQUESTS = 20_000
CUT_OFF_STALL_S = 5.0
CUT_OFF_PROMPT_S = 30.0

_REQUEST_ID = re.compile(r"[ -~]{1,255}")


def _deadline_s(request: web.Request) -> float:
    try:
        deadline_s = float(request.headers.get("X-Deadline-Seconds", DEFAULT_DEADLINE_S))
    except ValueError:
        deadline_s = math.nan
    if not 0 < deadline_s <= MAX_DEADLINE_S:
        message = f"X-Deadline-Seconds must be a number above 0 and at most {MAX_DEADLINE_S:.0f}."
        raise ApiError(400, "bad_input", message, param="X-Deadline-Seconds")
    return deadline_s


def _given_id(request: web.Request) -> str | None:
    request_id = request.headers.get("Idempotency-Key")
    if request_id is not None and not _REQUEST_ID.fullmatch(request_id):
        message = "Idempotency-Key must be 1 to 255 printable ASCII characters."
        raise ApiError(400, "bad_input", message, param="Idempotency-Key")
    return request_id


class Exchange:
    """One open request, as far as it has come."""

    def __init__(self, request: web.Request) -> None:
        self.request = request
        self.deadline_s = _deadline_s(request)
        self.given_id = _given_id(request)
        self.request_id = self.given_id or uuid.uuid4().hex
        self.chat: Chat | None = None
        self.events: EventStream | None = None


class Completions:
    def __init__(
        self,
        role: Role,
        accounts: Accounts,
        admission: Admission,
        records: Records,
        checkpoints: Checkpoints,
        engines: Engines,
        traffic: Traffic,
    ) -> None:
        self.open: set[Exchange] = set()
        self.draining = False
        self._role, self._accounts, self._admission = role, accounts, admission
        self._records, self._engines, self._traffic = records, engines, traffic
        self._checkpoints, self._quotas = checkpoints, Quotas()

    def routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/chat/completions", partial(self._handle, kind="chat")),
            web.post("/v1/completions", partial(self._handle, kind="completion")),
        ]

    def tick(self, now_s: float) -> None:
        """Once a second, for all requests together: one timer, in place of thousands."""
        cut_off = self._engines.cut_off
        for exchange in self.open:
            chat = exchange.chat
            if exchange.events:
                exchange.events.tick(chat.waiting_for if chat else None)
            if chat and (cut_off or chat.homeless):
                self._rescue(chat, cut_off, now_s)

    def end_all(self) -> None:
        for exchange in self.open:
            if exchange.chat:
                exchange.chat.fail(errors.unavailable("it is stopping"))

    def _rescue(self, chat: Chat, cut_off: bool, now_s: float) -> None:
        """Keep-alives hold a client here, so a chat that would do better elsewhere must be ended."""
        patience_s = CUT_OFF_STALL_S if chat.tokens or chat.waiting_for else CUT_OFF_PROMPT_S
        if cut_off and now_s - chat.heard_s > patience_s:
            chat.fail(errors.unavailable("it is cut off from the other coordinators"))
        elif chat.homeless and self._role.map and chat.version not in self._role.map.versions:
            chat.fail(errors.unavailable(f"it no longer has version {chat.version}"))
        elif chat.homeless:
            chat.try_all_again()

    async def _handle(self, request: web.Request, kind: Kind) -> web.StreamResponse:
        exchange = Exchange(request)
        outcome = "hung_up"
        try:
            response = await self._answer_in_time(exchange, kind)
            outcome = "completed" if exchange.chat else "replayed"
        except Exception as failure:
            error = as_api_error(failure)
            outcome = error.code
            if exchange.events is None:
                raise error from None
            exchange.events.send(error.body())
            response = exchange.events.response
        finally:
            self._traffic.outcomes[outcome] += 1
        if exchange.events:
            await exchange.events.close()
        return response

    async def _answer_in_time(self, exchange: Exchange, kind: Kind) -> web.StreamResponse:
        if self.draining:
            raise errors.unavailable("it is stopping")
        if len(self.open) >= MAX_OPEN_REQUESTS:
            raise errors.overloaded()
        self.open.add(exchange)
        try:
            async with asyncio.timeout(exchange.deadline_s - min(MAX_EARLY_S, exchange.deadline_s / 10)):
                return await self._answer(exchange, kind)
        except TimeoutError:
            if exchange.chat and exchange.chat.waiting_for:
                raise errors.uncovered(exchange.chat.waiting_for) from None
            message = f"The reply was not finished within its deadline of {exchange.deadline_s:g} s."
            raise ApiError(504, "deadline", message) from None
        finally:
            self.open.remove(exchange)

    async def _answer(self, exchange: Exchange, kind: Kind) -> web.StreamResponse:
        account = await self._accounts.authenticate(bearer_key(exchange.request))
        key = request_key(account.name, exchange.request_id)
        self._quotas.enter(account, key, time.monotonic())
        try:
            body = await read_body(exchange.request)
            parsed = parse_request(body, kind)
            may_be_retry = exchange.given_id is not None
            asked = Asked(account.name, key, may_be_retry, parsed, len(body), exchange.deadline_s)
            return await self._reply(exchange, asked)
        finally:
            self._quotas.leave(account, key)

    async def _reply(self, exchange: Exchange, asked: Asked) -> web.StreamResponse:
        binding, source = await self._admission.admit(asked)
        completion = Completion(
            kind=asked.request.kind,
            request_id=exchange.request_id,
            created=int(binding.created_s),
            model_name=binding.model_name,
            version=binding.version,
            seed=binding.seed,
            include_usage=asked.request.include_usage,
        )

        async def run(on_text: Callable[[str], None]) -> tuple[Answer, Usage]:
            if isinstance(source, Answer):
                answer = source
                for piece in answer.pieces:
                    on_text(piece)
            else:
                exchange.chat = source
                with self._checkpoints.following(source.key, source.progress):
                    answer = await source.run(on_text)
                self._records.save_soon(asked.key, binding, answer)
            return answer, Usage(answer.prompt_tokens, len(answer.pieces), answer.cached_tokens)

        headers = {"X-Request-Id": exchange.request_id, "X-Seed": str(binding.seed)}
        if not asked.request.stream:
            answer, usage = await run(lambda piece: None)
            whole = completion.whole("".join(answer.pieces), answer.finish_reason, answer.digest, usage)
            return json_response(whole, headers=headers)
        events = exchange.events = await EventStream.open(exchange.request, headers)
        events.send(completion.first_chunk())
        answer, usage = await run(events.text_sender(completion.chunk))
        events.send(completion.last_chunk(answer.finish_reason, answer.digest))
        if asked.request.include_usage:
            events.send(completion.usage_chunk(usage))
        events.write(b"data: [DONE]\n\n")
        return events.response
