"""Holds folded experts against dense ones of full rank: the bytes of a row's results, and their CPU time.

MALLOC_MMAP_THRESHOLD_=33554432 MALLOC_TRIM_THRESHOLD_=268435456 python -m benchmarks.model.folded
"""

import time
import timeit
from collections.abc import Callable

import numpy as np

from benchmarks.model.compact_proofs import gaussian_bytes
from shoal.lab import folded
from shoal.model.experts.compact import compact
from shoal.model.experts.slices import Slice
from shoal.model.experts.work import PROOFS, SUMS, Row, Work, encode_work
from shoal.model.toy_trunk import DEEPSEEK_V3

EXPERTS, FLOOR, BINDING = 8, -7, bytes(76)
HIDDEN, INTERMEDIATE = DEEPSEEK_V3.hidden, DEEPSEEK_V3.intermediate


def prove_folded(held: tuple[Slice, ...], work: bytes) -> bytes:
    proof = folded.CompactProof(held, work, BINDING)
    while not (made := proof.advance()):
        pass
    return made


def prove_dense(held: tuple[Slice, ...], work: bytes) -> bytes:
    return compact(held, work, folded.compute(held, work)[1], BINDING)


def show(name: str, rows: int, make: Callable[[], bytes]) -> None:
    times_s = timeit.repeat(make, timer=time.thread_time, number=1, repeat=25)
    print(f"  {name}: {len(make()) / rows / 1e3:.1f} kB and {np.median(times_s) / rows * 1e6:.0f} us a row")


def measure(held: tuple[Slice, ...], prove: Callable[[tuple[Slice, ...], bytes], bytes]) -> None:
    rng = np.random.default_rng(1)
    gates = rng.dirichlet([20] * EXPERTS, 8).tolist()
    rows = [
        Row(0.25, x, list(enumerate(g))) for x, g in zip(gaussian_bytes(rng, 8, HIDDEN), gates, strict=True)
    ]
    summing, proving = encode_work(Work(FLOOR, SUMS, rows)), encode_work(Work(FLOOR, PROOFS, rows))
    show("sum", 8, lambda: folded.compute_sums(held, summing)[0])
    show("exact proofs", 8, lambda: folded.compute(held, proving)[1])
    for count in 2, 4, 8:
        work = encode_work(Work(FLOOR, PROOFS, rows[:count]))
        show(f"compact, {count * EXPERTS} to a call", count, lambda work=work: prove(held, work))


if __name__ == "__main__":
    cheap, draws = (
        folded.read_slice(folded.encode_folded(1, DEEPSEEK_V3, 2, 0, 0, EXPERTS)),
        np.random.default_rng(0),
    )
    print("folded")
    measure((cheap,), prove_folded)
    gate_up, down = (
        gaussian_bytes(draws, EXPERTS, *each) for each in ((2 * INTERMEDIATE, HIDDEN), (HIDDEN, INTERMEDIATE))
    )
    print("full rank, with a worker's kernels")
    measure((Slice({**cheap.common_tensors(), "gate_up": gate_up, "down": down}),), prove_dense)
