from unittest.mock import Mock

import pytest
from threadpoolctl import threadpool_info, threadpool_limits

from shoal.errors import BadInput
from shoal.model.experts import expert, expert_numpy
from shoal.worker import backend


def wrong(slices, work, threads=1):
    return b"", b""


def test_a_gpu_that_fails_its_test_is_not_used(monkeypatch, caplog):
    monkeypatch.setattr(backend, "_open_gpu", lambda budget_bytes: wrong)
    expert.self_test(backend.choose_backend("cuda", 2, 10**9))
    assert "Computing with the C kernels: the GPU failed the known-answer test" in caplog.text


def test_wrong_c_kernels_give_way_to_numpy(monkeypatch, caplog):
    monkeypatch.setattr(expert, "compute", wrong)
    assert backend.choose_backend("cpu", 2, 10**9) is expert_numpy.compute
    assert "the C kernels failed" in caplog.text


def test_a_device_on_which_nothing_is_right_is_told_so(monkeypatch):
    monkeypatch.setattr(expert, "compute", wrong)
    monkeypatch.setattr(expert_numpy, "compute", wrong)
    with pytest.raises(BadInput, match="the C kernels and NumPy failed"):
        backend.choose_backend("cpu", 2, 10**9)


def test_a_gpu_without_cupy_names_the_extra(monkeypatch):
    monkeypatch.setattr(backend, "find_spec", lambda name: None)
    with pytest.raises(BadInput, match="`gpu` extra"):
        backend.choose_backend("cuda", 2, 10**9)


def test_the_cpu_stands_in_while_the_gpu_fails():
    now, gpu = [0.0], Mock(side_effect=MemoryError("out of memory"))
    compute = backend.Fallback(gpu, expert.compute, lambda: now[0])
    for _ in range(3):
        expert.self_test(compute)
    assert gpu.call_count == 1
    gpu.side_effect, now[0] = wrong, backend.GPU_REST_S + 1
    expert.self_test(compute)
    gpu.side_effect, now[0] = expert.compute, 2 * backend.GPU_REST_S + 2
    expert.self_test(compute)
    gpu.reset_mock()
    expert.self_test(compute)
    assert gpu.call_count == len(expert.known_calls())


def test_an_install_without_kernels_says_so(monkeypatch, caplog):
    monkeypatch.setattr(backend.expert_native, "BUILT", False)
    assert backend.choose_backend("cpu", 2, 10**9) is expert_numpy.compute
    assert "no C kernels" in caplog.text


def test_numpy_keeps_to_the_cores(monkeypatch):
    monkeypatch.setattr(backend.expert_native, "BUILT", False)
    with threadpool_limits(3):
        backend.choose_backend("cpu", 1, 10**9)
        assert {pool["num_threads"] for pool in threadpool_info()} == {1}
