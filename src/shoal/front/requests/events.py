"""A response that is sent as it comes, straight to the socket.

aiohttp's `write` is a coroutine, which would cost a task switch for every token. This never waits:
what a slow reader has not taken is buffered up to a limit, and one that then takes nothing is dropped.
What is known already, such as a stored answer, is made only as fast as it is read.
"""

import asyncio
import socket
import struct
import time
from collections.abc import Callable, Iterable, Iterator
from functools import lru_cache
from typing import Self, cast

import msgspec
from aiohttp import HttpVersion11, web
from aiohttp.http import StreamWriter

from shoal.ingress.arrival import taken_bytes, untaken_bytes
from shoal.ingress.port import UNREAD_S
from shoal.runtime.silence import silence_timeout
from shoal.text.fields import Json

KEEP_ALIVE_TICKS = 2
MAX_UNREAD_BYTES = 4 << 20
FULL_TICKS = 10  # For so long, a reader with that much may take nothing.
LAST_READ_S = 30.0  # The same for one that the front waits for.
LAST_BYTES_PER_S = 32 << 10  # No account pays for a reply that has ended, so its rest must go at this pace.
FLUSH_POLL_S = 0.05
TURN_BYTES = 64 << 10  # Made in one turn of the loop.
TEXT_PLACE = "\0"

_HEADERS = {"Cache-Control": "no-cache", "X-Accel-Buffering": "no"}
_ENDINGS = {"error", "message_stop", *(f"response.{end}" for end in ("completed", "incomplete", "failed"))}
_encode = msgspec.json.Encoder().encode


@lru_cache(1)
def _turnstile(loop: asyncio.AbstractEventLoop) -> asyncio.Lock:
    """Large responses go one to a turn of the loop, so that a turn is short however many there are."""
    return asyncio.Lock()


def _needs_chunks(request: web.Request, content_type: str) -> bool:
    """Under TLS, nginx takes even a reset for the end of an HTTP/1.0 body, but it reads chunks.

    Other readers of events pass over the chunks' sizes. JSON gets them only if it is asked for as nginx does.
    """
    is_like_nginx = request.headers.get("Connection", "").lower() == "close"
    is_harmless = content_type == EventStream.content_type
    return request.version < HttpVersion11 and request.secure and (is_like_nginx or is_harmless)


async def until_read(handler: web.RequestHandler) -> None:
    """Waits while its reader takes what has been written, at the pace that an ended reply asks for.

    A transport does not count what it has encrypted, but the kernel is full while any of that waits.
    """
    if not (connection := handler.transport and handler.transport.get_extra_info("socket")):
        return
    began_s, before_bytes = time.monotonic(), taken_bytes(connection)
    while handler.transport and (handler.transport.get_write_buffer_size() or untaken_bytes(connection)):
        earned_s = (taken_bytes(connection) - before_bytes) / LAST_BYTES_PER_S
        if time.monotonic() - began_s > LAST_READ_S + earned_s:
            return
        await asyncio.sleep(FLUSH_POLL_S)


