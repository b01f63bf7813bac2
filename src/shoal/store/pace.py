"""When a coordinator served a store, by its own clock. A count does not say when its beats were."""

from typing import NamedTuple

import msgspec

MAX_BEATS_A_S = 2
SLACK_S = 10  # A shorter pause is none, and clocks may differ by this much.
PAUSES_KEPT = 4


class Pause(NamedTuple):
    began_s: int
    beats: int  # The coordinator's count by then.
    length_s: int


class Pace(msgspec.Struct, frozen=True, array_like=True):
    last_s: int
    pauses: tuple[Pause, ...] = ()

    def after_beat(self, earlier_beats: int, now_s: int) -> "Pace":
        """It keeps the pauses that are longest beside the service since."""
        pauses = list(self.pauses)
        if now_s - self.last_s > SLACK_S:
            pauses.append(Pause(self.last_s, earlier_beats, now_s - self.last_s))
            pauses.sort(key=lambda pause: (earlier_beats - pause.beats) / pause.length_s)
        return Pace(now_s, tuple(pauses[:PAUSES_KEPT]))

    def most_beats_since(self, since_s: int, beats: int) -> int:
        """How many of its `beats` can have come after that time."""
        return min(
            beats - pause.beats + MAX_BEATS_A_S * max(pause.began_s + SLACK_S - since_s, 0)
            for pause in (*self.pauses, Pause(self.last_s, beats, 0))
        )
