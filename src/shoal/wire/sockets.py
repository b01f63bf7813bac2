"""Binary WebSockets on picows, for the processes that hold thousands of them."""

import asyncio
import logging
import socket
import ssl
import sys
from collections.abc import Callable, Mapping
from http import HTTPStatus
from typing import Any, Protocol

import picows
from picows import WSCloseCode, WSFrame, WSMsgType, WSTransport

from shoal.system.addresses import forwarded_for
from shoal.wire import doors
from shoal.wire.connection import Listener
from shoal.wire.frames import CALL, MAX_FRAME_BYTES

log = logging.getLogger(__name__)

MAX_FRAGMENTS = 1024
SMALL_FRAGMENT_BYTES = 1024  # The price of a message's size covers larger ones.
MAX_UNSENT_BYTES = 4 * MAX_FRAME_BYTES
MAX_SOCKET_PINGS_PER_MESSAGE = 100
READ_BUFFER_BYTES = 4096
HANDSHAKE_TIMEOUT_S = 10.0
CLOSE_TIMEOUT_S = 2.0
WAITING_CONNECTIONS = 4096

_BINARY = WSMsgType.BINARY


class Meter(Protocol):
    """Hears of what a connection costs besides its whole messages."""

    def pay_for_frame(self) -> bool:
        """For a ping, a pong or a small fragment. False ends the connection."""

    def on_held(self, size_bytes: int) -> None:
        """Its read buffer and its fragments now take about so much."""


class _WatchedBuffer(asyncio.BufferedProtocol):
    """picows tells nothing of a frame before its end. Its buffer doubles when full, and never shrinks."""

    def __init__(self, inner: Any, on_grown: Callable[[int], None]) -> None:
        self._inner, self._on_grown, self._most_free_bytes = inner, on_grown, 0
        for name in "buffer_updated", "eof_received", "pause_writing", "resume_writing":
            setattr(self, name, getattr(inner, name))

    def connection_lost(self, exc: Exception | None) -> None:
        self._inner.connection_lost(exc)
        vars(self).clear()  # Or a cycle would keep the buffer until the next collection.

    def get_buffer(self, sizehint: int) -> memoryview:
        free: memoryview = self._inner.get_buffer(sizehint)
        if len(free) > self._most_free_bytes:
            self._most_free_bytes = len(free)
            self._on_grown(2 * len(free))
        return free


class Socket(picows.WSListener):
    """A `Connection`. picows delivers frames, so fragmented messages are put together here."""

    def __init__(self, attach: Callable[["Socket"], Listener]) -> None:
        self.upgraded = False
        self._attach = attach
        self._fragments: list[bytes] = []
        self._fragment_bytes = self._buffer_bytes = self._socket_pings = 0
        self._meter: Meter | None = None
        self.largest_call_bytes = 0

    def report_to(self, meter: Meter) -> None:
        self._meter, transport = meter, self._transport.underlying_transport
        transport.set_protocol(_WatchedBuffer(transport.get_protocol(), self._on_buffer_grown))

    def _on_buffer_grown(self, size_bytes: int) -> None:
        self._buffer_bytes = size_bytes
        self._report_held()

    def _report_held(self) -> None:
        if self._meter:
            self._meter.on_held(self._buffer_bytes + self._fragment_bytes)

    def _is_paid(self) -> bool:
        return not self._meter or self._meter.pay_for_frame()

    def send(self, frame: bytes) -> None:
        if len(frame) > self.largest_call_bytes and frame[0] == CALL:
            self.largest_call_bytes = len(frame)
        # A broken connection is reported a loop turn later, and each write until then is logged.
        try:
            if not self._is_closing():
                self._transport.send(_BINARY, frame)
        except Exception:  # Whoever sends is in the middle of work for other connections too.
            log.exception("a connection is ended, since a frame could not be written")
            self._transport.disconnect(False)

    def close(self, code: WSCloseCode = WSCloseCode.OK, reason: str = "") -> None:
        if not self._transport.is_close_frame_sent:
            self._transport.send_close(code, reason.encode())
            self._transport.disconnect()
            # A peer that reads nothing would keep a graceful close waiting for ever.
            asyncio.get_running_loop().call_later(CLOSE_TIMEOUT_S, self._transport.disconnect, False)

    def drop(self) -> None:
        """With no goodbye, and not in the middle of a read."""
        asyncio.get_running_loop().call_soon(self._transport.disconnect, False)

    @property
    def peer_address(self) -> str:
        peer = self._transport.underlying_transport.get_extra_info("peername")
        return str(peer[0]) if peer else "0.0.0.0"

    @property
    def tcp(self) -> socket.socket:
        beneath: socket.socket = self._transport.underlying_transport.get_extra_info("socket")
        return beneath

    def on_ws_connected(self, transport: WSTransport) -> None:
        self._transport, self.upgraded = transport, True
        self._is_closing = transport.underlying_transport.is_closing
        # Writing "pauses" only past the limit, which `pause_writing` treats as the end.
        transport.underlying_transport.set_write_buffer_limits(MAX_UNSENT_BYTES)
        self._listener = self._attach(self)

    def pause_writing(self) -> None:
        self._transport.disconnect(False)

    def on_ws_disconnected(self, transport: WSTransport) -> None:
        self._listener.on_close()
        self._fragments, self._meter = [], None
        del self._listener, self._attach

    def on_ws_frame(self, transport: WSTransport, frame: WSFrame) -> None:
        if transport.is_close_frame_sent:  # The rest of what was read with the frame that ended it.
            return
        kind = frame.msg_type
        if kind == _BINARY and frame.fin and not self._fragments:
            self._socket_pings = 0
            self._listener.on_frame(frame.get_payload_as_bytes())
        elif kind == WSMsgType.CLOSE:
            self.close()
        elif kind in (WSMsgType.PING, WSMsgType.PONG):
            self._on_socket_ping(frame)
        elif kind == (WSMsgType.CONTINUATION if self._fragments else _BINARY):
            self._on_fragment(frame)
        else:
            self.close(WSCloseCode.UNSUPPORTED_DATA, "only binary messages are understood")

    def _on_socket_ping(self, frame: WSFrame) -> None:
        self._socket_pings += 1
        if self._socket_pings > MAX_SOCKET_PINGS_PER_MESSAGE or not self._is_paid():
            self.close(WSCloseCode.POLICY_VIOLATION, "too many pings")
        elif frame.msg_type == WSMsgType.PING:
            self._transport.send_pong(frame.get_payload_as_bytes())

    def _on_fragment(self, frame: WSFrame) -> None:
        self._fragment_bytes += frame.payload_size
        if self._fragment_bytes > MAX_FRAME_BYTES or len(self._fragments) >= MAX_FRAGMENTS:
            limits = f"a message has at most {MAX_FRAME_BYTES} bytes, in {MAX_FRAGMENTS} fragments"
            self.close(WSCloseCode.MESSAGE_TOO_BIG, limits)
            return
        if frame.payload_size < SMALL_FRAGMENT_BYTES and not frame.fin and not self._is_paid():
            self.close(WSCloseCode.POLICY_VIOLATION, "too many small fragments")
            return
        self._fragments.append(frame.get_payload_as_bytes())
        if frame.fin:
            message = b"".join(self._fragments)
            self._fragments, self._fragment_bytes = [], 0
            self._listener.on_frame(message)
        self._report_held()


