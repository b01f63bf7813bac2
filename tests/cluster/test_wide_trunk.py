"""A machine holds one copy of a wide trunk, whatever its number of engines."""

import psutil
import pytest

from shoal.config import engine_plan
from shoal.config.engine_plan import plan_engines, runs_wide_trunk
from shoal.config.settings import Settings
from shoal.model.toy import make_toy
from shoal.system.cores import core_numbers
from tests.clusters import chat, chat_body, roles_of


def test_what_the_operator_has_set_stays(tmp_path):
    def plan(is_wide=True, **values):
        return plan_engines(
            Settings(name="a", dir=tmp_path, secret_file=tmp_path, cores=32, **values), is_wide
        )

    each_bytes = plan(is_wide=False).kv_cache_bytes
    assert plan(is_wide=False) == plan(engines=8) == (8, 1, each_bytes)
    assert plan() == (1, 28, 8 * each_bytes)
    assert plan(engine_threads=5, kv_cache_gb=3) == (1, 5, 3e9)


@pytest.mark.cluster
async def test_a_wide_model_goes_to_one_engine_which_leaves_its_core(up, tmp_path):
    wide, cores = tmp_path / "wide", core_numbers()
    model = make_toy(
        wide, layers=1, experts=4, hidden=3328, intermediate=16, architecture="deepseek_v3_trunk"
    )
    settings = {"cores": 8, "dispatchers": 1, "engine_threads": 1, "pinned_cores": (3 * cores)[:3]}
    cluster = up("--model", wide, "--workers", 2, **settings)
    for seed in range(4):
        body = chat_body(seed, max_tokens=2, prompt=f"sea {seed}")
        assert await chat(cluster.url, body) == cluster.expected(body)

    def resident_bytes(process: psutil.Process) -> int:
        return process.memory_info().rss

    idle, working = sorted(roles_of(cluster.coordinators[0], "engine"), key=resident_bytes)
    assert resident_bytes(working) - resident_bytes(idle) > 0.8 * model.manifest.layers[0].size_bytes
    assert working.cpu_affinity() == cores and len(idle.cpu_affinity()) == 1


def test_a_wide_version_takes_the_other_engines_only_while_it_is_used(tmp_path, monkeypatch):
    models = [make_toy(tmp_path / str(hidden), layers=1, hidden=hidden) for hidden in (64, 128)]
    monkeypatch.setattr(engine_plan, "WIDE_LAYER_BYTES", models[1].manifest.layers[0].size_bytes)
    ready, (narrow, wide) = (
        {each.version: each.manifest for each in models},
        (each.version for each in models),
    )
    assert not runs_wide_trunk(ready, {narrow})
    assert runs_wide_trunk(ready, {narrow, wide})
    assert runs_wide_trunk(ready, set())
