"""Checks the GPU trunk's bits at DeepSeek-V3's width, and times a layer beside PyTorch's in bfloat16.

    python -m benchmarks.model.gpu_trunk [--rows N]... [--context N]... [--no-worker]

It needs a GPU, and has never had one. At the end it runs `benchmarks.model.gpu`, for the CUDA worker.
"""

import itertools
import subprocess
import sys
import timeit
from collections.abc import Callable
from functools import partial
from statistics import median

import click
import msgspec

from benchmarks.model.bfloat16_layer import bfloat16_layer
from shoal.model.toy_trunk import DEEPSEEK_V3
from shoal.model.trunk.check import random_weights
from shoal.model.trunk.forward import fastest_kernels
from shoal.model.trunk.gpu.backend import GpuTrunk
from shoal.model.trunk.gpu.device import Device, open_device
from shoal.model.trunk.gpu.known_rows import CheckedTrunk
from shoal.model.trunk.gpu.program import MAX_ROWS, filled_up
from shoal.model.trunk.noise import float_noise
from shoal.model.trunk.spec import NumpyTrunk
from shoal.system.cores import usable_cores
from tests.model.gpu.cases import CASES, LONG_CASES, chat, differences

SHAPE = msgspec.structs.replace(DEEPSEEK_V3, layers=2, dense_layers=1)
CACHE_BYTES = 2 * 10**9
TARGET_ROWS, TARGET_ROW_S = 256, 12e-6


def time_layer(trunk: GpuTrunk, device: Device, shape, rows: int, context: int, repeats: int) -> dict:
    """Median seconds for a batch of replies. Both sides replay a graph, and then wait for the GPU."""

    def seconds(call: Callable[[], object]) -> float:
        call()
        return median(timeit.repeat(call, number=1, repeat=repeats))

    hidden, expert_output = float_noise("timed", rows, 1, shape.hidden), bytes(4 * shape.hidden)
    steps = [
        (chat(shape, str(row), context, 1), hidden[row], context, 1, expert_output) for row in range(rows)
    ]
    times = {"from host to host": seconds(partial(trunk.advance, steps))}
    ours, peer = partial(trunk.program.compute, 1, rows), bfloat16_layer(shape, rows, context, device.name)
    for name, work in {"kernels alone": ours, "bfloat16 kernels": peer}.items():
        times[name] = seconds(partial(device.run, work, work))
    return times


@click.command(help=__doc__)
@click.option("--rows", "sizes", type=click.IntRange(1, MAX_ROWS), multiple=True, default=[16, 32, 64, 256])
@click.option("--context", "contexts", type=click.IntRange(8, 4000), multiple=True, default=[200, 1300])
@click.option("--worker/--no-worker", default=True)
def main(sizes: list[int], contexts: list[int], worker: bool) -> None:
    device, missed = open_device(), []
    weights = random_weights("wide", SHAPE)
    trunk, numpy = GpuTrunk(device, weights, CACHE_BYTES), NumpyTrunk(weights)
    for case in (*CASES, *LONG_CASES, *CASES):  # The second time, graphs are replayed.
        wrong = differences(case, trunk, numpy, SHAPE)
        print(f"{case.__name__}:", f"WRONG in {wrong}" if wrong else "NumPy's bits")
        missed += wrong
    for context, rows in itertools.product(contexts, map(filled_up, sizes)):
        times = time_layer(trunk, device, SHAPE, rows, context, repeats=50)
        parts = (f"{name} {took_s / rows * 1e6:.1f}" for name, took_s in times.items())
        print(f"{rows} rows at {context}, in us a row:", ", ".join(parts))
        if rows == TARGET_ROWS and times["from host to host"] > rows * TARGET_ROW_S:
            missed.append(f"the time at {context}")
    CheckedTrunk(trunk, fastest_kernels(weights, usable_cores()), weights).check_known_answers()
    print("An engine's test at the start passes.")
    if worker and subprocess.call([sys.executable, "-m", "benchmarks.model.gpu"]):
        missed.append("the worker")
    sys.exit(f"missed: {', '.join(missed)}" if missed else 0)


if __name__ == "__main__":
    main()
