"""An account's use is added once, whatever becomes of a write, and also while its front drains."""

import asyncio

import pytest

from shoal.front.accounts import usage
from shoal.front.accounts.usage import Usage
from shoal.front.ids import checkpoints
from shoal.store.base import StoreAway
from tests.front.accounts.test_keys import bearer
from tests.front.scripted import PATIENCE_S, FlakyStore, Rig, chat, until
from tests.store.fakes import MemoryStore


@pytest.fixture
def settings(monkeypatch):
    monkeypatch.setattr(usage, "WRITE_EVERY_S", 0.05)
    monkeypatch.setattr(checkpoints, "PERIOD_S", 0.05)
    return {"api_keys": True, "drain_s": 2 * PATIENCE_S}


@pytest.mark.parametrize("has_landed", [False, True])
async def test_use_is_added_once_after_a_write_that_failed(tmp_path, monkeypatch, has_landed):
    store = FlakyStore(tmp_path / "store")
    own, other, cas = Usage(store, "c0", tmp_path), Usage(store, "c1", tmp_path), store.real.cas

    async def fail(*arguments):
        if has_landed:
            await cas(*arguments)
        raise StoreAway

    own.add("ada", requests=1, tokens=10)
    with monkeypatch.context() as outage:
        outage.setattr(store.real, "cas", fail)
        await own.write()
    other.add("ada", requests=1, tokens=100)
    await other.write()
    own.add("ada", tokens=1000)
    assert await own.read_all() == {"ada": {"requests": 2, "tokens": 1110}}
    await store.real.close()


@pytest.mark.parametrize("was_written", [False, True])
async def test_the_use_that_a_killed_front_left_is_added_once_by_its_next_process(tmp_path, was_written):
    store = MemoryStore()
    killed = Usage(store, "c0/front-0", tmp_path)
    writing = asyncio.create_task(killed.write_forever())
    killed.add("ada", requests=1, tokens=10)
    await until(lambda: list(tmp_path.glob("*.usage")))
    writing.cancel()
    await asyncio.wait([writing])
    if was_written:
        await killed.write()
    await Usage(store, "c0/front-1", tmp_path).write()
    successor = Usage(store, "c0/front-0", tmp_path)
    successor.add("ada", requests=1, tokens=100)
    assert await successor.read_all() == {"ada": {"requests": 2, "tokens": 110}}


async def test_a_draining_front_goes_on_writing_use_and_checkpoints(rig: Rig):
    ada = await bearer(rig, "create", "ada")
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), **ada) as ending, await rig.post(chat(stream=True), **ada):
        first, second = await rig.next_stream(), await rig.next_stream()
        rig.tasks[0].cancel()
        async with asyncio.timeout(PATIENCE_S):
            while (await rig.get("/readyz"))[0] == 200:
                await asyncio.sleep(0.01)
            first.send()
            second.send(2)
            await ending.read()
            prompt = len(first.start.prompt)
            used = {"ada": {"requests": 2, "tokens": 2 * (prompt - prompt // 2) + 6 + 2}}
            reader, store = Usage(rig.store, "reader", rig.folder), rig.store.real
            while await reader.read_all() != used or not await store.scan(checkpoints.PREFIX):
                await asyncio.sleep(0.01)


async def test_an_old_copy_of_a_fronts_file_adds_nothing_again(tmp_path):
    front, file = Usage(store := MemoryStore(), "c0/front-0", tmp_path), tmp_path / "front-0.usage"
    front.add("ada", requests=1)
    while not file.exists():
        await front.save()
    old = file.read_bytes()
    await front.write()
    front.add("ada", requests=1)
    await front.write()
    file.write_bytes(old)
    assert (await Usage(store, "c0/front-0", tmp_path).read_all())["ada"]["requests"] == 2


async def test_the_use_of_a_front_that_no_longer_runs_is_added_once(tmp_path):
    store = MemoryStore()
    (tmp_path / "front-3.usage").write_text('{"ada": [[7, 1, 10]]}')
    for index in 0, 1, 1:
        (front := Usage(store, f"c0/front-{index}", tmp_path)).adopt(index, 2)
        await front.write()
    assert await front.read_all() == {"ada": {"requests": 1, "tokens": 10}}
