import hashlib

import numpy as np
import pytest

from shoal.model import arithmetic
from shoal.model.arithmetic import ex, hadamard, hadamard_block, matmul_int8, quant, rot


@pytest.mark.parametrize(("peak", "exponent"), [(0, -39), (2.0**-60, -39), (0.999, 0), (-1, 1), (3e38, 128)])
def test_ex_is_the_least_exponent_above_the_peak(peak, exponent):
    assert ex(np.array([0, peak], np.float32)).tolist() == [exponent]


@pytest.mark.parametrize(("width", "block"), [(16, 16), (48, 16), (96, 32), (64, 64), (7168, 64)])
def test_the_hadamard_matrix_is_its_own_inverse_but_for_the_block(width, block):
    vector = np.random.default_rng(0).integers(-(2**50), 2**50, width)
    assert hadamard_block(width) == block
    assert (hadamard(hadamard(vector)) == block * vector).all()


def test_a_rotated_row_does_not_depend_on_its_batch():
    rng = np.random.default_rng(1)
    rows = (rng.normal(size=(40, 192)) * 2.0 ** rng.integers(-60, 60, (40, 1))).astype(np.float32)
    assert rot(rows).tobytes() == b"".join(rot(row).tobytes() for row in rows)


def test_quant_rounds_ties_to_even_and_survives_zeros():
    values, scale = quant(np.array([127, 0.5, 1.5, -2.5, -127], np.float32), 8)
    assert (values.tolist(), scale.tolist()) == ([127, 0, 2, -2, -127], [1])
    assert not quant(np.zeros(16, np.float32), 16)[0].any()


def test_products_are_exact_far_beyond_float32():
    rows = np.full((1, 32768), -128, np.int8)
    weights = rows.copy()
    rows[0, 5] = weights[0, 5] = 1
    assert matmul_int8(rows, weights).tolist() == [[32767 * 128 * 128 + 1]]


def test_the_tables_are_frozen():
    tables = arithmetic.sigmoid_table().tobytes() + arithmetic.exp_table().tobytes()
    assert hashlib.sha256(tables).hexdigest()[:16] == "9521e897bf080111"
