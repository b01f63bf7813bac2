"""The specification of the checks in proof.py. Secret vectors are bytes: a uint64 below P for each value."""

import operator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.model.arithmetic import hadamard
from shoal.model.experts.expert_numpy import activate, batches, common_shape, find_expert, read_call
from shoal.model.experts.packing import PROOF_BITS, SUM_BITS, Vector, pack, split, unpack, unpack_all
from shoal.model.experts.slices import ExpertRange, Tensors, take
from shoal.model.experts.work import Work

P = 2**61 - 1

Residues = NDArray[np.uint64]


class SliceKeys(ExpertRange):
    """All that it takes to check a slice's results, at about a 500th of its size in a large model."""

    def __init__(self, tensors: Tensors) -> None:
        super().__init__(tensors)
        self.gate_up: Residues = take(tensors, "gate_up_keys", np.uint64, self.experts, self.hidden)
        self.down: Residues = take(tensors, "down_keys", np.uint64, self.experts, self.intermediate)
        self.native = self.hold(self.gate_up, self.down, keys=True)


def dot(residues: NDArray[Any], vector: NDArray[Any]) -> int:
    return int(sum(map(operator.mul, residues.tolist(), vector.tolist())) % P)


def project(secret: bytes, weights: NDArray[np.int8]) -> bytes:
    """secret . weights mod P. In limbs of 21 bits, the sums are exact in float64."""
    places = np.array([[0], [21], [42]])
    limbs = (np.frombuffer(secret, "<i8") >> places) % 2**21
    sums = (limbs.astype(np.float64) @ weights).astype(np.int64).astype(object)
    return np.array((sums << places.astype(object)).sum(axis=0) % P, "<u8").tobytes()


def read_secret(r1: bytes, keys: tuple[SliceKeys, ...]) -> Vector:
    secret = np.frombuffer(r1, "<i8")
    if len(secret) != 2 * common_shape(keys)[1]:
        raise BadInput("the keys are of another shape than the secret")
    return secret


def true_residues(keys: tuple[SliceKeys, ...], call: Work) -> list[int]:
    """For each piece, r1 . accumulators, by its key."""
    found = ((row, *find_expert(keys, expert)) for row in call.rows for expert, _ in row.picks)
    return [dot(holder.gate_up[offset], row.values) for row, holder, offset in found]


def terms_of(keys: tuple[SliceKeys, ...], call: Work, accumulators: Vector) -> list[int]:
    """From accumulators that are known to be right, rounded or not."""
    found = [0] * len(accumulators)
    for batch in batches(keys, call):
        values, shifts = activate(batch, accumulators[batch.pieces], call.floor)
        for i, piece in enumerate(batch.pieces):
            found[piece] = (dot(batch.holder.down[batch.offset], values[i]) << int(shifts[i, 0])) % P
    return found


def terms(
    r1: bytes, keys: tuple[SliceKeys, ...], work: bytes, proofs: bytes | memoryview
) -> list[int] | None:
    call = read_call(keys, work)
    secret, expected = read_secret(r1, keys), true_residues(keys, call)
    unpacked = unpack_all(bytes(proofs), len(expected), len(secret), PROOF_BITS)
    if unpacked is None or [dot(secret, vector) for _, vector in unpacked] != expected:
        return None
    return terms_of(keys, call, np.array([vector for _, vector in unpacked]))


def read_sums(r2: bytes, sums: bytes | memoryview, rows: int) -> list[tuple[bytes, int]] | None:
    secret = np.frombuffer(r2, "<u8")
    unpacked = unpack_all(bytes(sums), rows, len(secret), SUM_BITS)
    return None if unpacked is None else [(packed, dot(secret, vector)) for packed, vector in unpacked]


def add_sums(sums: list[bytes], hidden: int) -> bytes:
    total = sum((_unpack_sum(packed, hidden) for packed in sums), np.zeros(hidden, np.int64))
    spare_bits = 64 - SUM_BITS  # only a total of lies, which are not checked yet, can wrap around
    return pack(total << spare_bits >> spare_bits)


def mix_totals(totals: bytes, hidden: int, out: memoryview | None = None) -> bytes:
    vectors = [_unpack_sum(packed, hidden) for packed in split(totals, hidden)]
    mixed = hadamard(np.array(vectors, np.int64).reshape(-1, hidden)).astype("<f4").tobytes()
    if out is None:
        return mixed
    if len(out) != len(mixed):
        raise BadInput("the totals must fill their place")
    out[:] = mixed
    return b""


def _unpack_sum(packed: bytes, hidden: int) -> Vector:
    vector = unpack(packed, hidden, SUM_BITS)
    if vector is None:
        raise BadInput("a sum is malformed")
    return vector
