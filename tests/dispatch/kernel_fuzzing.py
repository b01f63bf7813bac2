"""Spoils the arguments of kernels. A call may raise or give nonsense, but must stay within its memory.

sanitizing.py runs this.
"""

import random
from functools import partial
from math import inf, nan
from types import SimpleNamespace

import numpy as np

from shoal.dispatch import _kernels
from shoal.dispatch.tables import Tables
from shoal.errors import BadInput
from shoal.model.experts.expert import compute
from shoal.model.experts.expert_native import kernels as expert_kernels
from shoal.model.experts.packing import SUM_BITS, pack
from shoal.model.experts.work import HEADER, encode_work
from shoal.wire import _stream
from tests.dispatch.fuzzing import mangle_bytes
from tests.dispatch.made_up import Traffic
from tests.model.expert_cases import checker_for, random_slices, wild_work
from tests.wire.streams import fuzz_stream

MODULES = _kernels, expert_kernels, _stream
REFUSALS = BadInput, ValueError, TypeError, AttributeError, IndexError, OverflowError
ODD_NUMBERS = [-1, 0, 1, 2, 255, 256, 257, 1 << 16, 1 << 31, (1 << 63) - 1, -(1 << 63), 1 << 64]


class Spoiler:
    def __init__(self, rng):
        self.rng, self.refused, self.strangers = rng, 0, [None]

    def call(self, kernel, *arguments):
        """With one argument spoiled, and then as it was meant."""
        spoiled = list(arguments)
        at = self.rng.randrange(len(spoiled))
        spoiled[at] = self._spoil(spoiled[at])
        try:
            self.refused += kernel(*spoiled) is None and kernel not in vars(_kernels).values()
        except REFUSALS:
            self.refused += 1
        return kernel(*arguments)

    def _spoil(self, value):
        rng = self.rng
        match value:
            case int():
                return rng.choice([value + rng.randint(-20, 20), rng.choice(ODD_NUMBERS)])
            case float():
                return rng.choice([nan, inf, -inf, 0.0, -value, 1e300])
            case bytes() if value:
                return mangle_bytes(value, rng)
            case memoryview() if value:
                return exactly(mangle_bytes(bytes(value), rng))
            case np.ndarray() if len(value):
                odd = rng.choice([-1, 1 << 40, value[0], rng.randrange(300)])
                return np.append(value, odd).astype(rng.choice([np.int64, np.int64, np.int32]))
            case list() | tuple() if value:
                at = rng.randrange(len(value))
                middle = rng.choice([[], [self._spoil(value[at])], [value[at]] * 2])
                return type(value)([*value[:at], *middle, *value[at + 1 :]])
        return rng.choice(self.strangers)


def exactly(data):
    """Unlike bytes, an array has nothing after its end, so that reading one byte too many is seen."""
    return np.frombuffer(data, np.uint8).copy().data


def fuzz_tables(spoiler):
    names = [name for name in vars(_kernels) if not name.startswith("_")]
    spoiling = SimpleNamespace(**{name: partial(spoiler.call, getattr(_kernels, name)) for name in names})
    traffic = Traffic(spoiler.rng, spoiling)
    spoiler.strangers = [None, Tables().bound, *(pool.bound for pool in traffic.pools)]
    for _ in range(30):
        try:
            traffic.step()
        except REFUSALS:  # A spoiled call that passed has left nonsense in the tables.
            spoiler.refused += 1


def fuzz_results(spoiler, numbers):
    hidden = spoiler.rng.choice([16, 48, 80, 128, 272, 512])
    slices = random_slices(numbers, hidden, spoiler.rng.choice([16, 48, 64, 80]))
    checker, keys = checker_for(slices)
    largest = pack(np.full(hidden, spoiler.rng.choice([-1, 1]) * ((1 << SUM_BITS - 1) - 1)))
    for _ in range(10):
        work = encode_work(wild_work(numbers, slices, 3))
        sums, proofs = map(exactly, compute(slices, work))
        for _ in range(10):
            spoiler.call(partial(expert_kernels.terms, checker._r1), keys, work, proofs)
            spoiler.call(partial(expert_kernels.terms, checker._r1, keys, work), proofs)
            parts = spoiler.call(
                partial(expert_kernels.read_sums, checker._r2), sums, HEADER.unpack_from(work)[0]
            )
            vectors = [vector for vector, _ in parts or ()] + [largest] * spoiler.rng.choice([1, 2, 64])
            spoiler.call(expert_kernels.add_sums, vectors, hidden)
        for _ in range(30):
            small = exactly(
                pack(numbers.integers(-(1 << spoiler.rng.randrange(spoiler.rng.choice([8, 26]))), 2, hidden))
            )
            spoiler.call(partial(expert_kernels.read_sums, checker._r2), small, 1)
            spoiler.call(expert_kernels.add_sums, [small, small], hidden)
            spoiler.call(expert_kernels.mix_totals, small, hidden)


def fuzz_packing(spoiler, numbers):
    """A failing GPU's values may have any width, and any spread."""
    for bits in range(1, 65):
        length = spoiler.rng.choice([16, 32, 48, 1024])
        values = numbers.integers(-(2**63), 2**63, 2 * length) >> 64 - bits
        values = values >> spoiler.rng.choice([0, 0, numbers.integers(0, bits, len(values))])
        values[numbers.random(len(values)) < spoiler.rng.choice([0, 0.5, 0.9])] = 0
        try:
            spoiler.call(lambda each, size: expert_kernels.pack_all(np.array(each), size), values, length)
        except BadInput:
            assert bits > SUM_BITS
            spoiler.refused += 1


def fuzz_compact_proofs(spoiler, numbers):
    slices = random_slices(numbers, 32, spoiler.rng.choice([16, 48, 64, 80]))
    checker, keys = checker_for(slices)
    work, binding = encode_work(wild_work(numbers, slices, 5)), exactly(numbers.bytes(76))
    exact = exactly(compute(slices, work)[1])
    proof = exactly(expert_kernels.compact(slices, work, exact, binding) or b"")
    check = partial(expert_kernels.compact_terms, checker._r1)
    for _ in range(5):
        spoiler.call(expert_kernels.compact, slices, work, exact, binding)
        spoiler.call(check, keys, work, proof, binding)
    for _ in range(40):
        spoiler.call(lambda mangled: check(keys, work, mangled, binding), proof)


def fuzz(seed):
    """Returns how many calls were refused."""
    spoiler = Spoiler(random.Random(seed))
    with np.errstate(all="ignore"):
        for _ in range(3):
            fuzz_tables(spoiler)
    for _ in range(100):
        spoiler.refused += fuzz_stream(spoiler.rng)
    for path in expert_kernels.paths():
        expert_kernels.use_path(path)
        fuzz_results(spoiler, np.random.default_rng(seed))
        fuzz_packing(spoiler, np.random.default_rng(seed))
        fuzz_compact_proofs(spoiler, np.random.default_rng(seed))
    return spoiler.refused