class OpenResponse:
    content_type: str

    def __init__(self, response: web.StreamResponse, request: web.Request) -> None:
        assert request.transport is not None, "`prepare` raises if the client is gone"
        self.response = response
        self._transport, self._is_old = request.transport, request.version < HttpVersion11
        self._chunked = not self._is_old or _needs_chunks(request, self.content_type)
        self._writer, self._protocol = cast(StreamWriter, request.writer), request.protocol
        self._quiet_ticks = self._turn_bytes = self._unread_bytes = self._seen_taken_bytes = 0
        self._has_failed = False
        self._held: list[bytes] | None = None
        self._reset_on_close(True)
        self._allow_pause(0)  # It has its own bounds.

    @classmethod
    async def open(cls, request: web.Request, headers: dict[str, str]) -> Self:
        response = web.StreamResponse(headers=_HEADERS | headers | {"Content-Type": cls.content_type})
        if request.version < HttpVersion11:
            response.force_close()  # Only that ends its body, and aiohttp would keep it alive if asked to.
        if _needs_chunks(request, cls.content_type):
            response.headers["Transfer-Encoding"] = "chunked"
        await response.prepare(request)
        return cls(response, request)

    @property
    def is_full(self) -> bool:
        return self._transport.get_write_buffer_size() > MAX_UNREAD_BYTES

    def write(self, data: bytes) -> None:
        self._quiet_ticks = 0
        self._turn_bytes += len(data)
        if self._held is not None:
            self._held.append(data)
        elif not (self._has_failed or self._transport.is_closing()):
            self._transport.write(b"%x\r\n%b\r\n" % (len(data), data) if self._chunked else data)

    def hold(self) -> None:
        """What is written in the rest of this turn of the loop goes out as one chunk."""
        if self._held is None:
            self._held = []
            asyncio.get_running_loop().call_soon(self.flush)

    def flush(self) -> None:
        held, self._held, turn_bytes = self._held, None, self._turn_bytes
        if held:
            self.write(b"".join(held))
            self._turn_bytes = turn_bytes

    async def pace(self, is_live: bool = False) -> None:
        """After a turn's worth of writes, waits for the reader, and lets other replies go on.

        A reply that `is_live` waits only while its reader is full, and leaves it to `tick` to drop that.
        """
        if self._turn_bytes < TURN_BYTES and not self.is_full:
            return
        self.flush()
        self._turn_bytes = 0
        if is_live:
            while self.is_full and not self._transport.is_closing():
                await asyncio.sleep(FLUSH_POLL_S)
        else:
            try:
                async with silence_timeout(LAST_READ_S, self._taken_bytes):
                    await self._writer.drain()
            except TimeoutError:
                self._transport.abort()
        async with _turnstile(asyncio.get_running_loop()):
            await asyncio.sleep(0)
        if self._transport.is_closing():
            raise ConnectionResetError

    def tick(self, note: Callable[[], str]) -> None:
        """Call once a second."""
        self._quiet_ticks += 1
        unread_bytes, self._unread_bytes = self._unread_bytes, self._transport.get_write_buffer_size()
        if self._unread_bytes > MAX_UNREAD_BYTES:
            seen_bytes, self._seen_taken_bytes = self._seen_taken_bytes, self._taken_bytes()
            if self._unread_bytes < unread_bytes or 0 < seen_bytes < self._seen_taken_bytes:
                self._quiet_ticks = 0
            elif self._quiet_ticks > FULL_TICKS:
                self._transport.abort()
        elif self._quiet_ticks > KEEP_ALIVE_TICKS:  # The first tick may come just after a write.
            self.keep_alive(note())
            self._quiet_ticks = 1

    def keep_alive(self, note: str) -> None:
        raise NotImplementedError

    def fail(self, error: Json) -> None:
        """Nothing follows it, though the reply may take some turns of the loop to stop."""
        self.flush()
        self._send_error(error)
        self._has_failed = True

    def _send_error(self, error: Json) -> None:
        raise NotImplementedError

    async def close(self) -> None:
        self.flush()
        if self._is_old and self._chunked and not self._transport.is_closing():
            self._transport.write(b"0\r\n\r\n")
        most_s = LAST_READ_S + self._transport.get_write_buffer_size() / LAST_BYTES_PER_S
        try:
            async with asyncio.timeout(most_s), silence_timeout(LAST_READ_S, self._taken_bytes):
                await self._finish()
            self._reset_on_close(False)
            self._allow_pause(UNREAD_S)
        except (TimeoutError, ConnectionError):
            self._transport.abort()

    async def _finish(self) -> None:
        await self.response.write_eof()
        while self._transport.get_write_buffer_size() and not self._transport.is_closing():
            await asyncio.sleep(FLUSH_POLL_S)

    def _taken_bytes(self) -> int:
        """Our own buffer shrinks only once the reader has taken a third of the kernel's, which is large."""
        return 0 if self._transport.is_closing() else taken_bytes(self._transport.get_extra_info("socket"))

    def _allow_pause(self, pause_s: float) -> None:
        """For how long the kernel lets a reader take nothing. 0 is no limit."""
        if hasattr(socket, "TCP_USER_TIMEOUT") and not self._transport.is_closing():
            connection = self._transport.get_extra_info("socket")
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(pause_s * 1000))

    def _reset_on_close(self, is_on: bool) -> None:
        """In HTTP/1.0, which proxies speak, a plain close ends the body. A dying process must send none."""
        if self._is_old and not self._transport.is_closing():
            linger = struct.pack("ii", is_on, 0)
            self._transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)


