"""Backups, the commands around them, and what only SQLite needs."""

import asyncio
import contextlib
import errno
import multiprocessing
import os
import shutil
import stat

import msgspec
import pytest
from click.testing import CliRunner

from shoal.cli.main import main
from shoal.cluster import state
from shoal.cluster.stores import take_bootstrap
from shoal.config.settings import Address, load_settings
from shoal.errors import BadInput
from shoal.ledger import records
from shoal.ledger.balances import Balances
from shoal.ledger.folding import Folder
from shoal.ledger.writer import CreditWriter
from shoal.steward.planner import FIRST_STATE
from shoal.store import holds, identity
from shoal.store.backup import back_up, restore
from shoal.store.base import StoreAway
from shoal.store.sqlite import SqliteStore
from shoal.system.durable import write_private
from shoal.wire.cluster_map import Process
from tests.store.fakes import Delay, MemoryStore, away, direct


def shoal_store(*arguments, **options):
    return CliRunner().invoke(main, ["store", *map(str, arguments)], **options)


def lone_coordinator(folder, name):
    config = folder / f"{name}.toml"
    config.write_text(f'name = "{name}"\ndir = "{name}"\nsecret_file = "secret"\n')
    if not (folder / "secret").exists():
        write_private(folder / "secret", "s" * 32)
    return config


async def put(store, key, value=None):
    try:
        return (await store.put_if_absent(key, value or key.encode())).value
    finally:
        await store.close()


def identity_file(path):
    asyncio.run(put(SqliteStore(path), identity.KEY, identity.encode(identity.StoreIdentity("store"))))


def put_in_file(path, key):
    return asyncio.run(put(SqliteStore(path), key))


def test_the_commands_copy_a_store_and_warn_before_restoring(tmp_path):
    old, new, file = lone_coordinator(tmp_path, "old"), lone_coordinator(tmp_path, "new"), tmp_path / "backup"
    for key in "account", "credit/head", "request/1":
        put_in_file(tmp_path / "old" / "store.sqlite", key)
    identity_file(tmp_path / "old" / "store.sqlite")
    assert "Wrote 3 records" in shoal_store("backup", file, "--config", old).output
    assert file.stat().st_mode & 0o077 == 0
    assert "exists already" in shoal_store("backup", file, "--config", old).output
    declined = shoal_store("restore", "--replace", file, "--config", new, input="n\n")
    assert declined.exit_code == 1 and "acknowledged credit may be lost" in declined.output
    assert (
        "not a readable backup" in shoal_store("restore", "--replace", old, "--config", new, "--yes").output
    )
    assert "Restored 3 records" in shoal_store("restore", "--replace", file, "--config", new, "--yes").output
    assert (
        "only into an empty store" in shoal_store("restore", file, "--config", new, "--yes", "--trial").output
    )
    assert "no `store_members`" in shoal_store("force-start", "--config", new).output


async def test_a_backup_and_then_its_name_and_new_folders_outlast_a_loss_of_power(tmp_path, monkeypatch):
    store, file, synced = MemoryStore(), tmp_path / "new" / "nightly" / "backup", set()
    await store.put_if_absent("request/1", b"1")
    monkeypatch.setattr(os, "fsync", lambda each: synced.add((os.fstat(each).st_ino, file.exists())))
    await back_up(store, file, records.PREFIX, records.HEAD)
    assert {(file.stat().st_ino, False), (file.parent.stat().st_ino, True)} <= synced
    assert {folder.stat().st_ino for folder in file.parents[1:3]} <= {inode for inode, _ in synced}


async def test_a_fold_during_a_backup_neither_loses_nor_doubles_credit(tmp_path):
    store, restored = MemoryStore(), MemoryStore()
    writer = CreditWriter(store)
    await Folder(store).fold(0, "2031-01-01")
    await writer.commit()
    writer.credit("device", *writer.issue("device", 5), 5)
    await writer.commit()
    folds = [Folder(store).fold(0, "2031-01-01")]
    begun = []

    async def fold_once_the_batch_is_copied(call, key, effect):
        result = effect()
        if call == "get":
            begun.append(key)
        elif begun and folds and result[0][0] == records.HEAD:
            await folds.pop()
        return result

    await back_up(store.client(fold_once_the_batch_is_copied), tmp_path / "b", records.PREFIX, records.HEAD)
    assert not folds
    await restore(restored, tmp_path / "b")
    assert await Balances(restored).page() == {"device": 5}


@pytest.mark.parametrize("rounds", [1, 4])
async def test_a_ledger_that_takes_rounds_to_copy_is_backed_up_and_then_folded(tmp_path, monkeypatch, rounds):
    monkeypatch.setattr(holds, "RENEW_S", 0)
    store, restored = MemoryStore(), MemoryStore()
    writer = CreditWriter(store)
    await writer.commit()
    writer.credit("device", *writer.issue("device", 5), 5)
    await writer.commit()
    await Folder(store).fold(0, "2031-01-01")

    async def rounds_pass_in_each_copy(call, key, effect):
        result = effect()
        if call == "scan" and result and result[0][0] == records.HEAD:
            for _ in range(rounds):
                await Folder(store).fold(0, "2031-01-01")
                for _ in range(3):
                    await asyncio.sleep(0)
        return result

    await back_up(store.client(rounds_pass_in_each_copy), tmp_path / "b", records.PREFIX, records.HEAD)
    await restore(restored, tmp_path / "b")
    assert await Balances(restored).page() == {"device": 5}
    held = await store.get(records.HEAD)
    for _ in range(2):
        await Folder(store).fold(0, "2031-01-01")
    assert await store.get(records.HEAD) != held


