"""The stretches of time in which no sweep ran. A lone coordinator can't tell them from jumps of its clock."""

import math

import msgspec

LONG_S = 300  # Sweeps come every minute. Less than this is an ordinary restart or reboot.
MOST_GAPS = 64


class Gaps(msgspec.Struct, frozen=True):
    last_s: float  # When the last sweep ran.
    spans: list[tuple[float, float]] = []

    def until(self, now_s: float) -> "Gaps":
        """A clock that was set right again takes its jump back."""
        spans = [(from_s, min(to_s, now_s)) for from_s, to_s in [*self.spans, (self.last_s, now_s)]]
        return Gaps(now_s, [span for span in spans if span[1] - span[0] > LONG_S][-MOST_GAPS:])

    def length_since_s(self, since_s: float) -> float:
        return sum(max(to_s - max(from_s, since_s), 0.0) for from_s, to_s in self.spans)


NONE_UNTIL_NEXT_SWEEP = Gaps(math.inf)
