"""What a worker does: the pure function from slices and work to sums and proofs."""

import hashlib
from collections.abc import Callable

from shoal.model.experts import expert_native, expert_numpy
from shoal.model.experts.known_calls import known_call, known_calls
from shoal.model.experts.slices import Slice, encode_slice

__all__ = ["Compute", "Slice", "WrongArithmetic", "compute", "encode_slice", "known_call", "self_test"]

Compute = Callable[[tuple[Slice, ...], bytes], tuple[bytes, bytes]]

_KNOWN_ANSWER = "0f7dd64abe1a4d2e6b83f6f2cbe8ec0797a0de5c10d2cf7ad051b5fe3cdff092"


class WrongArithmetic(RuntimeError):
    """This machine, compiler or library does not give the specified bits."""


def compute(slices: tuple[Slice, ...], work: bytes, threads: int = 1) -> tuple[bytes, bytes]:
    """The packed sums, one a row (none unless the work wants them), and proofs, one a piece.

    `slices` are of one layer, and may include some that the work doesn't need.
    Raises BadInput if the work is malformed or names an expert that is not held.
    """
    if expert_native.BUILT:
        return expert_native.kernels.compute(slices, work, threads)
    return expert_numpy.compute(slices, work)


def self_test(backend: Compute = compute) -> None:
    """Raise WrongArithmetic unless the backend gives the known answer."""
    answers = b"".join(part for call in known_calls() for part in backend(*call))
    if hashlib.sha256(answers).hexdigest() != _KNOWN_ANSWER:
        raise WrongArithmetic("the experts' arithmetic failed its known-answer test")
