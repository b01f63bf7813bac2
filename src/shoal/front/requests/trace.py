"""Where a request's time went: one line of the log, and `Server-Timing` for its client.

Timings stay out of a reply's body, which must be the same in every retry.
"""

import logging
import time

from shoal.process.event_log import events

log = logging.getLogger(__name__)

TIMING_HEADER = "Server-Timing"


class Trace:
    """It holds nothing of a request's body, or of its reply."""

    __slots__ = ("_since_s", "_wait", "_waits_s", "account", "facts", "request_id")

    def __init__(self, wait: str, since_s: float) -> None:
        self.request_id = self.account = ""  # Until they are known.
        self.facts: dict[str, str | int | None] = {}  # More for the log.
        self._wait, self._since_s = wait, since_s  # What it waits for now.
        self._waits_s: dict[str, float] = {}  # Their sum is all of its time until `_since_s`.

    def wait_for(self, wait: str) -> None:
        if wait != self._wait:
            self._count()
            self._wait = wait

    def waits_ms(self) -> dict[str, int]:
        """Without those that round to nothing."""
        self._count()
        return {wait: ms for wait, time_s in self._waits_s.items() if (ms := round(time_s * 1000))}

    def server_timing(self) -> str:
        waits = "".join([f"{wait};dur={ms}, " for wait, ms in self.waits_ms().items()])
        return f"{waits}total;dur={self._total_ms()}"

    def write(self, kind: str, outcome: str) -> None:
        waits_ms = self.waits_ms()
        fields: dict[str, object] = {
            "request_id": self.request_id,
            "account": self.account,
            "kind": kind,
            "outcome": outcome,
            "total_ms": self._total_ms(),
            "waits_ms": waits_ms,
            **self.facts,
        }
        events.add(log, logging.INFO, "request", fields, of_stranger=not self.account)

    def _count(self) -> None:
        since_s, self._since_s = self._since_s, time.monotonic()
        self._waits_s[self._wait] = self._waits_s.get(self._wait, 0.0) + self._since_s - since_s

    def _total_ms(self) -> int:
        return round(sum(self._waits_s.values()) * 1000)
