"""Every C path is held to NumPy, on seeded, extreme and damaged inputs.

To run these and their neighbours under sanitizers:

    CFLAGS="-fsanitize=address,undefined -fno-sanitize-recover=all" uv pip install --reinstall --no-deps -e .
    export PYTHONMALLOC=malloc ASAN_OPTIONS=detect_leaks=0 FUZZ_ROUNDS=10000
    LD_PRELOAD=$(gcc -print-file-name=libasan.so) pytest -s tests/model/test_{expert,packing,proof}.py
    uv pip install --reinstall --no-deps -e .
"""

import hashlib
import struct
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from shoal.errors import BadInput
from shoal.model.arithmetic import hadamard, hadamard_block
from shoal.model.experts import expert_numpy
from shoal.model.experts.expert import Slice, WrongArithmetic, compute, encode_slice, self_test
from shoal.model.experts.proof import add_up
from shoal.model.experts.work import BOTH, PROOFS, SUMS, Row, Work, encode_work, read_work
from tests.model.expert_backends import backend, path  # noqa: F401
from tests.model.expert_cases import checker_for, random_slices, random_tensors, random_work, wild_work

SHAPES = [(16, 16), (64, 32), (80, 48), (208, 96), (320, 1088)]


@pytest.fixture(scope="module")
def toy():
    return random_slices(np.random.default_rng(0), 64, 32)


@pytest.mark.usefixtures("backend")
def test_the_known_answer():
    self_test()
    with pytest.raises(WrongArithmetic):
        self_test(lambda slices, work: compute(slices, work[:20] + b"\0" + work[21:]))


