"""Structured logs: one JSON object a line, on standard error."""

import json
import logging
import time
import traceback
from collections import defaultdict
from datetime import UTC, datetime

from shoal.process.event_log import STRANGERS_LINES, events
from shoal.runtime.allowance import Allowance
from shoal.system.terminal import without_secrets


class JsonFormatter(logging.Formatter):
    def __init__(self, process: str) -> None:
        super().__init__()
        self._process = process

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "process": self._process,
            "logger": record.name,
            "message": without_secrets(record.getMessage()),
        }
        if record.exc_info and isinstance(error := record.exc_info[1], BaseException):
            line["traceback"] = without_secrets("".join(traceback.format_exception(error)))
        return json.dumps(line)


class Rations:
    """Of warnings and errors. Each line of code has its own, so that a flood hides no other."""

    def __init__(self) -> None:
        self._by_place = defaultdict[tuple[str, int], Allowance](
            lambda: Allowance(*STRANGERS_LINES, time.monotonic())
        )

    def filter(self, record: logging.LogRecord) -> bool:
        return record.levelno < logging.WARNING or events.allows(
            self._by_place[record.pathname, record.lineno]
        )


def without_quotes(record: logging.LogRecord) -> bool:
    """An error's message may quote a prompt or a key, as aiohttp's does for a garbled request."""
    if record.exc_info and (failure := record.exc_info[1]):
        frames = "".join(traceback.format_tb(failure.__traceback__))
        record.msg, record.args = f"{record.getMessage()}\n{frames}{type(failure).__name__}", None
        record.exc_info = None
    return True


def _without_requests(record: logging.LogRecord) -> bool:
    """A handler's own failure keeps its message."""
    failure = record.exc_info and record.exc_info[1]
    return not type(failure).__module__.startswith("aiohttp.") or (
        events.allows(events.strangers) and without_quotes(record)
    )


def start_logging(process: str, level: str) -> None:
    """Libraries log only their warnings, whatever the level."""
    events.process = process
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(process))
    # Anyone can fail a handshake on a public port, so that must not fill the log.
    handler.addFilter(lambda record: not str(record.msg).startswith("SSL handshake failed"))
    handler.addFilter(Rations())
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("aiohttp.server").addFilter(_without_requests)
    logging.captureWarnings(True)
    for name in ("shoal", "__main__"):
        logging.getLogger(name).setLevel(level.upper())
