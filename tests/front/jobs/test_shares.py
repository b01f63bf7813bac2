"""What comes at once, at any fronts, keeps to its account's share. What waits holds nobody else up."""

import asyncio

import pytest

from shoal.front.accounts import keys
from shoal.front.accounts.keys import Account
from shoal.front.errors import ApiError
from shoal.front.jobs import attempts, files, runner
from shoal.front.jobs.batch_runs import BatchRuns
from shoal.front.jobs.storage import Storage
from shoal.front.weights import Weight
from tests.front.jobs.clients import ended, job, jsonl, line, once, results, sdk, submit, take
from tests.front.jobs.test_passing_states import make_one_engine_large
from tests.front.scripted import TIMEOUT_S, chat, until

FILE = {"file": ("a", jsonl([line("a")])), "purpose": "batch"}


async def accepted(calls):
    outcomes = await asyncio.gather(*calls, return_exceptions=True)
    return sum(not isinstance(each, Exception) for each in outcomes)


async def test_an_accounts_room_holds_across_fronts(here, there, monkeypatch):
    monkeypatch.setattr(files, "MAX_STORED_BYTES", 10 * files.LEAST_BYTES)
    count = await accepted(each.files.create(**FILE) for each in [here, there] * 5)
    for _ in range(5):
        count += await accepted([here.files.create(**FILE)])
    assert count == 4


async def test_batches_that_come_at_once_keep_to_their_accounts_share(rig, here, there, monkeypatch):
    monkeypatch.setitem(runner.MAX_JOBS, "batch", 4)
    monkeypatch.setattr(runner, "YIELD_S", 20.0)
    put, together = Storage.put_queue_entry, asyncio.Barrier(4)

    async def put_together(*arguments):
        queue_entry = await put(*arguments)
        await together.wait()
        monkeypatch.setattr(Storage, "put_queue_entry", put)
        return queue_entry

    monkeypatch.setattr(Storage, "put_queue_entry", put_together)
    for front in rig.fronts:
        monkeypatch.setattr(front._jobs.runner.roster, "end_scan", lambda _: None)
    rig.script(automatic=False)
    file = await here.files.create(**FILE)
    order = {"input_file_id": file.id, "endpoint": "/v1/chat/completions", "completion_window": "24h"}
    assert await accepted(each.batches.create(**order) for each in [here, there] * 10) == 2


async def test_a_revoked_keys_job_leaves_an_engines_line(rig, monkeypatch):
    accounts = rig.fronts[0]._accounts
    for front in rig.fronts:
        monkeypatch.setattr(front._accounts, "_by_key", keys.Cache(0))
    rig.script(automatic=False, busy_for_s=1.0)
    async with sdk(rig.urls[0], await accounts.create(Account("eve"))) as eve:
        id, batch = (await eve.responses.create(**job())).id, await submit(eve, jsonl([line("a")]))
    queued = [await rig.next_stream() for _ in range(2)]
    await accounts.revoke("eve")
    await until(lambda: all(each.stopped for each in queued))
    await until(lambda: not rig.fronts[0]._jobs.runner.roster.queue_entries)
    async with sdk(rig.urls[0], await accounts.rotate("eve", keys.Limits())) as eve:
        assert (await ended(eve, id)).error.code == "invalid_api_key"
        (result,) = await results(eve, (await eve.batches.retrieve(batch.id)).error_file_id)
    assert result["response"]["status_code"] == 401


@pytest.mark.parametrize("chats", [1, 100])
async def test_jobs_that_wait_for_an_absent_engine_let_a_short_one_pass(rig, monkeypatch, chats):
    monkeypatch.setattr(attempts, "FIRST_PAUSE_S", 0.05)
    rig.unmap(await make_one_engine_large(rig))
    async with sdk(rig.urls[0], await rig.fronts[0]._accounts.create(Account("ada", chats=chats))) as ada:
        for _ in range(2 * attempts.ACCOUNT_STARTING):
            await ada.responses.create(**job(max_output_tokens=200))
        assert not (await ended(ada, (await ada.responses.create(**job())).id)).error


async def test_streaming_a_job_takes_no_chat(rig):
    account, runners = Account("ada", chats=1), [front._jobs.runner for front in rig.fronts]
    key = await rig.fronts[0]._accounts.create(account)
    await until(lambda: all(any(peer.is_fit for peer in r.roster._peers.values()) for r in runners))
    rig.script(automatic=False)
    async with sdk(rig.urls[0], key) as here, sdk(rig.urls[1], key) as there:
        id, _ = (await here.responses.create(**job())).id, await rig.next_stream()
        await once(there.responses.retrieve, id, "in_progress")
        async with await there.responses.retrieve(id, stream=True) as stream:
            await take(stream, 3)
            assert [front._jobs._requester._quotas.may_chat(account) for front in rig.fronts] == [False, True]


async def test_a_line_that_waits_for_an_absent_engine_lets_a_short_one_pass(rig):
    process = rig._processes[2]
    rig.unmap(await make_one_engine_large(rig))
    async with sdk(rig.urls[0], await rig.fronts[0]._accounts.create(Account("ada", chats=1))) as ada:
        batch = await submit(ada, jsonl([line("long", max_tokens=200), line("short")]))
        await once(ada.batches.retrieve, batch.id, lambda found: found.request_counts.completed)
        rig.map(process)
        assert (await once(ada.batches.retrieve, batch.id, "completed")).request_counts.completed == 2


async def test_a_heavy_job_that_waits_for_the_store_holds_up_no_heavy_chat(rig, here, monkeypatch):
    monkeypatch.setattr("shoal.front.requests.completions.weigh_body", lambda body: Weight(1, 1))
    is_saving, may_save, create = asyncio.Event(), asyncio.Event(), Storage.create

    async def create_late(*arguments):
        is_saving.set()
        await may_save.wait()
        return await create(*arguments)

    monkeypatch.setattr(Storage, "create", create_late)
    async with asyncio.timeout(TIMEOUT_S), asyncio.TaskGroup() as tasks:
        tasks.create_task(here.responses.create(**job()))
        await is_saving.wait()
        assert (await rig.ask(chat()))[0] == 200
        may_save.set()


async def test_a_batchs_running_lines_outlive_its_key_though_others_wait(rig, monkeypatch):
    accounts = rig.fronts[0]._accounts
    for front in rig.fronts:
        monkeypatch.setattr(front._accounts, "_by_key", keys.Cache(0))
    rig.script(automatic=False)
    take_slot, refused = BatchRuns.take_slot, asyncio.Event()

    async def take_or_tell(*arguments):
        try:
            return await take_slot(*arguments)
        except ApiError:
            refused.set()
            raise

    monkeypatch.setattr(BatchRuns, "take_slot", take_or_tell)
    async with sdk(rig.urls[0], await accounts.create(Account("eve", chats=2))) as eve:
        batch = await submit(eve, jsonl(map(line, "abcd")))
    first, second = [await rig.next_stream() for _ in range(2)]
    for stream in first, second:
        stream.send(1)
    await until(lambda: sum(front._traffic.tokens for front in rig.fronts) == 2)
    await accounts.revoke("eve")
    rig.script(automatic=True)
    first.send()
    await until(refused.is_set)
    async with sdk(rig.urls[0], await accounts.rotate("eve", keys.Limits())) as eve:
        second.send()
        done = await once(eve.batches.retrieve, batch.id, "completed")
        assert {each["custom_id"] for each in await results(eve, done.output_file_id)} >= {"a", "b"}
