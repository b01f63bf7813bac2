"""The streams of background responses. Tokens come from the engine, and only the end from the store."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

from aiohttp import web

from shoal.front import errors
from shoal.front.errors import ApiError
from shoal.front.http import as_api_error, confirm
from shoal.front.jobs.attempts import Progress
from shoal.front.jobs.objects import ResponseEvents, timing
from shoal.front.jobs.records import ResponseJob
from shoal.front.jobs.runner import Runner
from shoal.front.requests.events import EventStream
from shoal.ingress.fair_queue import has_room
from shoal.text.transcript import ChoiceAnswer, Transcript

MAX_STREAMS = 20_000  # An account may have as many as it leaves free.
MAX_JOB_STREAMS = 8
UNFIT_S, STALLED_TICKS = 5.0, 5  # A front that can't serve for so long sends stalled streams elsewhere.
CONFIRM_TICKS = 5  # Of a waiting stream's key.
MOVED_POLL_S = 2.0  # Of the store, for the end of a job that has gone to another fleet.
PIECES_A_TURN = 256  # Of the loop, also where `starting_after` leaves them unsent.


class _Stream(NamedTuple):
    outlet: EventStream
    events: ResponseEvents
    progress: Progress
    has_news: asyncio.Event
    confirm: Callable[[], Awaitable[None]]
    has_begun: asyncio.Event  # Its key was good once the job had started, so it may read to the end.


class Streams:
    def __init__(self, runner: Runner, refresh: Callable[[ResponseJob], Awaitable[ResponseJob]]) -> None:
        self._runner, self._refresh = runner, refresh
        self._open: dict[_Stream, Callable[[], str]] = {}  # Each with what its keep-alives say.
        self._counts = Counter[str]()
        self._fit_s = time.monotonic()
        self._obstacle = ""  # If it has lasted.
        self._is_stopping = False

    def tick(self, now_s: float) -> None:
        if not (obstacle := self._runner.obstacle()):
            self._fit_s, self._obstacle = now_s, ""
        elif now_s - self._fit_s > UNFIT_S:
            self._obstacle = obstacle
        for stream, note in self._open.items():
            stream.outlet.tick(note)
            stream.outlet.ticks_since_event += 1
            is_due = not (stream.has_begun.is_set() or stream.outlet.ticks_since_event % CONFIRM_TICKS)
            if self._obstacle or is_due:
                stream.has_news.set()

    def send_elsewhere(self, obstacle: str) -> None:
        self._obstacle, self._is_stopping = obstacle, True
        for stream in self._open:
            stream.has_news.set()

    async def follow(
        self, request: web.Request, job: ResponseJob, after: int, early: EventStream | None = None
    ) -> web.StreamResponse:
        """`early` is the request's stream, if that was opened while it waited in line."""
        progress, events = self._runner.progress(job.name), ResponseEvents(job, after)
        is_full = not has_room(self._counts[job.account], len(self._open), MAX_STREAMS)
        if is_full or len(progress.listeners) >= MAX_JOB_STREAMS:
            raise ApiError(
                429, "rate_limit_exceeded", "Too many streams of this response or account are open."
            )

        def note() -> str:
            place = self._runner.roster.place(job.name)
            return (
                ", ".join(filter(None, [f"place {place}" if place else "", progress.note()])) or "keep-alive"
            )

        outlet = early or await EventStream.open(request, {})
        stream = _Stream(
            outlet, events, progress, asyncio.Event(), partial(confirm, request), asyncio.Event()
        )
        self._open[stream] = note
        self._counts[job.account] += 1
        progress.listeners.add(stream.has_news)
        try:
            try:
                stream.outlet.send(events.opening())
                stream.outlet.keep_alive(note())
                await self._send(stream, job)
            except Exception as failure:
                stream.outlet.fail(events.interruption(as_api_error(failure)))
            await stream.outlet.close()
        finally:
            del self._open[stream]
            self._counts[job.account] -= 1
            progress.listeners.remove(stream.has_news)
        return stream.outlet.response

    async def _send(self, stream: _Stream, job: ResponseJob) -> None:
        while not job.final:
            self._runner.review(job.name)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(await self._runner.left_s(job)):
                    await self._send_while_open(stream, job)
                    await self._rest_if_moved(job)
            job = await self._refresh(job)
        if not stream.has_begun.is_set():
            await stream.confirm()
        if answer := job.answer or job.unseen_answer:
            await self._catch_up(stream, answer)
        stream.outlet.send_headers(timing(job))
        stream.outlet.send(stream.events.closing(job))

    async def _send_while_open(self, stream: _Stream, job: ResponseJob) -> None:
        while job.name in self._runner.roster.queue_entries:
            stream.has_news.clear()
            if self._is_stopping or (self._obstacle and stream.outlet.ticks_since_event > STALLED_TICKS):
                raise errors.unavailable(self._obstacle)
            if not stream.has_begun.is_set():
                await self._confirm(stream)
            if stream.progress.transcript and stream.has_begun.is_set():
                await self._catch_up(stream, stream.progress.transcript)
            await stream.has_news.wait()

    async def _rest_if_moved(self, job: ResponseJob) -> None:
        if not await self._runner.keeps(job):
            if self._is_stopping:
                raise errors.unavailable(self._obstacle)
            await asyncio.sleep(MOVED_POLL_S)

    async def _confirm(self, stream: _Stream) -> None:
        """A job may wait for a day, and outlasts its key. While the store is away, the stream waits."""
        has_started = stream.progress.started.is_set()
        try:
            await stream.confirm()
        except ApiError as error:
            if error.status == 401:
                raise
        else:
            if has_started:
                stream.has_begun.set()

    async def _catch_up(self, stream: _Stream, so_far: Transcript | ChoiceAnswer) -> None:
        for count, events in enumerate(stream.events.catch_up(so_far), 1):
            stream.outlet.send(events)
            await stream.outlet.pace()
            if not count % PIECES_A_TURN:
                await asyncio.sleep(0)
