"""One open request: its headers, its chats, and the reply as it goes out, whole or streamed."""

import asyncio
import contextlib
import enum
import math
import re
import time
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable, Container
from functools import partial

from aiohttp import web

from shoal.client import DEFAULT_DEADLINE_S, EARLY_HEADER, MAX_DEADLINE_S
from shoal.cluster.strangers import Visit
from shoal.front import errors
from shoal.front.accounts.quotas import Lanes
from shoal.front.engines.chat import OnPiece, RemoteChat
from shoal.front.errors import ApiError
from shoal.front.http import json_response
from shoal.front.ids.checkpoints import Checkpoints
from shoal.front.ids.sealing import Seal
from shoal.front.queue.deadlines import Deadlines
from shoal.front.queue.line import Line, Place
from shoal.front.requests.admission import Admitted
from shoal.front.requests.events import EventStream, OpenResponse, PaddedJson
from shoal.model.text.completion import Completion, Heading
from shoal.model.text.markup import NO_MARKUP
from shoal.model.text.response import Format, Response, format_of
from shoal.model.text.transcript import ChoiceAnswer, Scored, Transcript
from shoal.tracebacks import drop_locals

# The error has to reach the client before the deadline, and a busy front's timers are late by a turn.
EARLY_SHARE, MIN_EARLY_S, MAX_EARLY_S = 0.1, 0.25, 1.0
# A request's way here is unseen, and two lost SYNs cost it 3 s. A long deadline can spare that.
LONG_EARLY_SHARE, MAX_LONG_EARLY_S = 0.01, 5.0
MAX_QUEUED_S = 600.0  # A request that could not start within this is refused.
ENGINE_ANSWER_S = 2.0  # How long the headers wait to hear whether an engine takes the chat.
SILENT_S = 45.0  # How long a whole reply's headers wait. nginx gives up on silence after 60 s.
LINE_SILENT_S = 1.0  # A client that asks for it has its stream opened after so long in line.
LARGE_BYTES = 256 << 10  # A whole reply that weighs more is sent as it is made.
PIECES_A_TOKEN = 32  # How fast a stream catches up while its reply goes on.
EVENT_TICKS = 30  # Some readers of responses give up after minutes of comments alone.
SAVE_S = 0.25  # The least that the store gets for an answer, and what the disk is left before the deadline.

Keep = Callable[[list[ChoiceAnswer], float], Awaitable[None]]

_REQUEST_ID = re.compile(r"[ -~]{1,255}")


class Stage(enum.Enum):
    """What a request waits for, in order. Each value ends the sentence "Its deadline passed ..."."""

    KEY = "while its API key was looked up"
    BODY = "while its body was arriving"
    LINE = "in this coordinator's line"
    START = "while its prompt was prepared, its id bound and an engine found"
    REPLY = "while it was answered"


def _deadline_s(request: web.Request) -> float:
    try:
        deadline_s = float(request.headers.get("X-Deadline-Seconds", MAX_DEADLINE_S))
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


async def _until_taken(chat: RemoteChat, patience_s: float) -> None:
    """So that a refusal has its own status, and is not a stream's last event."""
    done = chat.begin(patience_s)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(ENGINE_ANSWER_S):
            await chat.answered.wait()
    if done.done() and not chat.tokens:
        done.result()


def allowed_s(deadline_s: float) -> float:
    early_s = min(max(EARLY_SHARE * deadline_s, MIN_EARLY_S), MAX_EARLY_S, deadline_s / 2)
    return deadline_s - max(early_s, min(LONG_EARLY_SHARE * deadline_s, MAX_LONG_EARLY_S))


class _Backlog:
    """One choice's pieces on their way out. While the reader is full, they wait in `so_far`."""

    def __init__(self, events: EventStream, send: OnPiece, so_far: Transcript | ChoiceAnswer) -> None:
        self._events, self._send, self._pieces, self._scores = events, send, so_far.pieces, so_far.scores
        self._sent = 0

    def on_piece(self, text: str, scored: Scored | None) -> None:
        last = min(self._sent + PIECES_A_TOKEN, len(self._pieces))
        while self._sent < last and not self._events.is_full:
            self._send_next()

    async def send_all(self) -> None:
        while self._sent < len(self._pieces):
            if not self._events.is_full:
                self._send_next()
            await self._events.pace()

    def _send_next(self) -> None:
        self._send(self._pieces[self._sent], self._scores[self._sent] if self._scores else None)
        self._sent += 1