async def test_a_day_that_leaves_its_shard_during_a_backup_keeps_its_figures(tmp_path):
    store, restored = MemoryStore(), MemoryStore()
    await store.put_if_absent(records.HEAD, b"a fold that is being carried out")
    shard = await store.put_if_absent(records.shard_key(0), b"yesterday")
    heads = []

    async def the_day_turns_once_the_head_is_copied(call, key, effect):
        result = effect()
        if call == "get":
            heads.append(key)
        elif heads and result and result[0][0] == records.HEAD:
            await store.put_if_absent(records.days_prefix(0) + "day/1", b"yesterday")
            await store.cas(records.shard_key(0), shard.edition, b"today")
        return result

    source = store.client(the_day_turns_once_the_head_is_copied)
    await back_up(source, tmp_path / "b", records.PREFIX, records.HEAD, last=records.DAYS)
    await restore(restored, tmp_path / "b")
    assert {b"yesterday", b"today"} <= {record.value for record in restored.records.values()}


async def test_an_interrupted_restore_may_be_repeated_but_not_with_another_backup(tmp_path):
    store, restored = MemoryStore(), MemoryStore()
    for name in "ab":
        await store.put_if_absent(name, b"")
        await back_up(store, tmp_path / name, records.PREFIX, records.HEAD)
    delay = Delay()
    restored.network = lambda call, key, effect: (delay if key == "b" else direct)(call, key, effect)
    with pytest.raises(StoreAway):
        await restore(restored, tmp_path / "b")
    restored.network = direct
    with pytest.raises(BadInput, match="empty store"):
        await restore(restored, tmp_path / "a")
    await restore(restored, tmp_path / "b")
    assert sorted(restored.records) == ["a", "b", "mark"]


async def test_a_backup_with_a_changed_byte_is_refused_before_anything_is_written(tmp_path):
    store, restored, file = MemoryStore(), MemoryStore(), tmp_path / "backup"
    await store.put_if_absent("credit/total", b"1000 pieces")
    await back_up(store, file, records.PREFIX, records.HEAD)
    whole = file.read_bytes()
    file.write_bytes(whole.replace(b"1000 pieces", b"9000 pieces"))
    with pytest.raises(BadInput, match="damaged"):
        await restore(restored, file)
    assert not restored.records
    file.write_bytes(whole)
    assert await restore(restored, file) == 1


def test_processes_may_open_a_new_file_together(tmp_path):
    keys = [f"key {index}" for index in range(12)]
    with multiprocessing.get_context("spawn").Pool(4) as pool:
        values = pool.starmap(put_in_file, [(tmp_path / "store.sqlite", key) for key in keys], chunksize=1)
    assert values == [key.encode() for key in keys]


def test_a_file_that_is_no_database_is_a_store_that_is_away(tmp_path):
    (tmp_path / "store.sqlite").write_bytes(b"not a database" * 100)
    with pytest.raises(StoreAway, match="not a database"):
        put_in_file(tmp_path / "store.sqlite", "key")


@pytest.mark.parametrize("left", [None, b""], ids=["gone", "emptied"])
def test_only_a_bootstrap_or_a_restore_makes_a_store_where_there_was_one(tmp_path, left):
    config, file = lone_coordinator(tmp_path, "c"), tmp_path / "c" / "store.sqlite"
    (tmp_path / "c" / "library" / "files").mkdir(parents=True)
    (tmp_path / "c" / "library" / "files" / "model").touch()
    wal = file.with_name("store.sqlite-wal")
    wal.write_bytes(b"the last writes")
    if left is not None:
        file.write_bytes(left)
    for command in ("backup", tmp_path / "backup"), ("reinstate",), ("force-start", "--yes"):
        assert shoal_store(*command, "--config", config).exit_code
    assert shoal_store("restore", "--replace", config, "--yes", "--config", config).exit_code
    with pytest.raises(BadInput, match="gone or empty"):
        take_bootstrap(load_settings(config), False)
    assert wal.read_bytes() == b"the last writes" and not (tmp_path / "backup").exists()
    take_bootstrap(load_settings(config), True)
    assert file.stat().st_size


def test_half_a_restore_is_neither_backed_up_nor_restored(tmp_path):
    half, new = lone_coordinator(tmp_path, "half"), lone_coordinator(tmp_path, "new")
    for key in "request/1", "restoring":
        put_in_file(tmp_path / "half" / "store.sqlite", key)
    for done in (
        shoal_store("backup", tmp_path / "backup", "--config", half),
        shoal_store("restore", "--replace", tmp_path / "half" / "store.sqlite", "--yes", "--config", new),
    ):
        assert done.exit_code and "only part of a backup" in done.output


