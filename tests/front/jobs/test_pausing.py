"""While the operator has paused jobs, none starts, none is refused, and those that have begun finish."""

import asyncio

import pytest
from click.testing import CliRunner

from shoal.cli.main import main
from shoal.config.secrets import admin_key
from shoal.front.jobs import pausing
from tests.front.jobs.clients import ended, job, jsonl, line, once, submit
from tests.front.jobs.test_passing_states import set_clocks
from tests.front.jobs.test_unreadable import damage_first
from tests.front.scripted import chat, until


@pytest.fixture(autouse=True)
def quick(monkeypatch):
    monkeypatch.setattr(pausing, "KEPT_S", 0.01)


async def jobs(rig, word, key=None):
    environment = {"SHOAL_URL": rig.urls[1], "SHOAL_ADMIN_KEY": key or admin_key(rig.roles[0].settings)}
    result = await asyncio.to_thread(CliRunner().invoke, main, ["jobs", word], env=environment)
    for front in rig.fronts:  # As after a second.
        front._jobs.pause._holds.clear()
    return result.output


async def until_held(rig, count):
    def held():
        runners = [front._jobs.runner for front in rig.fronts]
        return sum(each.progress(name).note() == pausing.NOTE for each in runners for name in each.tasks)

    await until(lambda: held() == count)


async def test_new_jobs_wait_until_the_operator_resumes(rig, here, there):
    rig.script(automatic=False)
    begun, stream = (await here.responses.create(**job())).id, await rig.next_stream()
    await once(there.responses.retrieve, begun, "in_progress")
    assert (await jobs(rig, "pause")).startswith("Paused. Responses: 1 running, 0 waiting")
    rig.script(automatic=True)
    batch = await submit(here, jsonl([line("a")]))
    waiting = [(await each.responses.create(**job())).id for each in [here, there] * 10]
    await until_held(rig, len(waiting))
    stream.send()
    assert not (await ended(there, begun)).error
    assert (await rig.ask(chat()))[0] == 200
    await until(lambda: len(rig.fronts[1]._jobs.runner.roster.queue_entries) == 21)
    assert await jobs(rig, "status") == "Paused. Responses: 0 running, 20 waiting. Unfinished batches: 1.\n"
    assert len(await rig.store.real.scan("request/")) == 1
    assert not (await there.batches.retrieve(batch.id)).request_counts.completed
    assert (await jobs(rig, "resume")).startswith("Not paused")
    assert not any([(await ended(there, id)).error for id in waiting])
    await once(there.batches.retrieve, batch.id, "completed")


async def test_a_job_that_an_engine_has_taken_finishes_at_another_front(rig, here, there):
    rig.script(automatic=False, busy_for_s=1.0)
    id = (await here.responses.create(**job())).id
    await until(lambda: all(role.busy_versions() for role in rig.roles))
    await jobs(rig, "pause")
    assert (await there.responses.retrieve(id)).status == "queued"
    rig.script(automatic=True, busy_for_s=0)
    await rig.fronts[0]._jobs.runner.stop("it is stopping")
    assert not (await ended(there, id)).error


async def test_a_job_that_waited_for_room_before_the_pause_does_not_start(rig, here):
    rig.script(room=0)
    await rig.until_metric("room", 0)
    await here.responses.create(**job())
    await jobs(rig, "pause")
    await until_held(rig, 1)
    assert not await rig.store.real.scan("request/")


async def test_paused_jobs_can_be_cancelled_and_keep_their_deadlines(rig, here, there, monkeypatch):
    await jobs(rig, "pause")
    id, batch = (await here.responses.create(**job())).id, await submit(here, jsonl([line("a")]))
    await here.batches.cancel(batch.id)
    await once(there.batches.retrieve, batch.id, "cancelled")
    set_clocks(rig, monkeypatch, 86_500)
    assert (await once(there.responses.retrieve, id, "failed")).error.code == "deadline"


async def test_another_release_is_not_paused(rig, here, monkeypatch):
    await jobs(rig, "pause")
    id = (await here.responses.create(**job())).id
    await until_held(rig, 1)
    monkeypatch.setattr(pausing, "__version__", "99.0.0")
    assert not (await ended(here, id)).error


async def test_a_damaged_pause_holds_and_can_be_ended(rig):
    await jobs(rig, "pause")
    damage_first(rig, pausing.KEY)
    assert (await jobs(rig, "status")).startswith("Paused")
    assert (await jobs(rig, "resume")).startswith("Not paused")


async def test_only_the_operator_pauses(rig):
    assert "admin key" in await jobs(rig, "pause", "wrong")
    assert (await jobs(rig, "status")).startswith("Not paused")
