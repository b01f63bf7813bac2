"""Finds a GPU through `wgpu`, and says whether it is worth using."""

import contextlib
import logging
import timeit
from functools import partial
from importlib.util import find_spec

import numpy as np

from shoal.errors import BadInput
from shoal.model.arithmetic import sigmoid_table
from shoal.model.experts.expert import Compute, Slice
from shoal.model.experts.proof import Checker
from shoal.model.experts.slices import layout_tensor
from shoal.model.experts.work import BOTH, Row, Work, encode_work
from shoal.system.memory import usable_memory_bytes
from shoal.worker.backend import passes
from shoal.worker.budget import MEMORY_SHARE
from shoal.worker.checked_gpu import CheckedGpu
from shoal.worker.gpu_process import GpuFailed, GpuProcess

log = logging.getLogger(__name__)

SHARED_COPIES = 2  # Of each slice: the worker's own, and the GPU's.
RACE_SHAPE = 7168, 2048  # A large model's.
RACE_EXPERTS, RACE_TRIES = 8, 5


def choose_gpu(cpu: Compute, budget_bytes: int, *, insists: bool) -> CheckedGpu | None:
    """Unless it `insists`, None where there is no good GPU, or the CPU is quicker."""
    if find_spec("wgpu") is None:
        raise BadInput("--device auto and --device gpu need wgpu: install Shoal with its `wgpu` extra")
    try:
        with contextlib.closing(GpuProcess()) as process:
            name, room_bytes = _try_out(process, cpu, budget_bytes, insists)
            model_ids, is_discrete = process.model_ids(), process.describe()[1] == "DiscreteGPU"
    except GpuFailed as error:
        if insists:
            raise BadInput(f"there is no usable GPU: {error}") from None
        log.warning("Computing with the CPU, and no GPU: %s", error)
        return None
    if room_bytes < budget_bytes:
        cause = "has no more room" if is_discrete else "keeps a second copy in this device's memory"
        log.warning("Lending only %.0fMB, since %s %s.", room_bytes / 10**6, name, cause)
    return CheckedGpu(cpu, name, room_bytes, model_ids=model_ids)


def _try_out(process: GpuProcess, cpu: Compute, budget_bytes: int, insists: bool) -> tuple[str, int]:
    name, kind = process.describe()
    if kind == "CPU" and not insists:
        raise GpuFailed(f"{name} is only software")
    if not passes(name, partial(process.compute, is_first=True)):
        raise GpuFailed(f"{name} failed the known-answer test")
    if kind != "DiscreteGPU":  # Its memory is the host's, which promises more than it has.
        budget_bytes = min(budget_bytes, int(MEMORY_SHARE * usable_memory_bytes())) // SHARED_COPIES
    if not (room_bytes := process.room_bytes(budget_bytes)):
        raise GpuFailed(f"the memory of {name} is full")
    if not insists:
        gpu_s, cpu_s = race(process, cpu, room_bytes)
        if cpu_s <= gpu_s:
            raise GpuFailed(f"a row takes {name} {1000 * gpu_s:.1f} ms, and the CPU {1000 * cpu_s:.1f} ms")
    return name, room_bytes


def race(process: GpuProcess, cpu: Compute, room_bytes: int) -> tuple[float, float]:
    """The best times of the GPU, with its check, and of the CPU, for one row through full-size experts."""
    (hidden, intermediate), rng = RACE_SHAPE, np.random.default_rng(0)
    experts = max(1, min(RACE_EXPERTS, room_bytes // (3 * hidden * intermediate)))
    tensors = {
        "layout": layout_tensor((0, 0, experts, hidden, intermediate), rounded=True),
        "gate_up": rng.integers(-128, 128, (experts, 2 * intermediate, hidden), np.int8),
        "gate_up_scales": np.full((experts, 2 * intermediate), 1e-4, np.float32),
        "down": rng.integers(-128, 128, (experts, hidden, intermediate), np.int8),
        "down_scales": np.full(experts, 1e-3, np.float32),
        "sigmoid": sigmoid_table(),
    }
    held, checker = Slice(tensors), Checker(b"race", hidden, intermediate)
    keys = checker.load_keys(checker.make_keys(held))
    row = Row(0.03, rng.integers(-128, 128, hidden, np.int8), [(each, 0.1) for each in range(experts)])
    work = encode_work(Work(-24, BOTH, [row]))

    def on_gpu() -> None:
        if not checker.check((keys,), work, *process.compute((held,), work, is_first=True)):
            raise GpuFailed("it gave a wrong result for full-size experts")

    on_cpu = partial(cpu, (held,), work)
    gpu_s, cpu_s = (min(timeit.repeat(run, number=1, repeat=RACE_TRIES)) for run in (on_gpu, on_cpu))
    return gpu_s, cpu_s
