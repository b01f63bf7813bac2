"""Folded experts: of the real width, yet so cheap that thousands of emulated devices can send real bytes.

Each matrix is dense int8 with Gaussian entries, but has rank 32: weight[i, j] = basis[i, j % 32] * signs[j].
An expert has its own signs, and all share the bases. So a product folds its input to 32 numbers, and unfolds
those. It equals the dense product exactly, and its values are as large as a real expert's.
A basis's four quarters differ only in their columns' signs, so one set of products gives four lines.

A slice's file holds signs in place of weights, so only the lab can read it.
Engines and dispatchers never see weights, and run unchanged.
"""

import math
import mmap
from collections.abc import Iterable, Iterator
from functools import cache, lru_cache, partial

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from shoal.lab import _kernels
from shoal.model.arithmetic import hadamard_block, sigmoid_table
from shoal.model.experts import expert
from shoal.model.experts.proof import Checker, P
from shoal.model.experts.slices import (
    ROUNDING_LEVEL,
    ExpertRange,
    Slice,
    Tensors,
    layout_tensor,
    take,
    view_tensors,
)
from shoal.model.format import Architecture

RANK, QUARTERS, TILE_LINES = 32, 4, 8  # As in native/folded.h.
WEIGHT_RMS = 33  # Of Gaussian weights, where a line's largest is 127.
QUARTERS_SIGNS = np.array([[1, 1, 1, 1], [1, -1, 1, -1], [1, 1, -1, -1], [1, -1, -1, 1]], np.int8)

Bytes = NDArray[np.int8]


@cache
def _basis(lines: int) -> Bytes:
    """The first quarter of its lines."""
    drawn = np.random.default_rng(lines).standard_normal((lines // QUARTERS, RANK)) * WEIGHT_RMS
    return np.rint(drawn).clip(-127, 127).astype(np.int8)


@cache
def _tiled_basis(lines: int) -> NDArray[np.int16]:
    """It starts on a cache line, as a new mapping does."""
    tiled = np.frombuffer(mmap.mmap(-1, 2 * _basis(lines).size), np.int16)
    tiled[:] = _basis(lines).reshape(-1, TILE_LINES, RANK // 2, 2).transpose(0, 2, 1, 3).ravel()
    return tiled


def _unfold(signs: Bytes, lines: int) -> Bytes:
    """[experts, columns] -> [experts, lines, columns]"""
    basis: Bytes = np.concatenate([_basis(lines) * each.repeat(RANK // QUARTERS) for each in QUARTERS_SIGNS])
    return np.tile(basis, signs.shape[1] // RANK) * signs[:, None, :]


class FoldedSlice(Slice):
    """It has no `gate_up` or `down`, so only this module computes with it."""

    def __init__(self, tensors: Tensors) -> None:
        ExpertRange.__init__(self, tensors)
        self.gate_up_signs: Bytes = take(tensors, "gate_up_signs", np.int8, self.experts, self.hidden)
        self.down_signs: Bytes = take(tensors, "down_signs", np.int8, self.experts, self.intermediate)
        arrays = self.gate_up_signs, self.down_signs, self.gate_up_scales, self.down_scales, self.sigmoid
        self.folded = _kernels.hold(
            self.rounded,
            *self.layout[1:],
            *(_shared(array.tobytes()) for array in arrays),
            _tiled_basis(2 * self.intermediate),
            _tiled_basis(self.hidden),
        )

    def dense(self) -> Slice:
        """The same experts, as a worker would hold them."""
        gate_up = _unfold(self.gate_up_signs, 2 * self.intermediate)
        return Slice(
            {**self.common_tensors(), "gate_up": gate_up, "down": _unfold(self.down_signs, self.hidden)}
        )


@lru_cache(maxsize=16)
def _shared(array: bytes) -> bytes:
    """Slices have the same scales and table, of which one copy stays in the processor's cache."""
    return array


def encode_folded(
    seed: int, shape: Architecture, arithmetic: int, layer: int, first: int, count: int
) -> bytes:
    hidden, intermediate = shape.hidden, shape.intermediate
    rng, signs = np.random.default_rng([seed, layer, first]), np.array([-1, 1], np.int8)
    scale = 1 / (WEIGHT_RMS * math.sqrt(hidden * hadamard_block(hidden)))
    return safetensors.numpy.save(
        {
            "layout": layout_tensor(
                (layer, first, count, hidden, intermediate), arithmetic >= ROUNDING_LEVEL
            ),
            "gate_up_signs": rng.choice(signs, (count, hidden)),
            "down_signs": rng.choice(signs, (count, intermediate)),
            "gate_up_scales": np.full((count, 2 * intermediate), scale, np.float32),
            "down_scales": np.ones(count, np.float32),
            "sigmoid": sigmoid_table(),
        }
    )


def read_slice(data: bytes) -> Slice:
    """Folded or dense."""
    tensors = view_tensors(data)
    return FoldedSlice(tensors) if "down_signs" in tensors else Slice(tensors)


def compute(slices: tuple[Slice, ...], work: bytes, *, with_proofs: bool = True) -> tuple[bytes, bytes]:
    """As `expert.compute`, for either kind. Folded slices give no proofs unless these are asked for."""
    if slices and type(slices[0]) is FoldedSlice:
        return _kernels.compute(slices, work, with_proofs)
    return expert.compute(slices, work)


compute_sums = partial(compute, with_proofs=False)
compact = _kernels.compact  # As `compact.compact`, for folded slices.


class CompactProof:
    """The one that a worker would send for the work's true proofs, made in steps."""

    def __init__(self, slices: tuple[Slice, ...], work: bytes, binding: bytes) -> None:
        self._progress, self.size_bytes = _kernels.begin_proof(slices, work, binding)
        if not self._progress:  # It is small, or of an odd width.
            self._whole = compact(slices, work, compute(slices, work)[1], binding)
            self.size_bytes = len(self._whole)

    def advance(self) -> bytes:
        """Takes a step. Its result is empty until the proof is whole."""
        return _kernels.advance(self._progress) if self._progress else self._whole


def make_keys(checker: Checker, slices: Iterable[FoldedSlice]) -> Iterator[bytes]:
    """Those of the dense slices. A column's sign is also its key's, so one dense expert gives them all."""
    hidden, intermediate = checker.hidden, checker.intermediate
    unsigned = FoldedSlice(
        {
            "layout": layout_tensor((0, 0, 1, hidden, intermediate), rounded=False),
            "gate_up_signs": np.ones((1, hidden), np.int8),
            "down_signs": np.ones((1, intermediate), np.int8),
            "gate_up_scales": np.ones((1, 2 * intermediate), np.float32),
            "down_scales": np.ones(1, np.float32),
            "sigmoid": sigmoid_table(),
        }
    )
    plain = view_tensors(checker.make_keys(unsigned.dense()))
    for held in slices:
        signed = {
            name: np.where(signs > 0, plain[name], (P - plain[name]) % P)
            for name, signs in (("gate_up_keys", held.gate_up_signs), ("down_keys", held.down_signs))
        }
        yield safetensors.numpy.save({**plain, **held.common_tensors(), **signed})
