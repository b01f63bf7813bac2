"""Open bugs that the manual or the journal had passed off as limits."""

import numpy as np
import pytest

from tests.front.conftest import *  # noqa: F403
from tests.market.bazaar import Bazaar, layers
from tests.market.test_versions import run_rollout

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/admitted.md")


def test_a_version_of_another_shape_is_placed_evenly_as_often_as_in_0_2_1():
    even = 0
    for seed in range(30):
        bazaar = Bazaar(layers(2, 4))
        bazaar.market.allocator._ties = np.random.default_rng(seed)
        bazaar.join("worker", 8, slices=3)
        bazaar.run(5)
        run_rollout(bazaar, layers(1, 6, "b"))
        even += set(bazaar.holders("b")) == {4}
    assert even >= 25
