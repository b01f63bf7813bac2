"""Random weights that follow from a label, the same on every machine."""

import hashlib
import math

import numpy as np
from numpy.typing import NDArray

from shoal.model.arithmetic import Floats, hadamard_block
from shoal.model.trunk.weights import Linear

NOISE_RMS = 73.9  # Of a uniform int8.


def noise(label: str, *shape: int) -> NDArray[np.int8]:
    count = math.prod(shape)
    return _random_words(label, -(-count // 8)).view(np.int8)[:count].reshape(shape)


def float_noise(label: str, *shape: int) -> Floats:
    """Of RMS 1."""
    return noise(label, *shape).astype(np.float32) / NOISE_RMS


def shuffled(label: str, count: int) -> NDArray[np.intp]:
    return _random_words(label, count).argsort(kind="stable")


def random_linear(label: str, outputs: int, inputs: int, gain: float) -> Linear:
    """Each output's RMS is `gain` times the input's."""
    rows = noise(label, outputs, inputs)
    lengths = np.sqrt(np.einsum("ij,ij->i", rows, rows, dtype=np.int64) * hadamard_block(inputs))
    return Linear.from_rows(rows, (gain / lengths).astype(np.float32))


def _random_words(label: str, count: int) -> NDArray[np.uint64]:
    """NumPy promises a stable stream only for a generator's raw output."""
    seed = int.from_bytes(hashlib.sha256(label.encode()).digest())
    return np.random.PCG64(seed).random_raw(count)
