"""While `shoal up` waits for its cluster, it passes on what the coordinators' logs complain of."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from shoal.system.terminal import printable

QUIET_S = 15.0  # Any start has some waits and failed dials.


class LogLine(msgspec.Struct):
    level: str
    logger: str
    message: str


@contextlib.contextmanager
def passing_on_complaints(logs: list[Path], say: Callable[[str], None]) -> Iterator[None]:
    task = asyncio.create_task(_pass_on(logs, say))
    try:
        yield
    finally:
        task.cancel()


async def _pass_on(logs: list[Path], say: Callable[[str], None]) -> None:
    """Once for each part of the code, since a lasting fault is logged over and over."""
    heard: set[str] = set()
    while True:
        offsets = {log: log.stat().st_size if log.exists() else 0 for log in logs}
        await asyncio.sleep(QUIET_S)
        for log, offset in offsets.items():
            for line in reversed(list(_complaints(log, offset))):
                if line.logger not in heard:
                    heard.add(line.logger)
                    say(f"Still waiting. {log.parent.name} says: {printable(line.message)}")


def _complaints(log: Path, offset: int) -> Iterator[LogLine]:
    with log.open("rb") as file:
        file.seek(offset)
        for text in file:
            with contextlib.suppress(msgspec.DecodeError):  # Python itself writes plain text.
                if (line := msgspec.json.decode(text, type=LogLine)).level in ("warning", "error"):
                    yield line
