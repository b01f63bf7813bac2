"""Seeded slices and calls for the experts' tests and benchmarks."""

from collections.abc import Sequence

import numpy as np

from shoal.model.arithmetic import sigmoid_table
from shoal.model.experts.expert import Slice, encode_slice
from shoal.model.experts.proof import Checker, SliceKeys
from shoal.model.experts.work import BOTH, Row, Work

SIGMOID = sigmoid_table()
FLOOR = -12


def random_bytes(rng: np.random.Generator, *shape: int) -> np.ndarray:
    return rng.integers(-128, 128, shape, dtype=np.int8)


def random_tensors(rng: np.random.Generator, experts: int, hidden: int, intermediate: int) -> dict:
    """`encode_slice`'s arrays, scaled so that a row of `random_work` gives gates of about 1."""
    typical = 1 / (74 * hidden**0.5)
    return {
        "gate_up": random_bytes(rng, experts, 2 * intermediate, hidden),
        "gate_up_scales": rng.uniform(typical / 2, typical * 2, (experts, 2 * intermediate)).astype("f4"),
        "down": random_bytes(rng, experts, hidden, intermediate),
        "down_scales": rng.uniform(0.001, 0.01, experts).astype("f4"),
        "sigmoid": SIGMOID,
    }


def random_slices(
    rng: np.random.Generator, hidden: int, intermediate: int, count: int = 2, experts: int = 4
) -> tuple[Slice, ...]:
    """Every other one is rounded, from the first."""
    return tuple(
        Slice.from_bytes(
            encode_slice(
                0, i * experts, **random_tensors(rng, experts, hidden, intermediate), rounded=i % 2 == 0
            )
        )
        for i in range(count)
    )


def random_work(
    rng: np.random.Generator, slices: Sequence[Slice], rows: int, picks: int, wants: int = BOTH
) -> Work:
    """Rows as an engine would send them."""
    held = [one.first_expert + i for one in slices for i in range(one.experts)]

    def row() -> Row:
        experts = rng.choice(held, picks, replace=False).tolist()
        gates = rng.dirichlet(np.ones(picks)).tolist()
        return Row(1 / 74, random_bytes(rng, slices[0].hidden), list(zip(experts, gates, strict=True)))

    return Work(FLOOR, wants, [row() for _ in range(rows)])


def wild_work(rng: np.random.Generator, slices: Sequence[Slice], most_rows: int = 12) -> Work:
    """Anything that the format allows: subnormal and huge factors, repeated experts, empty rows."""
    held = [one.first_expert + i for one in slices for i in range(one.experts)]
    extreme = rng.random() < 0.4

    def factor(usual: int, most: int) -> float:
        exponent = rng.uniform(-152, most) if extreme else rng.normal(usual, 2)
        return float(rng.choice([1, -1, 0], p=[0.85, 0.1, 0.05]) * 2**exponent)

    def row() -> Row:
        values = random_bytes(rng, slices[0].hidden)
        if rng.random() < 0.1:
            values[:] = rng.choice([-128, 0, 127])
        picks = [(int(rng.choice(held)), factor(-3, 16)) for _ in range(rng.integers(0, 9))]
        return Row(factor(-6, 127), values, picks)

    floor = int(rng.integers(-100, 101) if extreme else rng.integers(-36, -8))
    return Work(floor, int(rng.integers(1, 4)), [row() for _ in range(rng.integers(0, most_rows + 1))])


def checker_for(slices: Sequence[Slice], secret: bytes = b"secret") -> tuple[Checker, tuple[SliceKeys, ...]]:
    checker = Checker(secret, slices[0].hidden, slices[0].intermediate)
    return checker, tuple(checker.load_keys(checker.make_keys(one)) for one in slices)
