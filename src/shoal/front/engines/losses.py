"""Whether a chat is what kills its engines. No I/O.

Two engines in a row may be lost by chance, or to another chat. So a suspect sits out for a random time, which
parts it from the fault and from the other suspects, and is blamed only if its next engine is lost too.

A chat that kills at one place makes progress too, while it reads its way back there. So does a healthy one
whose held or scored tokens are in no mirror. Only the places of their losses tell them apart.
"""

import math
import random
from collections import deque

SUSPECT_LOSSES = 2  # With no progress between them.
SUSPECT_ALIKE = 3  # At one place.
SUSPECT_FAILURES = 5  # Anywhere. If all those were at one place, the next one there is proof.
MOST_FAILURES = 12  # Then the attempt is given up, though nothing is known against the request.
SIT_OUT_S = (3.0, 10.0)
SETTLE_S = 1.0  # By then, engines that were lost together are all known to be.
AHEAD_TOKENS, AHEAD_S = 64, 2.0  # The most that an engine may be beyond the last token that it sent.

ANYWHERE = 0, math.inf


class Losses:
    def __init__(self) -> None:
        self.in_a_row = 0
        self.is_proven = False
        self.last_s = self.rests_until_s = -math.inf  # Its last loss, and when it may have another engine.
        self._is_suspect = False  # Its engine was surely alive when it took the chat.
        self._failures = 0  # Since it last got further than ever.
        self._furthest = 0
        self._place: tuple[int, float] = ANYWHERE  # Between these positions is its present engine.
        self._shared: tuple[int, float] = ANYWHERE  # And here were those of so many of the last failures:
        self._alike = 0
        self._repeated_s: deque[float] = deque(maxlen=AHEAD_TOKENS)

    @property
    def are_too_many(self) -> bool:
        return self._failures >= MOST_FAILURES

    def add(self) -> float:
        """Returns how long the chat must sit out."""
        first, last = max(self._place[0], self._shared[0]), min(self._place[1], self._shared[1])
        if self._alike and first <= last:
            self._shared, self._alike = (first, last), self._alike + 1
        else:
            self._shared, self._alike = self._place, 1
        self.in_a_row += 1
        self._failures += 1
        self.is_proven = self.in_a_row > SUSPECT_LOSSES or self._alike > SUSPECT_FAILURES
        is_suspect = self.in_a_row >= SUSPECT_LOSSES or self._alike >= SUSPECT_ALIKE
        return random.uniform(*SIT_OUT_S) if is_suspect or self._failures >= SUSPECT_FAILURES else 0.0

    def are_settled(self, now_s: float) -> bool:
        return now_s >= max(self.last_s + SETTLE_S, self.rests_until_s)

    def on_lost(self, now_s: float, is_idle: bool) -> None:
        self.last_s = now_s
        if self.in_a_row and not self._is_suspect:  # This engine may have gone with the last.
            self.rests_until_s = now_s + SETTLE_S
        elif not is_idle:
            self.rests_until_s = now_s + self.add()

    def on_moved(self, now_s: float) -> None:
        self._place, self._is_suspect = ANYWHERE, now_s - self.last_s >= SETTLE_S

    def on_started(self) -> None:
        self._is_suspect = True

    def on_progress(self, position: int) -> None:
        """An engine has read or held so many tokens, from the prompt's start. Its next step may be longer."""
        step = position - self._place[0]
        self._note(position, 2 * (step if step > 0 else position))

    def on_repeat(self, position: int, now_s: float) -> None:
        self._repeated_s.append(now_s)
        while self._repeated_s[0] < now_s - AHEAD_S:
            self._repeated_s.popleft()
        self._note(position, len(self._repeated_s) + 1)

    def on_token(self, position: int) -> None:
        """A new token is new ground, even if tokens that were taken back had reached further."""
        self._furthest = 0
        self._note(position, AHEAD_TOKENS)

    def _note(self, position: int, ahead: int) -> None:
        self.in_a_row, self._place = 0, (position, position + ahead)
        if position > self._furthest:
            self._furthest, self._failures, self._alike = position, 0, 0
