"""The real engine on the interpreted GPU trunk."""

from functools import partialmethod

import pytest

from shoal.config.settings import Settings
from shoal.config.trunks import is_on_gpu, is_shared
from shoal.engine.version import Version
from shoal.errors import BadInput
from shoal.model.experts.expert import WrongArithmetic
from shoal.model.toy import make_toy
from shoal.model.trunk.arena import Arena
from shoal.model.trunk.client import TrunkClient, pages_in
from shoal.model.trunk.gpu.backend import GpuBackend
from shoal.model.trunk.softmax import EXP
from shoal.trunk.service import open_backend
from tests.engine.fleet import Fleet, Pair
from tests.promises.toys import HIDDEN, Reply, toy


@pytest.fixture
def settings(tmp_path):
    return Settings(name="a", dir=tmp_path, secret_file=tmp_path, cores=1, gpu_trunk=True, gpu_cache_gb=0.004)


@pytest.fixture
def model(tmp_path, monkeypatch):
    monkeypatch.setattr("shoal.model.toy._HEAD_DIM", 32)
    smallest_batch = partialmethod(GpuBackend.check_known_answers, [1])
    monkeypatch.setattr(GpuBackend, "check_known_answers", smallest_batch)
    shape = {"layers": 1, "experts": 8, "hidden": HIDDEN, "context": 256}
    return make_toy(tmp_path, **shape, architecture="deepseek_v3", multi_token=True)


@pytest.mark.parametrize("starts_on_gpu", [True, False])
def test_a_reply_moves_between_a_gpu_and_a_cpu(model, settings, monkeypatch, starts_on_gpu):
    cpu = Fleet(lies=0.3, models=[model])
    shape, backend = model.manifest.architecture, open_backend(model, settings)
    arena = Arena(shape, pages_in(shape, 1 << 30))
    version = Version(model, trunk=TrunkClient(shape, arena, 0, backend, backend.most_pages))
    monkeypatch.setattr("tests.engine.hosting.Version", lambda *_: version)
    gpu = Fleet(lies=0.3, models=[model])
    pair = Pair(gpu, cpu) if starts_on_gpu else Pair(cpu, gpu)
    reply = pair.start(Reply(range(20), max_tokens=5, model=model))
    pair.run_to(reply, 2)
    assert pair.take_over(reply) < len(reply.prompt)
    assert isinstance(backend, GpuBackend) and is_shared(settings, model.manifest)


def test_a_wrong_gpu_loads_no_version(model, settings, monkeypatch):
    monkeypatch.setattr("shoal.model.trunk.gpu.program.EXP", EXP // 4096)
    with pytest.raises(WrongArithmetic):
        open_backend(model, settings)


def test_a_missing_gpu_is_named(model, settings, monkeypatch):
    monkeypatch.setenv("TRITON_INTERPRET", "0")
    monkeypatch.setattr("torch.cuda.is_available", lambda: False)
    with pytest.raises(BadInput, match="NVIDIA GPU"):
        open_backend(model, settings)


def test_a_version_that_does_not_fit_runs_on_the_cpu(settings, caplog):
    assert not isinstance(open_backend(toy(), settings), GpuBackend)
    assert "latent attention" in caplog.text and not is_shared(settings, toy().manifest)


def test_it_is_off_by_default(model, tmp_path):
    assert not is_on_gpu(Settings(name="a", dir=tmp_path, secret_file=tmp_path), model.manifest)
