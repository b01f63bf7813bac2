"""Open bugs of downloads that fail. Each test asks for the right behaviour."""

import pytest

from tests.market.test_sparing import rollout_beside_a_lost_slice


def is_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@is_open("its stalled downloads keep their devices")
def test_a_serving_slice_that_nobody_can_fetch_does_not_hold_up_its_successor():
    bazaar = rollout_beside_a_lost_slice(0)
    bazaar.run(60)
    assert bazaar.market.carries("b")
