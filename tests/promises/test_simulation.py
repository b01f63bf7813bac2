from collections import Counter

import pytest

from shoal.dispatch.planning.policy import Policy
from tests.promises.simulation import ChainSimulation, Simulation


@pytest.mark.parametrize("policy", [None, Policy])
def test_every_promise_holds_under_random_faults(policy):
    met = sum((Simulation(seed, policy).play() for seed in range(12)), Counter())
    assert met.keys() >= {"used", "late", "stale", "wrong", "rollbacks"}


@pytest.mark.parametrize("seeds", [range(3), range(3, 6)])
def test_every_promise_holds_for_chains_under_random_faults(seeds):
    met = sum((ChainSimulation(seed).play() for seed in seeds), Counter())
    assert met.keys() >= {"used", "late", "stale", "wrong", "rollbacks", "drafts"}
