"""One end of the way between a dispatcher and a porter: a pipe for messages, and rings for their vectors."""

from collections import deque
from collections.abc import Callable, Sequence
from typing import Any

from shoal.dispatch import shared_memory
from shoal.dispatch.carriers.messages import Taken
from shoal.dispatch.porters.messages import Laden
from shoal.dispatch.shared_memory import RingReader, RingWriter
from shoal.wire.peers import Message


class Lane:
    """While the ring is full, messages wait in order. Through the pipe their vectors would cost far more."""

    def __init__(self, send: Callable[[Any], None], outgoing_ring: int, incoming_ring: int) -> None:
        self.send_ahead = send
        self._outgoing, self._incoming = RingWriter(outgoing_ring), RingReader(incoming_ring)
        self._waiting = deque[tuple[Message, Sequence[bytes], int]]()
        self.view = self._incoming.view

    def takes(self, size_bytes: int) -> bool:
        """The ring always has room for so much, once its reader has caught up."""
        return shared_memory.LEAST_RING_BYTES <= size_bytes <= shared_memory.RING_BYTES // 4

    def send(self, message: Message) -> None:
        if self._waiting:
            self._waiting.append((message, (), 0))
        else:
            self.send_ahead(message)

    def send_with(self, message: Laden, vectors: Sequence[bytes], size_bytes: int) -> None:
        if self._waiting or not self._try(message, vectors, size_bytes):
            self._waiting.append((message, vectors, size_bytes))

    def on_taken(self, position: int) -> None:
        self._outgoing.taken = position
        while self._waiting and self._try(*self._waiting[0]):
            self._waiting.popleft()

    def tell_taken(self) -> None:
        if position := self._incoming.newly_taken():
            self.send_ahead(Taken(position))

    def _try(self, message: Any, vectors: Sequence[bytes], size_bytes: int) -> bool:
        if vectors:
            if (position := self._outgoing.put(vectors, size_bytes)) is None:
                return False
            message.position = position
        self.send_ahead(message)
        return True
