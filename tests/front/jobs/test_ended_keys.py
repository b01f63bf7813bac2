"""What waits is held to its account's later revocation, change of key or closing."""

import asyncio
from unittest.mock import AsyncMock

import openai
import pytest

from shoal.cluster.endings import effects
from shoal.front.engines.chat import Status
from shoal.store.base import upsert
from tests.front.accounts.test_keys import keys
from tests.front.jobs.clients import ended, job, jsonl, line, once, results, submit
from tests.front.jobs.test_accounts import client_of, settings  # noqa: F401
from tests.front.jobs.test_pausing import jobs as pause
from tests.front.scripted import chat, until


async def paused_jobs(rig, client):
    await pause(rig, "pause")
    return (await client.responses.create(**job())).id, (await submit(client, jsonl([line("a")]))).id


async def assert_fail(client, response, batch, code):
    assert (await ended(client, response)).error.code == code
    done = await once(client.batches.retrieve, batch, "completed")
    assert not done.output_file_id and code in str(await results(client, done.error_file_id))


@pytest.mark.parametrize("acts", [["revoke"], ["rotate", "revoke"], ["revoke", "rotate"]], ids="-".join)
async def test_a_revoked_keys_jobs_never_start_and_a_later_keys_do(rig, client_of, acts):  # noqa: F811
    ids = await paused_jobs(rig, await client_of("create", "ada"))
    for act in acts:
        await keys(rig, act, "ada")
    ada = await client_of("rotate", "ada")
    later = (await ada.responses.create(**job())).id
    await pause(rig, "resume")
    await assert_fail(ada, *ids, "invalid_api_key")
    assert not (await ended(ada, later)).error


async def test_nor_do_they_after_a_restore(rig, client_of, monkeypatch):  # noqa: F811
    ids = await paused_jobs(rig, await client_of("create", "ada"))
    backed_up = (await rig.store.real.get("account/ada")).value
    monkeypatch.setattr(rig.fronts[0]._accounts.endings, "save", saved := AsyncMock())
    for act in "revoke", "rotate":
        await keys(rig, act, "ada")
    await upsert(rig.store.real, "account/ada", lambda _: backed_up)
    await effects._repeat_one(rig.store.real, *saved.call_args.args)  # The log keeps only the last.
    ada = await client_of("rotate", "ada")
    await pause(rig, "resume")
    await assert_fail(ada, *ids, "invalid_api_key")


async def test_a_replaced_keys_stream_ends_while_its_job_waits_and_a_running_one_goes_on(rig, client_of):  # noqa: F811
    async def text_of(stream):
        return "".join([event.delta async for event in stream if event.type == "response.output_text.delta"])

    old = await client_of("create", "ada", "--chats", "1")
    rig.script(automatic=False)
    running, waiting = [await old.responses.create(**job(stream=True)) for _ in range(2)]
    (first := await rig.next_stream()).send(1)
    while (await anext(running)).type != "response.output_text.delta":
        pass
    await client_of("rotate", "ada")
    rig.script(automatic=True)
    first.send()
    assert await text_of(running)
    with pytest.raises(openai.APIError, match="wrong or revoked"):
        await text_of(waiting)


@pytest.mark.parametrize("is_revoked", [False, True])
async def test_closing_an_account_ends_its_work_that_waits_at_an_open_fleets_engine(
    rig,
    client_of,  # noqa: F811
    is_revoked,
):
    ada, bob = await client_of("create", "ada"), await client_of("create", "bob")
    rig.script(automatic=False)
    ids = (await ada.responses.create(**job())).id, (await submit(ada, jsonl([line("a")]))).id
    plain, others = (asyncio.create_task(rig.ask(chat(), **each.auth_headers)) for each in (ada, bob))
    streams, open_attempts = [await rig.next_stream() for _ in range(4)], rig.fronts[0]._replies.open

    def past_the_queue():
        return sum(bool(each.running and each.running[0].status > Status.QUEUED) for each in open_attempts)

    if is_revoked:  # What has started outlives that.
        await until(lambda: past_the_queue() == 4)
        await keys(rig, "revoke", "ada")
    ada = await client_of("rotate", "ada", "--closed-only")
    await assert_fail(ada, *ids, "model_not_found")
    assert (await plain)[0] == 404
    await until(lambda: len(open_attempts) == 1)
    for stream in streams:
        stream.send()
    assert (await others)[0] == 200
