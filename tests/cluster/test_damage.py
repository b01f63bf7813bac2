"""Damaged and lost files cost time, never a right answer, and heal without a restart."""

import asyncio
import os
import shutil
import signal
from pathlib import Path

import pytest

from shoal.model.format import Model
from shoal.store.backup import copy_into
from shoal.store.sqlite import SqliteStore
from tests.clusters import chat, chat_body, eventually, holds_bytes, readiness_when, roles_of, signal_each
from tests.store.test_backup import shoal_store

pytestmark = pytest.mark.cluster


def library_of(coordinator):
    return Path(coordinator["dir"]) / "library"


def spoil(path):
    """In place, and with the time of modification kept."""
    stat = path.stat()
    with path.open("r+b") as file:
        file.seek(stat.st_size // 2)
        file.write(b"\xa5" * min(4096, stat.st_size // 4))
    os.utime(path, ns=(stat.st_atime_ns, stat.st_mtime_ns))


def remove_library(coordinator):
    """In one step, since the origin makes its folders again as they go."""
    library = library_of(coordinator)
    shutil.rmtree(library.rename(library.with_name("removed")))


async def check_replies(cluster, seed):
    for url in cluster.urls:
        await readiness_when(url, 200)
        assert await chat(url, chat_body(seed)) == cluster.expected(chat_body(seed))


async def test_every_kind_of_file_heals_under_running_and_restarting_roles(up):
    cluster = up("--workers", 3)
    [coordinator], model = cluster.coordinators, Model.open(cluster.model_dir)
    files, keys = library_of(coordinator) / "files", library_of(coordinator) / "keys"
    manifest, (one, other, *_) = model.manifest, model.manifest.slices[0]
    hashes = manifest.layers[0].hash, manifest.ends.hash, manifest.tokenizer.hash, model.version, one.hash
    whole = {path: path.read_bytes() for path in (*(files / name for name in hashes), *keys.iterdir())}
    harms = (
        lambda: [spoil(path) for path in whole if path.parent == files],
        lambda: [os.truncate(path, 9) for path in whole],
        lambda: shutil.copy(keys / other.hash, keys / one.hash),
        lambda: remove_library(coordinator),
    )
    for seed, harm in enumerate(harms):
        harm()
        if seed == 0:
            assert await chat(cluster.url, chat_body(99)) == cluster.expected(chat_body(99))
        signal_each(roles_of(coordinator, "engine", "dispatcher", "front"), signal.SIGKILL)
        await eventually(lambda: all(holds_bytes(path, content) for path, content in whole.items()))
        await check_replies(cluster, seed)


@pytest.mark.parametrize("kind", ["engine", "dispatcher", "front"])
async def test_a_role_that_lacks_a_file_fails_readiness_until_the_repair(up, kind):
    cluster = up("--workers", 3)
    [coordinator], manifest = cluster.coordinators, Model.open(cluster.model_dir).manifest
    needs = {"engine": manifest.layers[1], "dispatcher": manifest.slices[1][0], "front": manifest.tokenizer}
    source, aside = cluster.model_dir / "files" / needs[kind].hash, cluster.folder / "aside"
    source.rename(aside)
    spoil(library_of(coordinator) / "files" / source.name)
    (library_of(coordinator) / "keys" / source.name).unlink(missing_ok=True)
    signal_each(roles_of(coordinator, kind), signal.SIGKILL)
    await eventually(lambda: "Cannot repair" in cluster.up.log.read_text())
    await readiness_when(cluster.url, 503)
    aside.rename(source)
    await check_replies(cluster, 1)


async def test_half_a_restore_is_neither_served_nor_built_on(up, tmp_path):
    cluster = up("--workers", 3)
    [coordinator], backup = cluster.coordinators, tmp_path / "backup"
    config, file = (
        ("--config", cluster.folder / "c0" / "shoal.toml"),
        Path(coordinator["dir"]) / "store.sqlite",
    )
    await asyncio.to_thread(shoal_store, "backup", backup, *config)
    await cluster.kill(coordinator)
    for path in file.parent.glob("store.sqlite*"):
        path.unlink()

    def interrupt_in_the_ledger(key, value):
        if key.startswith("credit/"):
            raise InterruptedError
        return value

    store = SqliteStore(file)
    with pytest.raises(InterruptedError):
        await copy_into(store, backup, interrupt_in_the_ledger)
    half = await store.scan("")
    cluster.restart(coordinator)
    await eventually(lambda: "only part of a backup" in (cluster.folder / "restarted.log").read_text())
    await readiness_when(cluster.url, 503)
    assert await store.scan("") == half
    await store.close()
    assert (
        "is in use"
        in (await asyncio.to_thread(shoal_store, "restore", "--replace", backup, "--yes", *config)).output
    )
    await cluster.kill(coordinator)
    assert (
        "Restored"
        in (await asyncio.to_thread(shoal_store, "restore", "--replace", backup, "--yes", *config)).output
    )
    cluster.restart(coordinator)
    await check_replies(cluster, 1)


async def test_a_coordinator_whose_store_is_unreadable_is_not_ready(up):
    cluster = up("--workers", 3)
    [coordinator] = cluster.coordinators
    await cluster.kill(coordinator)
    for path in Path(coordinator["dir"]).glob("store.sqlite*"):
        path.write_bytes(b"\xa5" * 8192)
    cluster.restart(coordinator)
    await readiness_when(cluster.url, 503, saying="store")
