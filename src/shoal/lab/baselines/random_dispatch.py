"""Each expert goes to a random holder of its slice, and only a failed call is sent again."""

import random
from functools import partial

from shoal.cluster.role import run_role
from shoal.dispatch import service
from shoal.dispatch.engines.jobs import JobRow
from shoal.dispatch.planning.calls import Purpose
from shoal.dispatch.planning.policy import NOBODY
from shoal.dispatch.planning.pool import Holder
from shoal.dispatch.rules import Rules
from shoal.lab.baselines.whole_proof_dispatch import WholeProofPolicy

# A call to a device that has gone must be sent again some time.
UNHEDGED = Rules(least_slack_s=5.0)


class RandomPolicy(WholeProofPolicy):
    _holders_of: list[list[Holder]] | None = None

    def review(self, now: float) -> None:
        super().review(now)
        slices = range(len(self.pool.layer.slices))
        self._holders_of = [[holder for holder in self.pool.holders if at in holder.slices] for at in slices]

    def plan_reply(self, row: JobRow, picks: int, now: float, avoided_seat: int = NOBODY) -> bool:
        calls = []
        for slice_at, pick in zip(row.slices, self.pool.layer.each_pick, strict=True):
            if pick & picks:
                live = [
                    holder
                    for holder in (self._holders_of[slice_at] if self._holders_of else [])
                    if holder.device.takes_calls
                    and holder.device.pace.seat != avoided_seat
                    and holder in self.pool
                ]
                if not live:
                    return False
                calls.append((random.choice(live), pick))
        for holder, pick in calls:
            self.send_sums(holder, [(row, pick)], Purpose.REPLY, now, avoided_seat != NOBODY)
        return True

    def plan_prompt(self, row: JobRow, picks: int, now: float) -> bool:
        return self.plan_reply(row, picks, now)


if __name__ == "__main__":
    run_role("dispatcher", partial(service.main, rules=UNHEDGED, make_policy=RandomPolicy))
