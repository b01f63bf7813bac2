import math

import numpy as np
import pytest

from shoal.errors import BadInput
from shoal.model.arithmetic import hadamard
from shoal.model.experts.expert_native import kernels
from shoal.model.experts.packing import HEADER, SUM_BITS, pack, pack_all, split, unpack
from shoal.model.experts.proof import Checker, add_up, mix_totals
from tests.model.expert_backends import backend, path  # noqa: F401


def vectors_of_every_kind(length):
    """Each width and shift, with values that are evenly spread, mostly zero, or small but for one."""
    rng = np.random.default_rng(length)
    for bits in range(1, SUM_BITS + 1):
        for shift in {0, (SUM_BITS - bits) // 2, SUM_BITS - bits}:
            even = rng.integers(-(2 ** (bits - 1)), 2 ** (bits - 1), length)
            outlier = even >> 9
            outlier[rng.integers(length)] = -(2 ** (bits - 1))
            for stored in (even, even * (rng.random(length) < 0.05), outlier, np.full(length, even[0])):
                yield stored << shift


def unary(*highs):
    digits = [digit for high in highs for digit in [0] * high + [1]]
    return np.packbits(np.array(digits, np.uint8), bitorder="little").tobytes()


def by_hand(bits, shift, low_bytes, unary_part):
    return HEADER.pack(bits, shift, len(unary_part)) + bytes(low_bytes) + unary_part


def test_the_layout():
    # Stored as 0x402, 0x201, 0x000 and 0x605: a plane, one further bit, and high parts of 2, 1, 0 and 3.
    vector = np.array([0x201, -0x101, 0, -0x303] * 4) * 4
    assert pack(vector) == by_hand(9, 2, [2, 1, 0, 5] * 4 + [0, 0], unary(*[2, 1, 0, 3] * 4))
    assert pack(np.array([3, -3, 2, -1] * 4)) == by_hand(1, 0, [0b10101010] * 2, unary(*[3, 2, 2, 0] * 4))
    assert pack(np.zeros(16, np.int64)) == by_hand(0, 0, [], b"\xff\xff")


@pytest.mark.usefixtures("backend")
@pytest.mark.parametrize("length", [16, 48, 1040])
def test_every_kind_of_vector_is_read_back(length):
    vectors = list(vectors_of_every_kind(length))
    data = b"".join(map(pack, vectors))
    assert np.array_equal([unpack(packed, length, SUM_BITS) for packed in split(data, length)], vectors)
    assert mix_totals(data, length) == hadamard(np.array(vectors)).astype("<f4").tobytes()
    place = memoryview(bytearray(4 * length * len(vectors)))
    assert mix_totals(data, length, place) == b"" and place == mix_totals(data, length)
    with pytest.raises(BadInput):
        mix_totals(data, length, place[4:])


@pytest.mark.usefixtures("path")
@pytest.mark.parametrize("length", [16, 48, 1040])
def test_c_writes_the_bytes_of_numpy(length):
    vectors = list(vectors_of_every_kind(length))
    assert kernels.pack_all(np.array(vectors), length) == b"".join(map(pack, vectors))


@pytest.mark.usefixtures("backend")
@pytest.mark.parametrize("value", [2 ** (SUM_BITS - 1), -(2 ** (SUM_BITS - 1)) - 1, 2**63 - 1, -(2**63)])
def test_values_that_no_sum_can_have_are_refused(value):
    one_value, noise = np.zeros(4096, np.int64), np.random.default_rng(0).integers(-(2**63), 2**63, 4096)
    one_value[-1] = value
    for values in one_value, noise:
        with pytest.raises(BadInput, match="too large"):
            pack_all(values, 1024)


@pytest.mark.usefixtures("backend")
def test_a_total_is_packed_as_one_sum_would_be():
    parts = np.random.default_rng(0).integers(-(2**20), 2**20, (3, 64))
    rows = [list(map(pack, parts)), [pack(parts[0])], []]
    assert add_up(rows, 64) == pack(parts.sum(axis=0)) + pack(parts[0]) + pack(0 * parts[0])


@pytest.mark.parametrize("deviation", 2 ** np.linspace(17, 18, 9))
def test_normal_values_take_under_a_quarter_of_a_bit_more_than_their_entropy(deviation):
    vector = np.rint(np.random.default_rng(0).normal(0, deviation, 4096)).astype(np.int64)
    entropy_bits = math.log2(vector.std() * math.sqrt(2 * math.pi * math.e))
    assert 8 * len(pack(vector)) / len(vector) < entropy_bits + 0.25


def test_no_vector_takes_over_three_bits_a_value_more_than_its_widest():
    for vector in vectors_of_every_kind(1040):
        widest_bits = max(int(vector.max()), ~int(vector.min())).bit_length() + 1
        assert len(pack(vector)) <= HEADER.size + len(vector) * (widest_bits + 3) // 8


RIGHT = by_hand(8, 0, [2] * 16, unary(*[1] * 16))


@pytest.mark.usefixtures("backend")
@pytest.mark.parametrize(
    "packed",
    [
        pytest.param(b"", id="empty"),
        pytest.param(RIGHT[:3], id="part of a header"),
        pytest.param(RIGHT[:-1], id="short"),
        pytest.param(RIGHT + b"\0", id="long"),
        pytest.param(by_hand(0, 1, [], b"\xff\xff"), id="shifted zeros"),
        pytest.param(by_hand(1, 0, [0, 0], b"\xff\xff"), id="wide zeros"),
        pytest.param(by_hand(8, 0, [2] * 16, unary(*[0] * 16)), id="too many bits"),
        pytest.param(by_hand(8, 0, [2] * 16, unary(*[2] * 16)), id="too few bits"),
        pytest.param(by_hand(8, 0, [4] * 16, unary(*[1] * 16)), id="too little shift"),
        pytest.param(by_hand(8, 0, [2] * 16, b""), id="no high parts"),
        pytest.param(by_hand(8, 0, [2] * 16, unary(*[1] * 15)), id="too few high parts"),
        pytest.param(by_hand(8, 0, [2] * 16, unary(*[1] * 17)), id="too many high parts"),
        pytest.param(by_hand(8, 0, [2] * 16, b"\xff" * 65535), id="far too many high parts"),
        pytest.param(by_hand(8, 0, [2] * 16, unary(*[1] * 16) + b"\0"), id="padded"),
        pytest.param(by_hand(8, 0, [2] * 16, unary(*[1] * 15, 257)), id="a high part beyond a byte"),
        pytest.param(by_hand(8, 48, [2] * 16, unary(*[1] * 16)), id="57 bits"),
        pytest.param(by_hand(8, 47, [2] * 16, unary(*[1] * 15, 2)), id="one value of 57 bits"),
        pytest.param(by_hand(255, 255, [127] * 510, b"\xff\xff"), id="largest header"),
    ],
)
def test_any_other_encoding_is_refused(packed):
    checker = Checker(b"secret", 16, 16)
    assert checker.read_sums(by_hand(8, 47, [2] * 16, unary(*[1] * 16)), 1)
    assert checker.read_sums(packed, 1) is None
