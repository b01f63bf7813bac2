"""Log lines with fields, for what happens often: each request, bar and ban.

`logging` costs seven times as much, and would hold the loop whenever nobody reads standard error. So these
lines are gathered, and a thread writes them. journal/seeing-the-fleet.md has the figures.
"""

import atexit
import contextlib
import json
import logging
import os
import select
import threading
import time
from collections import deque
from datetime import UTC, datetime

import msgspec

from shoal.runtime.allowance import Allowance

STDERR = 2
GATHER_S, LAST_WRITE_S = 0.1, 1.0
MAX_UNWRITTEN = 20_000
STRANGERS_LINES = 1000.0, 10.0  # At once, and a second.

_encode = msgspec.json.Encoder().encode


class EventLog:
    def __init__(self, descriptor: int = STDERR) -> None:
        self.process = ""
        self.dropped = 0  # Lines that found no room, or no allowance.
        self._descriptor = descriptor
        self._unwritten = deque[bytes]()
        self._has_lines, self._is_closing = threading.Event(), threading.Event()
        self._writer: threading.Thread | None = None
        self.strangers = Allowance(*STRANGERS_LINES, time.monotonic())

    def add(
        self, log: logging.Logger, level: int, message: str, fields: dict[str, object], of_stranger: bool
    ) -> None:
        """Text from outside belongs in `fields`. Lines that any stranger can cause are rationed."""
        if not log.isEnabledFor(level):
            return
        if len(self._unwritten) >= MAX_UNWRITTEN:
            self.dropped += 1
            return
        if of_stranger and not self.allows(self.strangers):
            return
        line = {
            "time": datetime.now(UTC).isoformat(timespec="milliseconds"),
            "level": logging.getLevelName(level).lower(),
            "process": self.process,
            "logger": log.name,
            "message": message,
            **fields,
        }
        if not (data := _encode(line)).isascii():  # Unicode has line breaks and controls of its own.
            data = json.dumps(line, separators=(",", ":")).encode()
        self._unwritten.append(data + b"\n")
        if not self._has_lines.is_set():
            self._wake()

    def allows(self, ration: Allowance) -> bool:
        """Whether it has one more line. If not, that is counted as dropped."""
        is_allowed = ration.spend(1, time.monotonic())
        self.dropped += not is_allowed
        return is_allowed

    def close(self) -> None:
        self._is_closing.set()
        self._has_lines.set()
        if self._writer:
            self._writer.join(LAST_WRITE_S)

    def _wake(self) -> None:
        self._has_lines.set()
        if self._writer is None:
            self._writer = threading.Thread(target=self._write_until_closed, name="event log", daemon=True)
            self._writer.start()
            atexit.register(self.close)

    def _write_until_closed(self) -> None:
        while self._unwritten or not self._is_closing.is_set():
            self._has_lines.wait()
            self._is_closing.wait(GATHER_S)
            self._has_lines.clear()
            while self._unwritten:
                self._write_some()

    def _write_some(self) -> None:
        """A pipe may mix a longer write with those of the coordinator's other processes."""
        data = self._unwritten.popleft()
        while self._unwritten and len(data) + len(self._unwritten[0]) <= select.PIPE_BUF:
            data += self._unwritten.popleft()
        with contextlib.suppress(OSError):
            while data:
                data = data[os.write(self._descriptor, data) :]


events = EventLog()
