"""Times the experts' kernels as Python calls them, and fails if one is slower than its limit.

    python -m benchmarks.model.experts [--path avx2] [--numpy]

The limits are for the AVX-512 path. They apply to the best round, since other work only ever adds time.

The best of 15 rounds, on one core of a busy AMD EPYC VM. One row is bound by memory.

                                            AVX-512   AVX2      portable  NumPy
    64/32       a row through 8 experts     3.8 us    4.3 us    8.7 us    610 us
    1024/512    the same                    0.57 ms   0.68 ms   1.4 ms    3.7 ms
    7168/2048   the same                    15 ms     14 ms     43 ms     220 ms
                16 rows through 1 expert    4.4 ms    17 ms     61 ms
                check 8 proofs and a sum    62 us     99 us     174 us
                mix a total                 6 us      12 us     17 us
                make an expert's keys       24 ms
"""

import argparse
import itertools
import statistics
import sys
import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import numpy as np

from shoal.model.experts import expert_numpy
from shoal.model.experts.expert import compute
from shoal.model.experts.expert_native import kernels
from shoal.model.experts.proof import add_up, mix_totals
from shoal.model.experts.work import encode_work
from tests.model.expert_cases import checker_for, random_slices, random_work

ROUNDS = 15
ROUND_S = 0.03


class Case(NamedTuple):
    name: str
    calls: list[Callable[[], object]]  # made in turn
    limit_us: float | None = None
    weight_bytes: int = 0


def microseconds(calls: list[Callable[[], object]]) -> list[float]:
    """The time of a call, in each of a few rounds."""
    start = time.perf_counter()
    for call in calls:
        call()
    per_round = max(1, int(ROUND_S * len(calls) / (time.perf_counter() - start)))
    turns = itertools.cycle(calls)
    rounds = []
    for _ in range(ROUNDS):
        batch = list(itertools.islice(turns, per_round))
        start = time.perf_counter()
        for call in batch:
            call()
        rounds.append((time.perf_counter() - start) / per_round * 1e6)
    return rounds


def token_layer(name: str, slices: tuple, limits: tuple, with_numpy: bool) -> Iterator[Case]:
    """One row through 8 experts, and the checking of its result."""
    rng = np.random.default_rng(0)
    hidden, intermediate = slices[0].hidden, slices[0].intermediate
    checker, keys = checker_for(slices)
    works = [encode_work(random_work(rng, slices, 1, 8)) for _ in range(8)]
    results = [compute(slices, work) for work in works]
    sizes = (statistics.median(map(len, part)) for part in zip(*results, strict=True))
    print("{}: a sum takes {:.0f} bytes, and 8 proofs {:.0f}".format(name, *sizes))
    weights = 8 * 3 * hidden * intermediate
    yield Case(f"{name}: compute 8 pieces", [partial(compute, slices, w) for w in works], limits[0], weights)
    if with_numpy:
        yield Case(f"{name}: the same in NumPy", [partial(expert_numpy.compute, slices, works[0])])
    terms = [partial(checker.terms, keys, w, proofs) for w, (_, proofs) in zip(works, results, strict=True)]
    yield Case(f"{name}: terms of 8 pieces", terms, limits[1])
    yield Case(f"{name}: read_sums", [partial(checker.read_sums, sums, 1) for sums, _ in results], limits[2])
    yield Case(f"{name}: mix 1 sum", [partial(mix_totals, sums, hidden) for sums, _ in results], limits[3])
    yield Case(f"{name}: add up 8 sums", [partial(add_up, [[sums for sums, _ in results]], hidden)])


def whole_toy_model() -> Iterator[Case]:
    """60 layers in turn, as in a cluster: weights and keys are then seldom in the nearest caches."""
    rng = np.random.default_rng(0)
    computes, checks = [], []
    for _ in range(60):
        slices = random_slices(rng, 64, 32, 16, 16)
        checker, keys = checker_for(slices)
        works = [encode_work(random_work(rng, slices, 1, 8)) for _ in range(100)]
        computes += [partial(compute, slices, work) for work in works]
        checks += [partial(checker.terms, keys, work, compute(slices, work)[1]) for work in works]
    order = rng.permutation(len(computes))
    yield Case("64/32, 60 layers: compute 8 pieces", [computes[i] for i in order])
    yield Case("64/32, 60 layers: terms of 8 pieces", [checks[i] for i in order])


def rows_case(name: str, slices: tuple, rows: int, picks: int, threads: int, limit_us: float | None) -> Case:
    """Each call takes the next slice, so that its weights come from memory, not from the cache."""
    rng = np.random.default_rng(0)
    works = [random_work(rng, [one], rows, picks) for one in slices]
    experts = statistics.mean(len({pick[0] for row in w.rows for pick in row.picks}) for w in works)
    calls = [partial(compute, slices, encode_work(work), threads) for work in works]
    weights = int(experts * 3 * slices[0].hidden * slices[0].intermediate)
    return Case(f"{name}: {rows} x {picks} pieces, {threads} threads", calls, limit_us, weights)


def cases(with_numpy: bool) -> Iterator[Case]:
    rng = np.random.default_rng(0)
    yield from token_layer("64/32", random_slices(rng, 64, 32, 16, 16), (5, 3, 1, 1), with_numpy)
    yield from whole_toy_model()
    granite = random_slices(rng, 1024, 512, 8, 32)
    yield from token_layer("1024/512", granite, (None,) * 4, with_numpy)
    for rows, threads in itertools.product((1, 32, 256), (1, 4)):
        yield rows_case("1024/512", granite, rows, 8, threads, None)
    full = random_slices(rng, 7168, 2048, 12, 1)
    yield from token_layer("7168/2048", full, (None,) * 4, with_numpy)
    for rows, threads in itertools.product((1, 4, 16), (1, 4)):
        yield rows_case("7168/2048", full, rows, 1, threads, 4000 if rows == 1 else None)
    checker, _ = checker_for(full[:1])
    yield Case("7168/2048: keys of one expert", [partial(checker.make_keys, one) for one in full])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--path", choices=kernels.paths(), default=kernels.paths()[-1])
    parser.add_argument("--numpy", action="store_true", help="also time the specification")
    options = parser.parse_args()
    kernels.use_path(options.path)
    print(f"{options.path:45} {'median us':>10} {'best':>10} {'limit':>6} {'weights':>10}")
    missed = []
    for case in cases(options.numpy):
        rounds = microseconds(case.calls)
        median = statistics.median(rounds)
        speed = f"{case.weight_bytes / median / 1e3:.1f} GB/s" if case.weight_bytes else ""
        print(f"{case.name:45} {median:10.2f} {min(rounds):10.2f} {case.limit_us or '':>6} {speed:>10}")
        if options.path == "avx512" and case.limit_us and min(rounds) > case.limit_us:
            missed.append(case.name)
    if missed:
        sys.exit(f"over the limit: {'; '.join(missed)}")


if __name__ == "__main__":
    main()
