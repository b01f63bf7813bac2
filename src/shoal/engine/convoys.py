"""Keeps a busy engine's replies in two or three convoys, whose rows share each reading of the weights.

Left alone, chats drift over the layers until every row is computed by itself. A convoy starts its tokens
together and stays together, and the engine works on one while the devices work on another. Every wait is
short and bounded: a row that is late is left behind, and joins a convoy with its next token.
"""

import math
from collections import deque

from shoal.engine.chat import Chat, Convoy, Pass
from shoal.wire.row_messages import Priority

# Shares of its time that an engine spends computing. Convoys lower it, so they end at less than they begin.
BUSY_TO_BEGIN, BUSY_TO_END = 0.3, 0.15
START_WAIT_S = 0.05  # For company, before a token's first layer.
LINGER_S = 0.005  # For the rest of a convoy, at each layer.


class Convoys:
    def __init__(self) -> None:
        self.wanted = False
        self.busy_s = 0.0  # Spent computing since the last review.
        self.due_at = math.inf  # When `next_leaving` may have passes to give.
        self._starting: list[Pass] = []
        self._start_by = math.inf
        self._lingering: dict[Convoy, float] = {}  # Until when, soonest first.
        self._leaving: deque[list[Pass]] = deque()
        self._chats: set[Chat] = set()  # Those that have begun a token since the last review.
        self._earlier_chats = 0
        self._reviewed_at = -math.inf

    def review(self, calls_are_shared: bool, now: float) -> None:
        """A few times a second, with whether dispatchers would put a convoy's rows in the same calls."""
        busy = self.busy_s / max(now - self._reviewed_at, LINGER_S)
        self.wanted = calls_are_shared and busy > (BUSY_TO_END if self.wanted else BUSY_TO_BEGIN)
        self._earlier_chats, self._chats = len(self._chats), set()
        self.busy_s, self._reviewed_at = 0.0, now

    def board(self, ready: list[Pass], now: float) -> list[Pass]:
        """Keeps the passes that travel in convoys, and returns the others."""
        others = []
        for run in ready:
            if run.convoy:
                self._arrive(run, run.convoy, now)
            elif run.attended == 0 and run.priority is Priority.REPLY:
                self._chats.add(run.chat)
                self._starting.append(run)
                self._start_by = min(self._start_by, now + START_WAIT_S)
            else:
                others.append(run)
        if self._starting and 3 * len(self._starting) >= self._chat_count():
            self._start()
        self._set_due()
        return others

    def next_leaving(self, now: float) -> list[Pass]:
        """One convoy at a time, so that its rows are on their way before the next is computed."""
        if self._start_by <= now:
            self._start()
        for convoy in [convoy for convoy, until in self._lingering.items() if until <= now]:
            self._leave(convoy)
        runs = [run for run in self._leaving.popleft() if run.live] if self._leaving else []
        convoy = Convoy(len(runs))
        for run in runs:
            run.convoy = convoy
        self._set_due()
        return runs

    def _chat_count(self) -> int:
        return max(len(self._chats), self._earlier_chats)

    def _arrive(self, run: Pass, convoy: Convoy, now: float) -> None:
        run.convoy = None
        convoy.arrived.append(run)
        convoy.missing -= 1
        self._lingering.setdefault(convoy, now + LINGER_S)
        if not convoy.missing:
            self._leave(convoy)

    def _leave(self, convoy: Convoy) -> None:
        """Those still missing remain a convoy of their own."""
        del self._lingering[convoy]
        self._leaving.append(convoy.arrived)
        convoy.arrived = []

    def _start(self) -> None:
        """A convoy has from one to two thirds of the chats."""
        runs, self._starting, self._start_by = self._starting, [], math.inf
        if len(runs) > 1 and 3 * len(runs) > 2 * self._chat_count():
            self._leaving += runs[::2], runs[1::2]
        else:
            self._leaving.append(runs)

    def _set_due(self) -> None:
        lingers_until = next(iter(self._lingering.values()), math.inf)
        self.due_at = -math.inf if self._leaving else min(self._start_by, lingers_until)
