"""Layers on starved machines, for `scheduler.py`, whose one dispatcher would make all layers alike.

This is only a model. Such a layer carries so many rows a second, and the rest queue. Prompts wait for that
queue, and replies for a fixed time. It leaves out what prompts cost the replies on a starved core.
"""

import random

import numpy as np

from shoal.wire.row_messages import Priority

WELL_ROWS_PER_S, REPLY_WAIT_S = 30_000.0, 0.1


class StarvedLayers:
    def __init__(self, layers, rows_per_s, spell_s, seed):
        """One layer is starved at a time, and another after each spell."""
        self.queued_rows, self._sent_rows = np.zeros(layers), 0
        self._rows_per_s, self._spell_s, self._seed = rows_per_s, spell_s, seed
        self._rates, self._now = np.full(layers, WELL_ROWS_PER_S), 0.0

    def tick(self, now):
        """All rows count at each layer, since the one engine stands for as many as there are layers."""
        left = self.queued_rows + self._sent_rows - self._rates * (now - self._now)
        self.queued_rows, self._sent_rows, self._now = np.maximum(left, 0), 0, now
        starved = random.Random(f"{self._seed} {now // self._spell_s}").randrange(len(self._rates))
        self._rates.fill(WELL_ROWS_PER_S)
        self._rates[starved] = self._rows_per_s

    def wait_s(self, layer, rows, priority):
        self._sent_rows += rows
        rate, queued = self._rates[layer], self.queued_rows[layer]
        if priority is Priority.REPLY:
            return REPLY_WAIT_S * (rate < WELL_ROWS_PER_S)
        left_s = self._spell_s - self._now % self._spell_s
        return min(queued / rate, left_s + max(queued - rate * left_s, 0) / WELL_ROWS_PER_S)
