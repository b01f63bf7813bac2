"""A job whose client got an error in place of its id does not run, unless somebody has seen it since."""

import asyncio
import os
from functools import partial

import openai
import pytest

from shoal.front.accounts.keys import Account
from shoal.front.ids import records
from shoal.front.jobs import runner
from shoal.front.jobs.records import BatchJob
from shoal.front.jobs.storage import HEADS, QUEUE_ENTRIES
from shoal.front.jobs.unsettled import Unsettled
from shoal.process.shared_counts import HELD_BYTES, PROCESS_BYTES, SharedCounts
from shoal.store.base import StoreAway
from tests.front.ids.test_one_bill import used_tokens
from tests.front.jobs.clients import job, jsonl, line, once, sdk, sweep_after
from tests.front.scripted import TIMEOUT_S, until

NAMED = {"extra_headers": {"Idempotency-Key": "one"}}


class Outage:
    """A front loses the store at a write of a job's head, which lands then or once it is told to."""

    def __init__(self, rig, monkeypatch, is_late=False, is_heard=False, front=0, at="put_if_absent"):
        self.rig, self.is_late, self.write, self.is_on, self.at = rig, is_late, None, False, at
        monkeypatch.setattr(rig.fronts[front]._jobs.storage, "_store", self)
        if not is_heard:
            monkeypatch.setattr(rig.fronts[front]._jobs.runner.withdrawals, "_tell", lambda _: None)

    def __getattr__(self, name):
        async def call(key, *more, **named):
            real = partial(getattr(self.rig.store, name), key, *more, **named)
            if self.is_on:
                raise StoreAway
            if not self.write and name == self.at and key.startswith((HEADS + "res", HEADS + "batch")):
                self.write, self.is_on = real, True
                if not self.is_late:
                    await real()
                raise StoreAway
            return await real()

        return call

    async def end(self):
        self.is_on = False
        if self.is_late:
            await self.until_no_job_is_open()
            await self.write()
        await self.until_no_job_is_open()

    async def until_no_job_is_open(self):
        async with asyncio.timeout(TIMEOUT_S):
            while await self.rig.store.scan(QUEUE_ENTRIES):
                self.rig.fronts[0]._jobs.runner.roster.doubt()
                await asyncio.sleep(0.02)


@pytest.fixture
def settings(monkeypatch):
    monkeypatch.setattr(records, "STORE_RETRY_S", 0.01)
    monkeypatch.setattr(runner, "TICK_S", 0.02)
    return {"api_keys": True}


@pytest.fixture
async def clients(rig):
    key = await rig.fronts[0]._accounts.create(Account("ada"))
    await until(lambda: any(each.is_fit for each in rig.fronts[1]._jobs.runner.roster._peers.values()))
    async with sdk(rig.urls[0], key) as here, sdk(rig.urls[1], key) as there:
        yield here, there


@pytest.fixture(params=["responses", "batches"])
async def order(request, clients):
    """Gives a client's calls for that kind, and what to create."""
    if request.param == "responses":
        return lambda client: client.responses, job()
    file = await clients[0].files.create(file=("lines.jsonl", jsonl([line("a")])), purpose="batch")
    fields = {"input_file_id": file.id, "endpoint": "/v1/chat/completions", "completion_window": "24h"}
    return lambda client: client.batches, fields


async def refused(outage, create):
    asking = asyncio.create_task(create)
    await until(lambda: outage.is_on)
    with pytest.raises(openai.APIStatusError, match="503"):
        await asking


def has_ended(found):
    return found.status in ("completed", "incomplete")


@pytest.mark.parametrize(("named", "is_late"), [({}, False), (NAMED, False), (NAMED, True)])
async def test_it_costs_nothing_and_a_later_retry_makes_it_anew(
    rig, monkeypatch, clients, order, named, is_late
):
    (here, there), (calls, fields), outage = clients, order, Outage(rig, monkeypatch, is_late)
    await refused(outage, calls(here).create(**fields, **named))
    await outage.end()
    assert rig.started.empty() and not await used_tokens(rig)
    assert not (await there.batches.list()).data
    id = (await calls(there).create(**fields, **named)).id
    await once(calls(here).retrieve, id, has_ended)
    assert rig.started.qsize() == 1 and await used_tokens(rig)
    await outage.until_no_job_is_open()
    await sweep_after(rig, 40 * 86_400)
    assert not await rig.store.scan(HEADS)


@pytest.mark.parametrize("is_racing", [False, True])
async def test_one_that_a_retry_was_given_runs(rig, monkeypatch, clients, order, is_racing):
    """A retry that races has looked for the job before it was there."""
    (here, there), (calls, fields), outage = clients, order, Outage(rig, monkeypatch)
    await refused(outage, calls(here).create(**fields, **NAMED))
    with monkeypatch.context() as patch:
        if is_racing:
            storage = rig.fronts[1]._jobs.storage
            last = storage.last
            patch.setattr(
                storage, "last", lambda kind, key: last(kind, key) if "file" in key else asyncio.sleep(0)
            )
        id = (await calls(there).create(**fields, **NAMED)).id
    await outage.end()
    assert has_ended(await calls(here).retrieve(id)) and rig.started.qsize() == 1


@pytest.mark.parametrize("order", ["batches"], indirect=True)
async def test_a_batch_that_a_list_has_shown_runs(rig, monkeypatch, clients, order):
    (here, there), (_, fields), outage = clients, order, Outage(rig, monkeypatch)
    await refused(outage, here.batches.create(**fields))
    (shown,) = (await there.batches.list()).data
    await outage.end()
    assert has_ended(await here.batches.retrieve(shown.id))


