import random

import numpy as np
import pytest

from shoal.model.trunk.native import BUILDS, native_sampler
from shoal.model.trunk.sampling import FIRST_DIGEST, chain, sample, sample_numpy

LOGITS = np.log(np.array([0.1, 0.5, 0.15, 0.25], np.float32))
DRAWS = 20_000


def frequencies(tokens):
    return np.bincount(list(tokens), minlength=len(LOGITS)) / DRAWS


@pytest.mark.parametrize("build", BUILDS)
def test_c_samples_as_numpy_does(build):
    rng, floats, native = random.Random(1), np.random.default_rng(1), native_sampler(build)
    for _ in range(2000):
        logits = floats.normal(size=rng.choice([1, 2, 17, 539, 5000])) * rng.choice([0, 0.01, 2, 1e6])
        logits = logits.round(rng.choice([0, 9])).astype(np.float32)  # Rounding makes ties.
        temperature = rng.choice([0, 1e-300, 1e-6, 0.7, 2, 2 * rng.random()])
        top_p = rng.choice([0, 1e-9, 0.5, 1, rng.random()])
        arguments = logits, rng.randint(-(2**63), 2**63 - 1), rng.randrange(2**20), temperature, top_p
        assert native(*arguments) == sample_numpy(*arguments), arguments


@pytest.mark.parametrize(
    ("temperature", "top_p", "weights"),
    [
        (1, 1, [0.1, 0.5, 0.15, 0.25]),
        (0.5, 1, [0.1**2, 0.5**2, 0.15**2, 0.25**2]),
        (1, 0.7, [0, 0.5, 0, 0.25]),
        (1, 0.8, [0, 0.5, 0.15, 0.25]),
        (1, 0, [0, 1, 0, 0]),
        (0, 1, [0, 1, 0, 0]),
    ],
)
def test_tokens_follow_the_distribution_over_seeds_and_over_positions(temperature, top_p, weights):
    expected = np.array(weights) / sum(weights)
    by_seed = frequencies(sample(LOGITS, seed, 5, temperature, top_p) for seed in range(DRAWS))
    by_position = frequencies(sample(LOGITS, 5, position, temperature, top_p) for position in range(DRAWS))
    for seen in (by_seed, by_position):
        assert seen == pytest.approx(expected, abs=0.012)
        assert ((seen == 0) == (expected == 0)).all()


def test_the_digest_shows_one_flipped_bit_and_the_order():
    flipped = LOGITS.copy()
    flipped.view(np.uint32)[2] ^= 1
    orders = [(LOGITS, LOGITS), (LOGITS, flipped), (flipped, LOGITS)]
    assert len({chain(chain(FIRST_DIGEST, first), second) for first, second in orders}) == 3
