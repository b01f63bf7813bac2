"""The CUDA backend's own code, with a CPU standing in for CuPy and the GPU. See benchmarks/model/gpu.py."""

import contextlib
import ctypes
import importlib.util
import subprocess
import sys
from importlib.resources import files
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from shoal.model.experts import expert
from shoal.model.experts.work import BOTH, HEADER, Work, encode_work
from shoal.worker import backend
from tests.model.expert_cases import random_slices, random_work, wild_work


class Memory(bytearray):
    """Begins as junk, like a GPU's."""

    def __init__(self, size):
        super().__init__(b"\xa5" * size)
        self.ptr = np.frombuffer(self, np.uint8).ctypes.data


class Pointer:
    def __init__(self, memory, offset):
        self._memory, self._offset, self.ptr = memory, offset, memory.ptr + offset

    def copy_from_host(self, address, size):
        assert self._offset + size <= len(self._memory)
        ctypes.memmove(self.ptr, address, size)

    copy_from_host_async = copy_from_host

    def copy_to_host_async(self, address, size, stream):
        assert self._offset + size <= len(self._memory)
        ctypes.memmove(address, self.ptr, size)

    def __add__(self, offset):
        return Pointer(self._memory, self._offset + offset)


class Stream(contextlib.nullcontext):
    """Or an event. Each kernel has ended when its launch returns, so there is nothing to wait for."""

    def __init__(self, **flags):
        super().__init__()

    def synchronize(self, event=None):
        pass

    record = wait_event = synchronize


def fake_cupy(library):
    def get_function(name):
        def launch(grid, block, arguments):
            assert all(grid)
            library.launch(library[name], arguments[0].ctypes, *(*grid, 1)[:2], *(*block, 1)[:2])

        return launch

    return SimpleNamespace(
        RawModule=lambda code: SimpleNamespace(get_function=get_function),
        cuda=SimpleNamespace(
            Memory=Memory,
            MemoryPointer=Pointer,
            PinnedMemory=Memory,
            PinnedMemoryPointer=lambda memory, offset: memory,
            Stream=Stream,
            Event=Stream,
            get_current_stream=Stream,
        ),
    )


@pytest.fixture(scope="module")
def cuda(tmp_path_factory):
    built = tmp_path_factory.mktemp("cuda") / "expert.so"
    flags = ["-O1", "-shared", "-fPIC", "-fno-strict-aliasing", f"-I{files('shoal.model') / 'native'}"]
    subprocess.run(["c++", *flags, Path(__file__).with_name("cuda_on_cpu.cpp"), "-o", built], check=True)
    spec = importlib.util.find_spec("shoal.model.experts.cuda")
    module = importlib.util.module_from_spec(spec)
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(sys.modules, "cupy", fake_cupy(ctypes.CDLL(built)))
        spec.loader.exec_module(module)
    return module


def test_the_known_answer(cuda):
    slices, work = expert.known_call()
    assert cuda.compute(slices, work) == expert.compute(slices, work)


@pytest.mark.parametrize("shape", [(16, 16), (80, 96)], ids=str)
def test_wild_calls_give_the_bits_of_the_cpu(cuda, shape):
    rng = np.random.default_rng(shape)
    slices = random_slices(rng, *shape, count=2, experts=1)
    for call in [Work(0, BOTH, []), *(wild_work(rng, slices, 3) for _ in range(6))]:
        assert cuda.compute(slices, encode_work(call)) == expert.compute(slices, encode_work(call))


@pytest.mark.parametrize(("shape", "rows"), [((2064, 16), 1), ((16, 2112), 1), ((32, 32), 11)], ids=str)
def test_more_than_a_block_or_a_batch_can_take(cuda, shape, rows):
    rng = np.random.default_rng(shape)
    slices = random_slices(rng, *shape, count=1, experts=1)
    work = encode_work(random_work(rng, slices, rows, 1))
    assert cuda.compute(slices, work) == expert.compute(slices, work)


def test_a_slice_is_uploaded_once_and_dropped_with_its_owner(cuda):
    rng = np.random.default_rng(0)
    slices = random_slices(rng, 16, 16, count=1, experts=1)
    work = encode_work(random_work(rng, slices, 1, 1))
    cuda.compute(slices, work)
    first, uploads = id(cuda._uploads[slices[0]]), len(cuda._uploads)
    cuda.compute(slices, work)
    assert id(cuda._uploads[slices[0]]) == first
    del slices
    assert len(cuda._uploads) < uploads


def test_memory_grows_to_fit_each_call(cuda, monkeypatch):
    monkeypatch.setattr(cuda, "_GROWTH_BYTES", 16)
    gpu = cuda._Gpu()
    monkeypatch.setattr(cuda, "_gpu", lambda: gpu)
    rng = np.random.default_rng(0)
    slices = random_slices(rng, 32, 16, count=1, experts=2)
    for rows, picks in [(1, 0), (1, 1), (3, 2), (1, 2)]:
        work = encode_work(random_work(rng, slices, rows, picks))
        assert cuda.compute(slices, work) == expert.compute(slices, work)


def wrong_for_one_row(slices, work):
    return (b"", b"") if HEADER.unpack_from(work)[0] == 1 else expert.compute(slices, work)


def unable_to_compile(slices, work):
    raise RuntimeError("invalid value for --gpu-architecture")


@pytest.mark.parametrize(("gpu", "cause"), [(wrong_for_one_row, ""), (unable_to_compile, "architecture")])
def test_a_gpu_that_fails_in_any_way_is_not_used(gpu, cause, monkeypatch, caplog):
    monkeypatch.setattr(backend, "_open_gpu", lambda budget_bytes: gpu)
    assert backend.choose_backend("cuda", 2, 10**9) is not gpu
    assert "the GPU failed the known-answer test" in caplog.text
    assert cause in caplog.text
