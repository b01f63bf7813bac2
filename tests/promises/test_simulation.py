from collections import Counter

import pytest

from shoal.dispatch.planning.policy import Policy
from tests.promises.simulation import ChainSimulation, PublishingSimulation, ShapesSimulation, Simulation

FATES = {"used", "late", "stale", "wrong"}
MUST_BE_MET = FATES | {"rollbacks", "brought proofs", "growth", "shrinking", "reused seats"}


@pytest.mark.parametrize("policy", [None, Policy])
def test_every_promise_holds_under_random_faults(policy):
    met = sum((Simulation(seed, policy).play() for seed in range(12)), Counter())
    assert met.keys() >= MUST_BE_MET


@pytest.mark.parametrize("seeds", [range(3), range(3, 6)])
def test_every_promise_holds_for_chains_under_random_faults(seeds):
    met = sum((ChainSimulation(seed).play() for seed in seeds), Counter())
    assert met.keys() >= MUST_BE_MET | {"drafts"}


def test_every_promise_holds_for_two_versions_of_any_shapes_under_random_faults():
    met = sum((ShapesSimulation(seed).play() for seed in range(4)), Counter())
    met += ShapesSimulation(0).play(ends_with_revocation=True)
    assert met.keys() >= MUST_BE_MET


@pytest.mark.parametrize("seed", range(3))
def test_every_chat_advances_across_publishes_in_a_full_memory(seed):
    assert PublishingSimulation(seed).play().keys() >= {"publishes", "full memory"}
