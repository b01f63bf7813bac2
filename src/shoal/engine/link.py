from typing import Protocol

from shoal.wire.peers import Message


class Link(Protocol):
    """The way to a front, a dispatcher or another engine. Sending only queues."""

    def send(self, message: Message) -> None: ...

    @property
    def unsent_bytes(self) -> int: ...
