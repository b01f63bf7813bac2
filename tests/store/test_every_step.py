"""A trial in SQLite, and a restore and a trial at `store_uri`: stopped at every step, undone and repeated.

`test_undoing.py` does so for a restore in SQLite, and `test_host_orders.py` for members.
"""

# ruff: noqa: F811

import asyncio
import contextlib
import itertools
import shutil

import pytest

from shoal.cluster import stores, trials
from shoal.config.settings import load_settings
from shoal.deploy import replacing
from shoal.errors import BadInput
from shoal.steward.identity_sync import IdentitySync
from shoal.store.formats import TABLE
from shoal.store.guard import Refused
from shoal.store.mongo import MongoStore
from shoal.system.durable import write_private
from tests.store.test_backup import lone_coordinator, shoal_store
from tests.store.test_host_orders import Stopped
from tests.store.test_replacing import contents, server  # noqa: F401
from tests.store.test_undoing import ends_within

EARLY, LATE = "request/early", "request/late"


def served(config, *new):
    """The request ids that a coordinator finds at its start. None if it refuses the store."""

    async def serve():
        store = stores.open_guarded(settings, may_name=True)
        try:
            sync = IdentitySync(store, settings, 0)
            while not await sync.vouches():
                pass
            await sync.beat()
            for key in new:
                await store.put_if_absent(key, b"confirmed")
            return [key for key, _ in await store.scan("request/")]
        finally:
            await store.close()

    (settings := load_settings(config)).dir.mkdir(exist_ok=True)
    with contextlib.suppress(BadInput, Refused):
        stores.take_bootstrap(settings, flag=False)
        return asyncio.run(serve())
    return None


def back_up_between_two_writes(config):
    served(config, EARLY)
    file = config.with_name("backup")
    assert shoal_store("backup", file, "--config", config).exit_code == 0
    served(config, LATE)
    return file


def test_a_trial_in_sqlite_leaves_the_live_store_alone_and_never_serves_as_it(tmp_path):
    write_private(tmp_path / "secret", "s" * 32)
    live, trial = (lone_coordinator(tmp_path, name) for name in ("live", "trial"))
    command = "restore", back_up_between_two_writes(live), "--trial", "--yes", "--config", trial
    before = contents(tmp_path / "live")
    for step in itertools.count():
        has_ended = ends_within(step, *command)
        if served(trial) is None:
            assert shoal_store(*command).exit_code == 0
        assert served(trial) == [EARLY] and trials.is_trials_folder(tmp_path / "trial")
        assert contents(tmp_path / "live") == before
        shutil.rmtree(tmp_path / "trial")
        if has_ended:
            break
    assert step > 5 and served(live) == [EARLY, LATE]


def ends_within_writes(count, monkeypatch, *arguments):
    writes = itertools.count()

    def stopping(real):
        async def write(*given):
            if next(writes) >= count:
                raise Stopped
            return await real(*given)

        return write

    with monkeypatch.context() as patch:
        for name in "put_if_absent", "put_all_if", "cas", "delete", "delete_if", "rename":
            patch.setattr(MongoStore, name, stopping(getattr(MongoStore, name)))
        done = shoal_store(*arguments)
    assert done.exit_code == 0 or isinstance(done.exception, Stopped), done.output
    return done.exit_code == 0


def coordinator_at(folder, server, name, database):
    config = lone_coordinator(folder, name)
    uri = f"mongodb://127.0.0.1:{server.address[1]}/{folder.name}-{database}?replicaSet=r"
    config.write_text(f'{config.read_text()}store_uri = "{uri}"\n')
    return config


@pytest.mark.cluster
class TestUnderStoreUri:
    def sites(self, folder, server, name):
        """For each step, a new cluster of two coordinators, and its backup."""
        for step in itertools.count():
            write_private((site := folder / f"{name}-{step}") / "secret", "s" * 32)
            both = [coordinator_at(site, server, each, "live") for each in "ab"]
            file = back_up_between_two_writes(both[0])
            assert served(both[1]) == [EARLY, LATE]
            yield step, file, both

    @pytest.mark.parametrize("then", ["undo", "repeat"])
    def test_a_restore_serves_the_old_store_or_the_whole_backup(self, tmp_path, server, monkeypatch, then):
        monkeypatch.setattr(replacing, "QUIET_S", 0)
        for step, file, both in self.sites(tmp_path, server, then):
            database, command = (
                server[f"{file.parent.name}-live"],
                ("restore", "--replace", file, "--yes", "--config"),
            )
            has_ended = ends_within_writes(step, monkeypatch, *command, both[0])
            if not has_ended:
                assert [*map(served, both)] == [None if step else [EARLY, LATE]] * 2
                assert then == "undo" or shoal_store(*command, both[1]).exit_code == 0
            kept = [name for name in database.list_collection_names() if name.startswith("replaced")]
            assert database[min(kept, default=TABLE)].find_one(LATE)
            if then == "undo" and kept:
                database[kept[0]].rename(TABLE, dropTarget=True)
            assert [*map(served, both)] == [[EARLY, LATE] if then == "undo" else [EARLY]] * 2
            if has_ended:
                break
        assert step > 5

    def test_a_trial_is_served_by_no_live_folder_and_stops_none(self, tmp_path, server, monkeypatch):
        for step, file, both in self.sites(tmp_path, server, "trial"):
            trial = coordinator_at(file.parent, server, "trial", "trial")
            command = "restore", file, "--trial", "--yes", "--config", trial
            has_ended = ends_within_writes(step, monkeypatch, *command)
            astray = coordinator_at(file.parent, server, "b", "trial")
            if not has_ended:
                assert served(astray) is served(trial) is None
                assert shoal_store(*command).exit_code == 0
            assert served(astray) is None and served(trial) == [EARLY]
            coordinator_at(file.parent, server, "b", "live")
            assert [*map(served, both)] == [[EARLY, LATE]] * 2
            if has_ended:
                break
        assert step > 5
