"""An accepted job outlasts a publish, and no id gets a second reply."""

import asyncio
import gc
from unittest.mock import AsyncMock

import pytest

from shoal.front.accounts.keys import Account
from shoal.front.ids import records
from shoal.store.base import upsert
from tests.front.jobs.clients import ended, job, jsonl, line, once, results, sdk, submit, take
from tests.front.jobs.test_passing_states import set_clocks
from tests.front.jobs.test_pausing import jobs as pause
from tests.front.scripted import chat, until

NAMED = {"extra_headers": {"Idempotency-Key": "one"}}


async def test_a_job_in_an_engines_line_keeps_its_version(rig, here):
    rig.script(automatic=False, busy_for_s=1.0)
    await here.responses.create(**job())
    await until(lambda: all(role.busy_versions() == [rig.models[0].version] for role in rig.roles))


async def test_a_job_gives_a_half_streamed_id_no_other_reply(rig, here):
    rig.script(automatic=False)
    async with await here.responses.create(**job(background=False), stream=True, **NAMED) as stream:
        (await rig.next_stream()).send(2)
        await take(stream, 5)
    rig.serve(rig.models[1])
    rig.script(automatic=True)
    done = await ended(here, (await here.responses.create(**job(), **NAMED)).id)
    assert done.error and done.error.code == "version_gone"


async def test_an_answered_id_is_not_checked_against_a_later_version(rig, here):
    pinned = job(model=rig.models[0].version)
    plain = await here.responses.create(**pinned | {"background": False}, **NAMED)
    rig.serve(rig.models[1])
    assert (await ended(here, (await here.responses.create(**pinned, **NAMED)).id)).output == plain.output


@pytest.mark.parametrize("is_job_first", [False, True])
async def test_a_waiting_job_keeps_the_version_that_a_plain_request_bound(
    rig, here, monkeypatch, is_job_first
):
    rig.script(automatic=False)
    for front in rig.fronts:
        monkeypatch.setattr(front._jobs.runner, "review", lambda name: None)
    if is_job_first:
        await here.responses.create(**job(), **NAMED)
    async with await here.responses.create(**job(background=False), stream=True, **NAMED) as stream:
        await take(stream, 1)
    await here.responses.create(**job(), **NAMED)
    await rig.until_metric("open_requests", 0)
    assert rig.roles[0].busy_versions() == [rig.models[0].version]


async def test_a_waiting_job_that_names_its_version_outlasts_a_publish(rig, here):
    rig.script(room=0)
    await rig.until_metric("room", 0)
    id = (await here.responses.create(**job(model=(old := rig.models[0].version)))).id
    assert rig.roles[0].busy_versions() == [old]
    rig.serve(rig.models[1], rig.models[0])
    rig.script(room=10)
    assert not (await ended(here, id)).error
    assert (await rig.next_stream()).start.version == old


async def test_a_line_that_goes_on_from_a_chat_gets_the_new_version(rig, here, monkeypatch):
    rig.serve(rig.models[1], rig.models[0])
    for front in rig.fronts:
        monkeypatch.setattr(front._versions, "to_stay_on", AsyncMock(return_value=rig.models[0].version))
        monkeypatch.setattr(front._versions, "usable_old", lambda _: [rig.models[0].version])
    await rig.ask(chat())
    await submit(here, jsonl([line("a")]))
    assert [(await rig.next_stream()).start.version for _ in rig.models] == [
        each.version for each in rig.models
    ]


async def test_a_job_that_holds_a_replaced_version_passes_its_accounts_line(rig):
    rig.script(automatic=False)
    old = rig.models[0].version
    async with sdk(rig.urls[0], await rig.fronts[0]._accounts.create(Account("ada", chats=1))) as ada:
        await until(lambda: rig.fronts[0]._jobs.runner.roster._is_fit)
        await ada.responses.create(**job())
        first = await rig.next_stream()
        for _ in range(5):
            await ada.responses.create(**job())
        id = (await ada.responses.create(**job(model=old))).id
        rig.serve(rig.models[1], rig.models[0])
        rig.fronts[0]._jobs.tick()
        await ada.responses.retrieve(id)
        first.send()
        second = await rig.next_stream()
        assert second.start.version == old
        second.send()
        assert not (await ended(ada, id)).error
        await until(lambda: old not in rig.roles[0].busy_versions())


async def test_a_job_that_holds_a_replaced_version_needs_no_turn_among_the_others(rig, here, monkeypatch):
    rig.script(room=0)
    await rig.until_metric("room", 0)
    turns = rig.fronts[0]._jobs.responses._turns
    monkeypatch.setattr(turns, "_slots", asyncio.Semaphore(0))  # As if thousands stood before it.
    await until(lambda: rig.fronts[0]._jobs.runner.roster._is_fit)
    id = (await here.responses.create(**job(model=rig.models[0].version))).id
    rig.serve(rig.models[1], rig.models[0])
    rig.script(room=10)
    assert not (await ended(here, id)).error


async def test_cancelled_jobs_of_a_replaced_version_hold_up_no_others(rig, monkeypatch):
    rig.script(automatic=False)
    jobs, old = rig.fronts[0]._jobs, rig.models[0].version
    async with sdk(rig.urls[0], await rig.fronts[0]._accounts.create(Account("ada", chats=1))) as ada:
        await until(lambda: jobs.runner.roster._is_fit)
        await ada.responses.create(**job())
        first = await rig.next_stream()
        pinned = [(await ada.responses.create(**job(model=old))).id for _ in range(2)]
        rig.serve(rig.models[1], rig.models[0])
        await until(lambda: (line := jobs._requester._lines.get(("ada", True))) and line._waiters)
        gc.collect()  # What has waited for long is in the oldest generation, which a front seldom collects.
        for id in reversed(pinned):
            await ada.responses.cancel(id)
        rig.script(automatic=True)
        first.send()
        assert not (await ended(ada, (await ada.responses.create(**job())).id)).error


async def test_a_batch_that_names_its_version_outlasts_a_publish(rig, here):
    old, new = rig.models
    await pause(rig, "pause")
    lines = [line("a", model=old.version), line("b"), line("c", model=old.version[:16])]
    batch = await submit(here, jsonl(lines))
    await until(lambda: all(role.busy_versions() == [old.version] for role in rig.roles))
    rig.serve(new, old)
    await pause(rig, "resume")
    done = await results(here, (await once(here.batches.retrieve, batch.id, "completed")).output_file_id)
    versions = {each["custom_id"]: each["response"]["body"]["system_fingerprint"] for each in done}
    assert versions == {"a": old.version, "b": new.version, "c": old.version}
    await until(lambda: not any(role.busy_versions() for role in rig.roles))


async def test_a_job_whose_id_is_lost_ends_and_can_be_deleted(rig, here, there, monkeypatch):
    rig.script(automatic=False)
    id = (await here.responses.create(**job(), **NAMED)).id
    await once(there.responses.retrieve, id, "in_progress")
    for front in rig.fronts:
        await front._jobs.runner.stop("it is stopped for a repair")
    [(key, _)] = await rig.store.real.scan(records.PREFIX)
    await upsert(rig.store.real, key, lambda _: records.LOST)
    set_clocks(rig, monkeypatch, 1.5 * 86_400)
    await once(there.responses.retrieve, id, "failed")
    await there.responses.delete(id)
