"""The operator's folder never gets another cluster's secret, or a certificate that nobody trusts."""

import json
import shutil

import pytest

from shoal.cluster.library import Library
from shoal.cluster.stores import spare_bytes
from shoal.config.secrets import Secrets, new_secret, read_secrets
from shoal.deploy import deployment
from shoal.deploy.certificates import make_authority
from shoal.deploy.deployment import add_coordinators, write_authority
from shoal.deploy.rotation import renew_certificates, rotate
from shoal.errors import BadInput
from shoal.origin.library_writer import LibraryWriter, ShortOfDisk
from shoal.store.replicas.mongod import MIN_FREE_BYTES
from shoal.system.durable import write_private


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_a_foreign_secret_is_not_spread(tmp_path):
    add_coordinators(tmp_path, ["a.example"], {})
    write_private(tmp_path / "secret", new_secret())
    before = contents(tmp_path)
    with pytest.raises(BadInput, match="different clusters"):
        rotate(tmp_path, Secrets.with_new_admin_key)
    with pytest.raises(BadInput, match="different clusters"):
        add_coordinators(tmp_path, ["b.example"], {})
    assert contents(tmp_path) == before


@pytest.mark.parametrize(("host", "name"), [("d.example", "c3"), ("b.example", "c1")])
def test_a_removed_members_name_goes_only_to_a_host_at_its_address(tmp_path, host, name):
    first, *_ = add_coordinators(tmp_path, ["a.example", "b.example", "c.example"], {})
    shutil.rmtree(tmp_path / "c1")
    with pytest.raises(BadInput, match="store_members"):
        add_coordinators(tmp_path, ["d.example"], {"name": "c1"})
    [added] = add_coordinators(tmp_path, [host], {})
    assert (added.name, added.store_members) == (name, first.store_members)


def test_a_third_host_becomes_a_member_when_an_interrupted_init_is_run_again(tmp_path):
    add_coordinators(tmp_path, ["a.example", "b.example"], {})
    before = contents(tmp_path)
    with pytest.raises(BadInput, match="not both"):
        add_coordinators(tmp_path, ["c.example"], {"store_uri": "mongodb://other/?tls=false"})
    assert contents(tmp_path) == before
    add_coordinators(tmp_path, ["c.example"], {})
    (tmp_path / "c2" / "shoal.toml").unlink()
    [added] = add_coordinators(tmp_path, ["c.example"], {})
    assert added.count("store")


def test_the_copy_of_a_secret_is_rotated_whatever_path_its_coordinator_reads(tmp_path):
    add_coordinators(tmp_path, ["a.example"], {"secret_file": str(tmp_path / "etc" / "secret")})
    rotate(tmp_path, Secrets.rotated)
    assert read_secrets(tmp_path / "c0" / "secret") == read_secrets(tmp_path / "secret")


def test_a_rotated_secret_is_the_same_however_its_json_is_laid_out(tmp_path):
    rotated = Secrets.unchanged(new_secret()).rotated()
    write_private(tmp_path / "secret", json.dumps(json.loads(rotated.text()), indent=2, sort_keys=True))
    assert read_secrets(tmp_path / "secret") == rotated


@pytest.mark.parametrize("done", ["the key", "both files"])
def test_no_routine_renewal_follows_half_a_new_authority(tmp_path, done):
    add_coordinators(tmp_path, ["a.example"], {})
    if done == "the key":
        write_private(tmp_path / "ca.key", make_authority()[1])
    else:
        write_authority(tmp_path)
    before = contents(tmp_path)
    with pytest.raises(BadInput, match="--new-authority"):
        renew_certificates(tmp_path, new_authority=False)
    assert contents(tmp_path) == before
    for new_authority in True, False:
        renew_certificates(tmp_path, new_authority)


def test_a_coordinator_whose_name_is_not_its_folders_is_rotated_there(tmp_path):
    add_coordinators(tmp_path, ["a.example", "b.example"], {})
    (tmp_path / "c1").rename(tmp_path / "bravo")
    before = contents(tmp_path / "bravo")
    renew_certificates(tmp_path, new_authority=True)
    rotate(tmp_path, Secrets.rotated)
    assert contents(tmp_path / "bravo") != before and not (tmp_path / "c1").exists()
    for name in "ca.pem", "secret":
        assert (tmp_path / "bravo" / name).read_text() == (tmp_path / name).read_text()


