"""The steps that the specification's recipes are made of. `ex`, `rot` and `quant` are in arithmetic.py.

Sums are over integers. They go through BLAS, in a float type wide enough to hold every partial sum exactly.
Every other step is one float32 operation, from left to right.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shoal.model.arithmetic import SIGMOID_MIDDLE, TABLE_STEPS, Floats, ex, pow2, quant
from shoal.model.trunk.weights import Linear

NORM_BITS = 20
INPUT_BITS = 16

_KEPT_MATRIX_BYTES = 2**31
_BLOCK_OUTPUTS = 1024  # Of a matrix that is not kept, so many rows are widened at once.


class Projector:
    """linear(x) = f32(W . q) * scales * s + bias, where q, s = quant(x, 16). It keeps matrices widened."""

    def __init__(self) -> None:
        self._matrices: dict[int, NDArray[np.float64]] = {}
        self._kept_bytes = 0

    def __call__(self, x: Floats, linear: Linear) -> Floats:
        """[rows, inputs] -> [rows, outputs]"""
        values, scale = quant(x, INPUT_BITS)
        if (matrix := self._kept(linear)) is not None:
            sums = dot(values, matrix.T)
        else:
            firsts = range(0, len(linear.scales), _BLOCK_OUTPUTS)
            sums = np.hstack([dot(values, linear.rows(at, at + _BLOCK_OUTPUTS).T) for at in firsts])
        return sums * linear.scales * scale + linear.bias

    def by_head(self, x: Floats, linear: Linear) -> Floats:
        """Each head has its own range of the outputs: [rows, heads, inputs] -> [rows, heads, outputs]"""
        _, heads, inputs = x.shape
        values, scale = quant(x, INPUT_BITS)
        kept = self._kept(linear)
        matrices = (linear.rows() if kept is None else kept).reshape(heads, -1, inputs)
        sums = dot(values.swapaxes(0, 1), matrices.swapaxes(1, 2)).swapaxes(0, 1)
        return sums * linear.scales.reshape(heads, -1) * scale + linear.bias.reshape(heads, -1)

    def _kept(self, linear: Linear) -> NDArray[np.float64] | None:
        size_bytes = 8 * linear.panels.size
        if id(linear) not in self._matrices and self._kept_bytes + size_bytes <= _KEPT_MATRIX_BYTES:
            self._matrices[id(linear)] = linear.rows().astype(np.float64)
            self._kept_bytes += size_bytes
        return self._matrices.get(id(linear))


def dot(left: NDArray[Any], right: NDArray[Any]) -> Floats:
    """The product of two matrices of integers, rounded once."""
    sums: Floats = (np.asarray(left, np.float64) @ np.asarray(right, np.float64)).astype(np.float32)
    sums += np.float32(0)  # BLAS may give -0, which no integer sum does.
    return sums


def total(weights: Floats) -> Floats:
    """The sum of whole numbers, rounded once: [..., n] -> [..., 1]"""
    rounded: Floats = weights.sum(axis=-1, keepdims=True, dtype=np.float64).astype(np.float32)
    return rounded


def norm(x: Floats, weight: Floats, epsilon: float) -> Floats:
    k = ex(x) - NORM_BITS
    whole = np.rint(x * pow2(-k)).astype(np.int64)
    squares = np.einsum("...i,...i", whole, whole)[..., None].astype(np.float32)
    mean = squares * pow2(k) * pow2(k) / np.float32(x.shape[-1])
    normed: Floats = x / np.sqrt(mean + np.float32(epsilon)) * weight
    return normed


def rope(x: Floats, table: Floats) -> Floats:
    """Turns as many of the first values as the table is wide."""
    half = table.shape[-1] // 2
    (first, second, rest), cos, sin = (
        np.split(x, [half, 2 * half], axis=-1),
        table[..., :half],
        table[..., half:],
    )
    return np.concatenate([first * cos - second * sin, second * cos + first * sin, rest], axis=-1)


def clip(x: Floats, limit: float) -> Floats:
    """A NaN becomes the limit."""
    clipped: Floats = np.fmax(np.fmin(x, np.float32(limit)), np.float32(-limit))
    return clipped


def sigmoid(x: Floats, table: Floats) -> Floats:
    steps = np.rint(clip(x * np.float32(TABLE_STEPS), SIGMOID_MIDDLE)).astype(np.int32)
    looked_up: Floats = table[steps + SIGMOID_MIDDLE]
    return looked_up


def top_k(scores: Floats, count: int) -> NDArray[np.intp]:
    """The best `count` of each row, best first. Ties go to the lowest index."""
    left, rows = scores.copy(), np.arange(len(scores))
    best = np.empty((len(scores), count), np.intp)
    for rank in range(count):
        best[:, rank] = left.argmax(axis=1)
        left[rows, best[:, rank]] = -np.inf
    return best
