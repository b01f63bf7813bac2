"""Restores, trials and their undoing on real files, stopped at every step."""

# ruff: noqa: F811

import asyncio
import contextlib
import itertools
import multiprocessing
import os
import shutil
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest
from click.testing import CliRunner

from shoal.cli.keys import command as keys_command
from shoal.cluster import stores, trials
from shoal.cluster.publication import PUBLICATIONS_PREFIX, Publication
from shoal.cluster.state import SAVED_NAME, STATE_KEY
from shoal.config.settings import Address, load_settings, parse_settings
from shoal.deploy import replacing
from shoal.errors import BadInput
from shoal.ledger import records
from shoal.steward.planner import FIRST_STATE
from shoal.store import backup, identity, sqlite_file
from shoal.store.base import Record, StoreAway
from shoal.store.replicas.mongod import Mongod
from shoal.store.sqlite import SqliteStore
from shoal.system.durable import write_private
from tests.store.fakes import MemoryStore
from tests.store.members import Members
from tests.store.test_backup import lone_coordinator, put, put_in_file, shoal_store
from tests.store.test_identity import Coordinator, upgraded, used_store
from tests.store.test_replacing import answer_in, contents, crashed, file  # noqa: F401
from tests.store.test_restores import restored_copy

KILLED = 9


def run_until(step, arguments):
    """Dies without any clean-up, after that many commits and renames."""
    steps = itertools.count()

    def dying(real):
        def call(*given):
            done = real(*given)
            if next(steps) == step:
                os._exit(KILLED)
            return done

        return call

    Path.rename, sqlite_file.commit = dying(Path.rename), dying(sqlite_file.commit)
    os._exit(shoal_store(*arguments).exit_code)


def ends_within(step, *arguments):
    processes = multiprocessing.get_context("forkserver")
    processes.set_forkserver_preload(["shoal.cli.store"])
    (command := processes.Process(target=run_until, args=(step, arguments))).start()
    command.join()
    assert command.exitcode in (0, KILLED)
    return command.exitcode == 0


@pytest.mark.parametrize("stopped_cleanly", [False, True])
def test_a_restore_that_is_killed_at_any_step_can_be_undone_or_repeated(
    tmp_path, file, crashed, stopped_cleanly
):
    folder, original, killed = tmp_path / "c", tmp_path / "original", tmp_path / "killed"
    if stopped_cleanly:
        sqlite_file.tidy(folder / "store.sqlite")
    folder.rename(original)
    for step in itertools.count():
        shutil.copytree(original, folder)
        has_ended = ends_within(step, "restore", "--replace", file, *crashed)
        shutil.copytree(folder, killed)
        for kept in list(folder.glob("replaced*/*")):
            kept.rename(folder / kept.name)
        assert shoal_store("verify", folder / "store.sqlite").exit_code == 0
        assert answer_in(folder) == b"old"
        shutil.rmtree(folder)
        killed.rename(folder)
        assert shoal_store("restore", "--replace", file, *crashed).exit_code == 0
        assert answer_in(folder) == b"backed up"
        assert b"old" in map(answer_in, folder.glob("replaced*"))
        shutil.rmtree(folder)
        if has_ended:
            break
    assert step > 5


async def test_moving_a_store_back_replaces_the_wal_of_its_successor(tmp_path, file, crashed):
    sqlite_file.tidy((folder := tmp_path / "c") / "store.sqlite")
    await asyncio.to_thread(shoal_store, "restore", "--replace", file, *crashed)
    await (restored := SqliteStore(folder / "store.sqlite")).put_if_absent("account/ada", b"{}")
    shutil.copytree(folder, killed := tmp_path / "killed")
    await restored.close()
    for kept in list(killed.glob("replaced*/*")):
        kept.rename(killed / kept.name)
    assert await put(SqliteStore(killed / "store.sqlite"), "request/1") == b"old"


def test_a_copy_whose_wal_is_damaged_fails_verify_and_a_restore_names_the_loss(tmp_path, crashed):
    wal = bytearray((tmp_path / "c" / "store.sqlite-wal").read_bytes())
    put_in_file(copy := tmp_path / "c" / "store.sqlite", "request/2")
    Path(f"{copy}-wal").write_bytes(wal)  # It ends before the second write.
    verified = shoal_store("verify", copy)
    assert verified.exit_code and "lacks the last 1 writes" in verified.output
    restored = shoal_store(
        "restore", "--replace", copy, "--config", lone_coordinator(tmp_path, "d"), input="y\n"
    )
    assert restored.exit_code == 0 and "lacks the last 1 writes" in restored.output.partition("Restore?")[0]


