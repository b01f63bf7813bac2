"""RoPE's tables. A model ships its table as data, so a version depends on each of its bits.

The last bit of NumPy's powers, cosines and sines depends on the processor. So only sums and products
are left to it.
"""

import math
from decimal import Context, Decimal

import numpy as np
from numpy.typing import NDArray

from shoal.model.arithmetic import Floats

# Their sum is a quarter turn. The first two have 33 bits, so that their multiples are exact.
_QUARTER_TURN = 1.5707963267341256, 6.077100506303966e-11, 2.0222662487959506e-21
_TERMS = 20  # Of Taylor's series, for an eighth of a turn at most.
_ROWS_AT_ONCE = 1024
_DIGITS = Context(prec=50)

Doubles = NDArray[np.float64]


def log(number: float) -> float:
    return float(_DIGITS.ln(Decimal(number)))


def rope_frequencies(head_dim: int, theta: float) -> Doubles:
    powers = (Decimal(-at / head_dim) for at in range(0, head_dim, 2))
    return np.array([float(_DIGITS.power(Decimal(theta), power)) for power in powers])


def rope_table(context: int, frequencies: Doubles, factor: float = 1.0) -> Floats:
    table = np.empty((context, 2 * len(frequencies)), np.float32)
    for start in range(0, context, _ROWS_AT_ONCE):
        rows = np.arange(start, min(start + _ROWS_AT_ONCE, context))
        table[rows] = _cos_and_sin(np.outer(rows, frequencies)) * factor
    return table


def _cos_and_sin(angles: Doubles) -> Doubles:
    quarters = np.rint(angles * (2 / math.pi))
    for part in _QUARTER_TURN:
        angles = angles - quarters * part
    squares, sums = angles * angles, [np.zeros_like(angles)] * 2
    for power in reversed(range(_TERMS)):
        sums[power % 2] = 1 / math.factorial(power) - sums[power % 2] * squares
    cos, sin, turned = sums[0], sums[1] * angles, quarters.astype(np.intp)
    return np.hstack([np.choose((turned + shift) % 4, [sin, cos, -sin, -cos]) for shift in (1, 0)])
