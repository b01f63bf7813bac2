"""`shoal store upgrade` on the records of 0.3.1, and what any other release then finds.

`benchmarks/cluster/upgrade.py` shows the same with those releases themselves.
"""

import asyncio
import contextlib
import shutil
import signal
import sqlite3
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from shoal.cli.main import main
from shoal.cluster import folders, stores
from shoal.cluster.endings import pages
from shoal.cluster.endings.entries import Entry, KeyEnded
from shoal.config.secrets import derive
from shoal.config.settings import load_settings
from shoal.config.tls import peer_security
from shoal.errors import BadInput
from shoal.front.jobs import unfinishable
from shoal.process.supervisor import own_folder
from shoal.store import backup, formats, identity
from shoal.store.base import Record, StoreAway, closing, scan_all, update, upsert
from shoal.store.sound import scan_sound
from shoal.upgrade import migrations, procedure
from tests.store.test_backup import lone_coordinator, shoal_store
from tests.store.test_replacing import contents, server  # noqa: F401
from tests.upgrade.killed import STEPS
from tests.upgrade.old_calls import OldMongo, OldSqlite, binds_anew, failures, opens_folder

FIXTURES = Path(__file__).parent
USED = "an id that is used"


class Site:
    """The folder of a coordinator of 0.3.1, whose store is in SQLite or in that database."""

    def __init__(self, root, database=None):
        self.config, self.data, self.database = lone_coordinator(root, "c0"), root / "c0", database
        with tarfile.open(FIXTURES / "bd8e9b3f-1.tar.xz") as packed:
            packed.extractall(root / "up", filter="data")
        (root / "up/c0/data").rename(self.data)
        (root / "up/c0/secret").rename(root / "secret")
        self.old = OldSqlite(self.data / "store.sqlite")
        self.old.insert(USED, b"its answer")
        self.records = self.old.scan()
        if database is not None:
            self.old.close()
            for path in self.data.glob("store.sqlite*"):
                path.unlink()
            uri = f"mongodb://127.0.0.1:{database.client.address[1]}/{database.name}?replicaSet=r"
            self.config.write_text(f'{self.config.read_text()}store_uri = "{uri}"\n')
            self.old = OldMongo(database)
            for record in self.records.items():
                self.old.insert(*record)
        self.settings = load_settings(self.config)

    def upgrade(self, *options):
        return shoal_store("upgrade", "--config", self.config, *options)

    def upgrade_until(self, step, *options):
        killed = sys.executable, "-m", "tests.upgrade.killed", step
        done = subprocess.run([*killed, "store", "upgrade", "--config", self.config, *options])
        assert done.returncode == -signal.SIGKILL

    def start(self):
        return CliRunner().invoke(main, ["coordinator", "--config", str(self.config)])

    def run(self, work, opening=lambda settings: stores.open_guarded(settings, may_name=True)):
        async def opened():
            async with closing(opening(self.settings)) as store:
                return await work(store)

        return asyncio.run(opened())

    def served(self):
        async def read(store):
            return {key: record.value async for key, record in scan_all(store, "")}

        return self.run(read)

    def assert_is_fenced(self):
        errors = failures(self.old, USED)
        assert all(errors) and all(formats.FENCE in error for error in errors[:2])

    def assert_is_upgraded(self):
        assert self.served()[USED] == b"its answer" and not opens_folder(self.data)
        self.assert_is_fenced()
        files = list(self.data.glob("before-upgrade.backup*"))
        assert files
        for file in files:
            assert as_old_releases_read(file) == self.records

    def assert_is_the_old_releases(self):
        assert opens_folder(self.data) and self.old.scan() == self.records
        assert not any(failures(self.old, "another id"))
        self.old.delete("new")


def as_old_releases_read(file):
    with contextlib.closing(sqlite3.connect(file)) as db:
        return dict(db.execute("SELECT key, value FROM records"))


