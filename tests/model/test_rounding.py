"""The second level of the arithmetic rounds each piece's accumulators."""

import hashlib
from fractions import Fraction

import numpy as np
import pytest
import safetensors.numpy

from shoal.errors import BadInput
from shoal.model.experts import expert_numpy
from shoal.model.experts.expert import Slice, compute, encode_slice, known_call
from shoal.model.experts.expert_numpy import round_off, rounding_shift
from shoal.model.experts.work import BOTH, Row, Work, encode_work
from tests.model.expert_backends import path  # noqa: F401
from tests.model.expert_cases import checker_for, random_tensors, random_work

TENSORS = random_tensors(np.random.default_rng(0), 2, 32, 16)
FILES = [encode_slice(0, 0, **TENSORS, rounded=rounded) for rounded in (False, True)]
EXACT, ROUNDED = map(Slice.from_bytes, FILES)
# For a row whose squares add up to 2^11: each gate at which the shift changes, with its two neighbours.
EDGES = [np.nextafter(np.float32(2.0**k), np.float32(to * 2.0**k)) for k in range(-12, 7) for to in (0, 1, 2)]


@pytest.mark.parametrize("squares", [0, 1, 2047, 2048, 2049, 2**29])
def test_the_shift_is_that_of_exact_arithmetic(squares):
    for gate in map(float, [*EDGES, 0, -0.25, 2.0**-149, 2.0**16]):
        fitting = [shift for shift in range(1, 16) if 2 * 4**shift * Fraction(gate) ** 2 <= squares]
        assert rounding_shift(ROUNDED, squares, gate) == max(fitting, default=0)
        assert rounding_shift(EXACT, squares, gate) == 0


def test_the_first_revision_keeps_its_known_answer(path):  # noqa: F811
    answer = hashlib.sha256(b"".join(compute(*known_call(rounded=False))))
    assert answer.hexdigest() == "bc90549c88c1e62e683e035fd49fb1ce89248cba55e2fc66fa3651d32bca6207"


def test_ties_round_up():
    assert round_off(np.array([-6, -3, -2, 1, 2, 6]), np.array(2)).tolist() == [-1, -1, 0, 0, 1, 2]


def test_the_kernels_agree_where_the_shift_changes(path):  # noqa: F811
    rows = [Row(0.1, np.full(32, 8, np.int8), [(0, gate)]) for gate in EDGES]
    work = encode_work(Work(-30, BOTH, rows))
    assert compute((ROUNDED,), work) == expert_numpy.compute((ROUNDED,), work)


def test_rounding_changes_only_the_sums_and_each_revision_has_its_own_keys():
    work = encode_work(random_work(np.random.default_rng(1), [EXACT], 4, 2))
    exact, rounded = compute((EXACT,), work), compute((ROUNDED,), work)
    assert exact[0] != rounded[0] and exact[1] == rounded[1]
    for held, right, wrong in (EXACT, exact, rounded), (ROUNDED, rounded, exact):
        checker, keys = checker_for([held])
        assert checker.check(keys, work, *right) and not checker.check(keys, work, *wrong)


def test_a_slice_of_a_later_revision_is_refused():
    tensors = safetensors.numpy.load(FILES[1]) | {"layout": np.array([*ROUNDED.layout, 3], np.int32)}
    with pytest.raises(BadInput, match="level 3"):
        Slice(tensors)
