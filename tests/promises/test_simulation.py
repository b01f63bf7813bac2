from collections import Counter

import pytest

from tests.promises.simulation import Simulation
from tests.promises.station import Crowded


@pytest.mark.parametrize("planner", [None, Crowded])
def test_every_promise_holds_under_random_faults(planner):
    met = sum((Simulation(seed, planner).play() for seed in range(12)), Counter())
    assert met.keys() >= {"used", "late", "stale", "wrong", "rollbacks"}