@pytest.mark.parametrize(("salt", "is_taken"), [(b"ours", True), (b"theirs", False), (None, False)])
def test_a_backup_without_an_identity_replaces_only_the_store_that_it_is_of(tmp_path, salt, is_taken):
    def head(salt):
        return msgspec.msgpack.encode(records.Head(salt))

    asyncio.run(put(SqliteStore(tmp_path / "c" / "store.sqlite"), records.HEAD, head(b"ours")))
    asyncio.run(identity.Witness(tmp_path / "c").save(identity.StoreIdentity("ours", founded=salt is None)))
    asyncio.run(put(old := MemoryStore(), *((records.HEAD, head(salt)) if salt else ["request/1"])))
    asyncio.run(backup.back_up(old, tmp_path / "backup", records.PREFIX, records.HEAD))
    done = shoal_store(
        "restore", "--replace", tmp_path / "backup", "--yes", "--config", lone_coordinator(tmp_path, "c")
    )
    assert (done.exit_code == 0) == is_taken == any((tmp_path / "c").glob("replaced*"))


async def test_a_host_that_undid_a_restore_does_not_serve_it_from_the_other_members(tmp_path, monkeypatch):
    old, _ = await used_store(tmp_path)
    members = {
        name: {"host": "127.0.0.1", "first_port": 9000 + 50 * index} for index, name in enumerate("abc")
    }
    values = {
        "name": "a",
        "dir": "a",
        "secret_file": "secret-a",
        "first_port": 9000,
        "store_members": members,
    }
    (folder := tmp_path / "a" / "store").mkdir()
    (Path(await replacing.set_aside(settings := parse_settings(values, tmp_path))) / "store").rename(folder)
    monkeypatch.setattr(stores, "open_store", Mock(side_effect=[await restored_copy(old, tmp_path), old]))
    with pytest.raises(StoreAway, match="put back"):
        await stores.open_guarded(settings, may_name=True).get("account/ada")
    assert await stores.open_guarded(settings, may_name=True).get("account/ada")


def test_no_copy_that_was_set_aside_gives_way_to_a_later_one(tmp_path, monkeypatch):
    monkeypatch.setattr("shoal.store.replicas.mongod.find_mongod", lambda: "mongod")
    mongod = Mongod(settings := Members(tmp_path).settings())
    for name in "first", "second":
        (settings.dir / "data").mkdir(parents=True)
        (settings.dir / "data" / name).touch()
        mongod.set_data_aside(has_served=True)
        put_in_file(tmp_path / "store.sqlite", name)
        sqlite_file.retire(tmp_path / "store.sqlite")
    assert sorted(path.name for path in contents(settings.dir)) == ["first", "second"]
    assert backup.read(tmp_path / "store.sqlite.moved", "first")
    assert backup.read(tmp_path / "store.sqlite.moved-2", "second")


@pytest.mark.parametrize("has_bootstrap_file", [False, True])
def test_no_start_founds_a_store_after_a_restore_on_a_new_disk_was_killed(tmp_path, file, has_bootstrap_file):
    settings = load_settings(config := lone_coordinator(tmp_path, "new"))
    for step in itertools.count():
        settings.dir.mkdir()
        if has_bootstrap_file:
            settings.bootstrap_file.touch()
        has_ended = ends_within(step, "restore", "--replace", file, "--yes", "--config", config)
        with contextlib.suppress(BadInput):
            stores.take_bootstrap(settings, flag=False)
            assert answer_in(settings.dir) == b"backed up"
        shutil.rmtree(settings.dir)
        if has_ended:
            break
    assert step > 3


async def test_a_member_on_a_new_disk_names_no_store_that_awaits_its_backup(tmp_path, file, monkeypatch):
    config = lone_coordinator(tmp_path, "a")
    members = (
        f'store_members.{name} = {{host = "127.0.0.1", first_port = {9000 + 50 * index}}}\n'
        for index, name in enumerate("abc")
    )
    config.write_text(config.read_text() + "first_port = 9000\n" + "".join(members))
    write_private(tmp_path / "secret", "s" * 32)
    assert (await asyncio.to_thread(shoal_store, "set-aside", file, "--config", config)).exit_code == 0
    monkeypatch.setattr(stores, "open_store", lambda _: MemoryStore())
    with pytest.raises(StoreAway, match="is empty"):
        await stores.open_guarded(load_settings(config), may_name=True).get("account/ada")


def test_a_trial_that_has_not_started_rotates_no_live_key(tmp_path, file, monkeypatch):
    config = "--config", str(lone_coordinator(tmp_path, "trial"))
    assert shoal_store("restore", file, "--trial", "--yes", *config).exit_code == 0
    monkeypatch.setattr("shoal.config.secrets.admin_key", lambda settings: "key")
    monkeypatch.setattr("shoal.cli.keys.call", call := Mock(return_value={"dispatchers": []}))
    assert "its own `public_host`" in CliRunner().invoke(keys_command, ["rotate", "ada", *config]).output
    assert [each.args[0] for each in call.call_args_list] == ["GET"]


def test_a_real_restore_refuses_the_folder_of_a_trial(tmp_path, file):
    (tmp_path / "c").mkdir()
    asyncio.run(identity.Witness(tmp_path / "c").save(identity.StoreIdentity("rehearsed").as_trial()))
    done = shoal_store("restore", "--replace", file, "--yes", "--config", lone_coordinator(tmp_path, "c"))
    assert done.exit_code and "has served a trial" in done.output