@pytest.fixture(params=["sqlite", pytest.param("mongo", marks=pytest.mark.cluster)])
def site(request, tmp_path, monkeypatch):
    monkeypatch.setattr(procedure, "QUIET_S", 0)
    monkeypatch.setattr("shoal.process.supervisor.start_logging", lambda *_: None)
    database = request.getfixturevalue("server")[tmp_path.name] if request.param == "mongo" else None
    site = Site(tmp_path, database)
    yield site
    site.old.close()


def test_it_keeps_every_record_and_shuts_out_a_release_that_slept(site, monkeypatch):
    monkeypatch.setitem(migrations.MIGRATIONS, formats.FORMAT, [])
    site.assert_is_the_old_releases()
    assert "The store is upgraded" in site.upgrade().output
    site.assert_is_upgraded()
    served = site.served()
    found = identity.decode(served[identity.KEY])
    assert found == replace(identity.decode(site.records[identity.KEY]), format=formats.FORMAT)
    assert served == site.records | {key: served[key] for key in (identity.KEY, pages.HEAD)}
    assert pages.page_of(Record(served[pages.HEAD], 0)).entries == (Entry(KeyEnded("mallory"), stamp=1),)
    assert "has this release's format" in site.upgrade().output and site.served() == served


def test_until_then_this_release_stops_and_changes_nothing(site):
    site.settings.bootstrap_file.touch()
    before = contents(site.data)
    done = site.start()
    assert done.exit_code and "run `shoal store upgrade`" in done.output
    with pytest.raises(StoreAway, match="run `shoal store upgrade`"):
        site.served()
    assert contents(site.data) | {Path("store.sqlite-shm"): 0} == before | {Path("store.sqlite-shm"): 0}
    site.assert_is_the_old_releases()


@pytest.mark.cluster
@pytest.mark.parametrize("step", STEPS)
def test_it_is_killed_after_any_step_and_run_again(site, step):
    site.upgrade_until(step)
    assert not opens_folder(site.data)
    if not (site.database is not None and step == "records renamed"):  # See tests/open/test_store.py.
        assert not binds_anew(site.old, USED)
    if step != "format raised":
        with pytest.raises(StoreAway):
            site.served()
        assert "run `shoal store upgrade`" in site.start().output
    assert "before-upgrade.backup" in site.upgrade().output
    site.assert_is_upgraded()


@pytest.mark.cluster
@pytest.mark.parametrize("site", ["mongo"], indirect=True)
def test_what_an_old_release_writes_between_the_two_commands_is_kept_aside(site):
    site.upgrade_until("records renamed")
    site.old.insert("stray", b"")
    assert site.upgrade().exit_code == 0
    site.assert_is_upgraded()
    [kept] = [name for name in site.database.list_collection_names() if name.startswith("replaced")]
    assert site.database[kept].distinct("_id") == ["stray"]


@pytest.mark.cluster
@pytest.mark.parametrize("site", ["mongo"], indirect=True)
def test_it_never_chooses_between_an_upgraded_store_and_one_that_went_back(site):
    site.upgrade()
    site.database.drop_collection("records")
    site.old.insert(USED, b"restored")
    assert "rename the one that is not live" in site.upgrade().output
    assert site.old.get(USED)


def test_a_migration_that_is_cut_short_runs_again_and_the_backup_stays_as_it_was(site, monkeypatch):
    async def step(store, secrets):
        await upsert(store, "migrated", lambda runs: runs + b".")
        if (await store.get("migrated")).value == b".":
            raise StoreAway("it is away")

    monkeypatch.setitem(migrations.MIGRATIONS, formats.FORMAT, [step])
    assert site.upgrade().exit_code
    site.assert_is_fenced()
    with pytest.raises(StoreAway, match="run `shoal store upgrade`"):
        site.served()
    assert site.upgrade().exit_code == 0 and site.served()["migrated"] == b".."
    site.assert_is_upgraded()


