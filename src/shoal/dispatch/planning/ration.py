"""How many prompt rows may leave. Replies' frames queue behind theirs in this process, when it lags.

A row's cost comes later, with its proofs. So the rate moves slowly: a gate on the lag alone lets thousands
through before any of them is felt.
"""

from math import exp

from shoal.dispatch.planning.pool import Pool
from shoal.dispatch.rules import Rules

STEEPEST_FALL = 3.0  # Times the steepest rise.


class Ration:
    def __init__(self, pool: Pool, rules: Rules) -> None:
        self._pool, self._rules = pool, rules
        self._rows_a_unit = rules.most_ration_rows
        self._rows, self._at = 0.0, 0.0

    def rows(self, now: float) -> int:
        pool, rules = self._pool, self._rules
        units, self._at = min((now - self._at) / pool.unit_s, rules.ration_units), now
        ease = 1 - pool.strain.lag_s / (rules.tick_s + rules.most_lag_rows * pool.reply_s)
        rate = self._rows_a_unit * exp(max(ease, -STEEPEST_FALL) * units / rules.ration_units)
        self._rows_a_unit = min(max(rate, rules.least_ration_rows), rules.most_ration_rows)
        self._rows = min(self._rows + self._rows_a_unit * units, 2 * self._rows_a_unit)
        # A trickle would leave in calls of a row or two.
        return min(int(self._rows), rules.most_rows_a_serve) if self._rows >= rules.least_ration_rows else 0

    def spend(self, rows: int) -> None:
        self._rows = max(self._rows - rows, 0.0)
