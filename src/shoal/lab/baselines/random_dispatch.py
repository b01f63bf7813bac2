"""Each expert goes to a random holder of its slice, and only a failed call is sent again."""

import random
from functools import partial

from shoal.cluster.role import run_role
from shoal.dispatch import hedging, service
from shoal.dispatch.jobs import Item, Job
from shoal.dispatch.planner import Order, Planner
from shoal.model.experts.work import BOTH

# A call to a device that has gone must be sent again some time.
GIVE_UP_S = 5.0


class RandomPlanner(Planner):
    def place(self, job: Job, now: float) -> bool:
        self.place_again(Order([(row, self.pool.layer.all_picks) for row in job.rows], None, now), now)
        return False

    def place_again(self, order: Order, now: float) -> None:
        pool, layer, avoid = self.pool, self.pool.layer, order.avoid
        unplaced: list[Item] = []
        for row, picks in order.items:
            for pick, expert in zip(layer.pick_starts, row.experts, strict=True):
                if picks & pick:
                    holders = pool.whole + pool.lanes[layer.slice_of[expert]]
                    live = [h for h in holders if h.device.benched_at is None and h.device is not avoid]
                    if live:
                        self._send(random.choice(live), BOTH, [(row, pick)], order.attempt, now)
                    else:
                        unplaced.append((row, pick))
        if unplaced:
            self.parked.append(order._replace(items=unplaced))

    def review(self, all_rows_per_s: float, now: float) -> None:
        """Engines refuse chats while rows take far longer than `reply_s`. This carries them all."""
        super().review(0.0, now)
        self.reply_s = GIVE_UP_S

    def is_worth_splitting(self) -> bool:
        return False


if __name__ == "__main__":
    hedging.LEAST_SLACK_S = GIVE_UP_S
    run_role("dispatcher", partial(service.main, planner=RandomPlanner))
