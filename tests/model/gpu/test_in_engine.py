"""The real engine on the interpreted GPU trunk."""

from functools import partialmethod

import pytest

from shoal.config.engine_plan import plan_engines
from shoal.config.settings import Settings
from shoal.engine.version import Version
from shoal.errors import BadInput
from shoal.model.experts.expert import WrongArithmetic
from shoal.model.toy import make_toy
from shoal.model.trunk.gpu.forward import TrunkOnGpu
from shoal.model.trunk.gpu.known_rows import CheckedTrunk
from shoal.model.trunk.softmax import EXP
from tests.engine.fleet import Fleet, Pair
from tests.promises.toys import HIDDEN, Reply, toy

CACHE_BYTES = 1 << 22


@pytest.fixture
def model(tmp_path, monkeypatch):
    monkeypatch.setattr("shoal.model.toy._HEAD_DIM", 32)
    smallest_batch = partialmethod(CheckedTrunk.check_known_answers, [1])
    monkeypatch.setattr(CheckedTrunk, "check_known_answers", smallest_batch)
    shape = {"layers": 1, "experts": 8, "hidden": HIDDEN, "context": 256}
    return make_toy(tmp_path, **shape, architecture="deepseek_v3", multi_token=True)


@pytest.mark.parametrize("starts_on_gpu", [True, False])
def test_a_reply_moves_between_a_gpu_and_a_cpu(model, monkeypatch, starts_on_gpu):
    cpu = Fleet(lies=0.3, models=[model])
    version = Version(model, gpu_cache_bytes=CACHE_BYTES)
    monkeypatch.setattr("tests.engine.hosting.Version", lambda *_: version)
    gpu = Fleet(lies=0.3, models=[model])
    pair = Pair(gpu, cpu) if starts_on_gpu else Pair(cpu, gpu)
    reply = pair.start(Reply(range(20), max_tokens=5, model=model))
    pair.run_to(reply, 2)
    assert pair.take_over(reply) < len(reply.prompt)
    assert isinstance(version.trunk, TrunkOnGpu) and version.is_wide


def test_a_wrong_gpu_loads_no_version(model, monkeypatch):
    monkeypatch.setattr("shoal.model.trunk.gpu.program.EXP", EXP // 4096)
    with pytest.raises(WrongArithmetic):
        Version(model, gpu_cache_bytes=CACHE_BYTES)


def test_a_missing_gpu_is_named(model, monkeypatch):
    monkeypatch.setenv("TRITON_INTERPRET", "0")
    monkeypatch.setattr("torch.cuda.is_available", lambda: False)
    with pytest.raises(BadInput, match="NVIDIA GPU"):
        Version(model, gpu_cache_bytes=CACHE_BYTES)


def test_a_version_that_does_not_fit_runs_on_the_cpu(caplog):
    assert not isinstance(Version(toy(), gpu_cache_bytes=CACHE_BYTES).trunk, TrunkOnGpu)
    assert "latent attention" in caplog.text


def test_one_engine_owns_the_gpu(tmp_path):
    values = {"name": "a", "dir": tmp_path, "secret_file": tmp_path, "cores": 32}
    assert Settings(**values).gpu_cache_bytes is None
    assert plan_engines(Settings(**values, gpu_trunk=True, engines=4), is_wide=False).engines == 1
