"""Whether a chat is what kills its engines. No I/O.

Two engines in a row may be lost by chance, or to another chat. So a suspect sits out for a random time, which
parts it from the fault and from the other suspects, and is blamed only if its next engine is lost too.
"""

import random

SUSPECT_LOSSES = 2  # With no progress between them.
SUSPECT_SETBACKS = 5  # A chat that kills at one place makes progress too, while it reads its way back there.
SIT_OUT_S = (3.0, 10.0)


class Losses:
    def __init__(self) -> None:
        self.in_a_row = 0
        self.is_proven = False
        self._setbacks = 0  # Since it last got further than ever.
        self._furthest = 0

    def add(self) -> float:
        """Returns how long the chat must sit out."""
        self.is_proven = self._is_suspect
        self.in_a_row += 1
        self._setbacks += 1
        return random.uniform(*SIT_OUT_S) if self._is_suspect else 0.0

    def on_progress(self, position: int) -> None:
        """An engine has read or made so many tokens, from the prompt's start."""
        self.in_a_row = 0
        if position > self._furthest:
            self.on_token(position)

    def on_token(self, position: int) -> None:
        """A new token is new ground, even if tokens that were taken back had reached further."""
        self._furthest, self._setbacks = position, 0

    @property
    def _is_suspect(self) -> bool:
        return self.in_a_row >= SUSPECT_LOSSES or self._setbacks >= SUSPECT_SETBACKS