@pytest.mark.parametrize("looks_until_it_begins", [0, 1])
def test_it_names_the_jobs_that_it_would_fail_and_leaves_the_store_to_the_old_release(
    site, monkeypatch, looks_until_it_begins
):
    """In MongoDB, a coordinator that wakes can begin one after the first look."""

    async def find(store, secrets):
        looks.append(store)
        is_early = site.database is not None and len(looks) <= looks_until_it_begins
        return [] if is_early else [unfinishable.Unfinishable("resp_1", "ada", "it has begun")]

    looks, copy = [None], shutil.copy(FIXTURES / "bd8e9b3f-1.backup", site.config.parent)
    monkeypatch.setattr(unfinishable, "find", find)
    assert "resp_1" in site.upgrade("--rehearse", copy).output
    looks.clear()
    done = site.upgrade()
    assert done.exit_code and "resp_1" in done.output and "--fail-jobs" in done.output
    site.assert_is_the_old_releases()
    done = site.upgrade("--fail-jobs")
    assert done.exit_code == 0 and "resp_1" in done.output
    site.assert_is_upgraded()


def test_a_rehearsal_beside_a_coordinator_migrates_a_copy_and_changes_nothing(site, tmp_path, monkeypatch):
    async def step(store, secrets):
        migrated.append(await store.get(identity.KEY))

    migrated, file = [], shutil.copy(FIXTURES / "bd8e9b3f-1.backup", tmp_path)
    monkeypatch.setitem(migrations.MIGRATIONS, formats.FORMAT, [*migrations.MIGRATIONS[formats.FORMAT], step])
    with own_folder(site.data):
        before = contents(tmp_path)
        assert "could be upgraded" in site.upgrade("--rehearse", file).output
        assert contents(tmp_path) == before and len(migrated) == 1 and migrated[0]


@pytest.mark.parametrize("fault", ["backup", "secret", "restoring"])
def test_one_that_cannot_go_on_leaves_the_store_to_the_old_release(site, fault):
    if fault == "secret":
        site.settings.secret_file.write_text("x" * 32)
    if fault == "restoring":
        site.old.insert(identity.RESTORING, b"")
        site.records[identity.RESTORING] = b""
    done = site.upgrade(*["--backup", site.config / "backup"] * (fault == "backup"))
    assert done.exit_code and "the old release can use it" in done.output
    site.assert_is_the_old_releases()


@pytest.mark.parametrize("site", ["sqlite"], indirect=True)
def test_so_does_one_that_meets_a_damaged_record(site):
    site.old.close()
    with contextlib.closing(sqlite3.connect(path := site.data / "store.sqlite")) as db, db:
        db.execute("UPDATE checksums SET checksum = 0 WHERE key = 'account/ada'")
    site.old = OldSqlite(path)
    done = site.upgrade()
    assert "is damaged" in done.output and "the old release can use it" in done.output
    site.assert_is_the_old_releases()


@pytest.mark.parametrize("site", ["sqlite"], indirect=True)
def test_a_start_that_finds_no_store_leaves_the_folder_to_the_old_release(site):
    (site.data / "store.sqlite").unlink()
    assert "gone or empty" in site.start().output and opens_folder(site.data)


def test_it_does_not_run_beside_a_coordinator(site):
    with own_folder(site.data):
        assert "in use" in site.upgrade().output
    site.assert_is_the_old_releases()


@pytest.mark.cluster
@pytest.mark.parametrize("site", ["mongo"], indirect=True)
def test_nor_beside_one_on_another_machine(site, monkeypatch):
    def scan_after_a_beat(*arguments):
        value, revision = site.old.get("leader")
        assert site.old.cas("leader", revision, value)
        return scan_sound(*arguments)

    monkeypatch.setattr(procedure, "QUIET_S", 1)
    monkeypatch.setattr("shoal.deploy.replacing.scan_sound", scan_after_a_beat)
    assert "in use" in site.upgrade().output
    site.assert_is_the_old_releases()


