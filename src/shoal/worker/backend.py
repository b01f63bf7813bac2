"""Chooses what computes the experts. Nothing is used before it has passed its known-answer test."""

import logging
import time
from collections.abc import Callable
from functools import partial
from importlib.util import find_spec
from itertools import takewhile

from threadpoolctl import threadpool_limits

from shoal.errors import BadInput
from shoal.model.experts import expert, expert_native, expert_numpy
from shoal.model.experts.expert import Compute, Slice
from shoal.model.experts.work import encode_work, read_work

__all__ = ["Compute", "choose_backend", "passes"]

log = logging.getLogger(__name__)

GPU_REST_S = 60.0


def choose_backend(device: str, cores: int, budget_bytes: int) -> Compute:
    """The fastest that gives the right bits, of the GPU if it is asked for, the C kernels and NumPy."""
    backends: dict[str, Compute] = {}
    if device == "cuda":
        backends["the GPU"] = _open_gpu(budget_bytes)
    if expert_native.BUILT:
        backends["the C kernels"] = partial(expert.compute, threads=cores)
    else:
        log.warning(
            "This install has no C kernels, so the CPU computes with NumPy, about ten times more slowly. "
            "Install a wheel, or install again with a C compiler."
        )
    threadpool_limits(cores)  # NumPy multiplies with BLAS, which would take every core.
    backends["NumPy"] = expert_numpy.compute
    passed = [name for name, backend in backends.items() if passes(name, backend)]
    failed = " and ".join(takewhile(lambda name: name not in passed, backends))
    if not passed:
        raise BadInput(f"this device can't volunteer: {failed} failed the known-answer test")
    if failed:
        log.warning("Computing with %s: %s failed the known-answer test.", passed[0], failed)
    if passed[0] == "the GPU" and len(passed) > 1:
        return Fallback(backends[passed[0]], backends[passed[1]])
    return backends[passed[0]]


class Fallback:
    """The GPU, and the CPU while that fails, as it does when a game takes its memory."""

    def __init__(self, gpu: Compute, cpu: Compute, monotonic: Callable[[], float] = time.monotonic) -> None:
        self._gpu, self._cpu, self._monotonic = gpu, cpu, monotonic
        self._failed_at: float | None = None

    def __call__(self, slices: tuple[Slice, ...], work: bytes) -> tuple[bytes, bytes]:
        if self._failed_at is not None and self._monotonic() > self._failed_at + GPU_REST_S:
            self._failed_at = None if passes("the GPU", self._gpu) else self._monotonic()
        if self._failed_at is None:
            try:
                return self._gpu(slices, work)
            except BadInput:
                raise
            except Exception as error:  # CuPy's have no common base.
                log.warning("The GPU failed, so the CPU computes for the next minute: %s", error)
                self._failed_at = self._monotonic()
        return self._cpu(slices, work)


def passes(name: str, backend: Compute) -> bool:
    try:
        expert.self_test(backend)
        expert.self_test(partial(_row_by_row, backend))
    except expert.WrongArithmetic:
        return False
    except Exception as error:  # CuPy's have no common base. A GPU may be too old for its compiler.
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
