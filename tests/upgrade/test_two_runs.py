"""Two coordinators run `shoal store upgrade` at once, which no lock of a folder prevents."""

import asyncio
import contextvars
import functools
import itertools
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace
from pymongo.errors import PyMongoError
from pymongo.monitoring import CommandListener

from shoal.cluster import folders
from shoal.config.settings import load_settings
from shoal.errors import BadInput
from shoal.process import format_check
from shoal.store import formats, mongo, mongo_fence
from shoal.store.base import StoreAway
from shoal.upgrade import migrations, procedure
from shoal.upgrade.procedure import Declined, Upgrade
from tests.front.scripted import until
from tests.store.fakes import MemoryStore
from tests.store.test_backup import lone_coordinator, shoal_store
from tests.store.test_replacing import server  # noqa: F401
from tests.upgrade.test_fence import USED, Site, as_old_releases_read

LATER = "an id that is used after the other run"
DIES = contextvars.ContextVar("dies", default=False)


def counts(event):
    """A pause before a read only shows the run a later store. A write to `barriers2` is part of a read."""
    is_write = event.command_name not in ("find", "listCollections", "aggregate", "endSessions")
    return is_write and event.command.get("update") != mongo_fence.BARRIERS


class Pause(CommandListener):
    """Holds this thread just before one command, which is then sent as it was."""

    def __init__(self):
        self._thread, self._left = threading.current_thread(), 0

    def run(self, upgrade, before, meanwhile):
        self._left, self._meanwhile, self.work = before, meanwhile, None
        error, self._left = outcome(upgrade), 0
        if self.work:
            self.work.result()  # The driver would swallow its error.
        return error

    def started(self, event):
        if threading.current_thread() is self._thread and counts(event):
            self._left -= 1
            if self._left == 0:
                print("Paused before", event.command)
                with ThreadPoolExecutor(1) as pool:
                    self.work = pool.submit(self._meanwhile)

    def succeeded(self, event):
        pass

    failed = succeeded


@pytest.fixture
def pause(monkeypatch, server):  # noqa: F811
    async def migrate(store, secrets):
        await store.put_if_absent("migrated", b"")

    async def make_view(database):
        if DIES.get():
            raise StoreAway("it has died between the two commands")
        await real(database)

    real, pause = mongo_fence._make_view, Pause()
    monkeypatch.setattr(mongo_fence, "_make_view", make_view)
    monkeypatch.setattr(procedure, "QUIET_S", 0)
    for limit in "TIMEOUT_S", "ATTEMPT_S", "DIAL_S":
        monkeypatch.setattr(mongo, limit, 60)
    monkeypatch.setitem(
        migrations.MIGRATIONS, formats.FORMAT, [migrate, *migrations.MIGRATIONS[formats.FORMAT]]
    )
    listening = functools.partialmethod(mongo.MongoStore.__init__, event_listeners=[pause])
    monkeypatch.setattr(mongo.MongoStore, "__init__", listening)
    # A run waits until MongoDB ends a paused one's transaction, which takes a minute by default.
    was = server.admin.command("setParameter", transactionLifetimeLimitSeconds=1)["was"]
    yield pause
    server.admin.command("setParameter", transactionLifetimeLimitSeconds=was)


def outcome(upgrade):
    try:
        asyncio.run(upgrade.run())
    except (BadInput, StoreAway) as error:
        return error
    return None


def upgrade_in(site, folder, fate):
    return Upgrade(replace(site.settings, dir=folder), print, site.config / "b" if fate == "fails" else None)


