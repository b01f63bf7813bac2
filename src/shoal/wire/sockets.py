"""Binary WebSockets, for the processes that hold thousands of them. `_stream` does the work for each byte."""

import asyncio
import contextlib
import logging
import secrets
import socket
import ssl
import sys
import time
from collections.abc import Callable, Mapping
from enum import IntEnum
from functools import cache
from http import HTTPStatus
from typing import Any, Protocol
from urllib.parse import urlsplit

import aiohappyeyeballs

from shoal.system.addresses import forwarded_for
from shoal.wire import _stream, doors, upgrades
from shoal.wire.connection import Listener
from shoal.wire.frames import CALL, MAX_FRAME_BYTES
from shoal.wire.names import resolve

log = logging.getLogger(__name__)

MAX_FRAGMENTS = 1024
SMALL_FRAGMENT_BYTES = 1024  # The price of a message's size covers larger ones.
MAX_UNSENT_BYTES = 4 * MAX_FRAME_BYTES
MAX_SOCKET_PINGS_PER_MESSAGE = 100
HANDSHAKE_TIMEOUT_S = 10.0
CLOSE_TIMEOUT_S = 2.0
ACCEPT_RETRY_S = 1.0
WAITING_CONNECTIONS = 4096

# A frame's first byte.
_FIN = 0x80
_CONTINUATION, _FIRST_FRAGMENT, _BINARY, _CLOSE, _PING, _PONG = 0x00, 0x02, 0x82, 0x88, 0x89, 0x8A


class CloseCode(IntEnum):
    OK = 1000
    PROTOCOL_ERROR = 1002
    UNSUPPORTED_DATA = 1003
    POLICY_VIOLATION = 1008
    MESSAGE_TOO_BIG = 1009
    INTERNAL_ERROR = 1011


class Meter(Protocol):
    """Hears of what a connection costs besides its whole messages."""

    def pay_for_frame(self) -> bool:
        """For a ping, a pong, a small fragment or a TLS record without data. False ends the connection."""

    def on_held(self, size_bytes: int) -> None:
        """Its unfinished frame and its fragments now take at most so much."""


# It gets the peer's HTTP head, and returns the reply and what makes the listener. It may raise Refused.
OnHead = Callable[[bytes], tuple[bytes, Callable[["Socket"], Listener]]]


