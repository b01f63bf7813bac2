"""The two ends of a device's connection, whichever library carries it."""

from typing import Protocol


class Connection(Protocol):
    def send(self, frame: bytes) -> None: ...

    def close(self) -> None: ...


class Listener(Protocol):
    def on_frame(self, frame: bytes) -> None: ...

    def on_close(self) -> None:
        """Called once, when either side has closed the connection."""
