"""`shoal up` in a folder that holds the user's own files."""

from unittest.mock import AsyncMock, Mock

import pytest

from shoal.cli import local_fleet, loopback
from shoal.cli.loopback import LoopbackCluster, Wishes
from shoal.cli.resuming import read_choices
from shoal.config.ports import reserve_ports
from shoal.config.secrets import Secrets, read_secrets
from shoal.deploy.deployment import add_coordinators
from shoal.deploy.local import LocalCoordinator
from shoal.deploy.rotation import rotate
from shoal.errors import BadInput
from shoal.model.toy import make_toy


def is_refused_and_unchanged(folder, match="another --dir", coordinators=None):
    def contents():
        return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}

    before = contents()
    with pytest.raises(BadInput, match=match):
        LoopbackCluster(folder, Wishes(port=0, coordinators=coordinators), print)
    return contents() == before


def test_a_deployments_folder_is_refused(tmp_path):
    add_coordinators(tmp_path, ["127.0.0.1"], {})
    assert is_refused_and_unchanged(tmp_path)


def test_a_deployments_coordinator_is_refused_without_the_rest(tmp_path):
    add_coordinators(tmp_path / "site", ["127.0.0.1"], {})
    (tmp_path / "host").mkdir()
    (tmp_path / "site" / "c0").rename(tmp_path / "host" / "c0")
    assert is_refused_and_unchanged(tmp_path / "host")


def test_the_users_own_settings_are_kept(tmp_path):
    (tmp_path / "c0").mkdir()
    (tmp_path / "c0" / "shoal.toml").write_text('name = "c0"\ndir = "data"\nsecret_file = "secret"\n')
    (tmp_path / "admin.key").write_text("mine")
    assert is_refused_and_unchanged(tmp_path)


async def test_a_first_run_that_was_cut_short_goes_on_with_its_key(tmp_path):
    keys = set()
    for _ in range(2):
        await LoopbackCluster(tmp_path, Wishes(port=0), print).stop()
        keys.add((tmp_path / "admin.key").read_text())
    assert len(keys) == 1


async def test_a_model_that_was_not_published_is_not_the_next_runs_choice(tmp_path, monkeypatch):
    monkeypatch.setattr(LocalCoordinator, "start", Mock())
    monkeypatch.setattr(LocalCoordinator, "pgid", 0)
    monkeypatch.setattr(loopback, "Reaper", Mock())
    monkeypatch.setattr(loopback, "wait_until_ready", AsyncMock(return_value={"wanted": None}))
    monkeypatch.setattr(local_fleet, "publish", AsyncMock(side_effect=BadInput("the disk is full")))
    other = make_toy(tmp_path / "other").files.parent
    for models in [], [str(other)]:
        with pytest.raises(BadInput, match="disk is full"):
            await LoopbackCluster(tmp_path / "up", Wishes(port=0, workers=0, models=models), print).start()
    assert read_choices(tmp_path / "up" / "choices.json").model_dir == str(tmp_path / "up" / "model")


@pytest.mark.parametrize(
    "name", ["admin.key", "cluster.json", "model/model.safetensors", "c1/shoal.toml", "c1/secret"]
)
def test_a_file_in_its_way_is_kept(tmp_path, name):
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_text("mine")
    assert is_refused_and_unchanged(tmp_path)


async def test_the_port_may_be_given_as_a_setting(tmp_path):
    port = reserve_ports(1)
    cluster = LoopbackCluster(tmp_path, Wishes(settings={"port": port}), print)
    await cluster.stop()
    assert [each.settings.port for each in cluster.coordinators] == [port]


def secret_files(folder):
    LoopbackCluster(folder, Wishes(port=0, coordinators=3), print)
    return sorted(folder.glob("c*/secret"))


@pytest.mark.parametrize("stale", range(3))
@pytest.mark.parametrize("change", [Secrets.rotated, Secrets.with_new_admin_key])
def test_an_old_secret_never_replaces_the_latest(tmp_path, stale, change):
    path = secret_files(tmp_path)[stale]
    old = path.read_text()
    rotate(tmp_path, change)
    latest = read_secrets(path)
    path.write_text(old)
    assert list(map(read_secrets, secret_files(tmp_path))) == [latest] * 3
    assert (tmp_path / "admin.key").read_text() == latest.admin_key


@pytest.mark.parametrize("damaged", range(3))
@pytest.mark.parametrize(
    "damage",
    [
        lambda path: path.write_bytes(path.read_bytes()[:-1]),
        lambda path: path.write_bytes(b"\xff" + path.read_bytes()),
        lambda path: path.write_text(path.read_text().replace('"current":"', '"current":"0')),
        lambda path: path.chmod(0o644),
    ],
)
def test_a_damaged_one_is_named_and_nothing_changes_until_it_is_gone(tmp_path, damaged, damage):
    path = secret_files(tmp_path)[damaged]
    rotate(tmp_path, Secrets.rotated)
    latest = read_secrets(path)
    damage(path)
    with pytest.raises(BadInput, match=f"c{damaged}/secret"):
        rotate(tmp_path, Secrets.rotated)
    assert is_refused_and_unchanged(tmp_path, f"c{damaged}/secret", coordinators=3)
    path.unlink()
    assert list(map(read_secrets, secret_files(tmp_path))) == [latest] * 3


def test_a_lost_one_is_put_back_without_the_admin_key_too(tmp_path):
    _, second, _ = secret_files(tmp_path)
    latest = second.read_text()
    second.write_text("cut")
    (tmp_path / "admin.key").unlink()
    assert is_refused_and_unchanged(tmp_path, "c1/secret", coordinators=3)
    second.unlink()
    assert [path.read_text() for path in secret_files(tmp_path)] == [latest] * 3


@pytest.mark.parametrize("is_key_old", [False, True])
def test_an_old_one_replaces_none_that_cannot_be_read(tmp_path, is_key_old):
    first, *others = secret_files(tmp_path)
    old, old_key = first.read_text(), (tmp_path / "admin.key").read_text()
    rotate(tmp_path, Secrets.rotated)
    first.write_text(old)
    if is_key_old:
        (tmp_path / "admin.key").write_text(old_key)
    for path in others:
        path.chmod(0o644)
    with pytest.raises(BadInput, match="chmod 600"):
        secret_files(tmp_path)
    assert old not in [path.read_text() for path in others]