def test_a_publish_leaves_a_member_the_room_that_it_needs_to_start(tmp_path, monkeypatch):
    settings = add_coordinators(tmp_path, ["a.example", "b.example"], {"dir": "data"})[0]
    library = Library(settings.library_dir)
    settings.library_dir.mkdir(parents=True, exist_ok=True)
    disk = shutil.disk_usage(tmp_path)._replace(free=MIN_FREE_BYTES + 1000)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: disk)
    with pytest.raises(ShortOfDisk):
        LibraryWriter(library, spare_bytes(settings, settings.library_dir)).check_room({"0" * 64: 2000})


def test_a_growth_that_was_interrupted_has_told_the_first_host(tmp_path, monkeypatch):
    add_coordinators(tmp_path, ["a.example"], {})
    write = deployment._write_coordinator

    def interrupted(folder, values):
        write(folder, values)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(deployment, "_write_coordinator", interrupted)
        add_coordinators(tmp_path, ["b.example", "c.example"], {})
    assert [list(each.store_members) for each in deployment.homes_in(tmp_path).values()] == [
        ["c0", "c1", "c2"]
    ] * 2


def test_a_further_host_gets_the_settings_that_all_must_share(tmp_path):
    add_coordinators(tmp_path, ["a.example"], {"tls": False, "cells_per_layer": 2, "cores": 3})
    (added,) = add_coordinators(tmp_path, ["b.example"], {})
    assert (added.uses_tls, added.cells_per_layer) == (False, 2)
    assert "cores" not in (tmp_path / "c1" / "shoal.toml").read_text()


@pytest.mark.parametrize("rotation", ["secret", "admin-key", "certificates"])
def test_no_host_is_added_until_an_interrupted_rotation_has_been_run_to_its_end(tmp_path, rotation):
    run = {
        "secret": lambda: rotate(tmp_path, Secrets.rotated),
        "admin-key": lambda: rotate(tmp_path, Secrets.with_new_admin_key),
        "certificates": lambda: renew_certificates(tmp_path, new_authority=True),
    }[rotation]
    add_coordinators(tmp_path, ["a.example", "b.example"], {})
    name = "coordinator.pem" if rotation == "certificates" else "secret"
    (obstacle := tmp_path / "c1" / f"{name}.partial").mkdir()
    with pytest.raises(OSError, match="partial"):
        run()
    obstacle.rmdir()
    before = contents(tmp_path)
    with pytest.raises(BadInput, match=f"shoal rotate {rotation}"):
        add_coordinators(tmp_path, ["c.example"], {})
    assert contents(tmp_path) == before
    run()
    add_coordinators(tmp_path, ["c.example"], {})
    for name in "secret", "ca.pem":
        assert len({path.read_text() for path in tmp_path.rglob(name)}) == 1


def test_a_sites_secret_from_a_backup_replaces_no_later_one(tmp_path):
    add_coordinators(tmp_path, ["a.example"], {})
    backed_up = (tmp_path / "secret").read_text()
    rotate(tmp_path, Secrets.rotated)
    in_use = read_secrets(tmp_path / "secret")
    write_private(tmp_path / "secret", backed_up)
    with pytest.raises(BadInput, match="shoal rotate secret"):
        rotate(tmp_path, Secrets.with_new_admin_key)
    rotate(tmp_path, Secrets.rotated)
    assert in_use.derive("content") in read_secrets(tmp_path / "c0" / "secret").derive_all("content")


def test_a_new_host_takes_what_its_fleet_and_its_cluster_must_share(tmp_path):
    of_fleet = {"fleet": "members", "closed": True, "served_model_name": "ours", "device_share": 2.0}
    of_cluster = {"private": True}
    add_coordinators(tmp_path, ["a.example"], of_fleet | of_cluster | {"cores": 2})
    [second] = add_coordinators(tmp_path, ["b.example"], {})
    [other] = add_coordinators(tmp_path, ["c.example"], {"fleet": "asia"})
    [third] = add_coordinators(tmp_path, ["d.example"], {"fleet": "members"})
    for each in second, third:
        assert {key: getattr(each, key) for key in of_fleet | of_cluster} == of_fleet | of_cluster
    assert (other.closed, other.served_model_name, other.private) == (False, None, True)
    for overrides, said in ({}, "which fleet"), ({"fleet": "members", "closed": False}, "is closed"):
        with pytest.raises(BadInput, match=said):
            add_coordinators(tmp_path, ["e.example"], overrides)


@pytest.mark.parametrize("fleet", [{}, {"fleet": "main"}])
def test_a_closed_host_joins_no_open_fleet(tmp_path, fleet):
    add_coordinators(tmp_path, ["a.example"], {})
    with pytest.raises(BadInput, match="main is open"):
        add_coordinators(tmp_path, ["b.example"], fleet | {"closed": True})
    assert len(list(tmp_path.glob("*/shoal.toml"))) == 1
