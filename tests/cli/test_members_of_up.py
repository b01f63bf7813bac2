"""The store's members in a folder of `shoal up` with two models, which 0.4.0 made."""

import msgspec
import pytest

from shoal.cli import loopback
from shoal.cli.resuming import Choices
from shoal.config.settings import save_settings
from shoal.deploy.local import plan_cluster
from shoal.model.toy import make_toy


def resumed(tmp_path, coordinators):
    toys = [str(make_toy(tmp_path / name, layers=1).files.parent) for name in "ab"]
    folder = tmp_path / "up"
    for settings in plan_cluster(folder, [{}] * coordinators + [{"fleet": "model-2"}] * coordinators):
        settings.dir.parent.mkdir(parents=True)
        save_settings(settings, settings.dir.parent / "shoal.toml")
    (folder / "choices.json").write_bytes(msgspec.json.encode(Choices(coordinators, 0, toys[0], toys[1:])))
    return loopback.LoopbackCluster(folder, loopback.Wishes(port=0), print)


def fleets_of_members(cluster):
    return {each.settings.fleet for each in cluster.coordinators if each.settings.count("store")}


@pytest.mark.parametrize("is_upgraded", [False, True])
async def test_it_gains_a_third_once_it_is_upgraded(tmp_path, monkeypatch, is_upgraded):
    monkeypatch.setattr(loopback, "is_of_earlier_release", lambda settings: not is_upgraded)
    await (cluster := resumed(tmp_path, 1)).stop()
    assert fleets_of_members(cluster) == {"main", "model-2", *["store"] * is_upgraded}
