"""What a compact proof weighs at real width, and what it costs a device and a dispatcher, on each path.

    python -m benchmarks.model.compact_proofs [PIECES...]

Weights and rows are Gaussian, as those of an import are after their rotation.
The figures are in docs/compact-proofs.md.
"""

import os
import sys
import timeit
from collections.abc import Callable
from functools import partial

import numpy as np

from shoal.model.experts.expert import Slice, compute, encode_slice
from shoal.model.experts.expert_native import kernels
from shoal.model.experts.work import PROOFS, Row, Work, encode_work
from tests.model.expert_cases import FLOOR, checker_for, random_tensors

HIDDEN, INTERMEDIATE = 7168, 2048


def gaussian_bytes(rng: np.random.Generator, *shape: int) -> np.ndarray:
    """The largest of each line is at the end of a byte's range."""
    values = rng.standard_normal(shape, np.float32)
    return np.rint(values * (127 / abs(values).max(-1, keepdims=True))).astype(np.int8)


def least_us(action: Callable[[], object], pieces: int) -> float:
    return min(timeit.repeat(action, number=1, repeat=15)) / pieces * 1e6


def main(sizes: list[int], hidden: int = HIDDEN, intermediate: int = INTERMEDIATE) -> None:
    rng = np.random.default_rng(0)
    tensors = random_tensors(rng, 1, hidden, intermediate)
    tensors["gate_up"] = gaussian_bytes(rng, 1, 2 * intermediate, hidden)
    slices = (Slice.from_bytes(encode_slice(0, 0, **tensors, rounded=True)),)
    checker, keys = checker_for(slices)
    print("for each piece:    kB exact, compact    us to prove    us to check exact, compact")
    for pieces in sizes:
        gates = rng.uniform(0.08, 0.17, pieces)
        rows = [Row(1 / 32, gaussian_bytes(rng, hidden), [(0, gate)]) for gate in gates]
        work, binding = encode_work(Work(FLOOR, PROOFS, rows)), os.urandom(76)
        _, exact = compute(slices, work)
        for path in kernels.paths():
            kernels.use_path(path)
            prove = partial(kernels.compact, slices, work, exact, binding)
            checks = [partial(checker.terms, keys, work, proofs, binding) for proofs in (exact, prove())]
            assert checks[0]() == checks[1]() is not None
            sizes_kb = "".join(f"{len(proofs) / pieces / 1000:9.2f}" for proofs in (exact, prove()))
            times_us = "".join(f"{least_us(action, pieces):15.2f}" for action in (prove, *checks))
            print(f"{pieces:4} on {path:9}{sizes_kb}{times_us}")


if __name__ == "__main__":
    main([int(size) for size in sys.argv[1:]] or [16, 50, 64, 128])