def _event(event: Json) -> bytes:
    name = f"event: {event['type']}\n" if "type" in event else ""
    return b"%bdata: %b\n\n" % (name.encode(), _encode(event))


def _is_ending(data: bytes) -> bool:
    event = msgspec.json.decode(data) if data.startswith(b"{") else {}
    return data == b"[DONE]" or "error" in event or event.get("type") in _ENDINGS


class EventStream(OpenResponse):
    content_type = "text/event-stream"
    ticks_since_event = 0
    relayed = b""  # The last events that came from another fleet.

    def text_sender(self, pattern: Json) -> Callable[[str, object], None]:
        """Sends this event with each text in place of `TEXT_PLACE`, and encodes the rest only once."""
        head, _, tail = _event(pattern).rpartition(_encode(TEXT_PLACE))

        def send(text: str, _: object) -> None:
            self.ticks_since_event = 0
            self.write(b"%b%b%b" % (head, _encode(text), tail))

        return send

    def send(self, events: Iterable[Json | str]) -> None:
        for event in events:
            self.ticks_since_event = 0
            self.write(f"data: {event}\n\n".encode() if isinstance(event, str) else _event(event))

    def send_headers(self, headers: dict[str, str]) -> None:
        """As comments, in a stream that opened before they were known."""
        for name, value in headers.items():
            self.keep_alive(f"{name}: {value}")

    def keep_alive(self, note: str) -> None:
        self.write(f": {note}\n\n".encode())

    def _send_error(self, error: Json) -> None:
        """Among another fleet's numbered events, it repeats the number after which to go on."""
        last = (b"\n" + self.relayed).rpartition(b"\ndata: ")[2].partition(b"\n")[0]
        if _is_ending(last):
            return
        if b'"sequence_number"' in last and "type" not in error:
            number = msgspec.json.decode(last).get("sequence_number")
            error = {**error["error"], **error, "type": "error", "sequence_number": number}
        self.send([error])


class PaddedJson(OpenResponse):
    """A whole reply that is slow or large. JSON may begin with white space, which keeps timeouts at bay."""

    content_type = "application/json"
    trailers: dict[str, str] | None = None  # Headers that follow the body. HTTP/1.0 has none.
    has_begun = False

    async def send(self, whole: Json) -> None:
        self.has_begun, unsent = True, bytearray()
        for part in _parts(whole):
            unsent += part
            if len(unsent) >= TURN_BYTES:
                self.write(bytes(unsent))
                unsent.clear()
                await self.pace()
        if unsent:
            self.write(bytes(unsent))

    def keep_alive(self, note: str) -> None:
        if not self.has_begun:
            self.write(b"\n")

    def _send_error(self, error: Json) -> None:
        """The status is sent already. So that every client raises, this is no JSON, and it breaks off."""
        self.write(b"error: %b\n" % _encode(error))
        self._reset_on_close(False)  # That would drop the error.
        self._transport.close()

    async def _finish(self) -> None:
        """An error waits behind all that is unread, and the connection ends once it has gone out."""
        if not self._has_failed:
            self._send_trailers()
            await super()._finish()
        while self._has_failed and self._protocol.transport:
            await asyncio.sleep(FLUSH_POLL_S)

    def _send_trailers(self) -> None:
        """aiohttp has no call for them, so this writes the last chunk in its place."""
        if self.trailers and not (self._is_old or self._transport.is_closing()):
            lines = "".join(f"{name}: {value}\r\n" for name, value in self.trailers.items())
            self._transport.write(f"0\r\n{lines}\r\n".encode())
            self._writer.chunked = False


def _parts(value: object) -> Iterator[bytes]:
    """JSON in which an iterator stands for a list, and is read only as far as the parts are."""
    if isinstance(value, Iterator):
        yield b"["
        for index, item in enumerate(value):
            yield b"," if index else b""
            yield from _parts(item)
        yield b"]"
    elif isinstance(value, dict) and any(isinstance(each, dict | Iterator) for each in value.values()):
        for index, (key, item) in enumerate(value.items()):
            yield b"%b%b:" % (b"," if index else b"{", _encode(key))
            yield from _parts(item)
        yield b"}"
    else:
        yield _encode(value)
