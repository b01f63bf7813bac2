"""Load shedding: new TLS connections that could not all be heard in time get a fixed refusal instead.

A request's deadline is unknown until it is read, and no error can be sent before its handshake.
A refusal needs no transport, parser or handler, and so costs far less than hearing the request.
journal/starved-fronts.md has the figures.
"""

import asyncio
import socket
import ssl
from collections import deque
from typing import NamedTuple

HERD = 128  # Handshakes that wait. With fewer, none is shed.
MAX_HEARING_S = 4.0  # For all of those.
LEAST_WAIT_S = 0.5  # A shorter wait does not tell the pace.
SAMPLED_CONNECTIONS = 32
READ_BYTES = 64 << 10
MOST_READS = 256  # Of a request that is thrown away.


class Snapshot(NamedTuple):
    """How things stood when a connection began to wait for its handshake."""

    at_s: float
    backlog: int
    heard: int


class Shedder:
    """Decides for each connection, when its turn comes. No I/O and no clock."""

    def __init__(self) -> None:
        self.showed_key = deque[bool](maxlen=SAMPLED_CONNECTIONS)  # In their first requests, if any.
        self._heard = 0  # Connections that were not shed.

    def join(self, backlog: int, now_s: float) -> Snapshot:
        return Snapshot(now_s, backlog, self._heard)

    def sheds(self, snapshot: Snapshot, backlog: int, now_s: float) -> bool:
        waited_s, herd = now_s - snapshot.at_s, max(backlog, snapshot.backlog)
        if waited_s >= LEAST_WAIT_S and herd >= HERD and self._is_of_requests():
            heard_per_s = (self._heard - snapshot.heard) / waited_s
            if herd > MAX_HEARING_S * heard_per_s:
                return True
        self._heard += 1
        return False

    def _is_of_requests(self) -> bool:
        """A herd of devices shows no keys. It has no deadlines either, and would only come again."""
        return 2 * sum(self.showed_key) > len(self.showed_key)


async def shed(connection: socket.socket, tls: ssl.SSLContext, response: bytes) -> None:
    """The caller limits its time, and closes the connection."""
    connection.setblocking(False)
    loop, incoming, outgoing = asyncio.get_running_loop(), ssl.MemoryBIO(), ssl.MemoryBIO()
    session = tls.wrap_bio(incoming, outgoing, server_side=True)
    for step in session.do_handshake, session.read:  # Some clients take no response before they have asked.
        while True:
            try:
                step()
                break
            except ssl.SSLWantReadError:
                await loop.sock_sendall(connection, outgoing.read())
            if not incoming.write(await loop.sock_recv(connection, READ_BYTES)):
                raise ConnectionResetError
    session.write(response)
    await loop.sock_sendall(connection, outgoing.read())
    connection.shutdown(socket.SHUT_WR)
    for _ in range(MOST_READS):  # A close with unread bytes is a reset, which could overtake the response.
        if not await loop.sock_recv(connection, READ_BYTES):
            return
