"""The worker's output. A paused terminal, a closed pipe or a full disk costs lines, and nothing else."""

import contextlib
import io
import queue
import sys
import threading
from collections.abc import Iterator
from typing import TextIO

MAX_WAITING_WRITES = 256


class Console(io.TextIOBase):
    def __init__(self, stream: TextIO) -> None:
        self._stream = stream
        self._waiting: queue.Queue[str] = queue.Queue(MAX_WAITING_WRITES)
        self._writer = threading.Thread(target=self._pass_on, daemon=True)
        self._writer.start()

    def write(self, text: str) -> int:
        if text:
            with contextlib.suppress(queue.Full):
                self._waiting.put_nowait(text)
        return len(text)

    def isatty(self) -> bool:
        return self._stream.isatty()

    def fileno(self) -> int:
        return self._stream.fileno()

    def finish(self) -> None:
        self._waiting.put("")
        self._writer.join()

    def _pass_on(self) -> None:
        while text := self._waiting.get():
            with contextlib.suppress(OSError):
                self._stream.write(text)
                self._stream.flush()


class CurrentStderr(io.TextIOBase):
    """For logging, which keeps the stream that it was given."""

    def write(self, text: str) -> int:
        return sys.stderr.write(text)


@contextlib.contextmanager
def harmless_output() -> Iterator[None]:
    console = Console(sys.stderr)
    try:
        with contextlib.redirect_stderr(console):
            yield
    finally:
        console.finish()
