import contextlib

import numpy as np
import pytest

from shoal.errors import BadInput
from shoal.model.experts import expert
from shoal.model.experts.slices import Slice, layout_tensor
from shoal.model.experts.work import BOTH, Row, Work, encode_work
from shoal.worker.backend import passes
from shoal.worker.gpu_process import GpuProcess
from tests.model.expert_cases import random_slices, random_work, wild_work
from tests.worker.gpu.children import SMALL_MEMORY, change_child

pytestmark = pytest.mark.usefixtures("software_gpu")


@pytest.fixture
def gpu():
    with contextlib.closing(GpuProcess()) as process:
        yield process


def assert_same_bits(gpu, slices, call):
    work = encode_work(call)
    assert gpu.compute(slices, work, is_first=True) == expert.compute(slices, work)


def at_level(held, rounded):
    weights = {"gate_up": held.gate_up, "down": held.down, "layout": layout_tensor(held.layout, rounded)}
    return Slice({**held.common_tensors(), **weights})


def test_the_known_answer(gpu):
    assert passes("it", lambda *call: gpu.compute(*call, is_first=True))


@pytest.mark.parametrize("rounded", [False, True])
def test_wild_calls_give_the_bits_of_the_cpu(gpu, rounded):
    for shape in [(16, 16), (80, 96), (48, 32), (576, 192), (16, 1056)]:
        rng = np.random.default_rng(shape)
        slices = tuple(at_level(held, rounded) for held in random_slices(rng, *shape, count=2, experts=3))
        for call in [Work(0, BOTH, []), *(wild_work(rng, slices) for _ in range(30))]:
            assert_same_bits(gpu, slices, call)


@pytest.mark.parametrize("shape", [(7168, 2048), (32768, 16), (16, 32768)], ids=str)
def test_full_widths(gpu, shape):
    rng = np.random.default_rng(shape)
    slices = random_slices(rng, *shape, count=1, experts=1)
    assert_same_bits(gpu, slices, random_work(rng, slices, 2, 1))


def test_a_slice_in_many_banks_and_a_call_in_many_parts(monkeypatch):
    change_child(monkeypatch, "webgpu.MAX_BANK_BYTES, webgpu.MAX_RESULT_BYTES = 60_000, 20_000")
    rng = np.random.default_rng(0)
    slices = random_slices(rng, 64, 64, count=2, experts=5)
    with contextlib.closing(GpuProcess()) as gpu:
        for rows, picks in [(1, 0), (1, 8), (37, 3), (2, 1)]:
            assert_same_bits(gpu, slices, random_work(rng, slices, rows, picks))


def test_a_dropped_slice_leaves_room_for_the_next(monkeypatch):
    change_child(monkeypatch, SMALL_MEMORY.format(300_000))
    rng = np.random.default_rng(0)
    with contextlib.closing(GpuProcess()) as gpu:
        for _ in range(5):
            slices = random_slices(rng, 256, 256, count=1, experts=1)
            assert_same_bits(gpu, slices, random_work(rng, slices, 1, 1))


def test_bad_work_is_refused_and_harms_nothing(gpu):
    slices, work = expert.known_call()
    unheld = encode_work(Work(0, BOTH, [Row(1.0, np.zeros(208, np.int8), [(9, 1.0)])]))
    for bad in (b"", work[:-1], unheld):
        with pytest.raises(BadInput):
            gpu.compute(slices, bad, is_first=True)
    assert gpu.compute(slices, work, is_first=True) == expert.compute(slices, work)
