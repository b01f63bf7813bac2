"""The product's dispatcher, but every call returns its proofs with its sums."""

from functools import partial

from shoal.cluster.role import run_role
from shoal.dispatch import service
from shoal.dispatch.calls import Purpose
from shoal.dispatch.jobs import Item
from shoal.dispatch.policy import Policy
from shoal.dispatch.pool import Holder
from shoal.model.experts.work import BOTH


class WholeProofPolicy(Policy):
    def send_sums(self, holder: Holder, items: list[Item], purpose: Purpose, now: float, hedge: bool) -> None:
        self.calls.send(holder, BOTH, items, purpose, now, hedge)
        for row, picks in items:
            if not row.proofs_asked:
                row.proofs_asked = True
                self.rows_sent += 1
                self.trials.offer(holder, row, picks, now)


if __name__ == "__main__":
    run_role("dispatcher", partial(service.main, make_policy=WholeProofPolicy))
