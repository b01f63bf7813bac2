import pytest

from tests.cluster.test_planner import NAMES, settled


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/version-retired-under-a-retry.md")
def test_a_version_does_not_retire_under_a_retry_whose_coordinator_beats_late():
    world = settled()
    world.wanted, world.ready = "v2", {name: ["v1", "v2"] for name in NAMES}
    world.carried.add("v2")
    world.running = ["v1"]
    world.run(5)
    world.running = []
    world.run(7.5)
    world.beating.remove("b")  # Its front lets a retry in now.
    world.run(2.5)
    world.beating.add("b")
    world.running = ["v1"]
    assert "v1" in world.run(0.5).versions
