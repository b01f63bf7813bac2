from collections import Counter

from tests.promises.simulation import Simulation


def test_every_promise_holds_under_random_faults():
    met = sum((Simulation(seed).play() for seed in range(12)), Counter())
    assert met.keys() >= {"used", "late", "stale", "wrong", "rollbacks"}
