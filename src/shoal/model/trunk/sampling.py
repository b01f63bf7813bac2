"""Exact sampling: a token is a pure function of the logits, the seed and its position.

    EXP[i] = rint(2^22 exp(-i / 256))
    weight = EXP[rint(min((max - logit) * f32(256 / temperature), 8191))]
    draw   = mix(mix(seed) + position) * total weight >> 64              mix is SplitMix64

`top_p` keeps the fewest levels, best first, whose weights reach that share of the total. The draw falls among
the weights in order of token id. Below the least temperature the best logit wins, ties to the lowest id.
"""

import hashlib
import math

import numpy as np

from shoal.model.arithmetic import TABLE_STEPS, Floats
from shoal.model.trunk.native import BEST_BUILD, Draw, native_sampler
from shoal.model.trunk.softmax import EXP, softmax_levels

FIRST_DIGEST = bytes(32)
MIN_TEMPERATURE = 1e-6  # Below it, the best token is taken.

_MASK = 2**64 - 1


def chain(digest: bytes, logits_row: Floats) -> bytes:
    """The digest after one more token. Unlike the token, it changes with any bit of the logits."""
    chained = hashlib.sha256(digest)
    chained.update(np.ascontiguousarray(logits_row).data)
    return chained.digest()


def sample_numpy(logits_row: Floats, seed: int, position: int, temperature: float, top_p: float) -> int:
    """`position` is the new token's index in the whole sequence. This is the specification."""
    if temperature < MIN_TEMPERATURE:
        return int(logits_row.argmax())
    levels = softmax_levels(logits_row, np.float32(TABLE_STEPS / temperature))
    weights = EXP[levels].astype(np.int64)
    if top_p < 1:
        # Tokens of one level stand or fall together, so no order among equals is needed.
        reached = np.bincount(levels, weights).cumsum()
        weights[levels > reached.searchsorted(math.ceil(top_p * reached[-1]))] = 0
    ends = weights.cumsum()
    draw = _scramble(_scramble(seed) + position) * int(ends[-1]) >> 64
    return int(ends.searchsorted(draw, side="right"))


def _scramble(counter: int) -> int:
    """SplitMix64's output function."""
    bits = (counter + 0x9E3779B97F4A7C15) & _MASK
    bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9 & _MASK
    bits = (bits ^ bits >> 27) * 0x94D049BB133111EB & _MASK
    return bits ^ bits >> 31


sample: Draw = native_sampler(BEST_BUILD) if BEST_BUILD else sample_numpy
