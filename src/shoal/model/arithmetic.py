"""The primitives of the exact arithmetic. This NumPy code is their specification.

Every sum is over integers, and every other step is one correctly rounded float32 operation or a table
lookup. Functions work along the last axis, so a row's bits never depend on the rows beside it.

Products go left to right, `rint` rounds ties to even, and subnormals are kept. H is the block-diagonal
Hadamard matrix of +-1, whose block is the largest power of two, up to 64, that divides the width. It spreads
outliers, so that 8 bits do.

    ex(v)      = the least k with max(max|v|, 2^-40) < 2^k
    rot(v)     = f32(H . rint(v * 2^-k)) * 2^k,  where k = ex(v) - 15
    quant(v,b) = (rint(v / s), s),  where s = max(max|v|, 2^-40) / (2^(b-1) - 1)
"""

import functools
import math
from typing import Any, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

Floats = NDArray[np.float32]
Number = TypeVar("Number", bound=np.number[Any])

TINY = np.float32(2.0**-40)  # stands in for the peak of a vector that is all but zero
MAX_BLOCK = 64
ROT_BITS = 15
TABLE_STEPS = 256  # entries for each unit of the argument, in both tables
SIGMOID_MIDDLE = 4096
SIGMOID_SIZE = 2 * SIGMOID_MIDDLE + 1
EXP_SIZE = 8192
EXP_ONE = 2**22
_EXACT_TERMS = 1024  # so many int8 products add up to at most 2^24, which float32 holds exactly


def peak(v: Floats) -> Floats:
    """The largest magnitude, at least TINY: [..., n] -> [..., 1]."""
    largest: Floats = np.maximum(np.abs(v).max(axis=-1, keepdims=True), TINY)
    return largest


def ex(v: Floats) -> NDArray[np.int32]:
    """The least k with peak(v) < 2^k: [..., n] -> [..., 1]."""
    exponent: NDArray[np.int32] = np.frexp(peak(v))[1]
    return exponent


def pow2(k: ArrayLike) -> Floats:
    """2^k as float32, for k from -126 to 127."""
    power: Floats = np.ldexp(np.float32(1), np.asarray(k, np.int32))
    return power


def hadamard_block(width: int) -> int:
    """The largest power of two, up to MAX_BLOCK, that divides the width."""
    return math.gcd(width, MAX_BLOCK)


@functools.cache
def _sylvester(size: int) -> NDArray[np.int8]:
    if size == 1:
        return np.ones((1, 1), np.int8)
    half = _sylvester(size // 2)
    return np.block([[half, half], [half, -half]])


def hadamard(v: NDArray[Number]) -> NDArray[Number]:
    """H . v in v's own type, where H is block-diagonal, of +-1, and H . H = hadamard_block(n)."""
    block = hadamard_block(v.shape[-1])
    product: NDArray[Number] = v.reshape(-1, block) @ _sylvester(block).astype(v.dtype)
    return product.reshape(v.shape)


def rot(v: Floats) -> Floats:
    """H . v, with v first rounded to 16 bits so that the sums are of integers. Spreads outliers."""
    k = ex(v) - ROT_BITS
    # The sums stay within 2^21, so float32 adds them exactly in any order. Adding 0 turns -0 into 0.
    sums = hadamard(np.rint(v * pow2(-k))) + np.float32(0)
    rotated: Floats = sums * pow2(k)
    return rotated


def quant(v: Floats, bits: int) -> tuple[NDArray[np.int32], Floats]:
    """Signed integers of `bits` bits, and their scale: [..., n] -> [..., n], [..., 1]."""
    scale = peak(v) / np.float32(2 ** (bits - 1) - 1)
    return np.rint(v / scale).astype(np.int32), scale


def matmul_int8(rows: NDArray[np.int8], weights: NDArray[np.int8]) -> NDArray[np.int32]:
    """rows . weights^T, exactly: [n, k], [m, k] -> [n, m]. BLAS is many times faster than integer code."""
    total = np.zeros((len(rows), len(weights)), np.int32)
    for start in range(0, rows.shape[1], _EXACT_TERMS):
        part = slice(start, start + _EXACT_TERMS)
        total += (rows[:, part].astype(np.float32) @ weights[:, part].astype(np.float32).T).astype(np.int32)
    return total


def sigmoid_table() -> Floats:
    """SIG[i] = sigmoid((i - 4096) / 256), with SIG[0] = 0. Models ship it as data: `exp` is not exact."""
    table = [1 / (1 + math.exp((SIGMOID_MIDDLE - i) / TABLE_STEPS)) for i in range(1, SIGMOID_SIZE)]
    return np.array([0, *table], np.float32)


def exp_table() -> NDArray[np.int32]:
    """EXP[i] = rint(2^22 exp(-i / 256)). No entry is near a tie, so every platform rounds alike."""
    return np.array([round(EXP_ONE * math.exp(-i / TABLE_STEPS)) for i in range(EXP_SIZE)], np.int32)
