"""A job's results are kept for a time after its end, however late that comes."""

import time

import openai
import pytest

from shoal.front.errors import ApiError
from shoal.front.ids import records
from shoal.front.jobs.storage import HEADS, PARTS, SWEPT
from shoal.store.base import StoreAway
from tests.front.jobs.clients import ended, job, jsonl, line, once, results, submit, sweep_after
from tests.front.jobs.test_lone_clock import lone_clock
from tests.front.jobs.test_passing_states import failing, set_clocks
from tests.front.scripted import until

DAY_S = 86_400
AWAY_S = 40 * DAY_S


@pytest.fixture
async def lone(rig, there, monkeypatch):
    """The client of a lone coordinator, which has no room yet."""
    rig.script(room=0)
    await rig.until_metric("room", 0)
    await rig.fronts[0]._jobs.runner.stop("it is not there")
    await lone_clock(rig, monkeypatch)
    return there


async def test_a_response_that_ends_late_is_kept_for_a_day(rig, lone, monkeypatch):
    id = (await lone.responses.create(**job())).id
    set_clocks(rig, monkeypatch, AWAY_S)
    await sweep_after(rig, 0)
    rig.script(room=10)
    done = await ended(lone, id)
    await sweep_after(rig, DAY_S - 600)
    assert done.output_text and await lone.responses.retrieve(id) == done
    await sweep_after(rig, DAY_S + 1)
    assert not await rig.store.real.scan("jobs/")


async def test_a_batch_that_ends_late_reads_its_input_and_keeps_its_results(rig, lone, monkeypatch):
    kept = {"anchor": "created_at", "seconds": 3 * DAY_S}
    batch = await submit(lone, jsonl([line("a"), b"no request"]), output_expires_after=kept)
    await lone.files.create(file=jsonl([line("b")]), purpose="batch")
    set_clocks(rig, monkeypatch, AWAY_S)
    await sweep_after(rig, 0)
    assert len(await rig.store.real.scan(HEADS)) == 2
    inputs = [key for key, record in await rig.store.real.scan(PARTS) if "/file/" in key and record.value]
    assert len(inputs) == 1
    rig.script(room=10)
    batch = await once(lone.batches.retrieve, batch.id, "completed")
    await sweep_after(rig, 3 * DAY_S - 600)
    assert (await lone.files.retrieve(batch.output_file_id)).expires_at == batch.completed_at + 3 * DAY_S
    assert [len(await results(lone, id)) for id in (batch.output_file_id, batch.error_file_id)] == [1, 1]
    assert len(await rig.store.real.scan(HEADS)) == 1
    await sweep_after(rig, 3 * DAY_S + 1)
    assert not await rig.store.real.scan("jobs/")


async def test_a_job_that_fails_for_its_deadline_after_days_says_so(rig, here, there, monkeypatch):
    rig.script(automatic=False)
    id, batch = (await here.responses.create(**job())).id, await submit(here, jsonl([line("a")]))
    for front in rig.fronts:
        await front._jobs.runner.stop("the power is off")
    set_clocks(rig, monkeypatch, AWAY_S)
    await once(there.responses.retrieve, id, "failed")
    await sweep_after(rig, 0)
    batch = await once(there.batches.retrieve, batch.id, "expired")
    await sweep_after(rig, DAY_S - 600)
    assert (await there.responses.retrieve(id)).error.code == "deadline"
    assert [each["custom_id"] for each in await results(there, batch.error_file_id)] == ["a"]


async def test_a_clock_that_is_put_forward_hides_no_result(rig, here, monkeypatch):
    done = await ended(here, (await here.responses.create(**job())).id)
    batch = await once(here.batches.retrieve, (await submit(here, jsonl([line("a")]))).id, "completed")
    set_clocks(rig, monkeypatch, AWAY_S)
    assert await here.responses.retrieve(done.id) == done
    assert await results(here, batch.output_file_id)


async def test_a_sweep_that_is_cut_short_leaves_nothing_for_good(rig, here, monkeypatch):
    batch = await once(here.batches.retrieve, (await submit(here, jsonl([line("a")]))).id, "completed")
    monkeypatch.setattr(records, "STORE_TIMEOUT_S", 0.5)
    for prefix in HEADS, PARTS:
        with failing(rig, "delete", prefix), pytest.raises((ApiError, StoreAway)):
            await sweep_after(rig, AWAY_S)
    await sweep_after(rig, AWAY_S)
    assert not await rig.store.real.scan("jobs/")
    with pytest.raises(openai.NotFoundError):
        await here.batches.retrieve(batch.id)


async def test_an_open_job_that_has_lost_its_queue_entry_still_ends_and_goes(rig, here, monkeypatch):
    rig.script(automatic=False)
    await here.responses.create(**job())
    jobs = rig.fronts[0]._jobs
    await jobs.runner.retire(*jobs.runner.roster.queue_entries)
    await until(lambda: not any(front._jobs.runner.tasks for front in rig.fronts))
    set_clocks(rig, monkeypatch, AWAY_S)
    await until(lambda: jobs.clock.earliest() > time.time() - 60)
    rig.script(automatic=True)
    await rig.store.delete(SWEPT)
    await jobs.storage.sweep(time.time())
    await until(lambda: not jobs.runner.roster.queue_entries)
    await sweep_after(rig, DAY_S + 1)
    assert not await rig.store.real.scan("jobs/")
