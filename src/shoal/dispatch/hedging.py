"""When a call is overdue: a little after its own expected answer, and later if hedges grow common."""

import heapq

from shoal.dispatch.jobs import Call

SPREADS_OF_SLACK = 4.0
LEAST_SLACK_S = 0.002
PROMPT_ATTEMPTS = 3  # Further ones wait twice as long each.
LONGEST_SLACK_S = 5.0
BUDGET = 0.08  # Of all pieces.
MOST_PATIENCE = 8.0
BUDGET_PIECES = 500  # The fewest on which the share of hedges is judged.


class Hedging:
    def __init__(self) -> None:
        self._alarms: list[tuple[float, int, Call]] = []
        self._watched = 0
        self._pieces = self._hedged_pieces = 0
        self._patience = 1.0

    @property
    def next_at(self) -> float | None:
        alarms = self._alarms
        while alarms and alarms[0][2].passed_on:
            heapq.heappop(alarms)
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
        return calls

    def review(self) -> None:
        """Over budget, hedges come later. They are never skipped, since a call may be lost."""
        if self._pieces >= BUDGET_PIECES:
            over = self._hedged_pieces > BUDGET * self._pieces
            self._patience = min(max(self._patience * (1.2 if over else 0.85), 1.0), MOST_PATIENCE)
            self._pieces = self._hedged_pieces = 0
