"""Chooses what computes the experts. Nothing is used before it has passed its known-answer test."""

import logging
from functools import partial
from importlib.util import find_spec

from shoal.errors import BadInput
from shoal.model.experts import expert, expert_native, expert_numpy
from shoal.model.experts.expert import Compute, Slice
from shoal.model.experts.work import encode_work, read_work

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
        if not _passes(name, backend):
            failed.append(name)
            continue
        if failed:
            log.warning("Computing with %s: %s failed the known-answer test.", name, " and ".join(failed))
        return backend
    raise BadInput(f"this device can't volunteer: {' and '.join(failed)} failed the known-answer test")


def _passes(name: str, backend: Compute) -> bool:
    try:
        expert.self_test(backend)
        expert.self_test(partial(_row_by_row, backend))
    except expert.WrongArithmetic:
        return False
    except Exception as error:  # CuPy's have no common base. A card may be too old for its compiler.
        log.warning("Could not compute with %s: %s", name, error)
        return False
    return True


def _row_by_row(backend: Compute, slices: tuple[Slice, ...], data: bytes) -> tuple[bytes, bytes]:
    """A GPU has other kernels for a call in which no rows share an expert, which is the usual call."""
    work = read_work(data, slices[0].hidden)
    results = [backend(slices, encode_work(work._replace(rows=[row]))) for row in work.rows]
    return b"".join(sums for sums, _ in results), b"".join(proofs for _, proofs in results)


def _open_gpu(budget_bytes: int) -> Compute:
    if find_spec("cupy") is None:
        raise BadInput("--device cuda needs CuPy: install Shoal with its `gpu` extra")
    from shoal.model.experts import cuda

    room_bytes = cuda.room_bytes()
    if budget_bytes > room_bytes:
        raise BadInput(f"the GPU has room for {room_bytes // 10**6}MB of slices: lower --budget")
    return cuda.compute
