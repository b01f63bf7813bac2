"""A link of `shoal.wire.peers` over one end of a socket pair, ready at once."""

import asyncio
import socket
from collections import deque
from typing import Any, cast

from shoal.wire import peers

READ_BYTES = 1 << 20
NEVER_S = 1e9  # Pings, and not the link, find a carrier that hangs.


class _Transport:
    def __init__(self, end: socket.socket, link: peers.Link, blocks: bool) -> None:
        self._end, self._link, self._loop = end, link, asyncio.get_running_loop()
        self._flags = 0 if blocks else socket.MSG_DONTWAIT
        self._buffer, self._unsent, self._is_closing = memoryview(bytearray(READ_BYTES)), bytearray(), False
        self._later = deque[bytes | peers.Message]()  # Behind what is unsent.
        self._loop.add_reader(end.fileno(), self._read)
        end.setblocking(True)

    def write(self, data: bytes) -> None:
        if self._later:
            self._later.append(data)
        elif self._unsent:
            self._unsent += data
        elif (sent := self._send(data)) < len(data):
            self._unsent += memoryview(data)[sent:]
            self._loop.add_writer(self._end.fileno(), self._write_more)

    def write_later(self, message: peers.Message) -> None:
        if not self._is_closing:
            self._later.append(message)
            self._loop.add_writer(self._end.fileno(), self._write_more)

    def get_write_buffer_size(self) -> int:
        return len(self._unsent)

    def is_closing(self) -> bool:
        return self._is_closing

    def abort(self) -> None:
        if not self._is_closing:
            self._is_closing = True
            self._loop.remove_reader(self._end.fileno())
            self._loop.remove_writer(self._end.fileno())
            self._end.close()
            self._loop.call_soon(self._link.connection_lost, None)
            self._later.clear()
            del self._link

    def _send(self, data: bytes | bytearray) -> int:
        try:
            return self._end.send(data, self._flags)
        except BlockingIOError:
            return 0
        except OSError:
            self.abort()
            return len(data)

    def _write_more(self) -> None:
        while self._later and len(self._unsent) < READ_BYTES:
            each = self._later.popleft()
            self._unsent += peers.frames_of([each]) if isinstance(each, peers.Message) else each
        del self._unsent[: self._send(self._unsent)]
        if not (self._unsent or self._later or self._is_closing):
            self._loop.remove_writer(self._end.fileno())

    def _read(self) -> None:
        try:
            size = self._end.recv_into(self._buffer, 0, socket.MSG_DONTWAIT)
        except BlockingIOError:
            return
        except OSError:
            size = 0
        try:
            if size:
                self._link.data_received(cast(bytes, self._buffer[:size]))
                return
        except Exception:
            self.abort()
            raise
        self.abort()


class Pipe(peers.Link):
    def send_large(self, message: peers.Message) -> None:
        """It is encoded only once all before it has left, so that any number may wait."""
        if self.outbox:
            self.flush()
        cast(_Transport, self._transport).write_later(message)


def link_over(end: socket.socket, accepts: Any, *, blocks: bool) -> Pipe:
    """Set its `on_frame`. One that `blocks` stops its whole process while the other end reads nothing."""
    link = Pipe(accepts, lambda *_: None, lambda _: None, lambda _: None, NEVER_S)
    link.connection_made(cast(asyncio.Transport, _Transport(end, link, blocks)))
    return link
