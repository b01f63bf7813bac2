"""Chooses what computes the experts. Nothing is used before it has passed its known-answer test."""

import logging
from functools import partial
from importlib.util import find_spec

from shoal.errors import BadInput
from shoal.model import expert, expert_native, expert_numpy
from shoal.model.expert import Compute

__all__ = ["Compute", "choose_backend"]

log = logging.getLogger(__name__)


def choose_backend(device: str, cores: int, budget_bytes: int) -> Compute:
    """The fastest that gives the right bits, of the GPU if it is asked for, the C kernels and NumPy."""
    backends: dict[str, Compute] = {}
    if device == "cuda":
        backends["the GPU"] = _open_gpu(budget_bytes)
    if expert_native.BUILT:
        backends["the C kernels"] = partial(expert.compute, threads=cores)
    backends["NumPy"] = expert_numpy.compute
    failed: list[str] = []
    for name, backend in backends.items():
        try:
            expert.self_test(backend)
        except expert.WrongArithmetic:
            failed.append(name)
            continue
        if failed:
            log.warning("Computing with %s: %s failed the known-answer test.", name, " and ".join(failed))
        return backend
    raise BadInput(f"this device can't volunteer: {' and '.join(failed)} failed the known-answer test")


def _open_gpu(budget_bytes: int) -> Compute:
    if find_spec("cupy") is None:
        raise BadInput("--device cuda needs CuPy: install Shoal with its `gpu` extra")
    from shoal.model import cuda

    room_bytes = cuda.room_bytes()
    if budget_bytes > room_bytes:
        raise BadInput(f"the GPU has room for {room_bytes // 10**6}MB of slices: lower --budget")
    return cuda.compute