def play(site, pause, before, own_fate, others_fate):
    def other_runs():
        DIES.set(others_fate == "dies")
        others.append(outcome(upgrade_in(site, elsewhere, others_fate)))
        if others == [None]:
            site.run(lambda store: store.put_if_absent(LATER, b"its answer"))
        elif isinstance(others[0], Declined):
            site.old.insert(LATER, b"its answer")
            site.records[LATER] = b"its answer"

    site.database.create_collection(formats.TABLE)  # It is in the way, which takes one more command.
    elsewhere, others = shutil.copytree(site.data, site.data.with_name("c1")), []
    own = pause.run(upgrade_in(site, site.data, own_fate), before, other_runs)
    if not others:
        return
    [other] = others
    assert other is None or others_fate != "ends"
    if None in (own, other):
        site.assert_is_fenced()
        assert (LATER in site.served()) == (other is None or LATER in site.records)
    elif LATER in site.records:
        site.assert_is_the_old_releases()
    else:
        with pytest.raises(PyMongoError):
            site.old.scan()
    if own_fate == "ends":  # Only a refusal stops a run, and only one whose draft was made.
        assert own is None or (isinstance(other, Declined) and "has refused meanwhile" in str(own))
    if own is not None:
        assert outcome(upgrade_in(site, site.data, "ends")) is None
    served = site.served()
    assert served.keys() >= {*site.records, "migrated"} and served[USED] == b"its answer"
    assert procedure.BEGUN not in served and folders.is_current(site.data)
    backups = [as_old_releases_read(each) for each in site.data.parent.glob("c?/before-upgrade*")]
    assert backups and all(each == site.records for each in backups)


@pytest.mark.cluster
@pytest.mark.parametrize("others_fate", ["ends", "fails", "dies"])
@pytest.mark.parametrize("own_fate", ["ends", "fails"])
def test_a_pause_before_any_write_harms_no_other_run(tmp_path, server, pause, own_fate, others_fate):  # noqa: F811
    for before in itertools.count(1):
        (root := tmp_path / str(before)).mkdir()
        play(Site(root, server["pair"]), pause, before, own_fate, others_fate)
        server.drop_database("pair")
        if not pause.work:
            break
    assert before > 2


@pytest.mark.cluster
@pytest.mark.parametrize("paused_before", ["_check_jobs", "_back_up"])
@pytest.mark.parametrize("own_fate", ["ends", "fails"])
def test_a_run_that_is_overtaken_behind_the_fence_keeps_no_backup(
    tmp_path,
    server,  # noqa: F811
    monkeypatch,
    own_fate,
    paused_before,
):
    async def interrupted(upgrade, store):
        monkeypatch.setattr(Upgrade, paused_before, real)
        await other.run()
        if own_fate == "fails":
            raise BadInput("the disk is full")
        return await real(upgrade, store)

    site, real = Site(tmp_path, server[tmp_path.name]), getattr(Upgrade, paused_before)
    other = upgrade_in(site, shutil.copytree(site.data, tmp_path / "c1"), "ends")
    monkeypatch.setattr(procedure, "QUIET_S", 0)
    monkeypatch.setattr(Upgrade, paused_before, interrupted)
    assert "has this release's format" in site.upgrade("--fail-jobs").output
    site.assert_is_fenced()
    assert site.served().keys() >= site.records.keys() and not list(site.data.glob("before-upgrade*"))


def member(folder):
    config = lone_coordinator(folder, "a")
    members = (
        f'store_members.{name} = {{host = "127.0.0.1", first_port = {port}}}\n'
        for name, port in (("a", 9000), ("b", 9050), ("c", 9100))
    )
    config.write_text(config.read_text() + "".join(members))
    return config


def test_a_members_folder_has_one_run_at_a_time(tmp_path):
    config = member(tmp_path)
    with procedure._only_run_in(load_settings(config).dir):
        assert "another run" in shoal_store("upgrade", "--config", config).output


async def test_a_run_that_is_paused_as_it_refuses_opens_no_upgraded_members_folder(tmp_path, monkeypatch):
    async def call_off_and_pause():
        """Meanwhile another member's run succeeds, and this member sees that."""
        members.append(asyncio.create_task(format_check.until_upgraded(settings)))
        await until(lambda: upgraded.called)
        return True

    settings, members, upgraded = load_settings(member(tmp_path)), [], AsyncMock(return_value=formats.FORMAT)
    fence = Mock(
        look_before=AsyncMock(), set_up=AsyncMock(side_effect=BadInput("no")), call_off=call_off_and_pause
    )
    monkeypatch.setattr(procedure, "fence_of", lambda *_: fence)
    monkeypatch.setattr(procedure, "open_own_or_shared", lambda _: MemoryStore())
    monkeypatch.setattr(procedure, "format_of_store", AsyncMock(return_value=formats.FIRST))
    monkeypatch.setattr(format_check, "format_of_store", upgraded)
    monkeypatch.setattr(format_check, "is_of_earlier_release", lambda _: True)
    with pytest.raises(Declined):
        await Upgrade(settings, print).run()
    await members[0]
    assert folders.is_current(settings.dir)
