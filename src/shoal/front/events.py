"""A response that is sent as it comes, straight to the socket.

aiohttp's `write` is a coroutine, which would cost a task switch for every token. This never waits:
what a slow reader has not taken is buffered up to a limit, and then the reader is dropped.
"""

import asyncio
from collections.abc import Callable, Iterable
from typing import Self

import msgspec
from aiohttp import HttpVersion11, web

from shoal.model.text.fields import Json

KEEP_ALIVE_TICKS = 2
MAX_UNREAD_BYTES = 4 << 20
LAST_READ_S = 30.0

_HEADERS = {"Cache-Control": "no-cache", "X-Accel-Buffering": "no"}
_encode = msgspec.json.Encoder().encode


class OpenResponse:
    content_type: str

    def __init__(self, response: web.StreamResponse, transport: asyncio.Transport, chunked: bool) -> None:
        self.response = response
        self._transport, self._chunked = transport, chunked
        self._quiet_ticks = 0

    @classmethod
    async def open(cls, request: web.Request, headers: dict[str, str]) -> Self:
        response = web.StreamResponse(headers=_HEADERS | headers | {"Content-Type": cls.content_type})
        await response.prepare(request)
        assert request.transport is not None, "`prepare` raises if the client is gone"
        return cls(response, request.transport, chunked=request.version >= HttpVersion11)

    def write(self, data: bytes) -> None:
        self._quiet_ticks = 0
        if not self._transport.is_closing():
            self._transport.write(b"%x\r\n%b\r\n" % (len(data), data) if self._chunked else data)

    def tick(self, note: Callable[[], str]) -> None:
        """Call once a second."""
        self._quiet_ticks += 1
        if self._transport.get_write_buffer_size() > MAX_UNREAD_BYTES:
            self._transport.abort()
        elif self._quiet_ticks > KEEP_ALIVE_TICKS:  # The first tick may come just after a write.
            self.keep_alive(note())
            self._quiet_ticks = 1

    def keep_alive(self, note: str) -> None:
        raise NotImplementedError

    def fail(self, error: Json) -> None:
        raise NotImplementedError

    async def close(self) -> None:
        try:
            async with asyncio.timeout(LAST_READ_S):
                await self.response.write_eof()
        except (TimeoutError, ConnectionError):
            self._transport.abort()


class EventStream(OpenResponse):
    content_type = "text/event-stream"

    def text_sender(self, chunk: Callable[[str], Json]) -> Callable[[str, object], None]:
        """Does what `send([chunk(text)])` would, but builds the chunk around the text only once."""
        head, _, tail = _encode(chunk("\0")).rpartition(_encode("\0"))
        return lambda text, _: self.write(b"data: %b%b%b\n\n" % (head, _encode(text), tail))

    def send(self, events: Iterable[Json | str]) -> None:
        for event in events:
            if isinstance(event, str):
                self.write(f"data: {event}\n\n".encode())
            else:
                name = f"event: {event['type']}\n" if "type" in event else ""
                self.write(b"%bdata: %b\n\n" % (name.encode(), _encode(event)))

    def keep_alive(self, note: str) -> None:
        self.write(f": {note}\n\n".encode())

    def fail(self, error: Json) -> None:
        self.send([error])


class PaddedJson(OpenResponse):
    """A whole reply that takes long. JSON may begin with white space, which keeps every timeout at bay."""

    content_type = "application/json"

    def send(self, whole: Json) -> None:
        self.write(_encode(whole))

    def keep_alive(self, note: str) -> None:
        self.write(b"\n")

    def fail(self, error: Json) -> None:
        """The status is sent already. So that every client raises, this is no JSON, and it breaks off."""
        self.write(b"error: %b\n" % _encode(error))
        self._transport.close()
