"""The known-answer test catches each mistake that a new backend, a compiler or a driver is likely to make."""

import math
from functools import partial

import numpy as np
import pytest

from shoal.model.experts import expert, expert_numpy
from shoal.model.experts.known_calls import NARROW_EDGES, WIDE_EDGES, edge_call
from shoal.model.experts.packing import pack
from tests.model.expert_backends import backend  # noqa: F401

MISTAKES = [
    "ties round away from zero",
    "ties round toward zero",
    "a product's lowest bits are dropped",
    "subnormal inputs are flushed",
    "subnormal results are flushed",
    "overflow wraps",
    "int to float truncates",
    "scales are multiplied first",
    "g * (sigmoid * u)",
    "the gate before down's scale",
    "a shift's count wraps at 32",
    "the carry is lost",
    "the high word loses its sign",
    "the high word is shifted by 32",
    "the second level's ties go down",
    "the second level is not rounded",
    "the first level is rounded",
    "bytes are unsigned",
    "no least peak",
    "activations clip at 2^41",
    "the shift stops at 23",
    "Hadamard blocks stop at 32",
    "gate_up stops at column 512",
    "down stops at column 512",
]


def mistaken(mistake, slices, data):
    """The experts in plain steps, with one mistake or none. Each float32 is held in a float64."""

    def whole(v):
        if mistake == "ties round away from zero":
            return np.sign(v) * np.floor(abs(v) + 0.5)
        return np.sign(v) * np.ceil(abs(v) - 0.5) if mistake == "ties round toward zero" else np.rint(v)

    def rint(v):
        if mistake == "a shift's count wraps at 32":
            v = np.where(abs(v) < 2.0**-10, v * 2.0**32 % 2**23, v)
        return whole(v).astype(np.int64)

    def nearest(v, rounding=whole):
        unit = 2.0 ** np.maximum(np.frexp(v)[1] - 24, -149)
        v = rounding(v / unit) * unit
        if mistake == "subnormal results are flushed":
            v = v * (abs(v) >= 2.0**-126)
        return np.where(abs(v) < 2.0**128, v, v * (-(2.0**-256) if mistake == "overflow wraps" else 2.0**99))

    def times(a, b, *others):
        a, b = np.float64(a), np.float64(b)
        if mistake == "subnormal inputs are flushed":
            a, b = (v * (abs(v) >= 2.0**-126) for v in (a, b))
        (a, high), (b, low) = np.frexp(a), np.frexp(b)
        digits = np.trunc(a * b * 2**32) / 2**32 if "lowest bits" in mistake else a * b
        product = nearest(np.ldexp(digits, high + low))
        return times(product, *others) if others else product

    def ex(v):
        return math.frexp(max(abs(v).max(), 2.0 ** (-100 if mistake == "no least peak" else -40)))[1]

    def multiply(name, matrix, vector):
        if mistake == "bytes are unsigned":
            matrix = matrix.view(np.uint8)
        columns = 512 if mistake == f"{name} stops at column 512" else None
        return matrix[:, :columns].astype(np.int64) @ vector[:columns]

    def add(total, value, shift):
        low, high = (value << shift) % 2**32, value << shift >> 32
        if mistake == "the high word loses its sign":
            high = value % 2**32 >> (32 - shift)
        if mistake == "the high word is shifted by 32":
            high = value >> (32 - shift) % 32
        carry = (total % 2**32 + low) >> 32 if mistake == "the carry is lost" else 0
        return total + low + (high - carry << 32)

    def piece(held, offset, row, gate):
        accumulators = multiply("gate_up", held.gate_up[offset], row.values)
        squares = expert_numpy.squared_length(row.values)
        step = 1 << max(s for s in range(16) if not s or 2 * 4**s * gate**2 <= squares)
        if mistake == "the second level is not rounded" if held.rounded else "first level" not in mistake:
            step = 1
        half = (step - (mistake == "the second level's ties go down")) // 2
        rounded = nearest((accumulators + half) & -step, np.trunc if "truncates" in mistake else whole)
        scales = held.gate_up_scales[offset], row.scale
        scaled = times(*scales, rounded) if "multiplied first" in mistake else times(rounded, *scales)
        limit = 2.0 ** (41 if mistake == "activations clip at 2^41" else 40)
        g, u = np.split(scaled.clip(-limit, limit), 2)
        sigmoid = held.sigmoid.take(rint(times(g, 256).clip(-4096, 4096)) + 4096, mode="clip")
        active = times(sigmoid, u, g) if mistake == "g * (sigmoid * u)" else times(g, sigmoid, u)
        k, block = ex(active) - 15, math.gcd(len(active), 32 if "blocks stop at 32" in mistake else 64)
        signs = (-1) ** np.bitwise_count(np.arange(block)[:, None] & np.arange(block)).astype(np.int64)
        rotated = times((rint(times(active, 2.0**-k)).reshape(-1, block) @ signs).ravel(), 2.0**k)
        factors = held.down_scales[offset], gate
        weighted = times(rotated, *factors[:: -1 if mistake == "the gate before down's scale" else 1])
        shift = min(max(ex(weighted) - 7 - work.floor, 0), 23 if mistake == "the shift stops at 23" else 24)
        values = rint(times(weighted, 2.0 ** -(work.floor + shift)).clip(-127, 127))
        return accumulators, multiply("down", held.down[offset], values), shift

    work, sums, proofs = expert_numpy.read_call(slices, data), b"", b""
    for row in work.rows:
        total = np.zeros(slices[0].hidden, np.int64)
        for number, gate in row.picks:
            accumulators, value, shift = piece(*expert_numpy.find_expert(slices, number), row, gate)
            total, proofs = add(total, value, shift), proofs + pack(accumulators)
        sums += pack(total)
    return sums, proofs


def test_the_plain_steps_pass_without_a_mistake():
    expert.self_test(partial(mistaken, ""))


@pytest.mark.parametrize("mistake", MISTAKES)
def test_a_planted_mistake_is_caught(mistake):
    with pytest.raises(expert.WrongArithmetic):
        expert.self_test(partial(mistaken, mistake))


def test_every_kernel_of_this_processor_passes(backend):  # noqa: F811
    expert.self_test()


@pytest.mark.parametrize(("edges", "wide"), [(NARROW_EDGES, False), (WIDE_EDGES, True)])
def test_the_two_sides_of_each_edge_give_different_sums(edges, wide):
    slices, data = edge_call(edges, wide=wide)
    sums = expert_numpy.evaluate(slices, expert_numpy.read_call(slices, data))[0]
    assert len(sums) and (sums[::2] != sums[1::2]).any(axis=1).all()
