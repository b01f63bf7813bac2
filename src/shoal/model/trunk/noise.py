"""Random weights that follow from a label, the same on every machine."""

import hashlib
import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from shoal.model.arithmetic import Floats, hadamard_block
from shoal.model.trunk.weights import Linear

NOISE_RMS = 73.9  # Of a uniform int8.
CHUNK_BYTES = 1 << 20


def noise(label: str, *shape: int) -> NDArray[np.int8]:
    count = math.prod(shape)
    return _random_words(label, -(-count // 8)).view(np.int8)[:count].reshape(shape)


def noise_chunks(label: str, size_bytes: int, start: int) -> Iterator[bytes]:
    """The bytes of `noise(label, size_bytes)`, from `start` on."""
    generator = _generator(label).advance(start // 8)
    for at in range(start - start % 8, size_bytes, CHUNK_BYTES):
        words = generator.random_raw(-(-min(CHUNK_BYTES, size_bytes - at) // 8))
        yield words.tobytes()[max(start - at, 0) : size_bytes - at]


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
    return _generator(label).random_raw(count)


def _generator(label: str) -> np.random.PCG64:
    """NumPy promises a stable stream only for a generator's raw output."""
    return np.random.PCG64(int.from_bytes(hashlib.sha256(label.encode()).digest()))
