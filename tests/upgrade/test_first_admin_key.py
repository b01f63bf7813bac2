"""A coordinator that missed every rotation by 0.2.x has the first admin key, and nothing says so."""

import json
import shutil
import tarfile

import pytest

from shoal.cluster import admin_keys, legacy
from shoal.config.secrets import read_secrets
from shoal.config.settings import load_settings
from shoal.store.formats import FIRST
from shoal.system.durable import write_private
from shoal.upgrade.procedure import Upgrade
from tests.deploy.test_secret_copies import as_of_0_2_1
from tests.store.test_backup import lone_coordinator, shoal_store
from tests.upgrade.test_fence import FIXTURES, Site

RELEASES = {"0.2.0": True, "8a0946a": True, "5d41ffb5": False, "bd8e9b3f": False}  # Whether the key ends.


class OldSite(Site):
    def __init__(self, root, release):
        self.config, self.data = lone_coordinator(root, "c0"), root / "c0"
        with tarfile.open(FIXTURES / f"{release}-1.tar.xz") as packed:
            packed.extractall(root / "up", filter="data")
        (root / "up/c0/data").rename(self.data)
        shutil.copy(root / "up/c0/secret", root / "secret")
        self.settings = load_settings(self.config)
        self.secrets = read_secrets(self.settings.secret_file)

    def refuses(self, secrets):
        return self.run(lambda store: admin_keys.is_replaced(store, secrets.admin_key))


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("way", ["upgrade", "restore"])
def test_it_ends_unless_the_store_would_know_of_a_rotation(tmp_path, release, way):
    site, file = OldSite(tmp_path, release), shutil.copy(FIXTURES / f"{release}-1.backup", tmp_path)
    if way == "upgrade":
        done = site.upgrade("--fail-jobs")
    else:
        shutil.rmtree(site.data)
        done = shoal_store("restore", file, "--replace", "--yes", "--config", site.config)
    assert done.exit_code == 0, done.output
    assert site.refuses(site.secrets) == ("shoal rotate admin-key" in done.output) == RELEASES[release]
    assert not site.refuses(site.secrets.with_new_admin_key())


def test_a_run_that_another_has_overtaken_ends_no_key(tmp_path):
    """It found the old format, but the other has since dropped the fields that vouched for the key."""
    site, said = OldSite(tmp_path, "bd8e9b3f"), []
    assert site.upgrade("--fail-jobs").exit_code == 0
    site.run(lambda store: Upgrade(site.settings, said.append)._end_unproven_key(store, FIRST))
    assert not site.refuses(site.secrets)
    assert not said


def test_its_secret_still_restores_a_later_backup(tmp_path):
    site = OldSite(tmp_path, "8a0946a")
    site.upgrade()
    for step in ("backup", tmp_path / "later"), ("restore", tmp_path / "later", "--replace", "--yes"):
        assert shoal_store(*step, "--config", site.config).exit_code == 0
    assert site.refuses(site.secrets)


@pytest.mark.parametrize("has_missed_one", [False, True])
def test_a_folder_of_shoal_up_keeps_it_if_all_copies_of_the_secret_agree(tmp_path, has_missed_one):
    site = OldSite(tmp_path, "8a0946a")
    site.data.rename(tmp_path / "up/c0/data")
    site.config = tmp_path / "up/c0/shoal.toml"
    site.settings = load_settings(site.config)
    other = as_of_0_2_1(site.secrets.with_new_admin_key()) if has_missed_one else site.secrets
    (tmp_path / "up/c1").mkdir()
    write_private(tmp_path / "up/c1/secret", other.text())
    assert site.upgrade().exit_code == 0
    assert site.refuses(site.secrets) == has_missed_one


@pytest.mark.parametrize(
    ("fields", "knows"),
    [
        ({"new_beats": {"a": 3}}, False),
        ({"new_beats": {"a": 3, "b": 2}}, True),
        ({"is_upgraded": True, "stragglers": ["b"]}, False),
        ({"beats": {}, "new_beats": {}}, False),
    ],
)
def test_a_rolling_upgrade_counts_only_once_it_has_reached_every_coordinator(fields, knows):
    assert legacy.knows_every_rotation(json.dumps({"beats": {"a": 9, "b": 9}} | fields).encode()) == knows
