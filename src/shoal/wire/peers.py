"""Links between the processes of a cluster: typed messages over TCP, one write per loop turn.

A frame is a 32-bit length and a MessagePack list of messages; an empty list is a keep-alive.
The dialler first sends the cluster's token. A link that falls silent is closed, and whatever
was in flight on it may be lost, so every protocol above starts afresh on a new link.

Links grow with the square of a cluster, so each end speaks only as often as the other's timeout needs.
"""

import asyncio
import hmac
import logging
import random
import ssl
import struct
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cache, lru_cache
from typing import Any, NamedTuple, cast

import aiofastnet
import aiohappyeyeballs
import msgspec

from shoal.system.addresses import bind_host
from shoal.wire import doors
from shoal.wire.names import resolve

log = logging.getLogger(__name__)

TICK_S = 0.2
MAX_FRAME_BYTES = 256 << 20
LARGE_FRAME_BYTES = 32 << 20  # Messages that weigh more together get a frame each.
MAX_UNSENT_BYTES = 512 << 20
# Every chat waits this long, and up to a tick more, when a coordinator freezes or is cut off.
DIALER_TIMEOUT_S = 0.8
SERVER_TIMEOUT_S = 10.0
PROBE_TIMEOUT_S = 3.0  # Of a dialler that only tests the way, and sends no message.
KEEP_ALIVES_A_TIMEOUT = 5
DIAL_TIMEOUT_S = 2.0
NEXT_ADDRESS_S = 0.25  # A name's first address may be one that swallows packets.
REDIAL_S = (0.1, 0.4)

_LENGTH = struct.Struct("<I")
_LENGTH_BYTES = _LENGTH.size
_encode_into = msgspec.msgpack.Encoder().encode_into
_UNENCODABLE = ValueError, OverflowError, TypeError, msgspec.EncodeError


class Message(msgspec.Struct, tag=True, array_like=True):
    """Base of all peer messages. New fields go last and have defaults, for rolling upgrades."""

    def if_unsendable(self) -> "Instead | None":
        """For one that can't be encoded. None ends the link, since its peer could not do without it."""
        return None


class Instead(NamedTuple):
    sent: Sequence[Message] = ()
    heard: Sequence[Message] = ()  # By the sender, as if from the peer.


@dataclass(frozen=True)
class Security:
    token: bytes
    server_tls: ssl.SSLContext | None = None
    client_tls: ssl.SSLContext | None = None


OnMessage = Callable[["Link", Any], None]
OnLink = Callable[["Link"], None]


def _ignore(link: "Link", message: Any = None) -> None:
    pass


@cache
def _decoder(accepts: Any) -> Callable[[bytes | memoryview], list[Any]]:
    return msgspec.msgpack.Decoder(list[accepts]).decode


def frames_of(messages: Sequence[Message]) -> bytearray:
    """Raises one of _UNENCODABLE, also for a message that no peer would read."""
    frame = bytearray(_LENGTH_BYTES)
    _encode_into(messages, frame, _LENGTH_BYTES)
    size = len(frame) - _LENGTH_BYTES
    if size > LARGE_FRAME_BYTES:
        if len(messages) > 1:
            frame.clear()
            for message in messages:
                frame += frames_of([message])
            return frame
        if size > MAX_FRAME_BYTES:
            raise OverflowError(f"a message has {size} bytes")
    _LENGTH.pack_into(frame, 0, size)
    return frame


