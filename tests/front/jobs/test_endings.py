"""What its owner has cancelled or deleted stays so, through a restore and a late write."""

import asyncio
import json
import time

import msgspec
import openai
import pytest
from msgspec.structs import replace

from shoal.cluster.endings import awaited, effects
from shoal.cluster.state import STATE_KEY
from shoal.front.accounts.keys import Account
from shoal.front.jobs import objects, pausing
from shoal.front.jobs.records import ResponseJob
from shoal.front.jobs.storage import HEADS, PARTS, Storage
from shoal.steward.planner import FIRST_STATE
from shoal.store import identity
from shoal.store.base import upsert
from shoal.version import __version__
from tests.front.jobs.clients import ended, job, jsonl, line, once, results, sdk, submit, sweep_after
from tests.front.jobs.test_passing_states import set_clocks
from tests.store.fakes import MemoryStore

NAMED = {"extra_headers": {"Idempotency-Key": "one"}}


async def restore(rig, records):
    for key, record in records:
        await rig.store.real.delete(key)
        await rig.store.real.put_if_absent(key, record.value)
    for role in rig.roles:
        await effects.repeat(role.settings.dir, rig.store.real)


async def test_a_cancelled_job_stays_cancelled_after_a_restore(rig, here, there):
    rig.script(automatic=False)
    id, batch = (await here.responses.create(**job())).id, await submit(here, jsonl([line("a")]))
    backup = await rig.store.real.scan("jobs/")
    cancelled = await here.responses.cancel(id)
    await here.batches.cancel(batch.id)
    await once(here.batches.retrieve, batch.id, "cancelled")
    await restore(rig, backup)
    assert await there.responses.retrieve(id) == cancelled
    await once(there.batches.retrieve, batch.id, "cancelled")


async def test_a_batch_that_was_refused_for_its_deleted_file_stays_so(rig, here, there, monkeypatch):
    async def delete_first(kind, batch):
        await there.files.delete(batch.input.id)
        accepted = await accept(kind, batch)
        backup.extend(await rig.store.real.scan(HEADS + "batch/"))
        return accepted

    rig.script(automatic=False)
    runner, backup = rig.fronts[0]._jobs.runner, []
    accept = runner.accept
    monkeypatch.setattr(runner, "accept", delete_first)
    with pytest.raises(openai.NotFoundError):
        await submit(here, jsonl([line("a")]))
    await restore(rig, backup)
    assert backup and not await rig.store.real.scan(HEADS + "batch/")


async def test_a_cancel_that_came_too_late_takes_no_answer_after_a_restore(rig, here):
    done = await ended(here, (await here.responses.create(**job())).id)
    await here.responses.cancel(done.id)
    await restore(rig, await rig.store.real.scan("jobs/"))
    assert await here.responses.retrieve(done.id) == done


async def test_a_deleted_result_stays_deleted_after_a_restore(rig, here, there):
    batch = await submit(here, jsonl([line("a"), b"no request"]))
    batch = await once(here.batches.retrieve, batch.id, "completed")
    backup = await rig.store.real.scan("jobs/")
    await here.files.delete(batch.output_file_id)
    await restore(rig, backup)
    with pytest.raises(openai.NotFoundError):
        await there.files.content(batch.output_file_id)
    assert (await there.files.content(batch.error_file_id)).content


async def test_the_lines_of_a_batch_that_a_restore_reopens_keep_their_seeds(rig, here):
    async def seeds():
        done = await once(here.batches.retrieve, batch.id, "completed")
        found = (await here.files.content(done.output_file_id)).text.splitlines()
        return {each["id"]: each["response"]["body"]["shoal"]["seed"] for each in map(json.loads, found)}

    await rig.store.real.put_if_absent(pausing.KEY, __version__.encode())
    batch = await submit(here, jsonl([line("a"), line("b")]))
    backup = [each for each in await rig.store.real.scan("jobs/") if each[0] != pausing.KEY]
    await rig.store.real.delete(pausing.KEY)
    first = await seeds()
    await restore(rig, backup)
    assert await seeds() == first and len(set(first.values())) == 2


async def test_a_deleted_result_takes_no_room_after_a_restore(rig, here):
    async def taken():
        sizes = [each.size_bytes async for _, each in rig.fronts[0]._jobs.storage.envelopes("batch/")]
        return sizes, [key for key, _ in await rig.store.real.scan(PARTS)]

    batch = await submit(here, jsonl([line("a"), b"no request"]))
    batch = await once(here.batches.retrieve, batch.id, "completed")
    backup = await rig.store.real.scan("jobs/")
    await here.files.delete(batch.output_file_id)
    before = await taken()
    await restore(rig, backup)
    assert await taken() == before


async def test_a_batch_that_a_restore_reopens_still_reads_its_deleted_input(rig, here, there):
    rig.script(automatic=False)
    batch = await submit(here, jsonl([line("a")]))
    unread = await here.files.create(file=jsonl([line("b")]), purpose="batch")
    stream = await rig.next_stream()
    backup = await rig.store.real.scan("jobs/")
    rig.script(automatic=True)
    stream.send()
    await once(here.batches.retrieve, batch.id, "completed")
    for id in batch.input_file_id, unread.id:
        await here.files.delete(id)
    restored = MemoryStore()
    for key, record in backup:
        await restored.put_if_absent(key, record.value)
    await effects.repeat(rig.roles[0].settings.dir, restored)
    assert sum(bool(record.value) for _, record in await restored.scan(PARTS)) == 1
    await restore(rig, reversed(await restored.scan("jobs/")))
    assert (await once(there.batches.retrieve, batch.id, "completed")).request_counts.completed == 1
    with pytest.raises(openai.NotFoundError):
        await there.files.content(batch.input_file_id)


