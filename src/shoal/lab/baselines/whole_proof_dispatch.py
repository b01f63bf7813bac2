"""The product's dispatcher, but every call returns its proofs with its sums."""

from functools import partial

from shoal.cluster.role import run_role
from shoal.dispatch import service
from shoal.dispatch.planner import Planner


class WholeProofPlanner(Planner):
    def is_worth_splitting(self) -> bool:
        return False


if __name__ == "__main__":
    run_role("dispatcher", partial(service.main, planner=WholeProofPlanner))
