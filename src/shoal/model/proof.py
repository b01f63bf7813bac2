"""Freivalds' check of a worker's results, modulo a prime, and the mixing of checked sums.

For secret vectors r1 and r2, an expert's keys are r1 . gate_up and r2 . down. Accumulators are right if
r1 . accumulators = key1 . input, and a sum is right if r2 . sum = the sum of key2 . activations.
A wrong result passes with chance 1 / P, at a cost linear in the widths instead of quadratic.
"""

import hashlib
import operator
from typing import Any

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.model.arithmetic import hadamard
from shoal.model.expert_numpy import activate, batches, common_shape, read_call
from shoal.model.packing import PROOF_BITS, SUM_BITS, unpack, unpack_all
from shoal.model.slices import ExpertRange, Slice, Tensors, take, view_tensors
from shoal.model.work import SUMS

P = 2**61 - 1

Residues = NDArray[np.uint64]


class SliceKeys(ExpertRange):
    def __init__(self, tensors: Tensors) -> None:
        super().__init__(tensors)
        self.gate_up: Residues = take(tensors, "gate_up_keys", np.uint64, self.experts, self.hidden)
        self.down: Residues = take(tensors, "down_keys", np.uint64, self.experts, self.intermediate)


def key_shape(data: bytes) -> tuple[int, int]:
    return common_shape([SliceKeys(view_tensors(data))])


def _draw(secret: bytes, purpose: str, count: int) -> Residues:
    octets = hashlib.shake_256(f"shoal check {purpose}:".encode() + secret).digest(8 * count)
    return np.array(np.frombuffer(octets, "<u8") // 8 % P, np.uint64)


def _dot(residues: Residues, vector: NDArray[Any]) -> int:
    return int(sum(map(operator.mul, residues.tolist(), vector.tolist())) % P)


def _project(residues: Residues, weights: NDArray[np.int8]) -> Residues:
    """residues . weights mod P. In limbs of 21 bits, the sums are exact in float64."""
    places = np.array([[0], [21], [42]])
    limbs = (residues.astype(np.int64) >> places) % 2**21
    sums = (limbs.astype(np.float64) @ weights).astype(np.int64).astype(object)
    return np.array((sums << places.astype(object)).sum(axis=0) % P, np.uint64)


class Checker:
    def __init__(self, secret: bytes, hidden: int, intermediate: int) -> None:
        self.hidden, self.intermediate = hidden, intermediate
        self._r1 = _draw(secret, "gate_up", 2 * intermediate)
        self._r2 = _draw(secret, "down", hidden)
        self._mark = _draw(secret, "mark", 1)

    def make_keys(self, slice: Slice) -> bytes:
        keys = {
            "gate_up_keys": np.array([_project(self._r1, weights) for weights in slice.gate_up]),
            "down_keys": np.array([_project(self._r2, weights) for weights in slice.down]),
        }
        return safetensors.numpy.save({**slice.common_tensors(), **keys, "mark": self._mark})

    def load_keys(self, data: bytes) -> SliceKeys:
        tensors = view_tensors(data)
        if take(tensors, "mark", np.uint64, 1) != self._mark:
            raise BadInput("the keys were made with another secret")
        return SliceKeys(tensors)

    def terms(self, keys: tuple[SliceKeys, ...], work: bytes, proofs: bytes) -> list[int] | None:
        call = read_call(keys, work)
        terms = [0] * sum(len(row.picks) for row in call.rows)
        unpacked = unpack_all(proofs, len(terms), 2 * self.intermediate, PROOF_BITS)
        if unpacked is None:
            return None
        for batch in batches(keys, call):
            accumulators = np.array([unpacked[piece][1] for piece in batch.pieces])
            values, shifts = activate(batch, accumulators, call.floor)
            gate_up_key, down_key = batch.holder.gate_up[batch.offset], batch.holder.down[batch.offset]
            for i, piece in enumerate(batch.pieces):
                if _dot(self._r1, accumulators[i]) != _dot(gate_up_key, batch.values[i]):
                    return None
                terms[piece] = (_dot(down_key, values[i]) << int(shifts[i, 0])) % P
        return terms

    def read_sums(self, sums: bytes, rows: int) -> list[tuple[bytes, int]] | None:
        unpacked = unpack_all(sums, rows, self.hidden, SUM_BITS)
        return None if unpacked is None else [(packed, _dot(self._r2, sum_)) for packed, sum_ in unpacked]

    def check(self, keys: tuple[SliceKeys, ...], work: bytes, sums: bytes, proofs: bytes) -> bool:
        terms = self.terms(keys, work, proofs)
        if terms is None:
            return False
        call = read_call(keys, work)
        if not call.wants & SUMS:
            return not sums
        found = self.read_sums(sums, len(call.rows))
        rest = iter(terms)
        expected = [sum(next(rest) for _ in row.picks) % P for row in call.rows]
        return found is not None and [residue for _, residue in found] == expected


def mix(rows: list[list[bytes]], hidden: int) -> bytes:
    totals = np.zeros((len(rows), hidden), np.int64)
    for total, row in zip(totals, rows, strict=True):
        for packed in row:
            vector = unpack(packed, hidden, SUM_BITS)
            if vector is None:
                raise BadInput("a sum to be mixed is malformed")
            total += vector
    return hadamard(totals).astype("<f4").tobytes()
