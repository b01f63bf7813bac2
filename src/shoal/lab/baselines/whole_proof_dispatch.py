"""The product's dispatcher, but every call returns its proofs with its sums."""

from functools import partial

from shoal.cluster.role import run_role
from shoal.dispatch import service
from shoal.dispatch.planning.policy import Policy
from shoal.dispatch.planning.pool import Holder


class WholeProofPolicy(Policy):
    def brings_proofs(self, holder: Holder) -> bool:
        return True


if __name__ == "__main__":
    run_role("dispatcher", partial(service.main, make_policy=WholeProofPolicy))
