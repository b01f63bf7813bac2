import numpy as np
import pytest

from shoal.model.arithmetic import hadamard
from shoal.model.experts.packing import SUM_BITS, pack, packed_bytes, unpack
from shoal.model.experts.proof import Checker, mix
from tests.model.expert_backends import backend  # noqa: F401


def test_the_layout_is_lowest_bit_first():
    assert pack(np.array([4, -8, 0, -4] * 4)) == bytes([2, 2, *[0b11_00_10_01] * 4])
    assert pack(np.zeros(16, np.int64)) == bytes([0, 0])


@pytest.mark.usefixtures("backend")
@pytest.mark.parametrize("length", [16, 48, 64])
def test_every_width_and_shift_is_read_back(length):
    rng = np.random.default_rng(length)
    for bits in range(1, SUM_BITS + 1):
        for shift in {0, (SUM_BITS - bits) // 2, SUM_BITS - bits}:
            stored = rng.integers(-(2 ** (bits - 1)), 2 ** (bits - 1), length)
            stored[rng.choice(length, 2, replace=False)] = -(2 ** (bits - 1)), -1
            vector = stored << shift
            packed = pack(vector)
            assert (packed[0], packed[1], len(packed)) == (bits, shift, packed_bytes(length, bits))
            assert (unpack(packed, length, SUM_BITS) == vector).all()
            assert mix([[packed]], length) == hadamard(vector).astype("<f4").tobytes()


@pytest.mark.usefixtures("backend")
@pytest.mark.parametrize(
    "packed",
    [
        pytest.param(b"", id="empty"),
        pytest.param(bytes([0]), id="half a header"),
        pytest.param(bytes([0, 1]), id="shifted zeros"),
        pytest.param(bytes([1, 0, 0, 0]), id="wide zeros"),
        pytest.param(bytes([8, 0, *[1] * 16]), id="too many bits"),
        pytest.param(bytes([8, 0, *[126] * 16]), id="too little shift"),
        pytest.param(bytes([8, 0, *[127] * 15]), id="short"),
        pytest.param(bytes([8, 0, *[127] * 17]), id="long"),
        pytest.param(bytes([8, 49, *[127] * 16]), id="57 bits"),
        pytest.param(bytes([255, 255, *[127] * 510]), id="largest header"),
    ],
)
def test_any_other_encoding_is_refused(packed):
    assert Checker(b"secret", 16, 16).read_sums(packed, 1) is None
