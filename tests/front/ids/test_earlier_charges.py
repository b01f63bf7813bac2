"""A release before 0.4 kept only sums, so whatever it left open may be paid for already."""

import msgspec
import pytest
from msgspec.structs import replace

from shoal.front.accounts import use_records
from shoal.front.accounts.keys import Account
from shoal.front.ids import records
from shoal.front.jobs.storage import Storage
from tests.front.accounts.test_keys import bearer
from tests.front.ids.test_one_bill import used_tokens
from tests.front.jobs.clients import ended, job, jsonl, line, once, sdk, submit
from tests.front.scripted import Rig, chat


@pytest.fixture
def settings():
    return {"api_keys": True}


@pytest.mark.parametrize(
    ("bound", "running_days", "is_paid"),
    [({"read_as": 8}, 0, True), ({}, 0, True), ({"read_as": 8}, 1, False), ({"read_as": 9}, 0, False)],
)
async def test_an_id_that_it_bound_and_never_checkpointed_is_not_charged_again(
    rig: Rig, bound, running_days, is_paid
):
    await rig.store.put_if_absent(
        use_records.RUNNING_KEY, msgspec.msgpack.encode(60.0 + 86_400 * running_days)
    )
    ada, body = await bearer(rig, "create", "ada"), chat(n=2)
    first = (await rig.ask(body, "id", **ada))[1]
    before = await used_tokens(rig)
    ((key, record),) = await rig.store.scan(records.PREFIX)
    old = replace(records.decode(record.value), **{"minute": 0, "read_as": 0} | bound)
    assert await rig.store.cas(key, record.edition, msgspec.msgpack.encode(old))
    for key, _ in await rig.store.scan("answer/") + await rig.store.scan("progress/"):
        await rig.store.delete(key)
    assert (await rig.ask(body, "id", front=1, **ada))[1]["choices"] == first["choices"]
    assert before and await used_tokens(rig) == before * (1 if is_paid else 2)


def store_as(monkeypatch, **fields):
    create = Storage.create

    async def as_before(self, head, *more):
        return await create(self, replace(head, **fields) if head.is_open else head, *more)

    monkeypatch.setattr(Storage, "create", as_before)


@pytest.mark.parametrize("named", [{}, {"extra_headers": {"Idempotency-Key": "one"}}])
async def test_its_open_job_is_not_charged_though_no_id_was_bound(rig: Rig, monkeypatch, named):
    async with sdk(rig.urls[0], await rig.fronts[0]._accounts.create(Account("ada"))) as client:
        with monkeypatch.context() as patch:
            store_as(patch, minute=0)
            id = (await client.responses.create(**job(), **named)).id
        assert (await ended(client, id)).usage.output_tokens and await used_tokens(rig) == 0
        assert (await ended(client, (await client.responses.create(**job())).id)).usage.output_tokens
        assert await used_tokens(rig)


async def test_an_open_batch_of_the_release_that_charged_running_lines_is_not_charged(rig: Rig, monkeypatch):
    store_as(monkeypatch, due=None)
    async with sdk(rig.urls[0], await rig.fronts[0]._accounts.create(Account("ada"))) as client:
        id = (await submit(client, jsonl([line("a"), line("b")]))).id
        assert (await once(client.batches.retrieve, id, "completed")).request_counts.completed == 2
    assert await used_tokens(rig) == 0