def test_a_later_releases_store_folder_and_backup_are_refused(site, tmp_path):
    async def upgrade_again(store):
        await update(
            store, identity.KEY, lambda old: identity.encode(replace(identity.decode(old), format=later))
        )
        await backup.back_up(store, tmp_path / "later", "credit/", "credit/head")

    later = formats.FORMAT + 1
    site.upgrade()
    site.run(upgrade_again, stores.open_store)
    with pytest.raises(StoreAway, match="a later release"):
        site.served()
    assert "a later release" in site.upgrade().output
    assert "a later release" in shoal_store("verify", tmp_path / "later").output
    (site.data / "owner.lock" / "format").write_text(str(later))
    before = contents(site.data)
    assert "a later release" in site.start().output and contents(site.data) == before


def test_an_old_backup_is_migrated_and_fenced_and_no_old_release_reads_a_new_one(site, tmp_path, monkeypatch):
    async def step(store, secrets):
        await upsert(store, "migrations", lambda runs: runs + b".")
        assert await store.get(identity.RESTORING)  # So nothing serves a restore that is killed here.

    monkeypatch.setattr("shoal.deploy.replacing.QUIET_S", 0)
    site.upgrade()
    monkeypatch.setitem(migrations.MIGRATIONS, formats.FORMAT, [step])
    for file in site.data / "before-upgrade.backup", tmp_path / "new":
        assert shoal_store("restore", file, "--replace", "--yes", "--config", site.config).exit_code == 0
        if site.database is None:
            site.old.close()
            site.old = OldSqlite(site.data / "store.sqlite")
        site.assert_is_upgraded()
        assert site.served()["migrations"] == b"."
        shoal_store("backup", tmp_path / "new", "--config", site.config)
    with pytest.raises(sqlite3.OperationalError, match=formats.FENCE):
        as_old_releases_read(tmp_path / "new")


@pytest.mark.parametrize("has_old_table", [False, True])
def test_a_new_store_never_was_an_old_releases(site, has_old_table):
    site.old.close()
    shutil.rmtree(site.data)
    site.data.mkdir()
    if site.database is not None:
        site.database.drop_collection("records")
    if has_old_table:
        if site.database is None:
            OldSqlite(site.data / "store.sqlite").close()
        else:
            site.database.create_collection("records")
        assert site.upgrade().exit_code == 0
    stores.take_bootstrap(site.settings, flag=True)
    assert identity.KEY in site.served()
    if site.database is None:
        site.old = OldSqlite(site.data / "store.sqlite")
    site.assert_is_fenced()


def test_whoever_holds_a_folder_still_does_while_its_fence_comes_and_goes(tmp_path, monkeypatch):
    monkeypatch.setattr("shoal.process.supervisor.ORPHANS_TIMEOUT_S", 0)
    with own_folder(tmp_path) as orphans_lock:
        orphans_lock.close()
        for change, is_open in (folders.make_current, False), (folders.unfence, True):
            change(tmp_path)
            assert opens_folder(tmp_path) == is_open
            with pytest.raises(BadInput, match="in use"), own_folder(tmp_path):
                pass


def test_no_password_between_coordinators_is_an_earlier_releases(tmp_path):
    settings = load_settings(lone_coordinator(tmp_path, "c0"))
    assert peer_security(settings).token != derive(settings.secret_file, "peers")
    assert stores.member_settings(settings).secret != derive(settings.secret_file, "store")


def test_with_members_it_runs_on_one_since_that_folder_holds_the_others_back(tmp_path):
    config = lone_coordinator(tmp_path, "outsider")
    members = (
        f'store_members.{name} = {{host = "127.0.0.1", first_port = {port}}}\n'
        for name, port in (("a", 9000), ("b", 9050))
    )
    config.write_text(config.read_text() + "".join(members))
    assert "run this on a store member: a, b" in shoal_store("upgrade", "--config", config).output
