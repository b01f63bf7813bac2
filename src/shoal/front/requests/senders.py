"""A reply as it goes out to its client, whole or streamed."""

import dataclasses
from functools import partial

from aiohttp import web

from shoal.api.adapters import Format, format_of
from shoal.api.completion import Heading
from shoal.front.engines.chat import OnPiece
from shoal.front.http import json_response
from shoal.front.requests.attempt import Attempt, Listener
from shoal.front.requests.events import TEXT_PLACE, EventStream, PaddedJson
from shoal.front.requests.exchange import Exchange
from shoal.text.markup import NO_MARKUP
from shoal.text.transcript import ChoiceAnswer, Scored, Transcript

SILENT_S = 45.0  # How long a whole reply's headers wait. nginx gives up on silence after 60 s.
LARGE_BYTES = 256 << 10  # A whole reply that weighs more is sent as it is made.
PIECES_A_TOKEN = 32  # How fast a stream catches up while its reply goes on.


def _headers(heading: Heading) -> dict[str, str]:
    return {"X-Request-Id": heading.request_id, "X-Seed": str(heading.seed)}


class WholeSender(Listener):
    response: web.StreamResponse  # Once it is closed.

    def __init__(self, exchange: Exchange, attempt: Attempt) -> None:
        self._exchange, self._attempt = exchange, attempt

    async def wait(self, heading: Heading) -> None:
        self._exchange.begin(heading.request_id)
        self._exchange.open_at(self._exchange.asked_s + SILENT_S, PaddedJson, _headers(heading))

    async def open(self, heading: Heading) -> None:
        await self.wait(heading)

    async def close(self, answers: list[ChoiceAnswer]) -> None:
        heading, is_large = self._attempt.heading, self._attempt.weight.extra_bytes > LARGE_BYTES
        assert heading
        whole = format_of(dataclasses.replace(heading, listing=iter) if is_large else heading).whole(answers)
        self._exchange.add_timings(whole)
        if is_large or self._exchange.outlet:
            padded = await self._exchange.open(PaddedJson, _headers(heading))
            await padded.send(whole)
            padded.trailers = self._exchange.timing()
            self.response = padded.response
        else:
            self.response = json_response(whole, headers=_headers(heading) | self._exchange.timing())


class _Backlog:
    """One choice's pieces on their way out. While the reader is full, they wait in `so_far`."""

    def __init__(self, events: EventStream, send: OnPiece, so_far: Transcript | ChoiceAnswer) -> None:
        self._events, self._send, self._pieces, self._scores = events, send, so_far.pieces, so_far.scores
        self._sent, self._is_live = 0, isinstance(so_far, Transcript)

    def on_piece(self, text: str, scored: Scored | None) -> None:
        if self._sent + 1 == len(self._pieces) and not self._events.is_full:
            self._sent += 1
            self._send(text, scored)
            return
        last = min(self._sent + PIECES_A_TOKEN, len(self._pieces))
        while self._sent < last and not self._events.is_full:
            self._send_next()

    async def send_all(self) -> None:
        while self._sent < len(self._pieces):
            if not self._events.is_full:
                self._events.hold()
                self._send_next()
            await self._events.pace(self._is_live)

    def _send_next(self) -> None:
        self._send(self._pieces[self._sent], self._scores[self._sent] if self._scores else None)
        self._sent += 1


def _send_piece(events: EventStream, form: Format, index: int, text: str, scored: Scored | None) -> None:
    events.send(form.piece(index, text, scored))


class StreamSender(Listener):
    response: web.StreamResponse  # Once it is open.

    def __init__(self, exchange: Exchange) -> None:
        self._exchange = exchange
        self._backlogs: dict[int, _Backlog] = {}

    async def wait(self, heading: Heading) -> None:
        exchange = self._exchange
        if not exchange.has_begun:
            exchange.begin(heading.request_id)
            self._events = await exchange.open(EventStream, _headers(heading))
            if exchange.is_early:
                self._events.send_headers(_headers(heading))

    async def open(self, heading: Heading) -> None:
        await self.wait(heading)
        self.response = self._events.response
        self._format = self._exchange.format = format_of(heading)
        self._events.hold()
        self._events.send(self._format.opening())

    async def begin(self, index: int, so_far: Transcript | ChoiceAnswer) -> OnPiece:
        events, form = self._events, self._format
        events.send(form.begin(index, so_far.markup))
        send: OnPiece = partial(_send_piece, events, form, index)
        is_plain = so_far.markup == NO_MARKUP and so_far.scores is None
        if is_plain and (pattern := form.plain_piece(index, TEXT_PLACE)):
            send = events.text_sender(pattern)
        backlog = self._backlogs[index] = _Backlog(events, send, so_far)
        await backlog.send_all()
        return backlog.on_piece

    async def catch_up(self, index: int) -> None:
        await self._backlogs.pop(index).send_all()

    def end(self, index: int, answer: ChoiceAnswer) -> None:
        self._events.hold()  # So that the timings cost no write of their own.
        last = self._format.end(index, answer)
        self._exchange.add_timings(*last)
        self._events.send(last)

    async def close(self, answers: list[ChoiceAnswer]) -> None:
        self._events.send_headers(self._exchange.timing())
        self._events.flush()
        closing = self._format.closing(answers)
        self._exchange.add_timings(*closing)
        self._events.send(closing)
