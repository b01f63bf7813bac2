"""An open bug of the emulated card's audit."""

import numpy as np
import pytest

from shoal.lab.card.hashed import add_experts, embed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The hash only adds up the row's words")
def test_the_state_depends_on_where_each_of_the_experts_values_lies():
    states, right = embed([5], 0), np.random.default_rng(0).standard_normal(64, np.float32)
    assert add_experts(states, right.tobytes()) != add_experts(states, np.roll(right, 16).tobytes())
