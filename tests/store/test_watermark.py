"""A shared store that has lost any confirmed write is refused."""

import asyncio
import threading

import pytest

from shoal.cluster import stores
from shoal.cluster.state import MEMBERS_PREFIX
from shoal.config.settings import parse_settings
from shoal.store import election, guard, identity, watermark
from shoal.store.base import StoreAway
from tests.store.fakes import Delay, MemoryStore, direct
from tests.store.test_identity import Coordinator, used_store

MEMBERS = {"store_members": {name: {"host": name, "first_port": 9000} for name in "xyz"}}


@pytest.fixture(autouse=True)
def every_call_is_checked(monkeypatch):
    monkeypatch.setattr(guard, "TRUSTED_S", 0)
    monkeypatch.setattr(watermark, "SAVE_TIMEOUT_S", None)


def front_of(store, folder, monkeypatch, shared=MEMBERS):
    monkeypatch.setattr(stores, "open_store", lambda settings: store)
    values = {"name": "a", "dir": "a", "secret_file": "secret-a", **shared}
    return stores.open_guarded(parse_settings(values, folder), may_name=True, process="a/front-0")


async def lose_the_last_write(store, front):
    await front.put_if_absent("request/0", b"kept")
    snapshot = dict(store.records)
    await front.put_if_absent("request/1", b"first answer")
    store.records.clear()
    store.records.update(snapshot)


@pytest.mark.parametrize("shared", [{"store_uri": "mongodb://shared/?tls=false"}, MEMBERS])
@pytest.mark.parametrize("trusted_s", [0, 3600])
async def test_a_shared_store_that_has_lost_a_write_since_the_last_beat_is_refused(
    tmp_path, monkeypatch, trusted_s, shared
):
    store, _ = await used_store(tmp_path)
    monkeypatch.setattr(guard, "TRUSTED_S", trusted_s)
    front = front_of(store, tmp_path, monkeypatch, shared)
    await lose_the_last_write(store, front)
    with pytest.raises(StoreAway, match="gone back in time"):
        await front.put_if_absent("request/1", b"second answer")


async def test_another_process_finds_the_loss_and_tells_all_until_the_start_is_forced(tmp_path):
    store, _ = await used_store(tmp_path)
    front = Coordinator(tmp_path, "a", store, process="front").store
    await lose_the_last_write(store, front)
    everyone = [Coordinator(tmp_path, name, store, process="steward") for name in "ab"]
    for each in everyone:
        with pytest.raises(StoreAway, match="gone back in time"):
            await each.serve()
    await identity.set_back(store, "forced")
    for each in everyone:
        await each.serve()
    assert (await front.put_if_absent("request/2", b"new")).value == b"new"


async def test_a_count_that_lands_late_or_a_damaged_copy_accuses_no_store(tmp_path):
    store, _ = await used_store(tmp_path)
    delay, client = Delay(), store.client()
    front = Coordinator(tmp_path, "a", client, process="front").store
    await front.put_if_absent("request/0", b"")
    client.network = lambda call, key, effect: (delay if "tally" in key else direct)(call, key, effect)
    with pytest.raises(StoreAway, match="timed out"):
        await front.put_if_absent("request/1", b"")
    client.network = direct
    delay.land()
    await asyncio.gather(*(front.put_if_absent(f"request/{index}", b"") for index in range(20)))
    file = tmp_path / "a" / "front.tally"
    file.write_bytes(file.read_bytes().replace(b'"count":', b'"count":9'))
    await Coordinator(tmp_path, "a", MemoryStore(store.records), process="front").serve()


async def test_beats_and_deletions_wait_for_no_count(tmp_path, monkeypatch):
    store, _ = await used_store(tmp_path)
    front = front_of(store, tmp_path, monkeypatch)
    for key in identity.KEY, election.KEY, MEMBERS_PREFIX + "a":
        await front.put_if_absent(key, b"")
    await front.delete("account/ada")
    assert not await store.scan(watermark.PREFIX)


async def test_writes_go_on_while_the_coordinators_own_disk_hangs(tmp_path, monkeypatch):
    store, _ = await used_store(tmp_path)
    front, mended = front_of(store, tmp_path, monkeypatch), threading.Event()
    monkeypatch.setattr(watermark, "SAVE_TIMEOUT_S", 0)
    monkeypatch.setattr(watermark, "write_whole", lambda path, data: mended.wait())
    try:
        async with asyncio.timeout(60):
            await lose_the_last_write(store, front)
        with pytest.raises(StoreAway, match="gone back in time"):
            await front.put_if_absent("request/1", b"second answer")
    finally:
        mended.set()
