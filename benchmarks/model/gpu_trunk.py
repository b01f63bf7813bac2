"""Checks the GPU trunk's bits at DeepSeek-V3's width, and times a layer beside PyTorch's in bfloat16.

    python -m benchmarks.model.gpu_trunk [--rows N]... [--context N]... [--no-worker]

It needs a GPU, and has never had one. At the end it runs `benchmarks.model.gpu`, for the CUDA worker.
"""

import itertools
import subprocess
import sys
import timeit
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from statistics import median

import click
import msgspec

from benchmarks.model.bfloat16_layer import bfloat16_layer
from shoal.model.toy_trunk import DEEPSEEK_V3
from shoal.model.trunk.backend import StepBackend
from shoal.model.trunk.forward import BareTrunk, fastest_kernels
from shoal.model.trunk.gpu.backend import GpuBackend
from shoal.model.trunk.gpu.device import LANES, Device, open_device
from shoal.model.trunk.gpu.known_rows import KnownRows
from shoal.model.trunk.gpu.program import filled_up
from shoal.model.trunk.gpu.shapes import MAX_ROWS
from shoal.system.cores import usable_cores
from tests.model.gpu import cases

SHAPE = msgspec.structs.replace(DEEPSEEK_V3, layers=2, dense_layers=1, draft_layers=1)
CACHE_BYTES = 8 * 10**9
TARGET_ROWS, TARGET_ROW_S = 256, 10e-6


def time_layer(gpu: GpuBackend, device: Device, shape, rows: int, context: int, repeats: int) -> dict:
    """Median seconds for a batch of replies, with its known row. Both sides replay a graph, and then wait."""

    def seconds(call: Callable[[], object]) -> float:
        call(), call()  # Each lane has its own graph.
        return median(timeit.repeat(call, number=1, repeat=repeats))

    def replies() -> bytes:
        spans = [(cases.chat(trunk, shape, str(row), context, 1), context, 1) for row in range(rows - 1)]
        taken = cases.take_slots(trunk, shape, "timed", spans)
        gpu.run(cases.orders_for(trunk, 0, taken))
        return cases.orders_for(trunk, 1, taken)

    trunk = cases.client_of(gpu, shape, LANES * rows * (context // 64 + 1))
    batches = [replies() for _ in range(LANES)]
    times = {"from host to host": seconds(partial(gpu.run, batches[0]))}
    with ThreadPoolExecutor(LANES) as threads:
        began = timeit.default_timer()
        list(threads.map(gpu.run, batches * repeats))
        times["two in flight"] = (timeit.default_timer() - began) / LANES / repeats
    ours, peer = partial(gpu.program.compute, 1, rows), bfloat16_layer(shape, rows, context, device.name)
    for name, work in {"kernels alone": ours, "bfloat16 kernels": peer}.items():
        times[name] = seconds(lambda work=work: device.start(work, work)())
    gpu.detach(trunk.number)
    return times


@click.command(help=__doc__)
@click.option("--rows", "sizes", type=click.IntRange(1, MAX_ROWS), multiple=True, default=[16, 32, 64, 256])
@click.option("--context", "contexts", type=click.IntRange(8, 4000), multiple=True, default=[200, 1300])
@click.option("--worker/--no-worker", default=True)
def main(sizes: list[int], contexts: list[int], worker: bool) -> None:
    device, missed = open_device(), []
    numpy = cases.random_trunk("wide", SHAPE)
    quick = BareTrunk(numpy.weights, numpy.module, partial(fastest_kernels, threads=usable_cores()))
    gpu = GpuBackend(device, quick, KnownRows(quick), CACHE_BYTES)
    gpu.check_known_answers()
    print("The trunk's test at the start passes.")

    def compare(*some: Callable) -> None:
        for case in some:
            wrong = cases.differences(case, gpu, StepBackend(numpy), SHAPE)
            print(f"{case.__name__}:", f"WRONG in {wrong}" if wrong else "NumPy's bits")
            missed.extend(wrong)

    compare(*cases.CASES, *cases.CASES)  # The second time, graphs are replayed.
    for context, rows in itertools.product(contexts, map(filled_up, sizes)):
        times = time_layer(gpu, device, SHAPE, rows, context, repeats=50)
        parts = (f"{name} {took_s / rows * 1e6:.1f}" for name, took_s in times.items())
        print(f"{rows} rows at {context}, in us a row:", ", ".join(parts))
        if rows == TARGET_ROWS and times["two in flight"] > rows * TARGET_ROW_S:
            missed.append(f"the time at {context}")
    compare(*cases.LONG_CASES)
    if worker and subprocess.call([sys.executable, "-m", "benchmarks.model.gpu"]):
        missed.append("the worker")
    sys.exit(f"missed: {', '.join(missed)}" if missed else 0)


if __name__ == "__main__":
    main()
