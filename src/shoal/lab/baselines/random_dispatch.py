"""Each expert goes to a random holder of its slice, and only a failed call is sent again.

It gains nothing: the p99 gap was 57 times the product's (journal/figures-of-0.1.md).
Run it as the floor for a change of policy.
"""

import random
from functools import partial

import numpy as np

from shoal.dispatch import service
from shoal.dispatch.planning.policy import NOBODY, Plan, Slots
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import pack_items
from shoal.lab.baselines.whole_proof_dispatch import WholeProofPolicy
from shoal.process.role import run_role

# A call to a device that has gone must be sent again some time.
UNHEDGED = Rules(least_slack_s=5.0)


class RandomPolicy(WholeProofPolicy):
    def plan_replies(self, rows: Slots, avoided_seat: int, now: float) -> Plan:
        table, ranking, calls, placed = self.tables.rows, self.pool.ranking, [], 0
        takes_calls = np.isfinite(self.tables.seats.handicap_s[ranking.seats]) & (
            ranking.seats != avoided_seat
        )
        for row in map(int, rows):
            picks = [at for at in range(self.pool.layer.top_k) if table.unplaced.item(row) >> at & 1]
            choices = [np.flatnonzero(ranking.holds[:, table.slices[row, at]] & takes_calls) for at in picks]
            if picks and all(map(len, choices)):
                for at, holders in zip(picks, choices, strict=True):
                    calls.append((int(holders[random.randrange(len(holders))]), pack_items([row], [1 << at])))
                table.unplaced[row], placed = 0, placed + 1
        return calls, placed

    def plan_prompts(self, rows: Slots, now: float) -> Plan:
        return self.plan_replies(rows[: self.rules.most_rows_a_serve], NOBODY, now)


if __name__ == "__main__":
    run_role("dispatcher", partial(service.main, rules=UNHEDGED, make_policy=RandomPolicy))
