"""When a call is overdue: a little after its own expected answer, and later if hedges grow common."""

import heapq
from collections import deque

from shoal.allowance import Allowance
from shoal.dispatch.jobs import Call
from shoal.model.experts.work import SUMS

SPREADS_OF_SLACK = 4.0
LEAST_SLACK_S = 0.002
PROMPT_ATTEMPTS = 3  # Further ones wait twice as long each.
LONGEST_SLACK_S = 5.0
BUDGET = 0.08  # Of all pieces.
MOST_PATIENCE = 8.0
BUDGET_PIECES = 500  # The fewest on which the share of hedges is judged.
# When a network stalls, every call is overdue at once, and hedging them all would jam the devices for far
# longer than the stall. So pieces are hedged only so fast, and the rest wait their turn or their answer.
BURST_PIECES, PIECES_PER_S = 600, 5000


class Hedging:
    def __init__(self) -> None:
        self._alarms: list[tuple[float, int, Call]] = []
        self._watched = 0
        self._pieces = self._hedged_pieces = 0
        self._patience = 1.0
        # One queue for sums and single rows, which replies wait for, and one for larger calls.
        self._turns = [(deque[Call](), Allowance(BURST_PIECES, PIECES_PER_S, 0.0)) for _ in range(2)]

    @property
    def next_at(self) -> float | None:
        alarms = self._alarms
        while alarms and alarms[0][2].passed_on:
            heapq.heappop(alarms)
        if any(queue for queue, _ in self._turns):
            return 0.0
        return alarms[0][0] if alarms else None

    def watch(self, call: Call) -> None:
        slack_s = SPREADS_OF_SLACK * call.holding.pace.spread * (call.expected_at - call.sent_at)
        slack_s = (slack_s + LEAST_SLACK_S) * self._patience
        self._pieces += call.pieces
        if call.attempt > 1:
            self._hedged_pieces += call.pieces
            slack_s *= 2 ** min(max(call.attempt + 1 - PROMPT_ATTEMPTS, 0), 10)
        self._watched += 1
        heapq.heappush(self._alarms, (call.expected_at + min(slack_s, LONGEST_SLACK_S), self._watched, call))

    def overdue(self, now: float) -> list[Call]:
        alarms, calls = self._alarms, []
        while alarms and alarms[0][0] <= now:
            at, order, call = heapq.heappop(alarms)
            if call.passed_on:
                continue
            slipped_s = call.holding.pace.drift_s - call.drift_s
            if call.queued and at + slipped_s > now:
                call.expected_at += slipped_s
                call.drift_s += slipped_s
                heapq.heappush(alarms, (at + slipped_s, order, call))
            else:
                calls.append(call)
                self._turns[not (call.wants == SUMS or len(call.items) == 1)][0].append(call)
        return calls

    def next_hedges(self, now: float) -> list[Call]:
        calls = []
        for queue, allowance in self._turns:
            while queue and (queue[0].passed_on or allowance.spend(min(queue[0].pieces, BURST_PIECES), now)):
                calls.append(queue.popleft())
        return calls

    def review(self) -> None:
        """Over budget, hedges come later. They are never skipped, since a call may be lost."""
        if self._pieces >= BUDGET_PIECES:
            over = self._hedged_pieces > BUDGET * self._pieces
            self._patience = min(max(self._patience * (1.2 if over else 0.85), 1.0), MOST_PATIENCE)
            self._pieces = self._hedged_pieces = 0
