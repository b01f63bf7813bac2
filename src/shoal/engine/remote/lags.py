"""Which dispatchers are behind a link that can't carry their work. journal/thin-links.md has the figures.

An echo waits in the same queues as rows and their answers, and for no device.
"""

from math import inf

ECHO_TICKS = 5
IDLE_ROUNDS = 20  # A link without work gets one echo in so many rounds, which shows its quickest.
LEAST_LAG_S = 0.04
LATE_ECHOES = 4  # In a row.
FULL_BUSY = 0.65  # A dispatcher that is busier is itself the queue, and its standby would do no better.
AVOIDED_ECHOES = 30, 480  # Only work shows whether it has mended, so each relapse costs a few seconds.
RELAPSE_GROWTH = 4
QUICKEST_FADES = 1.002  # A path may grow longer for good.


class Lag:
    """Of one dispatcher, whatever becomes of its links. Its time is counted in rounds of echoes."""

    def __init__(self) -> None:
        self.queued_s = 0.0  # What its latest echo took beyond the quickest.
        self._trip_s = self._quickest_s = inf
        self._late = self._avoided = self._sound = 0  # Rounds: in a row, still to come, and since those.
        self._next_avoided = AVOIDED_ECHOES[0]

    @property
    def is_avoided(self) -> bool:
        return self._avoided > 0

    def on_echo(self, trip_s: float) -> None:
        self._trip_s = min(self._trip_s, trip_s)

    def forgive(self) -> None:
        """The dispatcher's own lack of CPU may have made them late, and that is over."""
        self._late, self._avoided, self._next_avoided = 0, 0, AVOIDED_ECHOES[0]

    def review(self, tolerated_s: float) -> None:
        """Once a round. Echoes that come together after a pause count as one."""
        trip_s, self._trip_s = self._trip_s, inf
        if trip_s < inf:
            self._quickest_s = min(self._quickest_s * QUICKEST_FADES, trip_s)
            self.queued_s = trip_s - self._quickest_s
            self._late = self._late + 1 if self.queued_s > tolerated_s else 0
        if self._avoided:
            self._avoided, self._late = self._avoided - 1, 0
        elif self._late >= LATE_ECHOES:
            self._avoided, self._sound = self._next_avoided, 0
            self._next_avoided = min(RELAPSE_GROWTH * self._avoided, AVOIDED_ECHOES[1])
        else:
            self._sound += 1
            if self._sound > self._next_avoided:
                self._next_avoided = AVOIDED_ECHOES[0]
