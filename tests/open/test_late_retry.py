import pytest

from shoal.cluster.rollout import RETIRE_AFTER_S, Rollout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/id-gone-though-it-never-ran.md")
def test_a_version_does_not_retire_under_a_retry_that_the_leader_has_yet_to_hear_of():
    """Fronts admit retries on any version in the map, and the leader hears of a chat a round later."""
    rollout, round_s = Rollout(), 0.5

    def step(versions, busy, elapsed_s):
        return rollout.step(
            versions, "new", "new", copied=bool, carries=bool, busy=busy, elapsed_s=elapsed_s
        )[0]

    versions = step(["old", "new"], [], RETIRE_AFTER_S - round_s)
    is_admitted = "old" in versions
    versions = step(step(versions, [], round_s), ["old"] * is_admitted, round_s)
    assert not is_admitted or "old" in versions
