"""The specification of the checks in proof.py. Secret vectors are bytes: a uint64 below P for each value."""

import operator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.model.arithmetic import hadamard
from shoal.model.experts.expert_numpy import activate, batches, common_shape, read_call
from shoal.model.experts.packing import PROOF_BITS, SUM_BITS, Vector, pack, split, unpack, unpack_all
from shoal.model.experts.slices import ExpertRange, Tensors, take

P = 2**61 - 1

Residues = NDArray[np.uint64]


class SliceKeys(ExpertRange):
    """All that it takes to check a slice's results, at about a 500th of its size in a large model."""

    def __init__(self, tensors: Tensors) -> None:
        super().__init__(tensors)
        self.gate_up: Residues = take(tensors, "gate_up_keys", np.uint64, self.experts, self.hidden)
        self.down: Residues = take(tensors, "down_keys", np.uint64, self.experts, self.intermediate)
        self.native = self.hold(self.gate_up, self.down, keys=True)


def _dot(residues: Residues, vector: NDArray[Any]) -> int:
    return int(sum(map(operator.mul, residues.tolist(), vector.tolist())) % P)


def project(secret: bytes, weights: NDArray[np.int8]) -> bytes:
    """secret . weights mod P. In limbs of 21 bits, the sums are exact in float64."""
    places = np.array([[0], [21], [42]])
    limbs = (np.frombuffer(secret, "<i8") >> places) % 2**21
    sums = (limbs.astype(np.float64) @ weights).astype(np.int64).astype(object)
    return np.array((sums << places.astype(object)).sum(axis=0) % P, "<u8").tobytes()


def terms(
    r1: bytes, keys: tuple[SliceKeys, ...], work: bytes, proofs: bytes | memoryview
) -> list[int] | None:
    call = read_call(keys, work)
    secret = np.frombuffer(r1, "<u8")
    if len(secret) != 2 * common_shape(keys)[1]:
        raise BadInput("the keys are of another shape than the secret")
    by_expert = list(batches(keys, call))
    found = [0] * sum(len(row.picks) for row in call.rows)
    unpacked = unpack_all(bytes(proofs), len(found), len(secret), PROOF_BITS)
    if unpacked is None:
        return None
    for batch in by_expert:
        accumulators = np.array([unpacked[piece][1] for piece in batch.pieces])
        values, shifts = activate(batch, accumulators, call.floor)
        gate_up_key, down_key = batch.holder.gate_up[batch.offset], batch.holder.down[batch.offset]
        for i, piece in enumerate(batch.pieces):
            if _dot(secret, accumulators[i]) != _dot(gate_up_key, batch.values[i]):
                return None
            found[piece] = (_dot(down_key, values[i]) << int(shifts[i, 0])) % P
    return found


def read_sums(r2: bytes, sums: bytes | memoryview, rows: int) -> list[tuple[bytes, int]] | None:
    secret = np.frombuffer(r2, "<u8")
    unpacked = unpack_all(bytes(sums), rows, len(secret), SUM_BITS)
    return None if unpacked is None else [(packed, _dot(secret, vector)) for packed, vector in unpacked]


def add_sums(sums: list[bytes], hidden: int) -> bytes:
    total = sum((_unpack_sum(packed, hidden) for packed in sums), np.zeros(hidden, np.int64))
    spare_bits = 64 - SUM_BITS  # only a total of lies, which are not checked yet, can wrap around
    return pack(total << spare_bits >> spare_bits)


def mix_totals(totals: bytes, hidden: int) -> bytes:
    vectors = [_unpack_sum(packed, hidden) for packed in split(totals, hidden)]
    return hadamard(np.array(vectors, np.int64).reshape(-1, hidden)).astype("<f4").tobytes()


def _unpack_sum(packed: bytes, hidden: int) -> Vector:
    vector = unpack(packed, hidden, SUM_BITS)
    if vector is None:
        raise BadInput("a sum is malformed")
    return vector