@pytest.mark.parametrize(("rounded", "error"), [(False, 0.02), (True, 0.03)])
def test_the_result_is_near_that_of_ordinary_floats(toy, rounded, error, monkeypatch):
    for held in toy:
        monkeypatch.setattr(held, "rounded", rounded)
    work = random_work(np.random.default_rng(1), toy, 1, 8)._replace(floor=-20)
    (row,) = work.rows
    expected = np.zeros(64)
    for number, weight in row.picks:
        held, offset = toy[number // 4], number % 4
        gate, up = np.split(held.gate_up[offset] @ (row.values * row.scale) * held.gate_up_scales[offset], 2)
        active = hadamard(gate / (1 + np.exp(-gate)) * up)
        expected += held.down[offset] @ active * held.down_scales[offset] * weight
    found = expert_numpy.evaluate(toy, work)[0][0] * 2.0**work.floor
    assert np.linalg.norm(found - expected) < error * np.linalg.norm(expected)


@pytest.mark.usefixtures("path")
@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_c_gives_the_bits_of_numpy(shape):
    rng = np.random.default_rng(shape)
    slices = random_slices(rng, *shape)
    for _ in range(25):
        work = encode_work(wild_work(rng, slices))
        assert compute(slices, work, int(rng.integers(1, 5))) == expert_numpy.compute(slices, work)


@pytest.mark.usefixtures("path")
def test_many_rows_of_few_experts_from_several_threads_at_once():
    rng = np.random.default_rng(2)
    slices = random_slices(rng, 512, 256, count=1, experts=3)
    works = [encode_work(random_work(rng, slices, rows, 2)) for rows in (7, 50, 131)]
    expected = [expert_numpy.compute(slices, work) for work in works]
    with ThreadPoolExecutor(3) as pool:
        assert list(pool.map(lambda work: compute(slices, work, 3), works * 10)) == expected * 10


@pytest.mark.usefixtures("backend")
@pytest.mark.parametrize(("hidden", "intermediate"), [(32768, 16), (16, 32768)])
def test_the_largest_accumulators_and_sums_fit(hidden, intermediate):
    tensors = random_tensors(np.random.default_rng(3), 1, hidden, intermediate)
    tensors["gate_up"][:] = tensors["down"][:] = -128
    tensors["gate_up_scales"] *= np.float32(2**16) / tensors["gate_up_scales"].max() / 2
    # With one value in each block, every value is the peak after the rotation.
    tensors["gate_up"][0, np.arange(2 * intermediate) % hadamard_block(intermediate) > 0] = 0
    slices = (Slice.from_bytes(encode_slice(0, 0, **tensors)),)
    picks = [(0, 2.0**16)] * min(8, expert_numpy.MAX_ROW_TERMS // intermediate)
    work = Work(-100, BOTH, [Row(3e38, np.full(hidden, -128, np.int8), picks)])
    sums, accumulators = expert_numpy.evaluate(slices, work)
    assert accumulators.max() == hidden * 128 * 128
    assert sums.min() == -len(picks) * intermediate * 127 * 128 << 24
    checker, keys = checker_for(slices)
    assert checker.check(keys, encode_work(work), *compute(slices, encode_work(work)))


@pytest.mark.usefixtures("backend")
def test_any_grouping_and_order_of_experts_gives_the_same_mix(toy):
    rng = np.random.default_rng(4)
    for _ in range(30):
        work = wild_work(rng, toy)._replace(wants=SUMS)
        for row in work.rows[:2]:
            whole = compute(toy, encode_work(work._replace(rows=[row])))[0]
            order = rng.permutation(len(row.picks))
            groups = np.split(order, sorted(rng.integers(0, len(order) + 1, rng.integers(0, 8))))
            rows = [row._replace(picks=[row.picks[i] for i in group]) for group in groups]
            parts = [compute(toy, encode_work(work._replace(rows=[part])))[0] for part in rows]
            assert add_up([parts], 64) == whole


@pytest.mark.usefixtures("backend")
def test_a_row_does_not_depend_on_its_batch_or_on_what_is_wanted(toy):
    work = random_work(np.random.default_rng(5), toy, 9, 3)
    alone = [compute(toy, encode_work(work._replace(rows=[row]))) for row in work.rows]
    sums, proofs = map(b"".join, zip(*alone, strict=True))
    assert compute(toy[::-1], memoryview(encode_work(work))) == (sums, proofs)
    assert compute(toy, encode_work(work._replace(wants=SUMS))) == (sums, proofs)
    assert compute(toy, encode_work(work._replace(wants=PROOFS))) == (b"", proofs)


def test_the_slice_format_is_frozen():
    data = encode_slice(
        3,
        16,
        np.arange(1024).astype(np.int8).reshape(2, 32, 16),
        np.full((2, 32), 0.5, np.float32),
        np.arange(512).astype(np.int8).reshape(2, 16, 16),
        np.ones(2, np.float32),
        np.zeros(8193, np.float32),
    )
    assert Slice.from_bytes(data).layout == (3, 16, 2, 16, 16)
    assert hashlib.sha256(data).hexdigest()[:16] == "7c138f0a68159046"


@pytest.mark.parametrize("shape", [(64, 32), (1024, 512)], ids=["read", "mapped"])
def test_a_slice_loads_from_its_file(tmp_path, shape):
    rng = np.random.default_rng(6)
    data = encode_slice(0, 0, **random_tensors(rng, 2, *shape))
    (tmp_path / "slice").write_bytes(data)
    slices = (Slice.load(tmp_path / "slice"),)
    work = encode_work(random_work(rng, slices, 2, 2))
    assert compute(slices, work) == compute((Slice.from_bytes(data),), work)


@pytest.mark.parametrize(
    ("name", "value", "cause"),
    [
        ("down_scales", np.array([np.nan], "f4"), "scale"),
        ("gate_up_scales", np.full((1, 32), 1e30, "f4"), "scale"),
        ("sigmoid", np.full(8193, 2, "f4"), "sigmoid"),
        ("gate_up", np.zeros((1, 32, 16), "i2"), "gate_up"),
        ("down", np.zeros((1, 24, 16), "i1"), "multiple of 16"),
    ],
)
def test_unusable_tensors_are_refused_by_name(name, value, cause):
    with pytest.raises(BadInput, match=cause):
        encode_slice(0, 0, **random_tensors(np.random.default_rng(7), 1, 16, 16) | {name: value})


def test_a_damaged_slice_is_refused_or_harmless():
    rng = np.random.default_rng(8)
    data = encode_slice(0, 0, **random_tensors(rng, 1, 16, 16))
    for size in (0, 7, 100, len(data) - 1):
        with pytest.raises(BadInput):
            Slice.from_bytes(data[:size])
    work = encode_work(random_work(rng, [Slice.from_bytes(data)], 1, 1))
    for place in range(8 + int.from_bytes(data[:8], "little")):
        try:
            slices = (Slice.from_bytes(data[:place] + rng.bytes(1) + data[place + 1 :]),)
        except BadInput:
            continue
        assert compute(slices, work) == expert_numpy.compute(slices, work)


def one_row(scale=1.0, picks=((0, 1.0),), floor=0, wants=BOTH):
    return encode_work(Work(floor, wants, [Row(scale, np.zeros(64, np.int8), picks)]))


@pytest.mark.usefixtures("backend")
@pytest.mark.parametrize(
    ("work", "cause"),
    [
        pytest.param(b"", "header", id="empty"),
        pytest.param(one_row(wants=0), "header", id="wants nothing"),
        pytest.param(one_row(floor=101), "header", id="floor"),
        pytest.param(one_row()[:-1], "rows", id="short"),
        pytest.param(one_row() + b"\0", "rows", id="long"),
        pytest.param(struct.pack("<H", 65535) + one_row()[2:], "rows", id="row count"),
        pytest.param(one_row(scale=float("inf")), "scale", id="scale"),
        pytest.param(one_row(picks=[(0, float("nan"))]), "gate", id="gate"),
        pytest.param(one_row(picks=[(8, 1.0)]), "not held", id="expert"),
        pytest.param(one_row(picks=[(0, 1.0)] * 4097), "too large", id="picks"),
    ],
)
def test_bad_work_is_refused_with_its_cause(toy, work, cause):
    with pytest.raises(BadInput, match=cause):
        compute(toy, work)


@pytest.mark.usefixtures("backend")
def test_slices_must_be_there_and_of_one_shape(toy):
    for slices in ((), (*toy, *random_slices(np.random.default_rng(9), 64, 16))):
        with pytest.raises(BadInput, match="one shape"):
            compute(slices, one_row())


def test_work_is_read_back(toy):
    data = encode_work(wild_work(np.random.default_rng(10), toy))
    assert encode_work(read_work(data, 64)) == data
