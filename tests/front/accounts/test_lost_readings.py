"""What has been shown as finished is charged, though its front is lost with all that it had noted."""

import asyncio
import time

import pytest

from shoal.front.accounts import usage, use_records
from shoal.front.accounts.keys import Account
from shoal.front.ids import answers
from shoal.front.ids.answers import CLOCK_LAG_S
from shoal.store.base import MAX_VALUE_BYTES, StoreAway
from tests.front.accounts.test_keys import bearer
from tests.front.jobs.clients import ended, job, jsonl, line, once, results, sdk, submit
from tests.front.scripted import Rig, chat

BODY = {"prompt": [5] * 100, "max_tokens": 6}


@pytest.fixture
def settings(monkeypatch):
    monkeypatch.setattr(usage, "WRITE_EVERY_S", 3600.0)  # No front lives until its next round.
    monkeypatch.setattr(answers, "RECHARGE_AFTER_S", 3600.0)
    return {"api_keys": True}


def price(shown):
    return shown["total_tokens"] - shown["prompt_tokens_details"]["cached_tokens"]


async def stored_tokens(rig):
    return (await use_records.read_all(rig.store)).get("ada", use_records.UNUSED)["tokens"]


async def sweep(rig):
    await rig.fronts[1]._answers.sweep(time.time() + 90_000, 90_000 + CLOCK_LAG_S)


async def restart(rig, monkeypatch):
    """Other fronts, with empty disks."""
    monkeypatch.setattr(answers, "RECHARGE_AFTER_S", 0.0, raising=False)
    (folder := rig.folder / "again").mkdir()
    await (again := Rig(folder, rig.models)).store.real.close()
    again.store.real = rig.store
    await again.start(api_keys=True)
    return again


@pytest.mark.parametrize("set_back_s", [0, 9 * 86_400])
async def test_a_front_that_comes_back_with_an_empty_disk_charges_the_replies_that_it_finished(
    rig, monkeypatch, set_back_s
):
    ada = await bearer(rig, "create", "ada")
    due = sum([price((await rig.ask(body, **ada))[1]["usage"]) for body in (BODY, chat(n=3))])
    async with sdk(rig.urls[0], ada["Authorization"].removeprefix("Bearer ")) as client:
        shown = (await ended(client, (await client.responses.create(**job())).id)).usage
    due += shown.total_tokens - shown.input_tokens_details.cached_tokens
    monkeypatch.setattr(time, "time", lambda now=time.time: now() - set_back_s)
    again = await restart(rig, monkeypatch)
    try:
        async with asyncio.timeout(10):
            while await stored_tokens(rig) != due:
                await asyncio.sleep(0.01)
    finally:
        await again.close()
    for front in rig.fronts:  # Its old disk turns up after all.
        await front._usage.write()
    assert await stored_tokens(rig) == due


@pytest.mark.parametrize("was_charged", [False, True])
async def test_an_answer_is_charged_once_before_it_is_deleted(rig, was_charged):
    _, reply = await rig.ask(BODY, "id", **await bearer(rig, "create", "ada"))
    if was_charged:
        await rig.fronts[0]._usage.write()
    await sweep(rig)
    assert not await rig.store.scan("answer/")
    assert await stored_tokens(rig) == price(reply["usage"])


async def test_an_answer_stays_until_its_charge_is_in_the_store(rig, monkeypatch):
    async def fail(*_):
        raise StoreAway

    await rig.ask(BODY, "id", **await bearer(rig, "create", "ada"))
    monkeypatch.setattr(use_records, "count", fail)
    with pytest.raises(StoreAway):
        await sweep(rig)
    assert await rig.store.scan("answer/")


async def test_an_answer_fits_its_record_together_with_the_costs_of_many_choices(rig, monkeypatch):
    ada, slack = await bearer(rig, "create", "ada"), MAX_VALUE_BYTES - answers.WHOLE_BYTES
    await rig.ask(BODY | {"n": 128}, "first", **ada)
    [(_, record)] = await rig.store.scan("answer/")
    monkeypatch.setattr(answers, "WHOLE_BYTES", len(record.value) - slack - 1)
    await rig.ask(BODY | {"n": 128}, "again", **ada)
    assert len(await rig.store.scan("answer/")) > 2


async def test_a_batch_ends_only_once_its_charge_is_in_the_store(rig):
    async with sdk(rig.urls[0], await rig.fronts[0]._accounts.create(Account("ada"))) as client:
        batch = await submit(client, jsonl([line("one"), line("two")]))
        batch = await once(client.batches.retrieve, batch.id, "completed")
        lines = await results(client, batch.output_file_id)
    due = sum(price(each["response"]["body"]["usage"]) for each in lines)
    assert await stored_tokens(rig) == due
    await sweep(rig)
    for front in rig.fronts:
        await front._usage.write()
    assert await stored_tokens(rig) == due


async def test_an_answer_that_a_wrong_clock_dated_ahead_is_charged_while_its_page_is_open(rig, monkeypatch):
    ada = await bearer(rig, "create", "ada")
    with monkeypatch.context() as ahead:
        ahead.setattr(time, "time", lambda now=time.time: now() + 9 * 86_400)
        _, reply = await rig.ask(BODY, "id", **ada)
    for _ in range(120):
        await rig.fronts[1]._answers.sweep(time.time(), 60.5)
    assert await stored_tokens(rig) == price(reply["usage"])
