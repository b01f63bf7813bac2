"""How long a queue of prompts takes for each token."""

import math

from shoal.engine.rules import FELT_S, FRESH_S, PAUSE_DECODES, REMEMBERED_S


class Mean:
    def __init__(self, memory_s: float) -> None:
        self._memory_s = memory_s
        self._tokens = self._busy_s = 0.0

    @property
    def token_s(self) -> float:
        return self._busy_s / (self._tokens + 1)

    def add_tokens(self, tokens: int) -> None:
        self._tokens += tokens

    def add_time(self, busy: float, elapsed_s: float) -> None:
        left = math.exp(-elapsed_s / self._memory_s)
        self._tokens *= left
        self._busy_s = left * self._busy_s + busy * self._memory_s * (1 - left)
        if not busy:  # Nothing would show that a slow spell is over.
            self._busy_s *= math.exp(-elapsed_s / FRESH_S)


class ReadingPace:
    def __init__(self) -> None:
        self._usual, self._latest = Mean(REMEMBERED_S), Mean(FRESH_S)
        self._whole = Mean(FRESH_S)  # Of settled tokens. It counts all time with any work as busy.
        self._held_s = self._stood_s = 0.0  # Since it last moved: for memory or room, and for the fleet.
        self._pass_tokens = 0  # Of its last.
        self._has_moved = False  # Since the last review.

    @property
    def token_s(self) -> float:
        """With its waits for memory and for room."""
        return self._usual.token_s

    @property
    def least_token_s(self) -> float:
        """Without those, and without any slow spell that has just begun or is over."""
        return min(self._usual.token_s, self._latest.token_s)

    def flight_s(self, flying_tokens: int) -> float:
        """What those take, by Little's law. It grows as they queue for devices, though none waits here."""
        return flying_tokens * self._whole.token_s

    def on_fed(self, tokens: int) -> None:
        self._pass_tokens, self._has_moved = tokens, True
        for mean in self._usual, self._latest:
            mean.add_tokens(tokens)

    def on_settled(self, tokens: int) -> None:
        self._has_moved = True
        self._whole.add_tokens(tokens)

    def on_slice_missing(self) -> None:
        self._held_s = self._stood_s = 0.0

    def review(self, busy: float, is_held: bool, elapsed_s: float) -> None:
        """A wait says nothing of the pace until it is over. A far longer one than usual was a fault."""
        if self._has_moved:
            self._usual.add_time(1.0, self._stood_s + self._held_s)
            self._latest.add_time(1.0, self._stood_s)
            self._whole.add_time(1.0, self._stood_s)
        if self._has_moved or not busy:
            self._usual.add_time(busy, elapsed_s)
            self._latest.add_time(busy, elapsed_s)
            self._whole.add_time(math.ceil(busy), elapsed_s)
            self._held_s, self._stood_s, self._has_moved = 0.0, 0.0, False
        elif is_held:
            self._held_s = min(self._held_s + elapsed_s, REMEMBERED_S)
        else:
            most_s = max(PAUSE_DECODES * self._pass_tokens * self._latest.token_s, FELT_S)
            self._stood_s = min(self._stood_s + busy * elapsed_s, most_s)
