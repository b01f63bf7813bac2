"""The product's dispatcher, but every call returns its proofs with its sums.

That saves computing two thirds of each expert twice, but made 31% fewer tokens (journal/split-proofs.md).
The product already does so for devices next door. Try it where devices lack compute, and not uplink.
"""

from functools import partial

from shoal.dispatch import service
from shoal.dispatch.planning.policy import Policy
from shoal.dispatch.planning.pool import Holder
from shoal.model.experts.work import BOTH
from shoal.process.role import run_role


class WholeProofPolicy(Policy):
    def wants_of(self, holder: Holder) -> int:
        return BOTH


if __name__ == "__main__":
    run_role("dispatcher", partial(service.main, make_policy=WholeProofPolicy))
