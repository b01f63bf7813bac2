"""Whole-number softmax weights, for attention, the router and sampling."""

import numpy as np
from numpy.typing import NDArray

from shoal.model.arithmetic import EXP_SIZE, TABLE_STEPS, Floats, exp_table

# No entry is near a half before it is rounded, so every platform's `exp` gives this same table.
EXP = exp_table().astype(np.float32)

_STEPS_PER_UNIT = np.float32(TABLE_STEPS)


def softmax_levels(scores: Floats, steps_per_unit: np.float32 = _STEPS_PER_UNIT) -> NDArray[np.int32]:
    """How far each score lies below the best of its row, as an index into EXP."""
    gaps = scores.max(axis=-1, keepdims=True) - scores
    gaps *= steps_per_unit
    np.fmin(gaps, np.float32(EXP_SIZE - 1), out=gaps)
    levels: NDArray[np.int32] = np.rint(gaps, out=gaps).astype(np.int32)
    return levels


def softmax_weights(scores: Floats) -> Floats:
    """2^22 for the best score of each row, and less for the others."""
    return EXP.take(softmax_levels(scores), mode="wrap")