class Socket:
    """A `Connection`. Its listener is never called from within one of its own methods."""

    def __init__(
        self,
        tcp: socket.socket,
        tls: ssl.SSLContext | None,
        on_head: OnHead,
        host: str | None = None,
        request: bytes = b"",
    ) -> None:
        """A client has a `host` and a `request`."""
        self.tcp, self.largest_call_bytes = tcp, 0
        self._loop = asyncio.get_running_loop()
        # None once it is upgraded, or else what ended it.
        self.handshake: asyncio.Future[OSError | None] = self._loop.create_future()
        self._on_head, self._request = on_head, request
        self._listener: Listener | None = None
        self._meter: Meter | None = None
        self._fragments: list[bytes] = []
        self._fragment_bytes = self._frame_bytes = self._socket_pings = 0
        self._unsent, self._is_open, self._is_closing, self._has_ended = bytearray(), False, False, False
        tcp.setblocking(False)
        tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._tls: ssl.SSLObject | None = None
        methods: tuple[Callable[..., Any], ...] = ()
        if tls:
            incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
            self._tls = tls.wrap_bio(incoming, outgoing, server_side=not request, server_hostname=host)
            session = vars(self._tls)["_sslobj"]  # Its wrapper would add a call in Python to each record.
            methods = incoming.write, session.read, session.write, outgoing.read
        seed = secrets.randbits(64)
        self._stream = _stream.Stream(tcp.fileno(), bool(request), MAX_FRAME_BYTES, seed, *methods)
        self._loop.add_reader(tcp.fileno(), self._read)
        self._timer = self._loop.call_later(HANDSHAKE_TIMEOUT_S, self._end, TimeoutError("no handshake"))
        if request:
            with contextlib.suppress(ssl.SSLWantReadError):
                if self._tls:
                    self._tls.do_handshake()
            self._go_on_with_handshake()

    def report_to(self, meter: Meter) -> None:
        self._meter = meter

    @property
    def peer_address(self) -> str:
        try:
            return str(self.tcp.getpeername()[0])
        except OSError:
            return "0.0.0.0"

    @property
    def unread_s(self) -> float:
        """How long ago the frame that is being heard had come, at least. 0 without SO_TIMESTAMP."""
        came_at = self._stream.came_at
        return max(time.time() - came_at, 0.0) if came_at else 0.0

    def send(self, frame: bytes) -> None:
        if len(frame) > self.largest_call_bytes and frame[0] == CALL:
            self.largest_call_bytes = len(frame)
        if self._is_open:
            self._write(_BINARY, frame)

    def close(self, code: CloseCode = CloseCode.OK, reason: str = "") -> None:
        if self._is_open:
            self._write(_CLOSE, code.to_bytes(2) + reason.encode())
        self._hang_up()

    def drop(self) -> None:
        """With no goodbye, and not in the middle of a read."""
        self._is_open, self._is_closing = False, True
        self._loop.call_soon(self._end)

    def _write(self, first_byte: int, payload: bytes) -> None:
        try:
            rest = self._stream.write(first_byte, payload)
        except Exception as error:  # Whoever sends is in the middle of work for other connections too.
            if not isinstance(error, ssl.SSLError):
                log.exception("a connection is ended, since a frame could not be written")
            self.drop()
            return
        if rest:
            if not self._unsent:
                self._loop.add_writer(self.tcp.fileno(), self._write_more)
            self._unsent += rest
            if len(self._unsent) > MAX_UNSENT_BYTES:
                self.drop()

    def _write_more(self) -> None:
        try:
            del self._unsent[: self.tcp.send(self._unsent)]
        except BlockingIOError:
            return
        except OSError:
            self._end()
            return
        if not self._unsent:
            self._loop.remove_writer(self.tcp.fileno())
            self._stream.is_blocked = False
            if self._is_closing:
                self._on_last_sent()

    def _hang_up(self) -> None:
        if self._is_closing:
            return
        self._is_open, self._is_closing, self._stream.is_deaf = False, True, True
        # A peer that reads nothing would keep a graceful close waiting for ever.
        self._timer.cancel()
        self._timer = self._loop.call_later(CLOSE_TIMEOUT_S, self._end)
        if self._tls:
            with contextlib.suppress(ssl.SSLError):
                self._tls.unwrap()
            self._write(_stream.RAW, b"")
        if not self._unsent:
            self._on_last_sent()

    def _on_last_sent(self) -> None:
        if not self._tls:
            self.drop()
            return
        with contextlib.suppress(OSError):  # The peer answers TLS's goodbye, and then its end is read.
            self.tcp.shutdown(socket.SHUT_WR)

    def _end(self, error: OSError | None = None) -> None:
        if self._has_ended:
            return
        self._is_open, self._is_closing, self._has_ended = False, True, True
        self._timer.cancel()
        self._loop.remove_reader(self.tcp.fileno())
        self._loop.remove_writer(self.tcp.fileno())
        self.tcp.close()
        listener, self._listener, self._meter, self._tls = self._listener, None, None, None
        self._fragments, self._unsent = [], bytearray()
        del self._stream, self._on_head
        if not self.handshake.done():
            self.handshake.set_result(error or ConnectionResetError("it was closed during the handshake"))
        if listener:
            listener.on_close()

    def _read(self) -> None:
        try:
            for item in self._stream.read():
                if isinstance(item, tuple):
                    self._on_other(*item)
                elif self._fragments or self._is_closing:
                    self._on_other(_BINARY, item)
                elif listener := self._listener:
                    self._socket_pings = 0
                    listener.on_frame(item)
        except Exception:
            log.exception("a connection is ended, since its frame could not be handled")
            self.close(CloseCode.INTERNAL_ERROR)

    def _on_other(self, kind: int, value: Any) -> None:
        if kind == _stream.ENDED:
            if self._tls and not self._is_closing:
                self._write(_stream.RAW, b"")  # Its alert, if it has one.
            self._end(value)
        elif self._is_closing:  # The rest of what was read with the frame that ended it.
            return
        elif kind == _stream.HELD:
            self._frame_bytes = value
            self._report_held()
        elif not self._listener:
            self._on_handshake(kind, value)
        elif kind == _CLOSE:
            self.close()
        elif kind in (_PING, _PONG, _stream.TLS_SPOKE):
            self._on_socket_ping(kind, value)
        elif kind in ((_CONTINUATION, _CONTINUATION | _FIN) if self._fragments else (_FIRST_FRAGMENT,)):
            self._on_fragment(value, bool(kind & _FIN))
        elif kind == _stream.TOO_LONG:
            self.close(CloseCode.MESSAGE_TOO_BIG, f"a message has at most {MAX_FRAME_BYTES} bytes")
        elif kind == _stream.MALFORMED:
            self.close(CloseCode.PROTOCOL_ERROR, "a frame is malformed")
        else:
            self.close(CloseCode.UNSUPPORTED_DATA, "only binary messages are understood")

    def _on_handshake(self, kind: int, value: Any) -> None:
        if kind == _stream.TLS_SPOKE:
            self._socket_pings += 1
            if self._socket_pings > MAX_SOCKET_PINGS_PER_MESSAGE:
                self.drop()
            else:
                self._go_on_with_handshake()
        elif kind == _stream.HEAD:
            self._upgrade(value)
        else:
            self.drop()

    def _go_on_with_handshake(self) -> None:
        if self._tls and not self._tls.version():
            self._write(_stream.RAW, b"")
        else:
            self._write(_stream.RAW, self._request)
            self._request = b""

    def _upgrade(self, head: bytes) -> None:
        try:
            reply, attach = self._on_head(head)
        except upgrades.Refused as refusal:
            self.handshake.set_result(upgrades.Refused(str(refusal)))  # Its traceback would keep this.
            self._write(_stream.RAW, refusal.reply)
            self._hang_up()
            return
        self._timer.cancel()
        self._is_open, self._socket_pings = True, 0
        if reply:
            self._write(_stream.RAW, reply)
        self._listener = attach(self)
        self.handshake.set_result(None)

    def _report_held(self) -> None:
        if self._meter:
            self._meter.on_held(self._frame_bytes + self._fragment_bytes)

    def _is_paid(self) -> bool:
        return not self._meter or self._meter.pay_for_frame()

    def _on_socket_ping(self, kind: int, payload: bytes) -> None:
        self._socket_pings += 1
        if self._socket_pings > MAX_SOCKET_PINGS_PER_MESSAGE or not self._is_paid():
            self.close(CloseCode.POLICY_VIOLATION, "too many pings")
        elif kind == _PING:
            self._write(_PONG, payload)
        elif kind == _stream.TLS_SPOKE:
            self._write(_stream.RAW, b"")

    def _on_fragment(self, payload: bytes, is_last: bool) -> None:
        self._fragment_bytes += len(payload)
        if self._fragment_bytes > MAX_FRAME_BYTES or len(self._fragments) >= MAX_FRAGMENTS:
            limits = f"a message has at most {MAX_FRAME_BYTES} bytes, in {MAX_FRAGMENTS} fragments"
            self.close(CloseCode.MESSAGE_TOO_BIG, limits)
            return
        if len(payload) < SMALL_FRAGMENT_BYTES and not is_last and not self._is_paid():
            self.close(CloseCode.POLICY_VIOLATION, "too many small fragments")
            return
        self._fragments.append(payload)
        if is_last and self._listener:
            message = b"".join(self._fragments)
            self._fragments, self._fragment_bytes = [], 0
            self._listener.on_frame(message)
        self._report_held()