class Outgoing:
    """The links of one event loop that have messages to write. One callback writes them all."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.links: list[Link] = []
        self.is_due = False  # Whoever sets this promises to call `flush` soon, and so saves the callback.
        self.call_soon = loop.call_soon

    def flush(self) -> None:
        links, self.links, self.is_due = self.links, [], False
        for link in links:
            try:
                if link.outbox:
                    link.flush()
            except Exception:
                log.exception("a link is ended, since its messages could not be written")
                link.close()


@lru_cache(1)
def outgoing_of(loop: asyncio.AbstractEventLoop) -> Outgoing:
    return Outgoing(loop)


class Link(asyncio.Protocol):
    """One connection. `accepts` is the union of the message types that it may receive."""

    def __init__(
        self,
        accepts: Any,
        on_message: OnMessage,
        on_open: OnLink,
        on_close: OnLink,
        timeout_s: float,
        greeting: bytes = b"",
        awaited_token: bytes = b"",
        peer_timeout_s: float = DIALER_TIMEOUT_S,
        may_be_probed: bool = False,
    ) -> None:
        self.open = False
        self.closed = asyncio.Event()
        self.on_frame: Callable[[list[Any]], None] | None = (
            None  # If set, it takes all messages, by the frame.
        )
        self._decode = _decoder(accepts)
        self._on_message, self._on_open, self._on_close = on_message, on_open, on_close
        self._greeting, self._awaited_token = greeting, awaited_token
        self._timeout_ticks = round(timeout_s / TICK_S)
        self._loop = asyncio.get_running_loop()
        self._inbox = bytearray()
        self.outbox: list[Message] = []
        self._outgoing = outgoing_of(self._loop)
        self._peer_timeout_s, self._may_be_probed = peer_timeout_s, may_be_probed
        self._silent_ticks = self._unwritten_ticks = 0

    @property
    def silent_s(self) -> float:
        return self._silent_ticks * TICK_S

    def send(self, message: Message) -> None:
        if not self.outbox:
            outgoing = self._outgoing
            outgoing.links.append(self)
            if not outgoing.is_due:
                outgoing.is_due = True
                outgoing.call_soon(outgoing.flush)
        self.outbox.append(message)

    def flush(self) -> None:
        self._unwritten_ticks = 0
        try:
            frames = frames_of(self.outbox)
        except _UNENCODABLE:
            frames = frames_of([sent for message in self.outbox for sent in self._sendable(message)])
        self.outbox.clear()
        if not self._transport.is_closing():
            self._transport.write(frames)

    def _sendable(self, message: Message) -> Sequence[Message]:
        try:
            frames_of([message])
        except _UNENCODABLE as error:  # Its text may quote a chat.
            log.error("a %s could not be encoded: %s", type(message).__name__, type(error).__name__)
            if (instead := message.if_unsendable()) is None:
                self.close()
                return ()
            self._loop.call_soon(self._hear_instead, list(instead.heard))
            return instead.sent
        return [message]

    def _hear_instead(self, messages: list[Message]) -> None:
        if self.open:
            self._deliver(messages)

    def close(self) -> None:
        self._transport.abort()

    @property
    def unsent_bytes(self) -> int:
        return self._transport.get_write_buffer_size()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.write(self._greeting)
        self.flush()
        self._timer = self._loop.call_later(TICK_S, self._tick)

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()
        self.closed.set()
        on_close = self._on_close
        # These lead back to whatever keeps this link, and some processes hardly ever collect cycles.
        self._on_message = self._on_open = self._on_close = _ignore
        self.on_frame, self._inbox = None, bytearray()
        if self.open:
            self.open = False
            on_close(self)

    def data_received(self, data: bytes) -> None:
        self._silent_ticks = 0
        if self.open and not self._inbox:
            size = len(data) - _LENGTH_BYTES
            if size < 0 or size != _LENGTH.unpack_from(data)[0]:  # Nearly every read is one whole frame.
                self._inbox += memoryview(data)[self._read_frames(data) :]
            else:
                self._deliver(self._decode(memoryview(data)[_LENGTH_BYTES:]))
            return
        self._inbox += data
        if not self._awaited_token or self._read_token():
            del self._inbox[: self._read_frames(self._inbox)]

    def _read_token(self) -> bool:
        size = len(self._awaited_token)
        if len(self._inbox) < size:
            return False
        if not hmac.compare_digest(self._inbox[:size], self._awaited_token):
            log.warning("refused a peer that does not have this cluster's secret")
            self.close()
            return False
        del self._inbox[:size]
        self._awaited_token = b""
        return True

    def _read_frames(self, data: bytes | bytearray) -> int:
        """Deliver the whole frames in `data`, and return how many bytes they took."""
        start = 0
        with memoryview(data) as view:
            while len(data) - start >= _LENGTH.size:
                (size,) = _LENGTH.unpack_from(data, start)
                if size > MAX_FRAME_BYTES:
                    raise ValueError(f"a peer sent a frame of {size} bytes")
                end = start + _LENGTH.size + size
                if end > len(data):
                    break
                if not self.open:
                    self.open = True
                    self._on_open(self)
                self._deliver(self._decode(view[end - size : end]))
                start = end
        return start

    def _deliver(self, messages: list[Any]) -> None:
        if messages:
            self._may_be_probed = False
        if self.on_frame:
            self.on_frame(messages)
        else:
            for message in messages:
                self._on_message(self, message)

    def _tick(self) -> None:
        # Ticks are counted, not timed, so a process that was itself paused blames no peer.
        self._silent_ticks += 1
        if self._silent_ticks > self._timeout_ticks or self.unsent_bytes > MAX_UNSENT_BYTES:
            self.close()
            return
        awaited_s = PROBE_TIMEOUT_S if self._may_be_probed else self._peer_timeout_s
        if self.outbox or self._unwritten_ticks >= max(round(awaited_s / KEEP_ALIVES_A_TIMEOUT / TICK_S), 1):
            self.flush()
        self._unwritten_ticks += 1
        self._timer = self._loop.call_later(TICK_S, self._tick)


async def serve(
    host: str,
    port: int,
    security: Security,
    accepts: Any,
    on_message: OnMessage,
    on_close: OnLink = _ignore,
    divert: doors.Divert | None = None,
    dialer_timeout_s: float = DIALER_TIMEOUT_S,
    is_probed: bool = False,
) -> asyncio.Server:
    """Before anything is read of a connection, `divert` may take it away.

    No dialler may have a shorter timeout than `dialer_timeout_s`. If the port `is_probed`, one that has sent
    no message must have PROBE_TIMEOUT_S.
    """

    def accept() -> Link:
        return Link(
            accepts,
            on_message,
            _ignore,
            on_close,
            SERVER_TIMEOUT_S,
            awaited_token=security.token,
            peer_timeout_s=dialer_timeout_s,
            may_be_probed=is_probed,
        )

    if divert:
        return await serve_on(doors.open_port(host, port, divert), security, accept)
    loop = asyncio.get_running_loop()
    return await aiofastnet.create_server(
        loop, accept, bind_host(host), port, ssl=security.server_tls, reuse_address=True, backlog=1024
    )


async def serve_on(
    listening: doors.Port | doors.Door, security: Security, accept: Callable[[], Link]
) -> asyncio.Server:
    loop = asyncio.get_running_loop()
    return await aiofastnet.create_server(loop, accept, sock=listening, ssl=security.server_tls, backlog=1024)


class Dialer:
    """Keeps a link to one peer. `link` is set from when the peer is first heard until it is lost."""

    def __init__(
        self,
        host: str,
        port: int,
        security: Security,
        accepts: Any,
        on_message: OnMessage,
        on_open: OnLink = _ignore,
        on_close: OnLink = _ignore,
        timeout_s: float = DIALER_TIMEOUT_S,
    ) -> None:
        self.link: Link | None = None

        def opened(link: Link) -> None:
            self.link = link
            on_open(link)

        def closed(link: Link) -> None:
            self.link = None
            on_close(link)

        def connect() -> Link:
            return Link(
                accepts,
                on_message,
                opened,
                closed,
                timeout_s,
                security.token,
                peer_timeout_s=SERVER_TIMEOUT_S,
            )

        self._task = asyncio.create_task(self._keep(connect, host, port, security.client_tls))

    def close(self) -> None:
        self._task.cancel()

    @staticmethod
    async def _keep(connect: Callable[[], Link], host: str, port: int, tls: ssl.SSLContext | None) -> None:
        loop = asyncio.get_running_loop()
        while True:
            try:
                addresses = await resolve(host, port)
                async with asyncio.timeout(DIAL_TIMEOUT_S):
                    # If aiofastnet made the socket, a cancelled dial would close it under its transport.
                    sock = await aiohappyeyeballs.start_connection(
                        addresses, happy_eyeballs_delay=NEXT_ADDRESS_S
                    )
                    _, link = await aiofastnet.create_connection(
                        loop, connect, sock=sock, ssl=tls, server_hostname=host if tls else None
                    )
            except OSError as error:
                level = logging.WARNING if isinstance(error, ssl.SSLError) else logging.DEBUG
                log.log(level, "cannot reach %s:%d: %r", host, port, error)
                error.__traceback__ = None  # Its frames keep it, and a peer may be away for days.
            else:
                try:
                    await link.closed.wait()
                finally:
                    link.close()
            await asyncio.sleep(random.uniform(*REDIAL_S))
