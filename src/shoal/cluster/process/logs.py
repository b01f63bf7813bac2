"""Structured logs: one JSON object a line, on standard error."""

import json
import logging
import traceback
from datetime import UTC, datetime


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
            "message": record.getMessage(),
        }
        if record.exc_info and isinstance(error := record.exc_info[1], BaseException):
            line["traceback"] = "".join(traceback.format_exception(error))
        return json.dumps(line)


def start_logging(process: str, level: str) -> None:
    """Libraries log only their warnings, whatever the level."""
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(process))
    # Anyone can fail a handshake on a public port, so that must not fill the log.
    handler.addFilter(lambda record: not str(record.msg).startswith("SSL handshake failed"))
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.captureWarnings(True)
    for name in ("shoal", "__main__"):
        logging.getLogger(name).setLevel(level.upper())
