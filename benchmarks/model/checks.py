"""A dispatcher's kernels at real width, on each path, with a server's keys.

    python -m benchmarks.model.checks [PATH...]

The experts are folded, so that a layer's results are quick to make. Their keys are as large as any.
"""

import statistics
import sys
import time
from collections.abc import Callable
from itertools import cycle
from typing import NamedTuple

import numpy as np

from benchmarks.model.compact_proofs import gaussian_bytes
from shoal.lab import folded
from shoal.model.experts.expert_native import kernels
from shoal.model.experts.proof import Checker, add_up, mix_totals
from shoal.model.experts.slices import Slice
from shoal.model.experts.work import BOTH, Row, Work, encode_work
from shoal.model.toy_trunk import DEEPSEEK_V3

HIDDEN, INTERMEDIATE = DEEPSEEK_V3.hidden, DEEPSEEK_V3.intermediate
EXPERTS, SLICE_EXPERTS, PIECES, FLOOR, BINDING = 256, 16, 1024, -7, bytes(76)
LAYERS = 9  # About a server's share, so that keys come from memory.


class Call(NamedTuple):
    work: bytes
    sums: bytes
    exact: bytes
    compact: bytes


def make_calls(slices: tuple[Slice, ...], size: int, held: int) -> list[Call]:
    """PIECES pieces, `size` to a call, for devices that each hold `held` experts."""
    rng, calls = np.random.default_rng(0), []
    for first in range(0, PIECES // size * held, held):
        experts = (first + rng.integers(held, size=size)) % EXPERTS
        picks = zip(experts.tolist(), rng.uniform(0.08, 0.2, size).tolist(), strict=True)
        rows = [
            Row(0.25, x, [pick]) for x, pick in zip(gaussian_bytes(rng, size, HIDDEN), picks, strict=True)
        ]
        work = encode_work(Work(FLOOR, BOTH, rows))
        sums, exact = folded.compute(slices, work)
        calls.append(Call(work, sums, exact, folded.compact(slices, work, exact, BINDING)))
    return calls


def make_actions() -> dict[str, Callable[[], list[object]]]:
    """Each does its step PIECES times."""
    files = (
        folded.encode_folded(1, DEEPSEEK_V3, 2, 0, at, SLICE_EXPERTS)
        for at in range(0, EXPERTS, SLICE_EXPERTS)
    )
    slices = tuple(map(folded.read_slice, files))
    checker = Checker(b"secret", HIDDEN, INTERMEDIATE)
    stored = list(folded.make_keys(checker, slices))
    layers = cycle(
        [tuple(checker.load_keys(bytes(bytearray(each))) for each in stored) for _ in range(LAYERS)]
    )

    def check_compact(calls: list[Call]) -> Callable[[], list[object]]:
        return lambda: [checker.terms(next(layers), call.work, call.compact, BINDING) for call in calls]

    calls = make_calls(slices, 64, 32)
    one, other = (part for part, _ in checker.read_sums(calls[0].sums, 64)[:2])
    return {
        "a compact proof, 64 of 32 experts": check_compact(calls),
        "a compact proof, 32 of 16 experts": check_compact(make_calls(slices, 32, 16)),
        "a compact proof, 64 of 256 experts": check_compact(make_calls(slices, 64, 256)),
        "an exact proof": lambda: [checker.terms(next(layers), call.work, call.exact) for call in calls],
        "a sum": lambda: [checker.read_sums(call.sums, 64)[0] for call in calls],
        "adding two sums": lambda: [len(add_up([[one, other]], HIDDEN)) for _ in range(PIECES)],
        "an engine's mixing": lambda: [len(mix_totals(one, HIDDEN)) for _ in range(PIECES)],
    }


def median_us(action: Callable[[], list[object]]) -> float:
    times_s = []
    for _ in range(9):
        began = time.thread_time()
        assert all(action())
        times_s.append(time.thread_time() - began)
    return statistics.median(times_s) / PIECES * 1e6


def main(paths: list[str]) -> None:
    print(f"{'us for':36}" + "".join(f"{path:>12}" for path in paths))
    for name, action in make_actions().items():
        times_us = [kernels.use_path(path) or median_us(action) for path in paths]
        print(f"{name:36}" + "".join(f"{each:12.1f}" for each in times_us))


if __name__ == "__main__":
    main(sys.argv[1:] or kernels.paths())
