"""An open bug of closed fleets."""

import pytest

from tests.cluster.sites import shoal


@pytest.mark.cluster
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/fleets.md#closed-fleets")
def test_two_invitations_differ_so_that_one_can_be_ended_alone(up):
    config = up("--workers", 0, closed=True).folder / "c0" / "shoal.toml"
    first, second = (shoal("fleet", "invite", "main", "--config", config) for _ in range(2))
    if "#key=" not in first:
        pytest.fail(first)
    assert first != second
