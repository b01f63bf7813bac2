"""A reply that never finishes is charged, though its coordinator is lost with its disk."""

import asyncio
import contextlib

import pytest

from shoal.front import server
from shoal.front.accounts import copies, readings, usage, use_records
from tests.front.accounts.test_keys import bearer
from tests.front.accounts.test_lost_readings import BODY, stored_tokens
from tests.front.ids.test_one_bill import used_tokens
from tests.front.jobs.test_charges_and_clocks import hang_up
from tests.front.scripted import TIMEOUT_S, until


@pytest.fixture
def settings(monkeypatch, request):
    monkeypatch.setattr(usage, "WRITE_EVERY_S", 3600.0)  # No front lives until its next round.
    monkeypatch.setattr(server, "TICK_S", 0.05)
    monkeypatch.setattr(copies, "SILENT_S", 0.25)
    monkeypatch.setattr(server, "is_embedded", lambda settings: False)
    return {"api_keys": True}


def cut_off(front, monkeypatch):
    """Nothing more leaves it."""
    monkeypatch.setattr(front._gossip, "send_copy", lambda *_: None)


def kept_tokens(folder):
    found = [each for path in folder.glob("*.copy") for each in readings.read(path).values()]
    return sum(cost.tokens for each in found for cost in each.costs.values())


async def until_stored(rig, tokens):
    async with asyncio.timeout(TIMEOUT_S):
        while await stored_tokens(rig) != tokens:
            await asyncio.sleep(0.01)


@contextlib.asynccontextmanager
async def streaming(rig, ada):
    """Its client has two tokens."""
    rig.script(automatic=False)
    async with await rig.post(BODY | {"stream": True}, "id", **ada):
        (await rig.next_stream()).send(2)
        await until(lambda: rig.fronts[0]._traffic.tokens == 2)
        yield


async def test_a_reply_that_broke_off_is_charged_though_its_front_is_lost_with_its_disk(rig, monkeypatch):
    await until(rig.fronts[0]._gossip.route_to_keeper)
    await hang_up(rig, "id", await bearer(rig, "create", "ada"))
    await until(lambda: not rig.fronts[0]._copier._unsent)
    cut_off(rig.fronts[0], monkeypatch)
    await until_stored(rig, 50 + 2)
    await until(lambda: not list(rig.roles[1].settings.dir.glob("*.copy")))
    assert await used_tokens(rig) == 50 + 2  # It was not lost after all.


async def test_a_running_reply_is_charged_without_a_tick_and_its_retry_pays_the_rest(rig, monkeypatch):
    lost, ada = rig.fronts[0], await bearer(rig, "create", "ada")
    await until(lost._gossip.route_to_keeper)
    monkeypatch.setattr(lost._copier, "tick", lambda: None)
    async with streaming(rig, ada):
        await until(lambda: not lost._copier._unsent)
        cut_off(lost, monkeypatch)
        await until_stored(rig, 50 + 2)
    rig.script(automatic=True)
    await rig.ask(BODY, "id", front=1, **ada)
    await rig.fronts[1]._usage.write()
    assert await stored_tokens(rig) == 50 + 6


async def test_a_copy_outlasts_its_keepers_process_while_the_store_is_away(rig, monkeypatch):
    lost, folder = rig.fronts[0], rig.roles[1].settings.dir
    await until(lost._gossip.route_to_keeper)
    monkeypatch.setattr(rig.fronts[1]._keeper, "_charge_silent", lambda: asyncio.sleep(0))
    async with streaming(rig, await bearer(rig, "create", "ada")):
        await until(lambda: any(each.reading.costs for each in lost._usage.meters))
        rig.store.away = True
        await until(lambda: kept_tokens(folder) == 2)
        cut_off(lost, monkeypatch)
        keeping = asyncio.create_task(copies.Keeper(rig.store, folder, 0, 1).write_forever())
        rig.store.away = False
        await until_stored(rig, 50 + 2)
        keeping.cancel()


async def test_a_keeper_that_has_missed_messages_gets_all_again(rig, monkeypatch):
    await until(rig.fronts[0]._gossip.route_to_keeper)
    ada = await bearer(rig, "create", "ada")
    with monkeypatch.context() as patch:
        cut_off(rig.fronts[0], patch)
        await hang_up(rig, "id", ada)
        await until(lambda: not rig.fronts[0]._copier._unsent)
    await until(lambda: kept_tokens(rig.roles[1].settings.dir) == 2)


async def test_a_keeper_drops_what_the_store_has_and_asks_the_store_nothing(rig, monkeypatch):
    async def note(store, found):
        charged.extend(found)

    charged, folder = [], rig.roles[1].settings.dir
    monkeypatch.setattr(use_records, "make_sure_of", note)
    monkeypatch.setattr(copies, "SILENT_S", 3600.0)
    await until(rig.fronts[0]._gossip.route_to_keeper)
    await hang_up(rig, "id", await bearer(rig, "create", "ada"))
    await until(lambda: kept_tokens(folder) == 2)
    await rig.fronts[0]._usage.write()
    await until(lambda: kept_tokens(folder) == 0)
    monkeypatch.setattr(copies, "SILENT_S", 0.0)
    await rig.fronts[1]._keeper._charge_silent()
    assert not charged


async def test_the_store_keeps_the_copy_of_a_front_that_hears_no_other_coordinator(rig, monkeypatch):
    lost = rig.fronts[0]
    monkeypatch.setattr(lost._gossip, "route_to_keeper", lambda: None)
    async with streaming(rig, await bearer(rig, "create", "ada")):
        monkeypatch.setattr(server, "SWEEP_PERIOD_S", 0.01)
        sweeping = asyncio.create_task(lost._sweep_forever())
        await until_stored(rig, 50 + 2)
        sweeping.cancel()
    assert await used_tokens(rig) == 50 + 2


async def test_a_front_that_comes_back_empty_replaces_no_copy_in_the_store(rig):
    for owner, tokens in ("lost", 5), ("empty", 0):
        meter = rig.fronts[0]._usage.count_batch("ada", 1, owner, tokens)
        await use_records.put_copy(rig.store, "c9/front-0", owner, readings.block([meter.reading]))
    await use_records.charge_copies(rig.store)
    assert await stored_tokens(rig) == 5
    assert (await rig.store.get(use_records.COPIES + "c9/front-0")).value == b"\x80"  # An empty map.
