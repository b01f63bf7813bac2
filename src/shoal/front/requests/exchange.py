"""One open request: its headers, its place in the queue, its deadline and its open response."""

import asyncio
import contextlib
import enum
import math
import re
import time
import uuid
from collections.abc import AsyncIterator, Callable
from typing import TypeVar

from aiohttp import web

from shoal.api.adapters import Format
from shoal.client import DEFAULT_DEADLINE_S, EARLY_HEADER, MAX_DEADLINE_S
from shoal.front import errors
from shoal.front.errors import ApiError
from shoal.front.http import api_key, error_body, json_response
from shoal.front.queue.deadlines import Deadlines
from shoal.front.queue.wait_queue import Place, WaitQueue
from shoal.front.requests.attempt import Attempt
from shoal.front.requests.events import EventStream, OpenResponse
from shoal.front.requests.trace import TIMING_HEADER, Trace
from shoal.ingress.strangers import Visit
from shoal.text.fields import Json

# The error has to reach the client before the deadline, and a busy front's timers are late by a turn.
EARLY_SHARE, MIN_EARLY_S, MAX_EARLY_S = 0.1, 0.25, 1.0
# A request's way here is unseen, and two lost SYNs cost it 3 s. A long deadline can spare that.
LONG_EARLY_SHARE, MAX_LONG_EARLY_S = 0.01, 5.0
QUEUE_SILENT_S = 1.0  # A client that asks for it has its stream opened after so long queued.
EVENT_TICKS = 30  # Between signs of life.
# OpenAI's clients show no comment or trailer. It is not the default, since a retry's body then differs from
# the first one's (journal/seeing-the-fleet.md).
TIMINGS_IN_BODY = "X-Timings"
WAITED_HEADER = "X-Shoal-Waited-Seconds"  # At the front that has forwarded it.


Outlet = TypeVar("Outlet", bound=OpenResponse)

_REQUEST_ID = re.compile(r"[ -~]{1,255}")


class Stage(enum.Enum):
    """What a request waits for, in order. Each value ends the sentence "Its deadline passed ..."."""

    KEY = "while its API key was looked up"
    BODY = "while its body was arriving"
    QUEUE = "in this coordinator's line"
    START = "while it was checked"
    REPLY = "while it was answered"


_WAITS = {Stage.KEY: "key", Stage.BODY: "body", Stage.QUEUE: "line", Stage.START: "prompt"}


def deadline_of(request: web.Request) -> float:
    try:
        deadline_s = float(request.headers.get("X-Deadline-Seconds", MAX_DEADLINE_S))
    except ValueError:
        deadline_s = math.nan
    if not 0 < deadline_s <= MAX_DEADLINE_S:
        message = f"X-Deadline-Seconds must be a number above 0 and at most {MAX_DEADLINE_S:.0f}."
        raise ApiError(400, "bad_input", message, param="X-Deadline-Seconds")
    return deadline_s


def _waited_s(request: web.Request) -> float:
    """A client that sends this can only shorten its own time."""
    given = request.headers.get(WAITED_HEADER, "")
    return float(given) if re.fullmatch(r"[0-9]{1,6}\.[0-9]{3}", given) else 0.0


def id_of(request: web.Request) -> str | None:
    request_id = request.headers.get("Idempotency-Key")
    if request_id is not None and not _REQUEST_ID.fullmatch(request_id):
        message = "Idempotency-Key must be 1 to 255 printable ASCII characters."
        raise ApiError(400, "bad_input", message, param="Idempotency-Key")
    return request_id


def allowed_s(deadline_s: float) -> float:
    early_s = min(max(EARLY_SHARE * deadline_s, MIN_EARLY_S), MAX_EARLY_S, deadline_s / 2)
    return deadline_s - max(early_s, min(LONG_EARLY_SHARE * deadline_s, MAX_LONG_EARLY_S))


