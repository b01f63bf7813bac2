"""No flood fills the log, or hides another line."""

import io
import json
import logging
import time

import pytest
from aiohttp.http_exceptions import BadStatusLine

from shoal.process import logs
from shoal.process.event_log import STRANGERS_LINES, EventLog

BURST = int(STRANGERS_LINES[0])


@pytest.fixture
def logged(monkeypatch, caplog):
    monkeypatch.setattr(time, "monotonic", lambda: 0.0)
    monkeypatch.setattr(logs, "events", EventLog())
    monkeypatch.setattr(logging, "captureWarnings", lambda _: None)
    monkeypatch.setattr(logging.root, "handlers", [])
    monkeypatch.setattr(logging.getLogger("aiohttp.server"), "filters", [])
    for name in "shoal", "__main__", None:
        caplog.set_level(logging.getLogger(name).level, name)  # Which puts it back afterwards.
    logs.start_logging("origin", "info")
    logging.root.handlers[0].setStream(text := io.StringIO())
    return lambda: [json.loads(line)["message"].split()[0] for line in text.getvalue().splitlines()]


def test_garbled_requests_share_the_ration_of_strangers(logged):
    assert logs.events.strangers.spend(BURST - 10, 0.0)
    for _ in range(100):
        logging.getLogger("aiohttp.server").error("garbled", exc_info=BadStatusLine("x"))
    logging.getLogger("aiohttp.server").error("bug", exc_info=KeyError())
    assert logged() == ["garbled"] * 10 + ["bug"] and logs.events.dropped == 90


def test_no_line_of_code_can_fill_the_log(logged):
    log = logging.getLogger("shoal.any")
    for _ in range(2 * BURST):
        log.warning("often")
    log.warning("once")
    assert logged() == ["often"] * BURST + ["once"] and logs.events.dropped == BURST
