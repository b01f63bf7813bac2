"""One version's waiting orders, of all engines, and which of them make the next batch. No I/O.

A batch has one stage, so its rows share each reading of the weights. No step here is taken for each order.
"""

import math

import numpy as np
from numpy.typing import NDArray

from shoal.model.format import Architecture
from shoal.model.trunk.arena import (
    ARENA,
    FIELDS,
    HEAD,
    POSITION,
    ROWS,
    STAGE,
    STAGES_AT_END,
    URGENCY,
    as_table,
)

Orders = NDArray[np.int32]

COMING_S = 1.0  # For about so long a reply counts as bound for its next stage. It may have been abandoned.


class Queue:
    def __init__(self, shape: Architecture, most_rows: int) -> None:
        self._most_rows, self._row_positions = most_rows, shape.hidden / 4  # So many cost as much as a row.
        self._waiting: Orders = np.empty((0, FIELDS), np.int32)  # The oldest first.
        self._new: list[bytes] = []
        # These are by stage. As indexes, the negative ones come last.
        self._next = np.array([*range(1, shape.layers), HEAD, *[0] * STAGES_AT_END])
        self._waits = np.zeros(len(self._next))  # The batches that its replies have waited, in all.
        self._coming = np.zeros(len(self._next))  # Replies that have been through the stage before.
        self._taken_at = -math.inf

    def __bool__(self) -> bool:
        return bool(self._new or len(self._waiting))

    def add(self, orders: bytes) -> None:
        if orders:
            self._new.append(orders)

    def drop(self, arena: int) -> None:
        waiting = self._all()
        self._waiting = waiting[waiting[:, ARENA] != arena]

    def take(self, prefers_prompts: bool, now: float) -> Orders:
        """Its first order leads it. Others of that stage come along if they fit, the most urgent first."""
        waiting = self._all()
        stages, urgencies = waiting[:, STAGE], waiting[:, URGENCY]
        ranks, prompts = urgencies, urgencies.nonzero()[0]
        if len(prompts) == len(waiting) or (prefers_prompts and len(prompts)):
            leader, ranks = prompts[urgencies[prompts].argmin()], urgencies.copy()
            stage, ranks[leader] = stages[leader], -1
        else:
            stage = self._choose_stage(stages[urgencies == 0])
        places = (stages == stage).nonzero()[0]
        places = places[ranks[places].argsort(kind="stable")]
        orders: Orders = waiting[places]
        weights = (orders[:, ROWS] * (1 + orders[:, POSITION] / self._row_positions)).cumsum()
        count = max(int(weights.searchsorted(self._most_rows, "right")), 1)
        self._waiting = np.delete(waiting, places[:count], 0)
        self._note_replies(stage, count - int(np.count_nonzero(orders[:count, URGENCY])), now)
        return orders[:count]

    def _all(self) -> Orders:
        if self._new:
            self._waiting, self._new = np.concatenate([self._waiting, as_table(b"".join(self._new))]), []
        return self._waiting

    def _choose_stage(self, stages: Orders) -> int:
        """That whose replies have waited longest, times the group that they are about to form.

        That group is they and those a stage ahead. So a straggler hurries back to its group, and a large
        group catches up with a small one and takes it along. Groups thus grow until the trunk keeps up.
        """
        count = len(self._next)
        ready = np.bincount(stages % count, minlength=count)
        self._waits = (self._waits + ready) * (ready > 0)
        chosen = int((self._waits / np.maximum(ready, 1) * (ready + self._coming[self._next])).argmax())
        return chosen if chosen < count - STAGES_AT_END else chosen - count

    def _note_replies(self, stage: int, replies: int, now: float) -> None:
        if replies:
            self._coming *= math.exp((self._taken_at - now) / COMING_S)
            self._coming[stage] = max(self._coming[stage] - replies, 0)
            self._coming[self._next[stage]] += replies
            self._waits[stage], self._taken_at = 0, now
