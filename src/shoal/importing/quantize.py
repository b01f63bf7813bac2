"""From float weights to rotated int8. This is ordinary float maths: what is exact is its output."""

import numpy as np
from numpy.typing import NDArray

from shoal.model.arithmetic import Floats, hadamard, hadamard_block, quant

_WEIGHTS_AT_ONCE = 2**18  # So that the steps stay in the CPU's cache.

Rows = tuple[NDArray[np.int8], Floats]  # With the scale of each.


def unrotate(weights: Floats) -> Floats:
    """Weights that give the same product with a rotated input.

    In float32, the order in which BLAS adds would show, and two imports would give two versions.
    """
    wide = hadamard(weights.astype(np.float64, order="C"))
    return (wide / hadamard_block(weights.shape[-1])).astype(np.float32)


def round_rows(weights: Floats) -> Rows:
    values, scales = quant(weights, 8)
    return values.astype(np.int8), scales[:, 0]


def quantize_rows(*parts: Floats) -> Rows:
    """Of the parts, one below the other."""
    step = max(_WEIGHTS_AT_ONCE // parts[0].shape[1], 1)
    blocks = (part[first : first + step] for part in parts for first in range(0, len(part), step))
    return join_rows([round_rows(unrotate(block)) for block in blocks])


def join_rows(parts: list[Rows]) -> Rows:
    return np.concatenate([values for values, _ in parts]), np.concatenate([scales for _, scales in parts])


def quantize_both_sides(weights: Floats) -> tuple[NDArray[np.int8], float]:
    """The outputs are rotated too, so that one scale suits all of them. Overwrites the weights."""
    step = hadamard_block(len(weights))
    for first in range(0, len(weights), step):
        block = weights[first : first + step]
        block[:] = unrotate(unrotate(block).T).T
    values, (scale,) = quant(weights.ravel(), 8)
    return values.astype(np.int8).reshape(weights.shape), scale
