"""`shoal store upgrade` on the records of 0.4.0, which serves them for as long as they name its format."""

import asyncio
import contextlib
import sqlite3
import tarfile
from pathlib import Path

import pytest

from shoal.cluster import folders, stores
from shoal.config.settings import load_settings
from shoal.front.jobs import pausing, unfinishable
from shoal.store import backup, formats, identity
from shoal.store.base import StoreAway, closing, scan_all
from shoal.store.sound import scan_sound
from shoal.upgrade import procedure
from tests.store.test_backup import lone_coordinator, shoal_store
from tests.store.test_replacing import server  # noqa: F401
from tests.upgrade.test_fence import FIXTURES, Site

OLD_FORMAT = 2


class FencedSite(Site):
    def __init__(self, root, database=None):
        self.config, self.data, self.database = lone_coordinator(root, "c0"), root / "c0", database
        with tarfile.open(FIXTURES / "6431cd46-1.tar.xz") as packed:
            packed.extractall(root / "up", filter="data")
        (root / "up/c0/data").rename(self.data)
        (root / "up/c0/secret").rename(root / "secret")
        self.settings = load_settings(self.config)
        self.records = self.stored()
        if database is not None:
            for path in self.data.glob("store.sqlite*"):
                path.unlink()
            uri = f"mongodb://127.0.0.1:{database.client.address[1]}/{database.name}?replicaSet=r"
            self.config.write_text(f'{self.config.read_text()}store_uri = "{uri}"\n')
            self.settings = load_settings(self.config)
            self.put(self.records)

    def stored(self):
        async def read(store):
            return {key: record.value async for key, record in scan_all(store, "")}

        return self.run(read, stores.open_store)

    def put(self, records):
        async def write(store):
            await asyncio.gather(*(store.put_if_absent(*record) for record in records.items()))

        self.run(write, stores.open_store)

    def formats(self):
        return asyncio.run(stores.format_of_store(self.settings)), folders.format_of(self.data)


@pytest.fixture(params=["sqlite", pytest.param("mongo", marks=pytest.mark.cluster)])
def site(request, tmp_path, monkeypatch):
    monkeypatch.setattr(procedure, "QUIET_S", 0)
    monkeypatch.setattr("shoal.process.supervisor.start_logging", lambda *_: None)
    database = request.getfixturevalue("server")[tmp_path.name] if request.param == "mongo" else None
    return FencedSite(tmp_path, database)


def backed_up(output):
    """The records of the backup that the command names, which the old release must be able to restore."""
    file = Path(output.split("you would need ")[1].split(" on c0")[0])
    assert backup.format_of(file) == OLD_FORMAT
    return {key: record.value for key, record in backup.records_in(file, "", "~")}


def test_only_the_upgrade_lets_this_release_serve_and_it_keeps_every_record(site):
    assert "run `shoal store upgrade`" in site.start().output
    with pytest.raises(StoreAway, match="run `shoal store upgrade`"):
        site.served()
    assert backed_up(site.upgrade().output) == site.records
    assert site.formats() == (formats.FORMAT, formats.FORMAT)
    served = site.served()
    assert served.items() >= (site.records | {identity.KEY: served[identity.KEY]}).items()
    assert "has this release's format" in site.upgrade().output


@pytest.mark.parametrize("site", ["sqlite"], indirect=True)
def test_going_back_brings_back_no_pause_of_jobs(site):
    site.put({pausing.KEY: b"0.4.0"})
    assert backed_up(site.upgrade().output) == site.records


@pytest.mark.cluster
@pytest.mark.parametrize("step", ["backup written", "migrated"])
def test_what_the_old_release_writes_after_a_killed_run_is_in_the_next_ones_backup(site, step):
    site.upgrade_until(step)
    assert site.formats() == (OLD_FORMAT, OLD_FORMAT)
    site.put({"later": b"an id"})
    assert backed_up(site.upgrade().output)["later"] == site.served()["later"] == b"an id"


@pytest.mark.parametrize("looks_until_it_begins", [0, 1])
def test_a_job_that_would_fail_leaves_store_and_folder_to_the_old_release(
    site, monkeypatch, looks_until_it_begins
):
    async def find(store, secrets):
        looks.append(store)
        return [] if len(looks) <= looks_until_it_begins else [unfinishable.Unfinishable("resp_1", "ada", "")]

    looks = []
    monkeypatch.setattr(unfinishable, "find", find)
    done = site.upgrade()
    assert done.exit_code and "resp_1" in done.output and "the old release can use it" in done.output
    assert site.formats() == (OLD_FORMAT, OLD_FORMAT) and site.stored() == site.records
    done = site.upgrade("--fail-jobs")
    assert done.exit_code == 0 and done.output.count("resp_1") == 1


@pytest.mark.cluster
@pytest.mark.parametrize("site", ["mongo"], indirect=True)
def test_it_does_not_run_beside_a_coordinator_on_another_machine(site, monkeypatch):
    async def scan_after_a_beat(*arguments):
        async with closing(stores.open_store(site.settings)) as store:
            leader = await store.get("leader")
            assert await store.cas("leader", leader.edition, leader.value)
        async for each in scan_sound(*arguments):
            yield each

    monkeypatch.setattr(procedure, "QUIET_S", 1)
    monkeypatch.setattr("shoal.deploy.replacing.scan_sound", scan_after_a_beat)
    assert "in use" in site.upgrade().output
    assert site.formats() == (OLD_FORMAT, OLD_FORMAT)


@pytest.mark.parametrize("site", ["sqlite"], indirect=True)
def test_the_repair_of_its_identity_does_not_stand_in_for_the_upgrade(site):
    with contextlib.closing(sqlite3.connect(site.data / "store.sqlite")) as db, db:
        db.execute("UPDATE checksums SET checksum = 0 WHERE key = ?", [identity.KEY])
    assert shoal_store("repair", "--yes", "--config", site.config).exit_code == 0
    assert site.formats() == (OLD_FORMAT, OLD_FORMAT)
