"""The calls of the known-answer test. tests/model/test_known_answer.py plants the mistakes that they catch.

They are made from hashes and exact arithmetic, so they are the same on every machine.
"""

import functools
import hashlib
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from shoal.model.arithmetic import SIGMOID_SIZE, Floats
from shoal.model.experts.slices import Slice, encode_slice
from shoal.model.experts.work import BOTH, Row, Work, encode_work

Call = tuple[tuple[Slice, ...], bytes]

# Rounding to 8 bits hides nearly every error in a float's last digit, but not where the next float gives
# another sum. Each of these is such a float, in steps from 2^-5 (journal/known-answer-test.md).
NARROW_EDGES = (
    1228620, 1348487, 2505055, 2578613, 594972, 641986, 2609708, 2504712,
    1328844, 3495447, 2116978, 1098191, 74761, 318369, 1826528, 3866339,
    1443411, 319460, 3183043, 1683998, 2910432, 834261, 1731012, 3638785,
)  # fmt: skip
WIDE_EDGES = (1633578, 4151021, 881518, 3282019)

_PICKS = [(1, 0.3), (0, 0.7)]


@functools.cache
def known_calls() -> tuple[Call, ...]:
    return (
        known_call(),
        known_call(rounded=False),
        edge_call(NARROW_EDGES, wide=False),
        edge_call(WIDE_EDGES, wide=True),
        _scaled_call(16, 1088, weights=-18, row=-5, floor=-24),  # A long product in `down`.
        _scaled_call(32, 16, weights=-144, row=126, floor=-30),  # Subnormal scales.
        _scaled_call(32, 16, weights=2, row=110, floor=60),  # Products overflow, and are clipped.
        _scaled_call(32, 16, weights=-28, row=-12, floor=-80),  # Peaks are below 2^-40.
    )


def known_call(*, rounded: bool = True) -> Call:
    """Full-range values, since int8 libraries may saturate, at scales that reach both clamps of the shift."""
    gate_up = _noise("gate_up", 2, 192, 208)
    gate_up[0, :2] = [[-128], [127]]
    slices = _slices(gate_up, np.divide(_noise("scales", 2, 192), 300_000, dtype=np.float32), rounded)
    values = _noise("rows", 7, 208)
    values[0] = -128
    scales = [0.01, 0.0, 1e-4, 0.03, 0.7, 900.0, 1e36]
    rows = [Row(scale, row, _PICKS) for scale, row in zip(scales, values, strict=True)]
    return slices, encode_work(Work(-14, BOTH, rows))


def edge_call(edges: Sequence[int], *, wide: bool) -> Call:
    """Two rows for each edge, whose scales or gates are neighbouring floats.

    A wide call has accumulators above 2^24, which a float32 must round.
    """
    hidden, intermediate = (1552, 16) if wide else (16, 64)
    gate_up, values = _noise("gate_up", 1, 2 * intermediate, hidden), _noise("rows", len(edges), hidden)
    if wide:
        gate_up, values = gate_up & 31 | 96, values & 31 | 96
    scales = np.divide(_noise("scales", 1, 2 * intermediate), 3e7 if wide else 3e4, dtype=np.float32)
    rows = []
    for number, (edge, row) in enumerate(zip(edges, values, strict=True)):
        for factor in ((2**23 + edge) / 2**28, (2**23 + edge + 1) / 2**28):
            scale, gate = (0.03, factor) if number % 4 == 3 else (factor, 0.03)
            rows.append(Row(scale, row, [(0, gate)]))
    return _slices(gate_up, scales, rounded=False), encode_work(Work(-30, BOTH, rows))


def _scaled_call(hidden: int, intermediate: int, *, weights: int, row: int, floor: int) -> Call:
    """`weights` and `row` are the exponents of their scales."""
    scales = (_noise("scales", 2, 2 * intermediate) * 2.0**weights).astype(np.float32)
    slices = _slices(_noise("gate_up", 2, 2 * intermediate, hidden), scales, rounded=True)
    values = _noise("rows", 3, hidden)
    values[0] >>= 6
    rows = [Row(1.3 * 2.0**row, each, _PICKS) for each in values]
    return slices, encode_work(Work(floor, BOTH, rows))


def _slices(gate_up: NDArray[np.int8], scales: Floats, rounded: bool) -> tuple[Slice, ...]:
    experts, lines, hidden = gate_up.shape
    data = encode_slice(
        layer=0,
        first_expert=0,
        gate_up=gate_up,
        gate_up_scales=scales,
        down=_noise("down", experts, hidden, lines // 2),
        down_scales=np.array([0.003, 0.007][:experts], np.float32),
        sigmoid=np.arange(SIGMOID_SIZE, dtype=np.float32) / np.float32(SIGMOID_SIZE),
        rounded=rounded,
    )
    return (Slice.from_bytes(data),)


def _noise(label: str, *shape: int) -> NDArray[np.int8]:
    octets = hashlib.shake_128(label.encode()).digest(int(np.prod(shape)))
    return np.frombuffer(octets, np.int8).reshape(shape).copy()
