"""What a worker does: the pure function from slices and work to sums and proofs."""

import hashlib
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from shoal.model.arithmetic import SIGMOID_SIZE
from shoal.model.experts import expert_native, expert_numpy
from shoal.model.experts.slices import Slice, encode_slice
from shoal.model.experts.work import BOTH, Row, Work, encode_work

__all__ = ["Compute", "Slice", "WrongArithmetic", "compute", "encode_slice", "self_test"]

Compute = Callable[[tuple[Slice, ...], bytes], tuple[bytes, bytes]]

_KNOWN_ANSWER = "24c5e73935d93d205db17e5e58eed18715a601a97ff9e59a22ea72e072117f7c"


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
    sums, proofs = backend(*known_call())
    if hashlib.sha256(sums + proofs).hexdigest() != _KNOWN_ANSWER:
        raise WrongArithmetic("the experts' arithmetic failed its known-answer test")


def known_call(*, rounded: bool = True) -> tuple[tuple[Slice, ...], bytes]:
    """Full-range values, since int8 libraries may saturate, at scales that reach both clamps of the shift."""
    experts, hidden, intermediate = 2, 208, 96
    gate_up = _noise("gate_up", experts, 2 * intermediate, hidden)
    gate_up[0, :2] = [[-128], [127]]
    data = encode_slice(
        layer=0,
        first_expert=0,
        gate_up=gate_up,
        gate_up_scales=np.divide(_noise("scales", experts, 2 * intermediate), 300_000, dtype=np.float32),
        down=_noise("down", experts, hidden, intermediate),
        down_scales=np.array([0.003, 0.007], np.float32),
        sigmoid=np.arange(SIGMOID_SIZE, dtype=np.float32) / np.float32(SIGMOID_SIZE),
        rounded=rounded,
    )
    values = _noise("rows", 7, hidden)
    values[0] = -128
    scales = [0.01, 0.0, 1e-4, 0.03, 0.7, 900.0, 1e36]
    rows = [Row(scale, row, [(1, 0.3), (0, 0.7)]) for scale, row in zip(scales, values, strict=True)]
    return (Slice.from_bytes(data),), encode_work(Work(-14, BOTH, rows))


def _noise(label: str, *shape: int) -> NDArray[np.int8]:
    octets = hashlib.shake_128(label.encode()).digest(int(np.prod(shape)))
    return np.frombuffer(octets, np.int8).reshape(shape).copy()
