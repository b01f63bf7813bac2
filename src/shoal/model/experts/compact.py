"""A worker's last step for a call that has a nonce: its exact proofs, from any backend, become compact."""

import contextlib
import hashlib
from functools import cache

from shoal.model.experts import expert, expert_native
from shoal.model.experts.slices import Slice

KNOWN_BINDING = bytes(range(76))
KNOWN_ANSWER = "38597c8181baa1673275cafad2de60933953c3aaf8e38222eb8cb37bc35ca517"


def compact(slices: tuple[Slice, ...], work: bytes, proofs: bytes, binding: bytes) -> bytes:
    """What to send. Exact proofs are always right too, and NumPy would take longer than sending them does."""
    if _kernels_are_right():
        with contextlib.suppress(MemoryError):
            return expert_native.kernels.compact(slices, work, proofs, binding) or proofs
    return proofs


@cache
def _kernels_are_right() -> bool:
    if not expert_native.BUILT:
        return False
    slices, work = expert.known_call(rounded=True)
    made = expert_native.kernels.compact(slices, work, expert.compute(slices, work)[1], KNOWN_BINDING)
    return hashlib.sha256(made or b"").hexdigest() == KNOWN_ANSWER