async def dial(
    url: str, listener: Listener, headers: Mapping[str, str] | None = None, tls: ssl.SSLContext | None = None
) -> Socket:
    """Raises OSError. Before this returns, the listener may hear a refusal, but nothing else."""
    connection = Socket(lambda _: listener)
    try:
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            await picows.ws_connect(
                lambda: connection,
                url,
                ssl_context=tls,
                extra_headers=headers,
                websocket_handshake_timeout=HANDSHAKE_TIMEOUT_S / 2,
                enable_auto_pong=False,
                max_frame_size=MAX_FRAME_BYTES,
                read_buffer_init_size=READ_BUFFER_BYTES,
            )
    except picows.WSError as error:
        raise ConnectionError(str(error)) from error
    if not connection.upgraded:  # picows raises nothing if the connection is lost in the handshake.
        raise ConnectionResetError(f"{url} closed the connection during the handshake")
    return connection


Accept = Callable[[Socket, str, str], Listener]
PageRefusal = Callable[[str | None], str | None]


async def serve(
    host: str,
    port: int,
    tls: ssl.SSLContext | None,
    accept: Accept,
    page_refusal: PageRefusal = lambda origin: None,
    divert: doors.Divert = lambda connection: False,
) -> asyncio.Server:
    """`accept` gets each connection, its peer's address and its X-Forwarded-For header.

    Before that, `page_refusal` gets its Origin header, since browsers let any page dial any WebSocket.
    And before anything is read, `divert` may take it away.
    """
    listening = doors.open_port(host, port, divert)
    if sys.platform == "linux":
        # Otherwise a herd is accepted while it is still silent, and its handshakes then come all at once.
        listening.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, int(HANDSHAKE_TIMEOUT_S))
    server = await _serve(listening, tls, accept, page_refusal)
    listening.listen(WAITING_CONNECTIONS)
    return server


async def serve_handed(
    door: int, tls: ssl.SSLContext | None, accept: Accept, page_refusal: PageRefusal
) -> asyncio.Server:
    """The same for diverted connections, which come through a Unix socket."""
    return await _serve(doors.Door(fileno=door), tls, accept, page_refusal)


async def _serve(
    listening: socket.socket, tls: ssl.SSLContext | None, accept: Accept, page_refusal: PageRefusal
) -> asyncio.Server:
    def upgrade(request: picows.WSUpgradeRequest) -> Socket | picows.WSUpgradeResponseWithListener:
        if refusal := page_refusal(request.headers.get("Origin")):
            response = picows.WSUpgradeResponse.create_error_response(HTTPStatus.FORBIDDEN, refusal.encode())
            return picows.WSUpgradeResponseWithListener(response, None)
        forwarded = forwarded_for(request.headers.items())
        return Socket(lambda connection: accept(connection, connection.peer_address, forwarded))

    # The backlog is also how many connections a loop turn accepts. One at a time keeps a herd's
    # TLS handshakes from holding up calls; the kernel's queue is then made deep again.
    return await picows.ws_create_server(
        upgrade,
        sock=listening,
        backlog=1,
        ssl=tls,
        websocket_handshake_timeout=HANDSHAKE_TIMEOUT_S,
        enable_auto_pong=False,
        max_frame_size=MAX_FRAME_BYTES,
        read_buffer_init_size=READ_BUFFER_BYTES,
        use_aiofastnet=True,
    )
