import pytest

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