async def test_a_restore_does_not_go_on_with_another_file_of_the_same_name_and_size(tmp_path):
    for name in "ab":
        store = MemoryStore()
        await store.put_if_absent("key", name.encode())
        await back_up(store, tmp_path / name / "backup", records.PREFIX, records.HEAD)
    restored = MemoryStore()
    failing = restored.client(lambda call, key, effect: (away if key == "key" else direct)(call, key, effect))
    with pytest.raises(StoreAway):
        await restore(failing, tmp_path / "a" / "backup")
    with pytest.raises(BadInput, match="part of another"):
        await restore(restored, tmp_path / "b" / "backup")


async def test_a_backup_takes_records_too_large_for_one_call_and_clears_a_killed_ones_draft(tmp_path):
    class Slow(MemoryStore):
        async def scan(self, prefix, after="", limit=1000):
            if limit > 4:
                raise StoreAway("timed out")
            return await super().scan(prefix, after, limit)

    store = Slow()
    for index in range(20):
        await store.put_if_absent(f"answer/{index}", b"")
    (tmp_path / "killed.shoal-draft").write_bytes(b"half")
    assert await back_up(store, tmp_path / "backup", records.PREFIX, records.HEAD) == 20
    assert [path.name for path in tmp_path.iterdir()] == ["backup"]


@pytest.mark.parametrize(
    ("number", "works"), [(errno.EACCES, True), (errno.EINVAL, True), (errno.EIO, False)]
)
async def test_a_backup_whose_folder_is_not_synced_leaves_its_file_only_if_it_says_so(
    tmp_path, monkeypatch, number, works
):
    def fsync(descriptor):
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            raise OSError(number, os.strerror(number))

    monkeypatch.setattr(os, "fsync", fsync)
    await (store := MemoryStore()).put_if_absent("id", b"")
    with contextlib.nullcontext() if works else pytest.raises(BadInput, match="cannot write"):
        await back_up(store, tmp_path / "backup", records.PREFIX, records.HEAD)
    assert [path.name for path in tmp_path.iterdir()] == ["backup"] * works


def test_reinstating_all_leaves_a_key_that_was_withheld_after_an_earlier_restore(tmp_path):
    first, second, third = (("--config", lone_coordinator(tmp_path, name)) for name in "abc")
    identity_file(tmp_path / "a" / "store.sqlite")
    for name in "ada", "mallory":
        asyncio.run(
            put(SqliteStore(tmp_path / "a" / "store.sqlite"), f"account/{name}", b'{"key_hash": "x"}')
        )
    for old, new, good in (first, second, "ada"), (second, third, "--all"):
        file = tmp_path / f"{old[1].stem}.backup"
        shoal_store("backup", file, *old)
        assert "suspended: ada mallory" in shoal_store("restore", "--replace", file, "--yes", *new).output
        assert "suspended: mallory" in shoal_store("reinstate", good, *new).output
    assert "No key is suspended" in shoal_store("reinstate", "mallory", *third).output


def test_a_restored_store_has_no_address_of_the_cluster_that_it_came_from(tmp_path):
    live = msgspec.structs.replace(FIRST_STATE.map, dispatchers=[Process("d", "c0", "live.example", 1)])
    kept = state.State(live, ["c0"], {"c0": Address("live.example", 1)}, "version")
    for key, value in (state.STATE_KEY, kept), (f"{state.MEMBERS_PREFIX}c0", "live.example"):
        asyncio.run(put(SqliteStore(tmp_path / "backup"), key, msgspec.msgpack.encode(value)))
    shoal_store(
        "restore", "--replace", tmp_path / "backup", "--yes", "--config", lone_coordinator(tmp_path, "spare")
    )
    restored = (tmp_path / "spare" / "store.sqlite").read_bytes()
    assert b"version" in restored and b"live.example" not in restored


def test_a_backup_leaves_the_store_room_on_its_own_disk(tmp_path, monkeypatch):
    put_in_file(tmp_path / "c" / "store.sqlite", "key")
    identity_file(tmp_path / "c" / "store.sqlite")
    nearly_full = shutil.disk_usage(tmp_path)._replace(free=4 << 20)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: nearly_full)
    done = shoal_store("backup", tmp_path / "out" / "backup", "--config", lone_coordinator(tmp_path, "c"))
    assert done.exit_code and "the store needs" in done.output and not list((tmp_path / "out").iterdir())


async def test_a_restore_waits_for_few_writes(tmp_path):
    async def network(call, key, effect):
        calls.append(call)
        return effect()

    store, restored, calls = MemoryStore(), MemoryStore(), []
    for index in range(1500):
        await store.put_if_absent(f"request/{index}", b"binding")
    await back_up(store, tmp_path / "backup", "credit/", "credit/head")
    assert await restore(restored.client(network), tmp_path / "backup") == 1500
    assert store.records.keys() < restored.records.keys()
    assert calls.count("put") + calls.count("cas") < 25