class _Streamer:
    def __init__(self, events: EventStream, form: Format) -> None:
        self._events, self._format = events, form

    async def begin(self, index: int, so_far: Transcript | ChoiceAnswer) -> _Backlog:
        """Sends what the choice has, and gets meanwhile."""
        events, form = self._events, self._format
        events.send(form.begin(index, so_far.markup))
        send: OnPiece = partial(self._piece, index)
        if isinstance(form, Completion) and so_far.markup == NO_MARKUP and so_far.scores is None:
            send = events.text_sender(partial(form.plain_piece, index))
        backlog = _Backlog(events, send, so_far)
        await backlog.send_all()
        return backlog

    def end(self, index: int, answer: ChoiceAnswer) -> None:
        self._events.send(self._format.end(index, answer))

    def _piece(self, index: int, text: str, scored: Scored | None) -> None:
        self._events.send(self._format.piece(index, text, scored))


class Exchange:
    def __init__(
        self, request: web.Request, checkpoints: Checkpoints, line: Line, deadlines: Deadlines
    ) -> None:
        self.request = request
        self.deadline_s = _deadline_s(request)
        self.given_id = _given_id(request)
        self.request_id = self.given_id or uuid.uuid4().hex
        self.running: list[RemoteChat] = []
        self.computed: list[ChoiceAnswer] = []
        self.outlet: OpenResponse | None = None
        self.stage = Stage.KEY
        self.is_cut_off = False  # Then its front can't know which slices have holders.
        self.uncovered: Container[str] = ()  # The slices that have none, by the leader's word.
        self.keeps_id = False  # Once it has begun, however it ends.
        self.version: str | None = None  # While it has chats to run.
        self.outcome: str | None = None
        self._early: EventStream | None = None  # The outlet, if it was opened in line.
        self._checkpoints, self._line, self._deadlines = checkpoints, line, deadlines
        self._booking = contextlib.ExitStack()  # Of the time to end it, once it has left the line.
        self._place: Place | None = None  # In the line, and then in one of its slots until the reply begins.
        self._format: Format | None = None
        self._is_large = False
        self._asked_s, self._read_s = Visit.of(request).asked_s, time.monotonic()
        self.ends_s = self._asked_s + allowed_s(self.deadline_s)
        # Without a deadline of the client's, the default one begins anew whenever a chat makes progress.
        self._progressed_s = math.inf if "X-Deadline-Seconds" in request.headers else self._asked_s
        self.end: Callable[[ApiError], None] = lambda error: None  # At once, whatever it waits for.

    @property
    def left_s(self) -> float:
        return self.ends_s - time.monotonic()

    @property
    def has_begun(self) -> bool:
        """It no longer waits to hear whether an engine takes it."""
        return self.stage is Stage.REPLY

    def begin(self) -> None:
        self.stage = Stage.REPLY
        self._leave_line()

    def _leave_line(self) -> None:
        if self._place:
            self._line.leave(self._place, time.monotonic())
            self._place = None

    @property
    def waiting_for(self) -> str | None:
        return next(filter(None, (chat.missing_slice(self.uncovered) for chat in self.running)), None)

    @property
    def may_withdraw(self) -> bool:
        """Once its reply has failed. Then nothing of an answer was shown or checkpointed, or can be."""
        return not (self.has_begun and self.keeps_id)

    @property
    def _is_stuck(self) -> bool:
        progressed_s = max([self._progressed_s, *(chat.progressed_s for chat in self.running)])
        return time.monotonic() >= progressed_s + allowed_s(DEFAULT_DEADLINE_S)

    def tick(self) -> None:
        if self._is_stuck:
            self.end(self._overdue())
            return
        if self.outlet:
            self.outlet.tick(self._note)
        if isinstance(self.outlet, EventStream) and isinstance(self._format, Response) and self.has_begun:
            self.outlet.ticks_since_event += 1
            if self.outlet.ticks_since_event >= EVENT_TICKS and not self.outlet.is_full:
                self.outlet.send([self._format.sign_of_life()])

    @contextlib.asynccontextmanager
    async def in_time(self) -> AsyncIterator[None]:
        """An open response gets its error from a timer, since its tasks take several turns to stop."""
        if self.left_s <= 0:
            raise self._passed("before this coordinator could read it")
        error: ApiError | None = None

        def end(cause: ApiError) -> None:
            nonlocal error
            if error or timeout.expired():
                return
            error = cause
            timeout.reschedule(0)
            if self.outlet:
                self.fail(error)

        timer = asyncio.get_running_loop().call_later(self.left_s, lambda: end(self._overdue()))
        try:
            async with asyncio.timeout(None) as timeout:
                self.end = end
                yield
        except TimeoutError:
            raise error or self._overdue() from None
        finally:
            timer.cancel()
            self._booking.close()
            self.end = lambda error: None
            self._leave_line()

    def fail(self, error: ApiError) -> web.StreamResponse:
        """Once the headers are out, the error has to go into the body."""
        self.outcome = self.outcome or error.code
        if self.outlet is None:
            raise error from None
        if self._early:
            self._early.send_headers(error.headers())
        self.outlet.fail(self._format.failure(error.body()) if self._format else error.body())
        return self.outlet.response

    async def wait_in_line(self, party: str, size_bytes: int) -> None:
        """A client that leaves a silent front would lose its place, so it may ask to hear from it."""
        self.stage = Stage.LINE
        self._place = self._line.join(party, size_bytes, self.ends_s, time.monotonic())
        opening = None
        if EARLY_HEADER in self.request.headers:
            opening = asyncio.create_task(self._open_early())
        try:
            await self._line.wait(self._place)
            due_s = self._asked_s + self.deadline_s
            self._booking.enter_context(self._deadlines.booked(party, self.ends_s, due_s))
            self.stage = Stage.START
        finally:
            if opening:
                opening.cancel()

    async def _open_early(self) -> None:
        await asyncio.sleep(LINE_SILENT_S)
        with contextlib.suppress(ConnectionError):  # Opening waits for nothing, so it is never half done.
            self.outlet = self._early = await EventStream.open(self.request, {EARLY_HEADER: "1"})

    async def reply(self, admitted: Admitted, lanes: Lanes, keep: Keep) -> web.StreamResponse:
        request, binding, self._keep = admitted.request, admitted.binding, keep
        self._is_large = not request.stream and admitted.weight.extra_bytes > LARGE_BYTES
        heading = Heading(
            request=request,
            request_id=self.request_id,
            created=int(binding.created_s),
            model_name=binding.model_name,
            version=binding.version,
            seed=binding.seed,
            listing=iter if self._is_large else list,
        )
        self._format = format_of(heading)
        headers = {"X-Request-Id": self.request_id, "X-Seed": str(binding.seed)}
        send = self._stream if request.stream else self._whole
        try:
            if admitted.chats:
                self.version = binding.version
                await _until_taken(admitted.chats.open(0), min(self.deadline_s, MAX_QUEUED_S))
            self.begin()
            return await send(self._format, headers, admitted, lanes)
        finally:
            if admitted.chats:
                admitted.chats.close_all()
                self.keeps_id |= admitted.chats.has_begun

    async def _whole(
        self, form: Format, headers: dict[str, str], admitted: Admitted, lanes: Lanes
    ) -> web.StreamResponse:
        computing = asyncio.create_task(self._compute(admitted, lanes, None))
        try:
            await asyncio.wait([computing], timeout=self._asked_s + SILENT_S - time.monotonic())
            padded = None if computing.done() else await PaddedJson.open(self.request, headers)
            self.outlet = padded
            answers = await computing
        finally:
            computing.cancel()
        if padded is None and not self._is_large:
            return json_response(form.whole(answers), headers=headers)
        padded = self.outlet = padded or await PaddedJson.open(self.request, headers)
        await padded.send(form.whole(answers))
        return padded.response

    async def _stream(
        self, form: Format, headers: dict[str, str], admitted: Admitted, lanes: Lanes
    ) -> web.StreamResponse:
        events = self.outlet = self._early or await EventStream.open(self.request, headers)
        if self._early:
            events.send_headers(headers)
        streamer = _Streamer(events, form)
        events.send(form.opening())
        for index, answer in enumerate(admitted.answers):
            await streamer.begin(index, answer)
            streamer.end(index, answer)
        events.send(form.closing(await self._compute(admitted, lanes, streamer)))
        return events.response

    async def _compute(
        self, admitted: Admitted, lanes: Lanes, streamer: _Streamer | None
    ) -> list[ChoiceAnswer]:
        if (chats := admitted.chats) is None:
            return admitted.answers
        waiting = iter(range(chats.count))
        answers: dict[int, ChoiceAnswer] = {}  # In the order in which they end.
        refusals: dict[int, str] = {}  # The lowest choice's is the request's, so every retry gets the same.

        async def run_lane() -> None:
            for index in waiting:
                chat = chats.open(index)
                try:
                    self.keeps_id |= bool(streamer and chat.transcript.pieces)  # An echo needs no engine.
                    backlog = await streamer.begin(index, chat.transcript) if streamer else None
                    if backlog:
                        chat.on_piece = backlog.on_piece
                    answer = await self._run(chat, admitted.seal)
                    if backlog:
                        await backlog.send_all()
                    answers[index] = answer
                except ApiError as error:
                    if error.code != errors.VALUE_REFUSED:
                        raise
                    refusals[index] = str(error)
                    self.running.remove(chat)
                    drop_locals(error)
                finally:
                    chats.close(index)
                if refusals and all(earlier in answers for earlier in range(min(refusals))):
                    raise errors.value_refused(refusals[min(refusals)])
                if refusals:
                    break
                if streamer and len(answers) < chats.count:
                    streamer.end(index, answers[index])
            lanes.close_one()

        try:
            async with asyncio.TaskGroup() as group:
                for _ in range(lanes.count):
                    group.create_task(run_lane())
        except ExceptionGroup as failures:
            for other in failures.exceptions[1:]:
                drop_locals(other)
            raise failures.exceptions[0] from None
        except asyncio.CancelledError as cancelled:
            drop_locals(cancelled)  # Python 3.11's task group leaves it in a cycle.
            raise
        self.version = None
        self.computed = [answers[index] for index in sorted(answers)]
        await self._keep(self.computed, max(self.left_s - SAVE_S, SAVE_S))
        # Nothing is awaited from here to the stream's end, so no deadline can fail a reply that has ended.
        if streamer:
            streamer.end(*answers.popitem())
        return self.computed

    async def _run(self, chat: RemoteChat, seal: Seal) -> ChoiceAnswer:
        self.running.append(chat)
        with self._checkpoints.following(chat.key, seal, chat.progress):
            answer = await chat.begin()
        self.running.remove(chat)  # One that broke off stays, to say what it was waiting for.
        self._progressed_s = max(self._progressed_s, chat.progressed_s)
        return answer

    def _overdue(self) -> ApiError:
        if self.stage is Stage.KEY:
            if self._read_s - self._asked_s > self.ends_s - self._read_s:
                return self._passed("mostly before this coordinator could read it")
            return errors.unavailable("the API key could not be looked up in time")
        if self.stage is not Stage.REPLY:
            return self._passed(self.stage.value)
        if self.waiting_for:
            return errors.cut_off() if self.is_cut_off else errors.uncovered(self.waiting_for)
        if self._is_stuck:
            return ApiError(504, "deadline", f"The reply has made no progress for {DEFAULT_DEADLINE_S:g} s.")
        message = f"The reply was not finished within its deadline of {self.deadline_s:g} s."
        return ApiError(504, "deadline", message)

    def _passed(self, where: str) -> ApiError:
        return ApiError(504, "deadline", f"The request's deadline of {self.deadline_s:g} s passed {where}.")

    def _note(self) -> str:
        if self.stage is Stage.LINE:
            return "waiting in line"
        if self.waiting_for and not self.is_cut_off:
            return f"waiting for a device to hold {self.waiting_for}"
        waits_s = [chat.expected_wait_s for chat in self.running if chat.expected_wait_s is not None]
        return f"waiting in line, about {math.ceil(min(waits_s))} s" if waits_s else "keep-alive"
