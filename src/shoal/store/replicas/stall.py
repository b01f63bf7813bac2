"""When a secondary calls an election against a primary whose disk hangs.

Such a primary answers heartbeats, so MongoDB never replaces it, and its own gate may hang with it.
A disk that is only slow still finishes a flush now and then, and each one begins the count anew.
"""

from typing import NamedTuple

from bson import Timestamp

BEHIND_S = 10.0  # For which this member's disk holds a write that the primary's lacks.
STILL_S = 30.0  # If no write comes out of the primary at all. An idle one writes at least every 20 s.
MAX_LOOK_S = 3.0  # A pause of this member is no evidence against another.


class Lead(NamedTuple):
    """A primary that the others could replace, as a secondary sees it. Times are places in the log."""

    term: int
    durable: Timestamp
    own_durable: Timestamp
    own_written: Timestamp


class StallWatch:
    def __init__(self) -> None:
        self._last: Lead | None = None
        self._looked_at = self._behind_s = self._still_s = 0.0

    def is_stalled(self, lead: Lead | None, now: float) -> bool:
        last, passed_s = self._last, min(now - self._looked_at, MAX_LOOK_S)
        self._last, self._looked_at = lead, now
        if not (lead and last and (lead.term, lead.durable) == (last.term, last.durable)):
            self._behind_s = self._still_s = 0.0
            return False
        self._behind_s = self._behind_s + passed_s if last.own_durable > lead.durable else 0.0
        # With writes that its own disk has yet to take, this member would do no better.
        self._still_s = self._still_s + passed_s if lead.own_durable >= lead.own_written else 0.0
        return self._behind_s >= BEHIND_S or self._still_s >= STILL_S
