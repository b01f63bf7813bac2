"""A restore on three members, a trial, and their undoing: stopped at every step, in every order of hosts.

The commands, folders, guards and the gate's decisions are real. An SQLite file stands for each replica set,
and a member's data names that file. `test_replaced_disks.py` has real members meet another store.
"""

import asyncio
import contextlib
import itertools
import shutil
from pathlib import Path
from unittest import mock

import pytest

from shoal.cluster import stores
from shoal.config.settings import load_settings
from shoal.steward.identity_sync import IdentitySync
from shoal.store import backup, identity, sqlite_file
from shoal.store.base import StoreAway
from shoal.store.replicas import gate, host_notes
from shoal.store.sqlite import SqliteStore
from shoal.system.durable import write_private
from tests.store.test_backup import shoal_store

HOSTS, LATE = "abc", "request/late"
ORDERS = ["".join(each) for each in itertools.permutations(HOSTS)]


class Stopped(Exception):
    pass


class Site:
    def __init__(self, folder):
        self.folder, self.serving, self.steps_left = folder, "old", None

    def configure(self, host, data):
        ports = {name: 9000 + 50 * index for index, name in enumerate(HOSTS)}
        lines = [
            f'name = "{host}"',
            f'dir = "{data}"',
            'secret_file = "secret"',
            f"first_port = {ports[host]}",
        ]
        lines += [f'store_members.{name} = {{host = "::1", first_port = {ports[name]}}}' for name in HOSTS]
        (self.folder / f"{host}.toml").write_text("\n".join(lines))

    def settings(self, host):
        return load_settings(self.folder / f"{host}.toml")

    def step(self):
        if self.steps_left is not None:
            self.steps_left -= 1
            if self.steps_left < 0:
                raise Stopped

    def run(self, host, *words):
        """Each commit and each rename is a step."""

        def stepping(real):
            return lambda *given: self.step() or real(*given)

        with (
            mock.patch.object(Path, "rename", stepping(Path.rename)),
            mock.patch.object(sqlite_file, "commit", stepping(sqlite_file.commit)),
        ):
            done = shoal_store(*words, self.folder / "backup", "--config", self.folder / f"{host}.toml")
        self.step()
        assert done.exit_code == 0, done.output

    def data(self, host):
        return self.settings(host).dir / "store" / "data" / "replica-set"

    def found(self, name, order):
        for host in order:
            write_private(self.data(host), name)
            self.step()
        self.serving = name

    def restore(self, order):
        """It goes on where an earlier try was stopped."""
        for host in order:
            if not (self.data(host).exists() and self.data(host).read_text() == "new"):
                self.run(host, "set-aside")
        self.found("new", order)
        if self.has("new", identity.RESTORING) or not self.has("new", identity.KEY):
            self.run(order[0], "restore", "--replace", "--yes")

    def restore_and_undo(self, order, back):
        self.restore(order)
        for host in back:
            folder = self.settings(host).dir
            (folder / "store").rename(folder / "unwanted")
            self.step()
            next(folder.glob("replaced*/store")).rename(folder / "store")
            self.step()

    def try_and_undo(self, order, back):
        for host in order:
            self.configure(host, f"trial-{host}")
            self.step()
        self.found("new", order)
        self.run(order[0], "restore", "--trial", "--yes")
        for host in back:
            assert asyncio.run(self.serves(host))
            self.configure(host, host)
            self.step()

    async def serves(self, host, key="request/any"):
        settings = self.settings(host)
        settings.dir.mkdir(exist_ok=True)
        store = stores.open_guarded(settings, may_name=True)
        try:
            with contextlib.suppress(StoreAway):
                sync = IdentitySync(store, settings, 0)
                while not await sync.vouches():
                    pass
                await sync.beat()
                return bool(await store.put_if_absent(key, b"confirmed"))
            return False
        finally:
            await store.close()

    def reports(self, running=""):
        reports = {host: gate.GateReport(host, disk=gate.Disk()) for host in HOSTS}
        for host, report in reports.items():
            if self.data(host).exists():
                report.store = self.data(host).read_text()
                report.disk, report.config = gate.Disk((1, 1, 0)), gate.Config(report.store, 1, list(HOSTS))
                if self.has(report.store, identity.KEY):
                    report.identity = identity.decode(backup.read(self.folder / report.store, identity.KEY))
                report.put_back = host_notes.is_put_back(self.settings(host).dir / "store")
                if report.store == running:
                    report.phase, report.voters = gate.Phase.RUNNING, list(HOSTS)
        return reports

    def giving_way(self, running=""):
        reports = self.reports(running)
        return [host for host in HOSTS if gate.next_step(host, reports, HOSTS) is gate.Step.GIVE_WAY]

    def start(self, running=""):
        """The store that the gates let serve, if the members of the `running` one were never stopped."""
        reports = self.reports(running)
        for host, report in reports.items():
            step = gate.next_step(host, reports, HOSTS)
            assert not report.store or step not in (gate.Step.JOIN, gate.Step.GIVE_WAY)
        if gate.may_commit(reports):
            return running
        plan = gate.make_plan(reports, HOSTS)
        return plan and reports[plan.voters[0]].store

    def check(self, order):
        live = [host for host in order if self.settings(host).dir.name == host]
        is_whole = self.has("new", "request/early") and not self.has("new", identity.RESTORING)
        serving = {self.start(), self.start(running="new")} - {None}
        assert len(serving) <= 1
        if serving:
            [self.serving] = serving
            for host in live:
                is_put_back = self.data(host).exists() and self.data(host).read_text() == "old"
                may_serve = self.serving == "old" or (is_whole and not is_put_back)
                assert asyncio.run(self.serves(host)) == may_serve
        for host in HOSTS:
            assert "old" in [each.read_text() for each in (self.folder / host).rglob("replica-set")]
        assert self.has("old", LATE)
        return serving

    def has(self, name, key):
        return (self.folder / name).exists() and backup.read(self.folder / name, key) is not None


