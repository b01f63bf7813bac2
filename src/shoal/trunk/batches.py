"""The way of orders, from engines' lines through the backend and back. No event loop is on it.

Each thread takes its turn to read the lines and choose a batch. It then runs that and answers by itself.
"""

import contextlib
import selectors
import socket
import threading
from time import monotonic

from shoal.model.format import Architecture
from shoal.model.trunk.arena import ORDER
from shoal.model.trunk.backend import Backend
from shoal.process.trunk_link import ANSWER
from shoal.trunk.queue import Batch, Queue

READ_BYTES = 1 << 14


class Line:
    """To one engine."""

    def __init__(self, number: int, connection: socket.socket) -> None:
        self.number, self.connection = number, connection
        self.rest = b""  # Of an order.
        self.unsent = bytearray()  # What its engine has not read. That is no more than it has ordered.
        self._lock = threading.Lock()
        connection.setblocking(False)

    def send(self, data: bytes) -> None:
        with self._lock:
            self.unsent += data
            try:  # noqa: SIM105
                del self.unsent[: self.connection.send(self.unsent)]
            except OSError:  # It is full, or the next read shows that it has ended.
                pass


class Batches:
    def __init__(self, shape: Architecture, backend: Backend) -> None:
        self.shape, self.backend = shape, backend
        self.busy = 0.0  # Answers say it.
        self.count = self.rows = 0
        self._queue, self._selector = Queue(shape, backend.most_rows), selectors.DefaultSelector()
        self._lines: dict[int, Line] = {}
        self._ended: list[Line] = []  # A batch may still use their arenas.
        self._flying: list[Batch] = []
        self._turn = threading.Lock()

    def add(self, line: Line, welcome: bytes) -> None:
        self._lines[line.number] = line
        line.send(ANSWER.pack(len(welcome), 0, 0, 0) + welcome)
        self._selector.register(line.connection, selectors.EVENT_READ, line)

    def beat(self) -> None:
        for line in self._lines.values():
            line.send(b"" if line.unsent else ANSWER.pack(0, 0, 0, self.busy))

    def let_go(self) -> int:
        """Detaches the arenas of engines that have gone. Returns how many."""
        ended, flying = self._ended.copy(), self._flying.copy()
        unused = [line for line in ended if not any(line.number in batch.by_arena for batch in flying)]
        for line in unused:
            self._ended.remove(line)
            self._lines.pop(line.number).connection.close()
            self.backend.detach(line.number)
        return len(unused)

    def work_until(self, until: float) -> None:
        """In any thread, and in several at once."""
        while batch := self._next(until):
            began = monotonic()
            self.backend.run(batch.orders)
            took_s = monotonic() - began
            for number, orders in batch.by_arena.items():
                self._lines[number].send(ANSWER.pack(len(orders), batch.rows, took_s, self.busy) + orders)
            self._flying.remove(batch)

    def _next(self, until: float) -> Batch | None:
        with self._turn:
            while (left_s := until - monotonic()) > 0:
                for key, _ in self._selector.select(0 if self._queue else left_s):
                    self._read(key.data)
                if self._queue:
                    has_replies = any(other.is_urgent for other in self._flying.copy())
                    self._flying.append(batch := self._queue.take(has_replies, monotonic()))
                    self.count, self.rows = self.count + 1, self.rows + batch.rows
                    return batch
        return None

    def _read(self, line: Line) -> None:
        data = b""
        with contextlib.suppress(ConnectionError):
            data = line.connection.recv(READ_BYTES)
        if data:
            data = line.rest + data
            whole = len(data) - len(data) % ORDER.size
            line.rest = data[whole:]
            self._queue.add(data[:whole], monotonic())
        else:
            self._selector.unregister(line.connection)
            self._queue.drop(line.number)
            self._ended.append(line)
