"""Server-sent events, written straight to the socket.

aiohttp's `write` is a coroutine, which would cost a task switch for every token. This never waits:
what a slow reader has not taken is buffered up to a limit, and then the reader is dropped.
"""

import asyncio
from collections.abc import Callable
from typing import Self

import msgspec
from aiohttp import HttpVersion11, web

KEEP_ALIVE_TICKS = 2
MAX_UNREAD_BYTES = 4 << 20
LAST_READ_S = 30.0

_HEADERS = {"Content-Type": "text/event-stream", "Cache-Control": "no-cache", "X-Accel-Buffering": "no"}
_encode = msgspec.json.Encoder().encode


class EventStream:
    def __init__(self, response: web.StreamResponse, transport: asyncio.Transport, chunked: bool) -> None:
        self.response = response
        self._transport, self._chunked = transport, chunked
        self._quiet_ticks = 0

    @classmethod
    async def open(cls, request: web.Request, headers: dict[str, str]) -> Self:
        response = web.StreamResponse(headers=_HEADERS | headers)
        await response.prepare(request)
        assert request.transport is not None, "`prepare` raises if the client is gone"
        return cls(response, request.transport, chunked=request.version >= HttpVersion11)

    def text_sender(self, chunk: Callable[[str], object]) -> Callable[[str], None]:
        """Does what `send(chunk(text))` would, but builds the chunk around the text only once."""
        head, _, tail = _encode(chunk("\0")).rpartition(_encode("\0"))
        return lambda text: self.write(b"data: %b%b%b\n\n" % (head, _encode(text), tail))

    def send(self, event: object) -> None:
        self.write(b"data: %b\n\n" % _encode(event))

    def write(self, data: bytes) -> None:
        self._quiet_ticks = 0
        if not self._transport.is_closing():
            self._transport.write(b"%x\r\n%b\r\n" % (len(data), data) if self._chunked else data)

    def tick(self, waiting_for: str | None) -> None:
        """Call once a second."""
        self._quiet_ticks += 1
        if self._transport.get_write_buffer_size() > MAX_UNREAD_BYTES:
            self._transport.abort()
        elif self._quiet_ticks > KEEP_ALIVE_TICKS:  # The first tick may come just after a write.
            comment = f"waiting for a device to hold {waiting_for}" if waiting_for else "keep-alive"
            self.write(f": {comment}\n\n".encode())
            self._quiet_ticks = 1

    async def close(self) -> None:
        try:
            async with asyncio.timeout(LAST_READ_S):
                await self.response.write_eof()
        except (TimeoutError, ConnectionError):
            self._transport.abort()
