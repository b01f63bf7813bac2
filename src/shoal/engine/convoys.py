"""Keeps replies in convoys: chats that start each token together, and are one job at every layer.

Left alone, chats drift over the layers, until each row has its own frames and its own reading of the
weights. A convoy comes back as one, so it stays together by itself. Only a token that has too little
company waits, for a bounded moment before its first layer.
"""

import math
from collections import deque

from shoal.engine.chat import Pass
from shoal.wire.row_messages import CellHealth, Priority

# Shares of its time that an engine spends computing. Convoys lower it, so they end at less than they begin.
BUSY_TO_BEGIN, BUSY_TO_END = 0.3, 0.15
START_WAIT_S = 0.05
# Where they save only frames, convoys are small, since each waits for its slowest row.
CROWDED_ROWS = 3


class Convoys:
    def __init__(self) -> None:
        self.least_rows = 0  # A convoy starts with from one to two times as many.
        self.busy_s = 0.0  # Spent computing since the last review.
        self.leaving: deque[list[Pass]] = deque()
        self.start_by = math.inf
        self._starting: list[Pass] = []
        self._sharing = False
        self._reviewed_at = -math.inf

    def review(self, cells: list[CellHealth], replying_chats: int, now: float) -> None:
        """A few times a second, with the cells in use."""
        busy = self.busy_s > (now - self._reviewed_at) * (BUSY_TO_END if self._sharing else BUSY_TO_BEGIN)
        self._sharing = busy and 2 * sum(cell.shares_calls for cell in cells) > len(cells)
        crowded = 2 * sum(cell.crowded for cell in cells) > len(cells)
        # With two or three convoys, the engine works on one while the devices work on another.
        third = math.ceil(replying_chats / 3)
        self.least_rows = third if self._sharing else min(third, CROWDED_ROWS) if crowded else 0
        self.busy_s, self._reviewed_at = 0.0, now

    def board(self, ready: list[Pass], now: float) -> list[Pass]:
        """Keeps the passes that begin a reply's next token, and returns the others."""
        others = []
        for run in ready:
            if not run.attended and run.priority is Priority.REPLY and run.end - run.start == 1:
                self._starting.append(run)
                self.start_by = min(self.start_by, now + START_WAIT_S)
            else:
                others.append(run)
        if self._starting and len(self._starting) >= self.least_rows:
            self._start()
        return others

    def next_leaving(self, now: float) -> list[Pass]:
        """One convoy at a time, so that its rows are on their way before the next is computed."""
        if self.start_by <= now:
            self._start()
        return [run for run in self.leaving.popleft() if run.live] if self.leaving else []

    def _start(self) -> None:
        runs, self._starting, self.start_by = self._starting, [], math.inf
        count = math.ceil(len(runs) / max(2 * self.least_rows, 1))
        self.leaving += (runs[first::count] for first in range(count))
