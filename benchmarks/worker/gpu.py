"""Shows that the `wgpu` kernels give the CPU's bits on this machine's GPU, and times them.

    python -m benchmarks.worker.gpu [--calls 2000]

The aim is 1.2 ms for one row of eight full-size experts. `benchmarks.model.gpu` times CuPy's kernels.
"""

import contextlib
import itertools
import statistics
import sys
import timeit
from functools import partial

import click
import numpy as np

from shoal.model.experts import expert
from shoal.model.experts.webgpu import Gpu
from shoal.model.experts.work import encode_work
from shoal.worker.gpu_choice import RACE_SHAPE, race
from shoal.worker.gpu_process import GpuProcess
from tests.model.expert_cases import random_slices, random_work, wild_work

SHAPES = [(16, 16), (64, 32), (80, 48), (208, 96), (1024, 512), (2048, 768), (528, 4128)]
CPU = partial(expert.compute, threads=8)


def time_calls(sets: list, rng: np.random.Generator, repeats: int) -> None:
    """From bytes to bytes, in this process. The sets take turns, so the GPU's cache never has the weights."""
    gpu = Gpu()
    print(*gpu.describe())
    for number, (held,) in enumerate(sets):
        gpu.begin_slice(number, held.common_tensors())
        for gate_up, down in zip(held.gate_up, held.down, strict=True):
            gpu.add_expert(number, gate_up.tobytes(), down.tobytes())
    for rows in (1, 8, 64):
        works = [([number], encode_work(random_work(rng, each, rows, 8))) for number, each in enumerate(sets)]
        calls = itertools.cycle(works)
        times = timeit.repeat(lambda calls=calls: gpu.compute(*next(calls)), number=1, repeat=repeats)
        print(f"{rows:3} rows: {statistics.median(times) * 1e6:8.0f} us, at best {min(times) * 1e6:.0f}")


@click.command(help=__doc__)
@click.option("--calls", default=2000)
def main(calls: int) -> None:
    rng = np.random.default_rng(0)
    full = [random_slices(rng, *RACE_SHAPE, 1, 8) for _ in range(4)]
    time_calls(full, rng, repeats=max(1, calls // 10))
    with contextlib.closing(GpuProcess()) as process:
        expert.self_test(partial(process.compute, is_first=True))
        gpu_s, cpu_s = race(process, CPU, 10**9)
        print(f"1 row, through the child and checked: {gpu_s * 1e6:.0f} us. 8 cores: {cpu_s * 1e6:.0f} us")
        sets, wrong = [full[0], *(random_slices(rng, *shape) for shape in SHAPES)], 0
        for slices in itertools.islice(itertools.cycle(sets), calls):
            work = encode_work(wild_work(rng, slices, 3 if slices is full[0] else 30))
            wrong += process.compute(slices, work, is_first=True) != CPU(slices, work)
    print(f"{wrong} of {calls} random calls differ from the CPU")
    sys.exit(bool(wrong))


if __name__ == "__main__":
    main()
