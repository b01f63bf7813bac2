"""The checks read most vectors into lanes of 32 bits. Each path must agree with NumPy on all."""

import random

import numpy as np
import pytest

from shoal.errors import BadInput
from shoal.model.experts import compact_numpy, packing, proof_numpy
from shoal.model.experts.expert import compute
from shoal.model.experts.expert_native import kernels
from shoal.model.experts.proof import P, SliceKeys
from shoal.model.experts.work import PROOFS, encode_work
from tests.dispatch.fuzzing import mangle_bytes
from tests.model.expert_cases import checker_for, random_slices, random_work, wild_work

LENGTHS = 112, 128, 144, 160, 192, 512, 1040


def outcome(action, *arguments):
    try:
        return action(*arguments)
    except BadInput:
        return BadInput


def agreed(reference, name, *arguments):
    expected = outcome(getattr(reference, name), *arguments)
    for path in kernels.paths():  # The last is the default.
        kernels.use_path(path)
        assert outcome(getattr(kernels, name), *arguments) == expected, path
    return expected


def read_every_way(rng, packed, length):
    secret = rng.integers(P, size=length, dtype="<u8").tobytes()
    agreed(proof_numpy, "mix_totals", packed, length)
    agreed(proof_numpy, "add_sums", [packed] * int(rng.integers(1, 5)), length)
    return agreed(proof_numpy, "read_sums", secret, packed, 1)


def some_vector(rng, length):
    vector = (rng.standard_normal(length) * 2 ** rng.uniform(-2, rng.choice([7, 27]))).astype(np.int64)
    vector[rng.integers(length)] *= rng.choice([1, 1, 30, 1000])
    return vector << rng.choice([0, 0, 1, 7])


@pytest.mark.parametrize("length", [*LENGTHS, 7168])
def test_any_sum_is_read_alike_whole_or_spoiled(length):
    rng, spoiler = np.random.default_rng(length), random.Random(length)
    for _ in range(100):
        vectors = [some_vector(rng, length) for _ in range(3)]
        sums = [packing.pack(vector) for vector in vectors]
        assert agreed(proof_numpy, "add_sums", sums, length) == packing.pack(sum(vectors))
        assert read_every_way(rng, sums[0], length)
        read_every_way(rng, mangle_bytes(sums[0], spoiler), length)


@pytest.mark.parametrize(
    ("length", "widths"), [(128, range(1, 34)), (512, range(1, 10)), (32768, (7, 15, 22, 23, 30))]
)
def test_the_ends_of_each_width_overflow_no_lane(length, widths):
    rng, largest = np.random.default_rng(0), np.full(length, P - 1, "<u8").tobytes()
    for bits in widths:
        for value in (1 << bits) - 1, -(1 << bits), -(1 << bits) + 1, 0x7F7F7F80 % (1 << bits):
            for share in 1, 1 / 64:  # Among small values, the header allows less.
                vector = np.where(rng.random(length) < share, value, 1)
                assert agreed(proof_numpy, "read_sums", largest, packing.pack(vector), 1)
                assert read_every_way(rng, packing.pack(vector), length)


@pytest.mark.parametrize("bits", range(23, 31))
def test_a_block_of_large_values_is_mixed_without_overflow(bits):
    for value in (1 << bits) - 1, -(1 << bits):
        vector = np.where(np.arange(16384) < 64, value, 1)
        assert agreed(proof_numpy, "mix_totals", packing.pack(vector), len(vector)) is not BadInput


@pytest.mark.parametrize("offset", range(0, 64, 8))
def test_keys_may_begin_anywhere_in_a_cache_line(offset):
    rng = np.random.default_rng(offset)
    slices = random_slices(rng, 528, 512, 1)
    checker, (keys,) = checker_for(slices)
    tensors = {**keys.common_tensors()}
    for name, array in ("gate_up_keys", keys.gate_up), ("down_keys", keys.down):
        memory = np.zeros(array.size + 8, array.dtype)
        first = (offset - memory.ctypes.data) % 64 // 8
        tensors[name] = memory[first : first + array.size].reshape(array.shape)
        tensors[name][:] = array
    work = encode_work(random_work(rng, slices, 2, 2))
    assert agreed(proof_numpy, "terms", checker._r1, (SliceKeys(tensors),), work, compute(slices, work)[1])


@pytest.mark.parametrize("length", LENGTHS)
def test_no_other_encoding_of_a_vector_is_read(length, monkeypatch):
    rng = np.random.default_rng(length)
    for _ in range(100):
        vector = some_vector(rng, length)
        bits, shift = packing._encoding(vector)
        for other in (
            (bits + 1, shift),
            (bits - 1, shift),
            (bits - 2, shift),
            (bits + 1, shift - 1),
            (bits, shift - 1),
        ):
            if min(other) >= 0:
                with monkeypatch.context() as patch:
                    patch.setattr(packing, "_encoding", lambda _, other=other: other)
                    packed = packing.pack(vector)
                assert read_every_way(rng, packed, length) is None


@pytest.mark.parametrize("length", LENGTHS)
def test_a_high_part_is_not_taken_modulo_256(length):
    rng = np.random.default_rng(length)
    vector = np.rint(rng.standard_normal(length) * 10).astype(np.int64)
    packed = packing.pack(vector)
    bits, shift, unary_bytes = packing.HEADER.unpack_from(packed)
    for at in range(len(packed) - unary_bytes, len(packed) + 1, 5):
        longer = packing.HEADER.pack(bits, shift, unary_bytes + 32) + packed[4:at] + bytes(32) + packed[at:]
        assert read_every_way(rng, longer, length) is None


@pytest.mark.parametrize(("hidden", "intermediate"), [(48, 64), (1040, 80), (2064, 256), (32768, 64)])
def test_proofs_are_judged_alike_whole_or_spoiled(hidden, intermediate):
    rng, spoiler = np.random.default_rng(hidden), random.Random(hidden)
    slices = random_slices(rng, hidden, intermediate)
    checker, keys = checker_for(slices)
    passed = 0
    for trial in range(8):
        call = wild_work(rng, slices, 4) if trial % 2 else random_work(rng, slices, 4, 8)
        work, binding = encode_work(call._replace(wants=PROOFS)), rng.bytes(76)
        exact = compute(slices, work)[1]
        terms = agreed(proof_numpy, "terms", checker._r1, keys, work, exact)
        assert terms is not None
        if not (short := kernels.compact(slices, work, exact, binding)):
            continue
        passed += 1
        assert agreed(compact_numpy, "compact_terms", checker._r1, keys, work, short, binding) == terms
        for _ in range(10):
            agreed(proof_numpy, "terms", checker._r1, keys, work, mangle_bytes(exact, spoiler))
            spoiled = mangle_bytes(short, spoiler)
            for path in kernels.paths():
                kernels.use_path(path)
                judged = kernels.compact_terms(checker._r1, keys, work, spoiled, binding)
                assert judged == (terms if spoiled == short else None), path
    assert passed >= 4