@cache
def _default_tls() -> ssl.SSLContext:
    return ssl.create_default_context()


async def dial(
    url: str, listener: Listener, headers: Mapping[str, str] | None = None, tls: ssl.SSLContext | None = None
) -> Socket:
    """Raises OSError. Before this returns, the listener may hear a refusal, but nothing else."""
    place = urlsplit(url)
    host, is_secure = place.hostname or "", place.scheme == "wss"
    request, key = upgrades.make_request(place.netloc, place.path or "/", headers or {})

    def on_head(head: bytes) -> tuple[bytes, Callable[[Socket], Listener]]:
        upgrades.check_reply(head, key)
        return b"", lambda _: listener

    async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
        tcp = await aiohappyeyeballs.start_connection(
            await resolve(host, place.port or (443 if is_secure else 80))
        )
        connection = Socket(tcp, (tls or _default_tls()) if is_secure else None, on_head, host, request)
        try:
            if error := await asyncio.shield(connection.handshake):
                raise error
        except BaseException:
            connection.drop()
            raise
    return connection


Accept = Callable[[Socket, str, str], Listener]
PageRefusal = Callable[[str | None], str | None]


class Server:
    """It accepts one connection a loop turn, so that a herd's TLS handshakes don't hold up calls."""

    def __init__(
        self, listening: socket.socket, tls: ssl.SSLContext | None, accept: Accept, page_refusal: PageRefusal
    ) -> None:
        self.sockets, self._loop = [listening], asyncio.get_running_loop()
        self._tls, self._accept, self._page_refusal = tls, accept, page_refusal
        listening.setblocking(False)
        listening.listen(WAITING_CONNECTIONS)
        self._listen()

    def close(self) -> None:
        """Its connections stay."""
        while self.sockets:
            with self.sockets.pop() as listening:
                self._loop.remove_reader(listening.fileno())

    def _listen(self) -> None:
        for listening in self.sockets:
            self._loop.add_reader(listening.fileno(), self._take, listening)

    def _take(self, listening: socket.socket) -> None:
        try:
            tcp, _ = listening.accept()
        except (BlockingIOError, ConnectionError):
            return
        except OSError as error:  # Such as no more descriptors. The socket would stay readable.
            log.error("cannot accept a connection: %s", error)
            self._loop.remove_reader(listening.fileno())
            self._loop.call_later(ACCEPT_RETRY_S, self._listen)
            return
        try:
            Socket(tcp, self._tls, self._on_head)
        except OSError:  # It has already been reset.
            tcp.close()

    def _on_head(self, head: bytes) -> tuple[bytes, Callable[[Socket], Listener]]:
        reply, headers = upgrades.answer_request(head)
        if refusal := self._page_refusal(headers.get("Origin")):
            raise upgrades.Refused(refusal, HTTPStatus.FORBIDDEN)
        forwarded = forwarded_for(headers.items())
        return reply, lambda connection: self._accept(connection, connection.peer_address, forwarded)


async def serve(
    host: str,
    port: int,
    tls: ssl.SSLContext | None,
    accept: Accept,
    page_refusal: PageRefusal = lambda origin: None,
    divert: doors.Divert = lambda connection: False,
) -> Server:
    """`accept` gets each connection, its peer's address and its X-Forwarded-For header.

    Before that, `page_refusal` gets its Origin header, since browsers let any page dial any WebSocket.
    And before anything is read, `divert` may take it away.
    """
    listening = doors.open_port(host, port, divert)
    if sys.platform == "linux":
        # Otherwise a herd is accepted while it is still silent, and its handshakes then come all at once.
        listening.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, int(HANDSHAKE_TIMEOUT_S))
    return Server(listening, tls, accept, page_refusal)


async def serve_handed(
    door: int, tls: ssl.SSLContext | None, accept: Accept, page_refusal: PageRefusal
) -> Server:
    """The same for diverted connections, which come through a Unix socket."""
    return Server(doors.Door(fileno=door), tls, accept, page_refusal)
