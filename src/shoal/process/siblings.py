"""What a supervisor lends to each of its fronts: the socket of their one port, and their shared counts.

They accept from one queue of the kernel, so one that is busy or hung leaves new connections to the others.
"""

import contextlib
import os
import socket
from collections.abc import Iterator
from typing import NamedTuple

from shoal.config.ports import bind
from shoal.config.settings import Settings
from shoal.process.shared_counts import HELD_BYTES, PROCESS_BYTES
from shoal.system.memory_files import memory_file

VARIABLE = "SHOAL_FRONT_FILES"


class Lent(NamedTuple):
    """File descriptors."""

    port: int
    counts: int

    @property
    def environment(self) -> dict[str, str]:
        return {VARIABLE: f"{self.port} {self.counts}"}


def borrowed() -> Lent:
    return Lent(*map(int, os.environ[VARIABLE].split()))


class Siblings:
    def __init__(self, settings: Settings) -> None:
        self._address = settings.listen, settings.port
        self._port: socket.socket | None = None  # Only while a front runs, so that clients go elsewhere.
        self._running = 0
        self._counts = memory_file("shoal-counts")
        os.ftruncate(self._counts, settings.count("front") * PROCESS_BYTES)

    @contextlib.contextmanager
    def lending(self, index: int) -> Iterator[Lent]:
        """For the life of one process."""
        self._port = self._port or bind(*self._address)
        self._running += 1
        try:
            yield Lent(self._port.fileno(), self._counts)
        finally:
            os.pwrite(self._counts, bytes(HELD_BYTES), index * PROCESS_BYTES)
            self._running -= 1
            if not self._running:
                self._port.close()
                self._port = None
