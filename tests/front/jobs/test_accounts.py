"""Jobs belong to an account, and keep to its limits."""

import asyncio
import contextlib

import openai
import pytest

from shoal.front.jobs import responses
from tests.front.accounts.test_keys import keys
from tests.front.jobs.clients import job, jsonl, line, once, results, sdk, submit


@pytest.fixture
def settings():
    return {"api_keys": True}


@pytest.fixture
async def client_of(rig):
    async def make(*arguments):
        key = (await keys(rig, *arguments)).output.strip()
        return await clients.enter_async_context(sdk(rig.urls[0], key))

    async with contextlib.AsyncExitStack() as clients:
        yield make


async def test_only_its_account_reaches_a_job_or_a_file_whatever_its_key(rig, client_of):
    ada, bob = await client_of("create", "ada"), await client_of("create", "bob")
    id = (await ada.responses.create(**job())).id
    batch = await once(ada.batches.retrieve, (await submit(ada, jsonl([line("a")]))).id, "completed")
    calls = [(call, id) for call in (bob.responses.retrieve, bob.responses.cancel, bob.responses.delete)]
    calls += [(call, batch.id) for call in (bob.batches.retrieve, bob.batches.cancel)]
    for file_id in batch.input_file_id, batch.output_file_id:
        calls += [(call, file_id) for call in (bob.files.retrieve, bob.files.content, bob.files.delete)]
    for call, target in calls:
        with pytest.raises(openai.NotFoundError):
            await call(target)
    assert not (await bob.files.list()).data and not (await bob.batches.list()).data
    rotated = await client_of("rotate", "ada")
    with pytest.raises(openai.AuthenticationError):
        await ada.responses.retrieve(id)
    await once(rotated.responses.retrieve, id, "incomplete")


async def test_jobs_count_as_chats_and_wait_for_a_free_one_in_order(rig, client_of):
    ada = await client_of("create", "ada", "--chats", "1", "--requests-per-minute", "3")
    rig.script(automatic=False)
    ids = [(await ada.responses.create(**job(max_output_tokens=tokens))).id for tokens in (3, 4, 5)]
    with pytest.raises(openai.RateLimitError, match="requests a minute"):
        await ada.responses.create(**job())
    with pytest.raises(openai.RateLimitError, match="1 chats at once"):
        await ada.responses.create(**job(background=False))
    for tokens, id in zip((3, 4, 5), ids, strict=True):
        stream = await rig.next_stream()
        await asyncio.sleep(0.3)
        assert stream.start.max_tokens == tokens and rig.started.empty()
        stream.send()
        await once(ada.responses.retrieve, id, "incomplete")


async def test_a_job_waits_while_its_account_has_overdrawn_its_tokens(rig, client_of):
    ada = await client_of("create", "ada", "--tokens-per-minute", "5")
    await once(ada.responses.retrieve, (await ada.responses.create(**job())).id, "incomplete")
    late = await ada.responses.create(**job(), extra_headers={"X-Deadline-Seconds": "1.5"})
    assert "5 tokens a minute" in (await once(ada.responses.retrieve, late.id, "failed")).error.message


async def test_a_batch_runs_as_many_lines_as_its_account_has_chats_until_the_key_is_revoked(rig, client_of):
    ada = await client_of("create", "ada", "--chats", "2")
    rig.script(automatic=False)
    batch = await submit(ada, jsonl(line(str(number)) for number in range(9)))
    running = [await rig.next_stream() for _ in range(2)]
    await asyncio.sleep(0.3)
    assert rig.started.empty()
    await keys(rig, "revoke", "ada")
    for stream in running:
        stream.send()
    while await rig.store.real.scan("jobs/active/"):
        await asyncio.sleep(0.05)
    ada = await client_of("rotate", "ada")
    ended = await ada.batches.retrieve(batch.id)
    errors = await results(ada, ended.error_file_id)
    assert rig.started.empty() and len(errors) >= 7 and all("revoked" in str(each) for each in errors)


async def test_an_account_can_store_only_so_many_tools(rig, client_of, monkeypatch):
    monkeypatch.setattr(responses, "REPEATS_A_DAY_BYTES", 5000)
    ada = await client_of("create", "ada")
    tools = [{"type": "function", "name": "dive", "description": "deep " * 1000}]
    await ada.responses.create(**job(tools=tools, tool_choice="none"))
    with pytest.raises(openai.RateLimitError, match="of tools"):
        await ada.responses.create(**job(tools=tools, tool_choice="none"))
    await ada.responses.create(**job())


async def test_a_waiting_job_fails_when_its_key_is_revoked(rig, client_of):
    ada = await client_of("create", "ada", "--chats", "1")
    rig.script(automatic=False)
    running, waiting = [(await ada.responses.create(**job())).id for _ in range(2)]
    stream = await rig.next_stream()
    await keys(rig, "revoke", "ada")
    while len(await rig.store.real.scan("jobs/active/")) > 1:
        await asyncio.sleep(0.05)
    stream.send()
    ada = await client_of("rotate", "ada")
    assert (await ada.responses.retrieve(waiting)).error.code == "invalid_api_key"
    await once(ada.responses.retrieve, running, "incomplete")
