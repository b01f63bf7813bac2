"""Retired slices stay for late claims, unless the operator or the store needs their room."""

import asyncio
import os
import shutil
import time
from pathlib import Path

import aiohttp
import pytest

from shoal.cluster.library import Library
from shoal.model.toy import make_toy
from shoal.origin.library_writer import DAY_S, SPARE_BYTES, LibraryWriter, ShortOfDisk
from shoal.origin.publishing import publish
from tests.clusters import TIMEOUT_S, eventually, readiness_when, status_when
from tests.slice_stores import FaultyStore
from tests.worker.test_runs import running

SLICES, TRUNK, SIZE_BYTES = [str(digit) * 64 for digit in range(4)], "a" * 64, 1000


@pytest.fixture
def writer(tmp_path):
    """Its version has just retired."""
    writer = LibraryWriter(library := Library(tmp_path))
    for name in *SLICES, TRUNK:
        (library.files / name).write_bytes(bytes(SIZE_BYTES))
    for name in SLICES:
        library.save_keys(name, b"keys")
        writer.retired.note(name)
    return writer


def names(folder):
    return sorted(path.name for path in folder.iterdir())


def kept(writer):
    return [name for name in (*SLICES, TRUNK) if writer.library.retired_file(name)]


def shrink_disk(monkeypatch, writer, room_bytes):
    usage = shutil.disk_usage(writer.library.root)

    def disk_usage(_):
        return usage._replace(free=SPARE_BYTES + room_bytes - SIZE_BYTES * len(kept(writer)))

    monkeypatch.setattr(shutil, "disk_usage", disk_usage)


def test_slices_stay_as_long_as_their_keys_and_the_trunk_goes_at_once(writer):
    writer.sweep(SLICES[:1])
    assert kept(writer) == SLICES[1:] and names(writer.library.files) == SLICES[:1]
    long_ago = time.time() - DAY_S - 1
    os.utime(writer.library.keys_file(SLICES[1]), (long_ago, long_ago))
    writer.sweep(SLICES[:1])
    assert names(writer.library.retired) == SLICES[2:]


def test_the_slices_of_late_claims_outlast_a_publish_that_needs_their_room(writer, monkeypatch):
    shrink_disk(monkeypatch, writer, 8 * SIZE_BYTES)
    writer.sweep(())
    with pytest.raises(ShortOfDisk, match="--drop-retired"):
        writer.check_room({"b" * 64: 5 * SIZE_BYTES})
    assert kept(writer) == SLICES


def test_they_outlast_a_publish_that_only_just_fits(writer, monkeypatch):
    writer.sweep(())
    shrink_disk(monkeypatch, writer, 4 * SIZE_BYTES + 1)
    writer.sweep(())
    assert kept(writer) == SLICES


def test_at_the_operators_word_a_version_takes_as_much_of_their_room_as_it_needs(writer, monkeypatch):
    shrink_disk(monkeypatch, writer, 8 * SIZE_BYTES)
    writer.sweep(())
    assert len(kept(writer)) == 4
    writer.check_room({"b" * 64: 5 * SIZE_BYTES}, drops_retired=True)
    assert len(kept(writer)) == 2
    with pytest.raises(ShortOfDisk):
        writer.check_room({"b" * 64: 9 * SIZE_BYTES}, drops_retired=True)
    assert len(kept(writer)) == 2, "they went for a version that can't fit"


def test_they_leave_the_store_its_room(writer, monkeypatch):
    writer.sweep(())
    shrink_disk(monkeypatch, writer, 0)
    writer.sweep(())
    assert not kept(writer)


def test_an_operator_may_delete_them(writer):
    shutil.rmtree(writer.library.retired)
    writer.sweep(())
    assert not kept(writer) and not names(writer.library.files)


@pytest.mark.cluster
@pytest.mark.parametrize("is_elsewhere", [False, True])
async def test_a_retired_slice_is_still_given_out(up, tmp_path, is_elsewhere):
    old, new = make_toy(tmp_path / "old"), make_toy(tmp_path / "new", seed=1)
    name = min(old.manifest.slices_by_hash())
    async with FaultyStore(old, new) as store, aiohttp.ClientSession() as session:
        settings = {"slice_store": store.url} if is_elsewhere else {}
        cluster = await asyncio.to_thread(up, "--model", tmp_path / "old", "--workers", 0, **settings)
        library = Library(Path(cluster.coordinators[0]["dir"]) / "library")
        async with running(cluster, tmp_path), asyncio.timeout(TIMEOUT_S):
            await readiness_when(cluster.url, 200)  # A version that never served has no receipts.
            await publish(tmp_path / "new", cluster.url, until_serving=True)
            await eventually(lambda: not {name, old.version} & set(names(library.files)))
        [coordinator] = (await status_when(cluster.url))["coordinators"]
        origins = [] if is_elsewhere else [coordinator["publish_url"].removesuffix("/publish")]
        for source in f"{cluster.url}/slices", *origins:
            async with asyncio.timeout(TIMEOUT_S):  # The front may still have the older map.
                while await (await session.get(f"{source}/{name}")).read() != old.read(name):
                    await asyncio.sleep(0.05)
            async with session.head(f"{source}/{name}") as head:
                assert head.content_length == len(old.read(name))
            async with session.get(f"{source}/{old.manifest.ends.hash}") as trunk:
                assert trunk.status == 404
