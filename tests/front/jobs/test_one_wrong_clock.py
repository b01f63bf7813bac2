"""One coordinator's clock ends and hides nothing, at whatever moment it is wrong or is put right."""

import asyncio
import time

import openai
import pytest

from shoal.cluster.state import Neighbour
from shoal.front.accounts import use_records
from shoal.front.jobs import requester
from shoal.front.jobs.storage import SWEPT
from shoal.store import identity
from shoal.store.base import upsert
from tests.front.jobs.clients import ended, job, jsonl, line, submit
from tests.front.jobs.test_lone_clock import AN_HOUR, lone_clock, reboot, set_synchronised
from tests.front.jobs.test_passing_states import NINE_DAYS_S
from tests.front.jobs.test_shares import FILE
from tests.front.scripted import until


def set_wrong(monkeypatch, front, ahead_s):
    monkeypatch.setattr(front._jobs.clock, "own", lambda: time.time() + ahead_s)


def is_heard(front, ahead_s):
    return all(abs(each - time.time() - ahead_s) < 60 for each in front._jobs.clock._readings()[1:])


async def submit_all(client):
    response, file = await client.responses.create(**job(), **AN_HOUR), await client.files.create(**FILE)
    return response.id, (await submit(client, jsonl([line("a")]), **AN_HOUR)).id, file.id


async def assert_all_are_there(client, response, batch, file):
    assert not (await client.responses.retrieve(response)).error
    assert (await client.batches.retrieve(batch)).status == "in_progress"
    assert (await client.files.content(file)).content


async def run_for(rig, elapsed_s):
    await use_records.sweep(rig.store, elapsed_s)
    for front in rig.fronts:
        front._usage._minutes.clear()
        await front._usage.read_minute()


async def sweep_now(rig, front):
    await rig.store.delete(SWEPT)
    await front._jobs.sweep(time.time())


def start_anew(rig, monkeypatch, ahead_s):
    """The first front. Returns its clock, and the call that lets it hear the other."""
    monkeypatch.setattr(requester, "HEARING_S", 600)
    clock, hear = rig.fronts[0]._jobs.clock, rig.fronts[0]._jobs.clock.hear
    monkeypatch.setattr(clock, "hear", lambda *_: None)
    monkeypatch.setattr(clock, "tick", lambda *_: None)
    clock._others.clear()
    clock.is_sure.clear()
    set_wrong(monkeypatch, rig.fronts[0], ahead_s)
    return clock, lambda: hear("c1/front-0", time.time())


async def test_a_front_that_has_just_started_hides_no_file(rig, here, monkeypatch):
    file = await here.files.create(**FILE)
    clock, hear = start_anew(rig, monkeypatch, NINE_DAYS_S)
    set_synchronised(monkeypatch, True)
    fetched = asyncio.ensure_future(here.files.retrieve(file.id))
    await until(lambda: fetched.done() or clock.is_sure._waiters)
    hear()
    assert await fetched == file


async def test_a_front_that_has_just_started_dates_by_the_others(rig, here, monkeypatch):
    rig.script(automatic=False)
    clock, hear = start_anew(rig, monkeypatch, -NINE_DAYS_S)
    made = asyncio.gather(here.responses.create(**job()), here.files.create(**FILE))
    await until(lambda: made.done() or len(clock.is_sure._waiters) >= 2)
    hear()
    assert all(each.created_at > time.time() - 3600 for each in await made)


async def test_one_of_two_is_put_right(rig, here, there, monkeypatch):
    rig.script(automatic=False)
    await until(lambda: not any(front._jobs.clock.is_alone for front in rig.fronts))
    set_wrong(monkeypatch, rig.fronts[0], -NINE_DAYS_S)
    ids = await submit_all(here)
    set_wrong(monkeypatch, rig.fronts[0], 0)
    await until(lambda: is_heard(rig.fronts[1], 0))
    await assert_all_are_there(there, *ids)


async def test_one_that_was_alone_and_behind_is_joined_by_another(rig, here, there, monkeypatch):
    rig.script(automatic=False)
    await until(lambda: not rig.fronts[0]._jobs.clock.is_alone)
    with monkeypatch.context() as alone:
        await lone_clock(rig, alone)
        set_wrong(alone, rig.fronts[1], -NINE_DAYS_S)
        alone.setattr(rig.fronts[0]._jobs.clock, "hear", lambda *_: None)
        ids = await submit_all(there)
    await sweep_now(rig, rig.fronts[0])
    await assert_all_are_there(here, *ids)

    await run_for(rig, NINE_DAYS_S)
    assert (await here.responses.retrieve(ids[0])).error.code == "deadline"
    with pytest.raises(openai.NotFoundError):
        await here.files.retrieve(ids[2])


async def test_a_result_from_a_lone_clock_that_was_behind_is_kept_for_its_days(rig, here, there, monkeypatch):
    await upsert(rig.store, identity.KEY, lambda _: identity.encode(identity.successor("begun today")))
    rig.fronts[1]._jobs.storage.folder_wait._holds.clear()
    await until(lambda: not rig.fronts[0]._jobs.clock.is_alone)
    with monkeypatch.context() as alone:
        await lone_clock(rig, alone)
        set_wrong(alone, rig.fronts[1], -NINE_DAYS_S)
        alone.setattr(rig.fronts[0]._jobs.clock, "hear", lambda *_: None)
        await rig.fronts[0]._jobs.runner.stop("it is not there")
        done = await ended(there, (await there.responses.create(**job())).id)
    await sweep_now(rig, rig.fronts[0])
    assert await here.responses.retrieve(done.id) == done
    await run_for(rig, NINE_DAYS_S)
    await sweep_now(rig, rig.fronts[0])
    with pytest.raises(openai.NotFoundError):
        await here.responses.retrieve(done.id)


async def test_one_that_is_alone_in_its_fleet_goes_by_the_other_fleets(rig, here, there, monkeypatch):
    rig.script(automatic=False)
    await until(lambda: not rig.fronts[0]._jobs.clock.is_alone)
    ids, clock = await submit_all(here), rig.fronts[1]._jobs.clock
    monkeypatch.setattr(rig.fronts[1]._gossip, "on_jobs", lambda news: None)
    clock._others.clear()
    set_synchronised(monkeypatch, True)  # By a time service that is wrong.
    rig.roles[1].neighbours = {"c0": Neighbour(90, True, time.time() - time.monotonic())}
    rig.fronts[1]._jobs.tick()
    set_wrong(monkeypatch, rig.fronts[1], NINE_DAYS_S)
    await assert_all_are_there(there, *ids)


async def test_a_reboot_gives_a_lone_coordinators_job_no_new_deadline(rig, there, monkeypatch):
    rig.script(automatic=False)
    await lone_clock(rig, monkeypatch)
    await rig.fronts[0]._jobs.runner.stop("it is not there")
    id = (await there.responses.create(**job(), **AN_HOUR)).id
    await rig.fronts[1]._jobs.runner.stop("its power is cut")
    await run_for(rig, 3600)
    await reboot(rig, monkeypatch, 3900, 10)
    assert not (await there.responses.retrieve(id)).error
    await run_for(rig, 300)
    assert (await there.responses.retrieve(id)).error.code == "deadline"
