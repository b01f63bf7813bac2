"""Shows that the GPU backend gives the CPU's bits, frees its slices, and reaches half the GPU's bandwidth.

    python -m benchmarks.model.gpu [--calls 10000]

On an H200, the two products of one row through eight full-size experts took 85 us. Packing the results takes
the host about 30 us a row.
"""

import argparse
import itertools
import statistics
import sys
import time
from collections.abc import Callable

import cupy
import numpy as np

from shoal.model.experts import cuda, expert
from shoal.model.experts.expert import Slice, encode_slice
from shoal.model.experts.work import encode_work
from tests.model.expert_cases import random_slices, random_tensors, random_work, wild_work

SHAPES = [(16, 16), (64, 32), (80, 48), (208, 96), (1024, 512), (2048, 768), (528, 4128)]
FULL = 7168, 2048
THREADS = 8


def median_seconds(call: Callable[[], object], repeats: int) -> float:
    times = []
    for _ in range(repeats):
        start = time.perf_counter()
        call()
        times.append(time.perf_counter() - start)
    return statistics.median(times)


def bandwidth_bytes_per_s() -> float:
    """Of a copy within the GPU, counting what is read and what is written."""
    source = cupy.random.randint(0, 2**31 - 1, 2**28, cupy.int32)
    target = cupy.empty_like(source)

    def copy_ten_times() -> None:
        for _ in range(10):
            target.data.copy_from_device_async(source.data, source.nbytes)
        cupy.cuda.get_current_stream().synchronize()

    return 10 * 2 * source.nbytes / median_seconds(copy_ten_times, 20)


def count_mismatches(calls: int, full: tuple[Slice, ...]) -> int:
    """One call in eight is at full size. Some slices have subnormal scales, which GPUs like to flush."""
    rng = np.random.default_rng(1)
    sets = [full]
    for shape in SHAPES:
        faint = random_tensors(rng, 2, *shape)
        faint["gate_up_scales"][0] *= np.float32(2.0**-120)
        faint["down_scales"][1] *= np.float32(2.0**-100)
        sets.append((*random_slices(rng, *shape), Slice.from_bytes(encode_slice(0, 8, **faint))))
    mismatches = 0
    for number in range(calls):
        slices = sets[number % len(sets)]
        if rng.random() < 0.3:
            work = random_work(rng, slices, int(rng.choice([1, 1, 1, 2, 19])), 8)
        else:
            work = wild_work(rng, slices, 3 if slices is full else 30)
        data = encode_work(work)
        mismatches += cuda.compute(slices, data) != expert.compute(slices, data, THREADS)
    return mismatches


def time_calls(name: str, sets: list[tuple[Slice, ...]], rows: int, bandwidth: float) -> float:
    """Times whole calls, from bytes to bytes, and returns the share of the bandwidth that they reach.

    The sets of slices take turns, so that a call doesn't find its weights in the GPU's cache.
    """
    rng = np.random.default_rng(2)
    works = [random_work(rng, slices, rows, 8) for slices in sets]
    calls = itertools.cycle(zip(sets, map(encode_work, works), strict=True))
    seconds = median_seconds(lambda: cuda.compute(*next(calls)), 4000 // rows + 40)
    experts = statistics.mean(len({pick[0] for row in work.rows for pick in row.picks}) for work in works)
    speed = experts * 3 * sets[0][0].hidden * sets[0][0].intermediate / seconds
    print(f"{name}, {rows:3} rows: {seconds * 1e6:8.1f} us {speed / 1e9:6.0f} GB/s {speed / bandwidth:4.0%}")
    return speed / bandwidth


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--calls", type=int, default=10_000)
    calls = parser.parse_args().calls
    expert.self_test(cuda.compute)
    bandwidth = bandwidth_bytes_per_s()
    print(f"{cupy.cuda.runtime.getDeviceProperties(0)['name'].decode()}: {bandwidth / 1e9:.0f} GB/s")

    rng = np.random.default_rng(0)
    full = [random_slices(rng, *FULL, 1, 8) for _ in range(4)]
    granite = [random_slices(rng, 1024, 512, 1, 32) for _ in range(24)]
    share = time_calls("7168/2048", full, 1, bandwidth)
    for rows in (8, 64):
        time_calls("7168/2048", full, rows, bandwidth)
    for rows in (1, 32):
        time_calls("1024/512", granite, rows, bandwidth)

    mismatches = count_mismatches(calls, full[0])
    print(f"{mismatches} of {calls} random calls differ from the CPU")
    held_bytes, room_before = 8 * 3 * FULL[0] * FULL[1], cuda.room_bytes()
    del full[0]
    freed_bytes = cuda.room_bytes() - room_before
    print(f"dropping a slice of {held_bytes / 1e6:.0f} MB freed {freed_bytes / 1e6:.0f} MB")
    if mismatches or share < 0.5 or freed_bytes < held_bytes:
        sys.exit("a target was missed")


if __name__ == "__main__":
    main()
