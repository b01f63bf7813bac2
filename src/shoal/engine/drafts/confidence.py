"""How likely a multi-token module's guess is to be right, learnt from how its like have turned out.

Guesses are alike if they have the same depth, and about as many rivals among the module's own logits.
A count of rivals costs far less than a softmax, and what it means need not be known beforehand.
"""

from collections.abc import Sequence

import numpy as np

from shoal.engine.drafter import Guess
from shoal.engine.rules import DOUBT, ENGINE_MEMORY, MODULE_CHANCES, RIVAL_GRADES, RIVAL_LOGITS
from shoal.model.arithmetic import Floats


def grade(logits: Floats, token: int) -> int:
    """0 without a rival, and one more for each doubling of them."""
    rivals = int(np.count_nonzero(logits >= logits[token] - RIVAL_LOGITS)) - 1
    return min(rivals.bit_length(), RIVAL_GRADES - 1)


class Confidence:
    def __init__(self) -> None:
        self._right, self._judged = np.zeros((2, len(MODULE_CHANCES), RIVAL_GRADES))

    def chances(self, depth: int) -> list[float]:
        """By grade. Without a record, each is the cited one."""
        right = self._right[depth] + DOUBT * MODULE_CHANCES[depth]
        return list((right / (self._judged[depth] + DOUBT)).tolist())

    def learn(self, guesses: Sequence[Guess], grades: Sequence[int], sampled: Sequence[int]) -> None:
        """From a chain, sent or not. Records fade, so a module that was given up is tried again."""
        self._right *= ENGINE_MEMORY
        self._judged *= ENGINE_MEMORY
        for depth, (guess, token) in enumerate(zip(guesses, sampled, strict=False)):
            self._judged[depth, grades[depth]] += 1
            if guess.token != token:
                break
            self._right[depth, grades[depth]] += 1