class Exchange:
    def __init__(self, request: web.Request, queue: WaitQueue, deadlines: Deadlines, trace: Trace) -> None:
        self.request, self.trace = request, trace
        self.given_id = id_of(request)
        self.request_id = trace.request_id = self.given_id or uuid.uuid4().hex
        self.deadline_s = deadline_of(request)
        self.outlet: OpenResponse | None = None
        self.stage = Stage.KEY
        self.outcome: str | None = None
        self.is_early = False  # Its outlet was opened in the queue.
        self.is_forwarding = False  # Then another fleet's front watches its progress.
        self.attempt: Attempt | None = None  # Once its body is parsed.
        self.format: Format | None = None  # Once its stream has had an event.
        self._opening: asyncio.TimerHandle | asyncio.Task[None] | None = None
        self._queue, self._deadlines = queue, deadlines
        self._booking = contextlib.ExitStack()  # Of the time to end it, once it has left the queue.
        self._place: Place | None = None  # In the queue, and then in one of its slots until the reply begins.
        self.asked_s, self._read_s = Visit.of(request).asked_s - _waited_s(request), time.monotonic()
        self.ends_s = self.asked_s + allowed_s(self.deadline_s)
        # Without a deadline of the client's, the default one begins anew whenever a chat makes progress.
        self._progressed_s = math.inf if "X-Deadline-Seconds" in request.headers else self.asked_s
        self.end: Callable[[ApiError], None] = lambda error: None  # At once, whatever it waits for.

    @property
    def stage(self) -> Stage:
        return self._stage

    @stage.setter
    def stage(self, stage: Stage) -> None:
        self._stage = stage
        if wait := _WAITS.get(stage):  # Afterwards its attempt knows better.
            self.trace.wait_for(wait)

    @property
    def left_s(self) -> float:
        return self.ends_s - time.monotonic()

    @property
    def has_begun(self) -> bool:
        """It no longer waits to hear whether an engine takes it."""
        return self.stage is Stage.REPLY

    def timing(self) -> dict[str, str]:
        return {TIMING_HEADER: self.trace.server_timing()}

    def add_timings(self, *ends: Json | str) -> None:
        """To each receipt in these bodies or events, if the client has asked for that."""
        if self.request.headers.get(TIMINGS_IN_BODY, "0").lower() not in ("0", "false"):
            for end in ends:
                if isinstance(end, dict) and (receipt := end.get("response", end).get("shoal")):
                    receipt["waits_ms"] = self.trace.waits_ms()

    def begin(self, request_id: str) -> None:
        self.stage, self.trace.request_id = Stage.REPLY, request_id
        self._leave_queue()

    def forward(self) -> None:
        """It keeps no slot, or a full fleet would hold up this one's requests."""
        self.is_forwarding, self.attempt = True, None
        self.trace.wait_for("fleet")
        self._leave_queue()

    def _leave_queue(self) -> None:
        if self._place:
            self._queue.leave(self._place, time.monotonic())
            self._place = None

    def tick(self, now_s: float) -> None:
        if self.is_forwarding:
            self._progressed_s = max(self._progressed_s, now_s)
        if now_s >= self._progressed_s + allowed_s(DEFAULT_DEADLINE_S) and self.attempt:
            self._progressed_s = max(self._progressed_s, self.attempt.progressed_s)
        if now_s >= self._progressed_s + allowed_s(DEFAULT_DEADLINE_S):
            self.end(self._overdue(DEFAULT_DEADLINE_S))
        elif self.outlet:
            self.outlet.tick(self._note)
            if isinstance(self.outlet, EventStream) and self.format:
                self.outlet.ticks_since_event += 1
                if self.outlet.ticks_since_event >= EVENT_TICKS and not self.outlet.is_full:
                    self.outlet.send(filter(None, [self.format.sign_of_life()]))

    @contextlib.asynccontextmanager
    async def in_time(self) -> AsyncIterator[None]:
        """An open response gets its error from a timer. Any other has to wait for its task to stop."""
        if self.left_s <= 0:
            raise self._passed("before this coordinator could read it")
        task = asyncio.current_task()  # None once the block has ended.
        error: ApiError | None = None
        own_cancels = 0
        timer: asyncio.TimerHandle

        def stop() -> None:
            nonlocal own_cancels
            if task:
                own_cancels += task.cancel()  # `asyncio.timeout` would take one more turn of the loop.

        def end(cause: ApiError) -> None:
            nonlocal error
            if not error:
                error = cause
                self._queue.endings.let(stop, api_key(self.request))  # Its account may not be known yet.
                if self.outlet:
                    self.fail(error)

        def on_time() -> None:
            nonlocal timer
            # The other fleet's error is due now, and says more.
            grace_s = (self.asked_s + self.deadline_s - time.monotonic()) / 2 if self.is_forwarding else 0
            if grace_s > 0:
                timer = asyncio.get_running_loop().call_later(grace_s, lambda: end(self._overdue()))
            else:
                end(self._overdue())

        self.end = end
        timer = asyncio.get_running_loop().call_later(self.left_s, on_time)
        try:
            yield
        except asyncio.CancelledError:
            if error and task and task.cancelling() == own_cancels:  # Or its client has hung up as well.
                raise error from None
            raise
        except TimeoutError:
            raise error or self._overdue() from None
        finally:
            if task and own_cancels:
                task.uncancel()
            task = None
            timer.cancel()
            self._stop_opening()
            self._booking.close()
            self.end = lambda error: None
            self._leave_queue()

    def fail(self, error: ApiError) -> web.StreamResponse:
        """Once the headers are out, the error has to go into the body."""
        self.outcome = self.outcome or error.code
        headers = error.headers() | {"X-Request-Id": self.trace.request_id} | self.timing()
        body = error_body(self.request, error)
        if self.outlet is None:
            return json_response(body, error.status, headers)
        if isinstance(self.outlet, EventStream):
            self.outlet.send_headers(headers if self.is_early else self.timing())
        self.outlet.fail(self.format.failure(body) if self.format else body)
        return self.outlet.response

    async def wait_in_queue(self, tenant: str, size_bytes: int) -> None:
        """A client that leaves a silent front would lose its place, so it may ask to hear from it."""
        self.stage = Stage.QUEUE
        self._place = self._queue.join(tenant, size_bytes, self.ends_s, time.monotonic())
        if EARLY_HEADER in self.request.headers:
            self.open_at(time.monotonic() + QUEUE_SILENT_S, EventStream, {EARLY_HEADER: "1"})
        try:
            await self._queue.wait(self._place)
            due_s = self.asked_s + self.deadline_s
            self._booking.enter_context(self._deadlines.booked(tenant, self.ends_s, due_s))
            self.stage = Stage.START
        finally:
            self._stop_opening()

    async def open(self, kind: type[Outlet], headers: dict[str, str]) -> Outlet:
        """Unless it is open already. It waits for nothing, so it is never half done."""
        if not isinstance(self.outlet, kind):
            self.outlet = await kind.open(self.request, headers)
            self.is_early = EARLY_HEADER in headers
        return self.outlet

    def open_at(self, at_s: float, kind: type[OpenResponse], headers: dict[str, str]) -> None:
        """So that keep-alives begin then, unless the request has gone on to another stage."""
        loop = asyncio.get_running_loop()

        async def open_now() -> None:
            with contextlib.suppress(ConnectionError):
                await self.open(kind, headers)

        def start() -> None:
            self._opening = loop.create_task(open_now())

        self._stop_opening()
        self._opening = loop.call_later(at_s - time.monotonic(), start)

    def _stop_opening(self) -> None:
        if self._opening:
            self._opening.cancel()
            self._opening = None

    def _overdue(self, stalled_s: float | None = None) -> ApiError:
        if self.stage is Stage.KEY:
            if self._read_s - self.asked_s > self.ends_s - self._read_s:
                return self._passed("mostly before this coordinator could read it")
            return errors.unavailable("the API key could not be looked up in time")
        if self.is_forwarding:
            return self._passed("while another fleet had it")
        return self.attempt.overdue(stalled_s) if self.attempt else self._passed(self.stage.value)

    def _passed(self, where: str) -> ApiError:
        return ApiError(504, "deadline", f"The request's deadline of {self.deadline_s:g} s passed {where}.")

    def _note(self) -> str:
        if self.stage is Stage.QUEUE:
            return "waiting in line"
        return (self.attempt and self.attempt.note()) or "keep-alive"