async def test_a_stalled_post_does_not_bring_a_deleted_job_back(rig, here, there, monkeypatch):
    storage, has_stalled, may_go = rig.fronts[0]._jobs.storage, asyncio.Event(), asyncio.Event()

    async def stall(*arguments):
        has_stalled.set()
        await may_go.wait()
        return await Storage.create(storage, *arguments)

    monkeypatch.setattr(storage, "create", stall)
    stalled = asyncio.create_task(here.responses.create(**job(), **NAMED))
    await has_stalled.wait()
    id = (await there.responses.create(**job(), **NAMED)).id
    await there.responses.delete(id)
    may_go.set()
    await asyncio.gather(stalled, return_exceptions=True)
    with pytest.raises(openai.NotFoundError):
        await there.responses.retrieve(id)
    assert not (await ended(there, (await there.responses.create(**job(), **NAMED)).id)).error
    await there.responses.delete(id)
    await sweep_after(rig, 3 * 86_400)
    assert not await rig.store.real.scan(HEADS)


async def restore_after_40_days(rig, monkeypatch):
    """The log has by then dropped what was deleted just after the backup, so the store is as it is now."""
    set_clocks(rig, monkeypatch, 40 * 86_400)
    await upsert(rig.store, identity.KEY, lambda _: identity.encode(identity.successor("restored")))


async def test_a_restore_brings_back_no_job_that_had_expired(rig, monkeypatch):
    async with sdk(rig.urls[0], await rig.fronts[0]._accounts.create(Account("ada"))) as ada:
        old = await ended(ada, (await ada.responses.create(**job(), **NAMED)).id)
        batch = await once(ada.batches.retrieve, (await submit(ada, jsonl([line("a")]))).id, "completed")
        with monkeypatch.context() as late:
            await restore_after_40_days(rig, late)
            for fetch, id in (ada.responses.retrieve, old.id), (ada.files.content, batch.output_file_id):
                with pytest.raises(openai.NotFoundError):
                    await fetch(id)
            assert not (await ada.batches.list()).data and not (await ada.files.list()).data
            assert (await ada.responses.create(**job(), **NAMED)).created_at > time.time() - 86_400
        set_clocks(rig, monkeypatch, 0)  # If the clock was wrong, nothing is lost.
        assert await results(ada, batch.output_file_id)


async def test_a_job_that_was_open_in_an_old_backup_stays_deleted(rig, here, monkeypatch):
    rig.script(automatic=False)
    id = (await here.responses.create(**job())).id
    backup = await rig.store.real.scan("jobs/head/")
    await here.responses.delete(id)
    for key, record in backup:
        await upsert(rig.store.real, key, lambda _, record=record: record.value)
    await restore_after_40_days(rig, monkeypatch)
    assert not await rig.fronts[0]._jobs.storage.heads(ResponseJob, "response/")


@pytest.mark.parametrize("was_clock_wrong", [False, True])
async def test_such_a_job_never_ends_and_goes_only_by_a_sweep(rig, here, monkeypatch, was_clock_wrong):
    rig.script(automatic=False)
    id, storage = (await here.responses.create(**job())).id, rig.fronts[0]._jobs.storage
    [head] = await storage.heads(ResponseJob, "response/")
    with monkeypatch.context() as late:
        await restore_after_40_days(rig, late)
        assert not await storage.change(ResponseJob, head.name, objects.cancelled)
        with pytest.raises(openai.NotFoundError):
            await here.responses.retrieve(id)
        await storage.sweep(time.time())  # Its time is still the backup's.
        assert await rig.store.real.scan(HEADS)
        if not was_clock_wrong:
            await sweep_after(rig, 0)
            assert not await rig.store.real.scan(HEADS)
    if was_clock_wrong:
        rig.script(automatic=True)
        assert (await here.responses.cancel(id)).id == id


async def test_what_a_folder_that_is_away_may_have_deleted_is_withheld(rig, here):
    file = await here.files.create(file=jsonl([line("a")]), purpose="batch")
    id = (await here.responses.create(**job(), **NAMED)).id
    await upsert(
        rig.store, STATE_KEY, lambda _: msgspec.msgpack.encode(replace(FIRST_STATE, members=["a", "b"]))
    )
    by_a_slow_clock = identity.StoreIdentity("forced", begun=1)
    await upsert(rig.store, identity.KEY, lambda _: identity.encode(by_a_slow_clock))
    rig.fronts[0]._jobs.storage.folder_wait._holds.clear()
    for fetch in (
        lambda: here.files.content(file.id),
        lambda: here.responses.retrieve(id),
        lambda: here.responses.create(**job(), **NAMED),
    ):
        with pytest.raises(openai.InternalServerError, match="may know of a delete"):
            await fetch()
    await awaited.give_up(rig.store)
    rig.fronts[0]._jobs.storage.folder_wait._holds.clear()
    assert (await here.files.content(file.id)).content == jsonl([line("a")])