@pytest.fixture
def site(tmp_path, monkeypatch):
    site = Site(tmp_path / "site")
    monkeypatch.setattr("os.fsync", lambda _: None)
    monkeypatch.setattr(
        "shoal.store.replicas.member.connect", lambda *_: SqliteStore(site.folder / site.serving)
    )
    write_private(site.folder / "secret", "s" * 32)
    for host in HOSTS:
        site.configure(host, host)
    site.found("old", HOSTS)
    assert all(asyncio.run(site.serves(host, "request/early")) for host in HOSTS)
    site.run("a", "backup")
    assert all(asyncio.run(site.serves(host, LATE)) for host in HOSTS)
    return site


def each_stop(site, course):
    """Yields once the course was stopped after so many steps, each time from the same beginning."""
    original = site.folder.rename(site.folder.with_name("original"))
    for steps in itertools.count():
        shutil.copytree(original, site.folder)
        site.serving, site.steps_left = "old", steps
        with contextlib.suppress(Stopped):
            course()
        has_ended, site.steps_left = site.steps_left >= 0, None
        yield steps
        if has_ended:
            assert steps > 10
            return
        shutil.rmtree(site.folder)


@pytest.mark.parametrize("back", ORDERS)
@pytest.mark.parametrize("course", ["restore_and_undo", "try_and_undo"])
def test_the_old_store_keeps_its_writes_and_at_most_one_serves(site, course, back):
    """The hosts are alike, so one order there and all orders back make every case."""
    for _ in each_stop(site, lambda: getattr(site, course)(HOSTS, back)):
        serving = site.check(back)
    assert serving == {"old"}


@pytest.mark.parametrize("again", ORDERS)
def test_a_stopped_restore_is_finished_in_any_order_and_then_ousts_an_old_disk(site, again):
    for _ in each_stop(site, lambda: site.restore(HOSTS)):
        site.check(again)  # Coordinators start meanwhile, as after a reboot.
        site.restore(again)
        assert site.check(again) == {"new"} and site.has("new", "request/early")
        site.data(again[0]).write_text("old")
        assert site.giving_way() == site.giving_way(running="new") == [again[0]]