async def test_the_folder_of_a_trial_that_was_forced_onto_a_live_store_serves_live_devices(tmp_path):
    store, _ = await used_store(tmp_path)
    await identity.Witness(tmp_path).save(identity.StoreIdentity("rehearsed").as_trial())
    assert not await trials.is_trial(tmp_path, store)


@pytest.mark.parametrize("command", [("set-aside",), ("restore", "--replace", "--yes")])
@pytest.mark.parametrize("has_noted_its_ledger", [True, False])
@pytest.mark.parametrize("origin", ["ours", "theirs"])
async def test_a_folder_knows_a_foreign_backup_without_an_identity_though_its_store_is_unreadable(
    tmp_path, origin, has_noted_its_ledger, command
):
    def records_of(host):
        state = msgspec.structs.replace(FIRST_STATE, addresses={"a": Address(host, 9000)})
        values = {records.HEAD: records.Head(host.encode()), STATE_KEY: state}
        return {key: Record(msgspec.msgpack.encode(value), 1) for key, value in values.items()}

    coordinator = await Coordinator(
        tmp_path, "a", await upgraded(MemoryStore(ours := records_of("ours")))
    ).serve()
    if has_noted_its_ledger:
        await coordinator._identity_sync._note_ledger()
    else:
        (tmp_path / "a" / SAVED_NAME).write_bytes(ours[STATE_KEY].value)
    (tmp_path / "a" / "store.sqlite").write_bytes(b"damaged" * 1000)
    await backup.back_up(MemoryStore(records_of(origin)), tmp_path / "backup", records.PREFIX, records.HEAD)
    arguments = *command, tmp_path / "backup", "--config", lone_coordinator(tmp_path, "a")
    write_private(tmp_path / "secret", "a" * 32)
    done = await asyncio.to_thread(shoal_store, *arguments)
    assert (done.exit_code == 0) == (origin == "ours") == any((tmp_path / "a").glob("replaced*"))


@pytest.mark.parametrize("command", ["restore --replace", "set-aside"])
def test_no_start_founds_a_store_after_a_backup_has_failed_its_check(tmp_path, command):
    (damaged := tmp_path / "backup").write_bytes(b"damaged")
    config = lone_coordinator(tmp_path, "new")
    assert shoal_store(*command.split(), damaged, "--config", config).exit_code
    (settings := load_settings(config)).dir.mkdir(exist_ok=True)
    with pytest.raises(BadInput, match="gone or empty"):
        stores.take_bootstrap(settings, flag=False)


def test_a_restore_does_not_stage_a_rollout_whose_version_was_staged_once_before(tmp_path):
    config, key, picks = lone_coordinator(tmp_path, "c"), PUBLICATIONS_PREFIX + "new", [[1, 2]]
    state = msgspec.structs.replace(FIRST_STATE, wanted="old")
    values = {STATE_KEY: state, key: Publication(True, picks)}
    store = MemoryStore({key: Record(msgspec.msgpack.encode(value), 1) for key, value in values.items()})
    asyncio.run(Coordinator(tmp_path, "c", asyncio.run(upgraded(store))).serve())
    write_private(tmp_path / "secret", "a" * 32)
    asyncio.run(backup.back_up(store, tmp_path / "backup", records.PREFIX, records.HEAD))
    later = msgspec.structs.replace(state, wanted="new", map=msgspec.structs.replace(state.map, serial=9))
    (tmp_path / "c" / SAVED_NAME).write_bytes(msgspec.msgpack.encode(later))
    assert (
        shoal_store("restore", "--replace", tmp_path / "backup", "--yes", "--config", config).exit_code == 0
    )
    restored = backup.read(tmp_path / "c" / "store.sqlite", key)
    assert msgspec.msgpack.decode(restored, type=Publication) == Publication(False, picks)


def test_a_restore_keeps_a_backup_that_lies_in_a_folder_called_restoring(tmp_path, file):
    config = lone_coordinator(tmp_path, "c")
    (folder := tmp_path / "c" / "restoring").mkdir(parents=True)
    moved = file.rename(folder / "store.sqlite")
    assert shoal_store("restore", "--replace", moved, "--yes", "--config", config).exit_code == 0
    assert moved.exists() and answer_in(tmp_path / "c") == b"backed up"


async def test_no_folder_of_a_trial_follows_the_real_restore_that_takes_its_place(tmp_path):
    live, _ = await used_store(tmp_path)
    await Coordinator(tmp_path, "b", trial := await restored_copy(live, tmp_path, True)).serve()
    await backup.back_up(live, tmp_path / "last", records.PREFIX, records.HEAD)
    await backup.restore(real := MemoryStore(), tmp_path / "last", ousted=await identity.read(trial))
    before = dict(real.records)
    with pytest.raises(StoreAway, match="empty the folder"):
        await Coordinator(tmp_path, "b", real).serve()
    assert real.records == before
    await Coordinator(tmp_path, "a", real).serve()
