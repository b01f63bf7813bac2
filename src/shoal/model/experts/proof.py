"""Freivalds' check of a worker's results, modulo a prime, and the mixing of checked sums.

For secret vectors r1 and r2, an expert's keys are r1 . gate_up and r2 . down. Accumulators are right if
r1 . accumulators = key1 . input, and a sum is right if r2 . sum = the sum of key2 . activations.
A wrong result passes with chance 2^-60, at a cost linear in the widths instead of quadratic.

P is 2^61 - 1, and the limits on widths keep any error below it. r1 and r2 come from the cluster's secret by
SHAKE-256. From a piece's checked accumulators, the cheap middle steps give its term: key2 . (down's input) <<
(k - floor). The check says nothing of who computed a result, or under which lease.
"""

import hashlib
from itertools import islice
from typing import TYPE_CHECKING

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.model.experts import compact_numpy, expert_native
from shoal.model.experts.expert_numpy import common_shape
from shoal.model.experts.proof_numpy import P, Residues, SliceKeys, dot
from shoal.model.experts.slices import Slice, take, view_tensors
from shoal.model.experts.work import SUMS, read_work

__all__ = ["Checker", "P", "SliceKeys", "add_up", "key_shape", "mix_totals", "terms_of"]

if TYPE_CHECKING or not expert_native.BUILT:  # both have the same signatures
    from shoal.model.experts import proof_numpy as _backend
else:
    _backend = expert_native.kernels


class Checker:
    """Checks results of experts of one shape. The same secret gives the same checker in every process."""

    def __init__(self, secret: bytes, hidden: int, intermediate: int) -> None:
        self.hidden, self.intermediate = hidden, intermediate
        self._r1 = _draw(secret, "gate_up", 2 * intermediate)
        self._r2 = _draw(secret, "down", hidden)
        self._secret_tag = _draw(secret, "mark", 1)

    def make_keys(self, slice: Slice) -> bytes:
        """Keys must stay as secret as the secret. With them, the slice itself is no longer needed."""
        self._require_shape(slice)
        keys = {
            "gate_up_keys": _project(self._r1, slice.gate_up),
            "down_keys": _project(self._r2, slice.down),
            "mark": np.frombuffer(self._secret_tag, "<u8"),
        }
        return safetensors.numpy.save({**slice.common_tensors(), **keys})

    def are_keys_of(self, slice: Slice, data: bytes) -> bool:
        """Freivalds' check again, and by other code than made them: key . x = r . (weights . x)."""
        try:
            keys = self.load_keys(data)
        except BadInput:
            return False
        common = slice.common_tensors()
        return (
            all(np.array_equal(tensor, common[name]) for name, tensor in keys.common_tensors().items())
            and _is_projection(keys.gate_up, self._r1, slice.gate_up)
            and _is_projection(keys.down, self._r2, slice.down)
        )

    def load_keys(self, data: bytes) -> SliceKeys:
        tensors = view_tensors(data)
        # With another secret's keys, every honest worker would be taken for a liar.
        if take(tensors, "mark", np.uint64, 1).tobytes() != self._secret_tag:
            raise BadInput("the keys were made with another secret")
        keys = SliceKeys(tensors)
        self._require_shape(keys)
        return keys

    def terms(
        self, keys: tuple[SliceKeys, ...], work: bytes, proofs: bytes | memoryview, binding: bytes = b""
    ) -> list[int] | None:
        """For each piece, r2 . (its output) mod P; or None if the proofs are malformed or wrong.

        They may be compact only if the call had a nonce. `binding` is then that nonce and the ticket.
        """
        if _are_compact(proofs, binding):
            kernels = expert_native.kernels if expert_native.BUILT else compact_numpy
            terms: list[int] | None = kernels.compact_terms(self._r1, keys, work, proofs, binding)
            return terms
        return _backend.terms(self._r1, keys, work, proofs)

    def open_check(
        self, keys: tuple[SliceKeys, ...], work: bytes, proofs: bytes | memoryview, binding: bytes
    ) -> object:
        """The same, as an errand for another thread. It needs the kernels. `terms_of` has its outcome."""
        if _are_compact(proofs, binding):
            return expert_native.kernels.open_check(self._r1, keys, work, proofs, binding)
        return expert_native.kernels.open_check(self._r1, keys, work, proofs)

    def read_sums(self, sums: bytes | memoryview, rows: int) -> list[tuple[bytes, int]] | None:
        """For each row, its packed vector and r2 . vector mod P; or None if the sums are malformed.

        A row is right if that residue is the sum of its pieces' terms, mod P.
        """
        return _backend.read_sums(self._r2, sums, rows)

    def check(
        self, keys: tuple[SliceKeys, ...], work: bytes, sums: bytes | memoryview, proofs: bytes | memoryview
    ) -> bool:
        """Whether this is just what `expert.compute` gives for the work."""
        terms = self.terms(keys, work, proofs)
        if terms is None:
            return False
        call = read_work(work, self.hidden)
        rows = call.rows if call.wants & SUMS else ()
        rest = iter(terms)
        expected = [sum(islice(rest, len(row.picks))) % P for row in rows]
        found = self.read_sums(sums, len(rows))
        return found is not None and [residue for _, residue in found] == expected

    def _require_shape(self, held: Slice | SliceKeys) -> None:
        shape = self.hidden, self.intermediate
        if common_shape([held]) != shape:
            raise BadInput(f"experts of shape {common_shape([held])} were given to a checker for {shape}")


def terms_of(check: object) -> list[int] | None:
    return expert_native.kernels.terms_of(check)


def _are_compact(proofs: bytes | memoryview, binding: bytes) -> bool:
    return bool(binding) and proofs[:1] == compact_numpy.MAGIC


def key_shape(data: bytes) -> tuple[int, int]:
    """(hidden, intermediate) of stored keys."""
    return common_shape([SliceKeys(view_tensors(data))])


def add_up(rows: list[list[bytes]], hidden: int) -> bytes:
    """For each row, the packed total of the sums that `read_sums` gave. Their grouping doesn't matter."""
    return b"".join([sums[0] if len(sums) == 1 else _backend.add_sums(sums, hidden) for sums in rows])


def mix_totals(totals: bytes, hidden: int, out: memoryview | None = None) -> bytes:
    """float32(H . total), for each of the packed totals that lie back to back. Or those fill `out`."""
    return _backend.mix_totals(totals, hidden, out)


def _draw(secret: bytes, purpose: str, count: int) -> bytes:
    octets = hashlib.shake_256(f"shoal check {purpose}:".encode() + secret).digest(8 * count)
    return np.array(np.frombuffer(octets, "<u8") // 8 % P, "<u8").tobytes()


def _project(secret: bytes, matrices: NDArray[np.int8]) -> Residues:
    return np.array([np.frombuffer(_backend.project(secret, matrix), "<u8") for matrix in matrices])


def _is_projection(keys: Residues, secret: bytes, matrices: NDArray[np.int8]) -> bool:
    x = np.random.default_rng().integers(1, 128, matrices.shape[2], np.int32)
    r = np.frombuffer(secret, "<u8")
    return bool((keys < P).all()) and all(
        dot(key, x) == dot(r, np.einsum("ij,j->i", matrix, x))
        for key, matrix in zip(keys, matrices, strict=True)
    )