@pytest.mark.parametrize("is_lost", [False, True])
async def test_another_front_withdraws_it_if_its_own_is_lost_or_stays_cut_off(
    rig, monkeypatch, clients, order, is_lost
):
    (here, there), (calls, fields), outage = clients, order, Outage(rig, monkeypatch, is_heard=True)
    await refused(outage, calls(here).create(**fields, **NAMED))
    if is_lost:
        await rig.fronts[0]._jobs.runner.stop("it is lost")
    await outage.until_no_job_is_open()
    assert rig.started.empty() and not await used_tokens(rig)
    id = (await calls(there).create(**fields, **NAMED)).id
    await outage.end()
    assert has_ended(await calls(there).retrieve(id)) and rig.started.qsize() == 1


@pytest.mark.parametrize("is_late", [False, True])
async def test_a_retry_whose_claim_lands_and_which_then_fails_keeps_no_job(
    rig, monkeypatch, clients, order, is_late
):
    (here, there), (calls, fields), first = clients, order, Outage(rig, monkeypatch)
    await refused(first, calls(here).create(**fields, **NAMED))
    second = Outage(rig, monkeypatch, is_late, front=1, at="cas")
    await refused(second, calls(there).create(**fields, **NAMED))
    second.is_on = False
    await until(lambda: not rig.fronts[1]._jobs.runner.withdrawals._due)
    await second.write()
    await first.end()
    assert rig.started.empty() and not await used_tokens(rig)


async def test_it_stays_for_a_retry_that_got_it_though_all_other_attempts_fail(
    rig, monkeypatch, clients, order
):
    (here, there), (calls, fields), first = clients, order, Outage(rig, monkeypatch)
    rig.script(automatic=False)
    await refused(first, calls(here).create(**fields, **NAMED))
    id = (await calls(there).create(**fields, **NAMED)).id
    second = Outage(rig, monkeypatch, front=1, at="cas")
    await refused(second, calls(there).create(**fields, **NAMED))
    first.is_on = second.is_on = False
    await until(lambda: not any(front._jobs.runner.withdrawals._due for front in rig.fronts))
    assert (await calls(here).retrieve(id)).status in ("queued", "in_progress")


def fill_disk(rig, monkeypatch):
    async def refuse(*_):
        raise StoreAway

    for call in "cas", "put_if_absent", "delete":
        monkeypatch.setattr(rig.store, call, refuse)


@pytest.fixture
def siblings(rig, tmp_path):
    """The two fronts share memory, as if of one coordinator. Gives what ends the first one's part."""
    with (tmp_path / "counts").open("w+b") as file:
        file.truncate(2 * PROCESS_BYTES)
        for index, front in enumerate(rig.fronts):
            held = SharedCounts(file.fileno(), index, 2).held
            front._jobs.storage.unsettled = Unsettled(rig.roles[0].settings.name, held)
        yield lambda: os.pwrite(file.fileno(), bytes(HELD_BYTES), 0)


async def test_a_job_is_shown_to_its_retry_while_the_store_takes_no_write(rig, monkeypatch, clients, order):
    (here, _), (calls, fields) = clients, order
    rig.script(automatic=False)
    first = await calls(here).create(**fields, **NAMED)
    fill_disk(rig, monkeypatch)
    assert (await calls(here).create(**fields, **NAMED)).id == first.id
    assert [each.id for each in (await here.batches.list()).data] == [first.id] * (first.object == "batch")


async def test_so_it_is_at_a_sibling(rig, monkeypatch, clients, order, siblings):
    (here, there), (calls, fields) = clients, order
    rig.script(automatic=False)
    first = await calls(here).create(**fields, **NAMED)
    fill_disk(rig, monkeypatch)
    assert (await calls(there).create(**fields, **NAMED)).id == first.id


async def test_a_sibling_claims_one_that_is_yet_to_be_withdrawn(rig, monkeypatch, clients, order, siblings):
    (here, there), (calls, fields), outage = clients, order, Outage(rig, monkeypatch)
    await refused(outage, calls(here).create(**fields, **NAMED))
    id = (await calls(there).create(**fields, **NAMED)).id
    await outage.end()
    assert has_ended(await calls(here).retrieve(id)) and rig.started.qsize() == 1


@pytest.mark.parametrize("order", ["batches"], indirect=True)
async def test_a_siblings_list_leaves_it_out_for_as_long_as_its_front_lives(
    rig, monkeypatch, clients, order, siblings
):
    (here, there), (_, fields), outage = clients, order, Outage(rig, monkeypatch)
    await refused(outage, here.batches.create(**fields))
    fill_disk(rig, monkeypatch)
    assert not (await there.batches.list()).data
    siblings()
    assert len((await there.batches.list()).data) == 1


@pytest.mark.parametrize("order", ["batches"], indirect=True)
async def test_one_that_was_withdrawn_since_it_was_read_is_not_shown(
    rig, monkeypatch, clients, order, siblings
):
    outage, storage = Outage(rig, monkeypatch), rig.fronts[1]._jobs.storage
    await refused(outage, clients[0].batches.create(**order[1]))
    (read,) = await storage.heads(BatchJob, "batch/")
    await outage.end()
    await until(lambda: not storage.unsettled.may_have(read))
    assert await storage.claim(read) is None
