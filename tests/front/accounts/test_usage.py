"""An account's use is added once, whatever becomes of a write, and also while its front drains."""

import asyncio
import errno
import json
import secrets
import time
from pathlib import Path

import pytest

from shoal.front import charges
from shoal.front.accounts import readings, usage, use_records
from shoal.front.accounts.quotas import Deposit, Quotas
from shoal.front.accounts.usage import Usage
from shoal.front.charges import Meter, Tariff
from shoal.front.ids import checkpoints
from shoal.store.base import StoreAway
from shoal.store.checksums import Damaged
from tests.front.accounts.test_keys import bearer
from tests.front.scripted import TIMEOUT_S, FlakyStore, Rig, chat, until
from tests.store.fakes import Hold, MemoryStore


@pytest.fixture
def settings(monkeypatch):
    monkeypatch.setattr(usage, "WRITE_EVERY_S", 0.05)
    monkeypatch.setattr(checkpoints, "PERIOD_S", 0.05)
    return {"api_keys": True, "drain_s": 2 * TIMEOUT_S}


def add(front, requests=0, tokens=0, minute=1, name=None):
    for _ in range(requests):
        front.count_request("ada")
    meter = Meter.new("ada")
    meter.on_opened(0, Tariff(1))
    meter.on_tokens(0, tokens)
    front.follow(meter, minute, name or secrets.token_hex(8))
    meter.on_ended(is_whole=True)


def started(store, folder, index=0, count=1):
    front = Usage(store, f"c0/front-{index}", folder)
    front.inherit(index, count, lambda account: Deposit(Quotas(), account))
    return front


@pytest.mark.parametrize("has_landed", [False, True])
async def test_use_is_added_once_after_a_write_that_failed(tmp_path, monkeypatch, has_landed):
    store = FlakyStore(tmp_path / "store")
    own, other, cas = Usage(store, "c0", tmp_path), Usage(store, "c1", tmp_path), store.real.cas

    async def fail(*arguments):
        if has_landed:
            await cas(*arguments)
        raise StoreAway

    add(own, tokens=1)
    await own.write()  # So that there are records to replace.
    add(own, requests=1, tokens=10)
    with monkeypatch.context() as outage:
        outage.setattr(store.real, "cas", fail)
        await own.write()
    add(other, requests=1, tokens=100)
    await other.write()
    add(own, tokens=1000)
    assert await own.read_all() == {"ada": {"requests": 2, "tokens": 1111}}
    await store.real.close()


@pytest.mark.parametrize("was_written", [False, True])
async def test_the_use_that_a_killed_front_left_is_added_once_by_its_next_process(tmp_path, was_written):
    store = MemoryStore()
    killed = Usage(store, "c0/front-0", tmp_path)
    writing = asyncio.create_task(killed.write_forever())
    add(killed, requests=1, tokens=10)
    await until(lambda: list(tmp_path.glob("*.readings")))
    writing.cancel()
    await asyncio.wait([writing])
    if was_written:
        await killed.write()
    await Usage(store, "c0/front-1", tmp_path).write()
    successor = started(store, tmp_path)
    add(successor, requests=1, tokens=100)
    assert await successor.read_all() == {"ada": {"requests": 2, "tokens": 110}}


async def test_a_draining_front_goes_on_writing_use_and_checkpoints(rig: Rig):
    ada = await bearer(rig, "create", "ada")
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), **ada) as ending, await rig.post(chat(stream=True), **ada):
        first, second = await rig.next_stream(), await rig.next_stream()
        rig.tasks[0].cancel()
        async with asyncio.timeout(TIMEOUT_S):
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
    front, file = Usage(store := MemoryStore(), "c0/front-0", tmp_path), tmp_path / "front-0.readings"
    add(front, requests=1)
    while not file.exists():
        await front.save()
    old = file.read_bytes()
    await front.write()
    add(front, requests=1)
    await front.write()
    file.write_bytes(old)
    assert (await started(store, tmp_path).read_all())["ada"]["requests"] == 2


async def test_the_use_of_a_front_that_no_longer_runs_is_added_once(tmp_path):
    store = MemoryStore()
    add(gone := started(store, tmp_path, 3, 4), requests=1, tokens=10)
    await gone.save()
    for index in 0, 1, 1:
        await (front := started(store, tmp_path, index, 2)).save()
    assert sorted(path.name for path in tmp_path.iterdir()) == ["front-0.readings", "front-1.readings"]
    assert await front.read_all() == {"ada": {"requests": 1, "tokens": 10}}


FIRST = 1 << 52


@pytest.mark.parametrize(
    ("last", "numbers", "new"),
    [(None, [7], 1), (9, [9, 7], 1), (5, [9, 7], 2), (FIRST + 5, [FIRST + 1, FIRST + 9], 1)],
)
async def test_the_files_and_records_of_earlier_releases_are_added_once(tmp_path, last, numbers, new):
    store, file = MemoryStore(), tmp_path / "front-3.usage"
    stored = {"requests": 5, "tokens": 50} | ({"batch of c0/front-3": last} if last else {})
    await store.put_if_absent("usage/ada", json.dumps(stored).encode())
    for index in 0, 1, 1:
        file.write_text(json.dumps({"ada": [[number, 1, 10] for number in numbers]}))
        await (front := started(store, tmp_path, index, 2)).write()
    add(front, requests=1, tokens=1000)
    assert await front.read_all() == {"ada": {"requests": 6 + new, "tokens": 1050 + 10 * new}}
    assert not file.exists()


