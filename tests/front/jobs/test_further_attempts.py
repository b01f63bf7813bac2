"""A job that has attempts at two fronts, or a plain one beside its own."""

import time

from shoal.front.accounts.keys import Account
from tests.front.jobs.clients import job, jsonl, line, once, sdk, submit, take
from tests.front.jobs.test_versions import NAMED
from tests.front.scripted import until


async def key_once_fit(rig, account):
    await until(lambda: rig.fronts[0]._jobs.runner.roster._is_fit)
    return await rig.fronts[0]._accounts.create(account)


async def test_a_plain_retry_shares_its_jobs_chat(rig):
    rig.script(automatic=False)
    async with sdk(rig.urls[0], await key_once_fit(rig, Account("ada", chats=1))) as ada:
        await once(ada.responses.retrieve, (await ada.responses.create(**job(), **NAMED)).id, "in_progress")
        rig.script(automatic=True)
        assert (await ada.responses.create(**job(background=False), **NAMED)).output_text


async def test_a_running_job_streams_where_its_account_is_overdrawn(rig):
    rig.script(automatic=False)
    key = await key_once_fit(rig, account := Account("ada", tokens_per_minute=100))
    rig.fronts[1]._replies._quotas.charge(account, 10_000, time.monotonic())
    async with sdk(rig.urls[0], key) as here, sdk(rig.urls[1], key) as there:
        id = (await here.responses.create(**job())).id
        await rig.next_stream()
        async with await there.responses.retrieve(id, stream=True) as events:
            (await rig.next_stream()).send(1)
            assert "delta" in (await take(events, 6))[-1]


async def test_a_front_starts_no_more_lines_of_a_batch_that_is_anothers_again(rig, monkeypatch):
    rig.script(automatic=False)
    runner, asked = rig.fronts[0]._jobs.runner, []
    async with sdk(rig.urls[0], await key_once_fit(rig, Account("ada", chats=1))) as ada:
        await submit(ada, jsonl(line(str(number)) for number in range(5)))
        first, (name,) = await rig.next_stream(), runner.tasks
        with runner.roster.finishing(name):
            monkeypatch.setattr(runner.roster, "is_mine", asked.append)
            rig.script(automatic=True)
            first.send()
            await until(lambda: len(asked) > 20 or not runner.tasks)
    assert rig.started.qsize() <= 1