async def test_an_earlier_releases_file_that_cannot_be_read_for_a_moment_is_kept(tmp_path, monkeypatch):
    def fail(path):
        raise OSError(errno.EMFILE, "Too many open files")

    (tmp_path / "front-0.usage").write_text(json.dumps({"ada": [[FIRST + 1, 1, 70]]}))
    front = started(MemoryStore(), tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", fail)
        await front.write()
    assert await front.read_all() == {"ada": {"requests": 1, "tokens": 70}}


async def test_a_file_with_a_flipped_bit_loses_only_that_block(tmp_path):
    blocks = [readings.block([charges.Reading("ada", 0, id, requests=1)]) for id in range(3)]
    blocks[1] = blocks[1][:-2] + bytes([blocks[1][-2] ^ 4]) + blocks[1][-1:]
    (tmp_path / "front-0.readings").write_bytes(b"".join(blocks) + bytes(20))
    assert (await started(MemoryStore(), tmp_path).read_all())["ada"]["requests"] == 2


async def test_a_damaged_page_holds_up_no_other(tmp_path):
    async def network(call, key, effect):
        if key.startswith("charges/000000001/") and is_damaged:
            raise StoreAway from Damaged(key)
        return effect()

    front, is_damaged = started(MemoryStore(network=network), tmp_path), True
    add(front, tokens=1, minute=1)
    add(front, tokens=10, minute=2)
    assert (await front.read_all())["ada"]["tokens"] == 10
    is_damaged = False
    assert (await front.read_all())["ada"]["tokens"] == 11


async def test_old_pages_go_but_their_use_stays_and_no_clock_takes_them_early(tmp_path, monkeypatch):
    front = started(store := MemoryStore(), tmp_path)
    add(front, tokens=10, name="late")
    await front.write()
    monkeypatch.setattr(time, "time", lambda: 1e12)
    await use_records.sweep(store, use_records.PAGE_KEPT_S)
    assert await store.scan(use_records.PAGES)
    await use_records.sweep(store, 60)
    assert not await store.scan(use_records.PAGES)
    add(front, tokens=10, name="late")
    assert (await front.read_all())["ada"]["tokens"] == 10


@pytest.mark.parametrize("fate", ["damaged", "dropped"])
async def test_use_is_counted_without_the_record_of_the_running_time(tmp_path, fate):
    async def network(call, key, effect):
        if key == use_records.RUNNING_KEY and fate == "damaged":
            raise StoreAway from Damaged(key)
        return effect()

    add(front := started(store := MemoryStore(), tmp_path), tokens=1, minute=9000)
    await front.write()
    await use_records.sweep(store, 2 * use_records.PAGE_KEPT_S)
    await store.delete(use_records.RUNNING_KEY)
    for sweeps in 1, 2:
        front = started(store.client(network), tmp_path)
        add(front, tokens=10, minute=await front.read_minute())
        assert (await front.read_all())["ada"]["tokens"] == 1 + 10 * sweeps
        await use_records.sweep(store, 60)


def test_an_id_that_is_retried_after_its_answer_has_gone_pays_in_a_page_that_is_open():
    day = charges.RETRIED_FOR_MINUTES
    minutes = [charges.minute_of(10, 10 + age) for age in (-5, 0, day - 1, 9 * day + 5)]
    assert minutes == [10, 10, 10, 10 + 9 * day]


async def test_all_of_an_accounts_requests_of_a_minute_take_two_writes(tmp_path):
    front = started(store := FlakyStore(tmp_path / "store"), tmp_path)
    for _ in range(1000):
        add(front, tokens=5)
    await front.write()
    await front.write()
    assert store.calls == ["peek", "put_if_absent"] * 2
    await store.real.close()


async def test_a_write_that_waits_for_another_takes_what_came_meanwhile(tmp_path):
    front = started(store := MemoryStore(network=(hold := Hold("put", use_records.PAGES))), tmp_path)
    add(front, tokens=1)
    writes = asyncio.gather(front.write(), front.write())
    await hold.reached.wait()
    add(front, tokens=10)
    add(front, tokens=100)
    hold.released.set()
    await writes
    assert (await use_records.read_all(store))["ada"]["tokens"] == 111


@pytest.mark.parametrize("is_killed", [False, True])
async def test_a_batch_that_the_store_has_forgotten_is_not_charged(tmp_path, is_killed):
    async def network(call, key, effect):
        if is_away:
            raise StoreAway
        return effect()

    front, is_away = started(store := MemoryStore(network=network), tmp_path), True
    front.count_batch("ada", 1, "batch", 10)
    add(front, tokens=1)
    assert len(front.meters) == 1  # Its keeper gets these.
    await (front.save() if is_killed else front.write())
    is_away = False
    assert (await (started(store, tmp_path) if is_killed else front).read_all())["ada"]["tokens"] == 1


async def test_a_damaged_total_holds_up_neither_other_accounts_nor_the_sweep(tmp_path):
    async def network(call, key, effect):
        if key == "use/ada":
            raise StoreAway from Damaged(key)
        return effect()

    front = started(store := MemoryStore(network=network), tmp_path)
    add(front, tokens=1)
    front.count_batch("bob", 1, "batch", 10)
    await front.write()
    await use_records.sweep(store, 2 * use_records.PAGE_KEPT_S)
    assert [key for key, _ in await store.scan(use_records.PAGES)] == ["charges/000000001/ada"]
    assert await use_records.read_all(store) == {"bob": {"requests": 0, "tokens": 10}}
