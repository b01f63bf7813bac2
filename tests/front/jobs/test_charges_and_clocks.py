"""Attempts meet in a page that the running time picks. Neither a long stop nor any clock changes a charge."""

import asyncio
import time

import pytest

from shoal.front import server
from shoal.front.accounts import use_records
from shoal.front.accounts.keys import Account
from shoal.front.accounts.usage import Usage
from shoal.front.charges import Meter, Tariff
from shoal.front.jobs import batch_runs
from shoal.front.jobs import clock as clocks
from tests.front.accounts.test_keys import bearer
from tests.front.ids.test_one_bill import used_tokens
from tests.front.jobs.clients import ended, job, jsonl, line, once, sdk, submit
from tests.front.jobs.test_lone_clock import lone_clock
from tests.front.jobs.test_passing_states import NINE_DAYS_S, set_clocks
from tests.front.scripted import TIMEOUT_S, until
from tests.store.fakes import MemoryStore

BODY = {"prompt": [5] * 100, "max_tokens": 6}


def with_one_wrong_clock(rig, monkeypatch, ahead_s):
    """Both fronts are then on that machine. Two others have the right time."""
    now = time.time
    monkeypatch.setattr(time, "time", lambda: now() + ahead_s)
    monkeypatch.setattr(clocks.Clock, "_readings", lambda self: [self.own(), now(), now()])


async def run_for(rig, elapsed_s):
    await use_records.sweep(rig.store, elapsed_s)
    for front in rig.fronts:
        front._accounts._by_key.clear()
        front._usage._minutes.clear()


async def close_old_pages(rig):
    """The account has been in use for days."""
    usage = rig.fronts[0]._usage
    await run_for(rig, 2 * NINE_DAYS_S)
    usage.count_batch("ada", await usage.read_minute(), "old", 1000)
    await usage.write()
    await run_for(rig, 1.5 * use_records.PAGE_KEPT_S)
    assert not await rig.store.real.scan(use_records.PAGES)


async def hang_up(rig, id, key):
    """After two tokens. Returns the request's id."""
    rig.script(automatic=False)
    async with await rig.post(BODY | {"stream": True}, id, **key) as response:
        (await rig.next_stream()).send(2)
        await until(lambda: rig.fronts[0]._traffic.tokens == 2)
    await rig.until_metric("open_requests", 0)
    rig.script(automatic=True)
    return response.headers["X-Request-Id"]


async def set_a_lone_clock_back(rig, monkeypatch):
    now = time.time
    await close_old_pages(rig)
    await lone_clock(rig, monkeypatch)
    monkeypatch.setattr(time, "time", lambda: now() - NINE_DAYS_S)


async def test_a_job_that_goes_on_after_a_stop_of_days_pays_once(rig, monkeypatch):
    stopped, heir = (front._jobs.runner for front in rig.fronts)
    monkeypatch.setattr(stopped.roster, "is_mine", lambda entry: True)
    monkeypatch.setattr(heir.roster, "is_mine", lambda entry: stopped._has_stopped)
    await lone_clock(rig, monkeypatch)
    rig.script(automatic=False)
    async with sdk(rig.urls[0], key := await rig.fronts[0]._accounts.create(Account("ada"))) as here:
        id = (await here.responses.create(**job())).id
    (await rig.next_stream()).send(2)
    await until(lambda: rig.fronts[0]._traffic.tokens == 2)
    await until(lambda: any(attempt.heading for attempt in rig.fronts[0]._replies.open))
    monkeypatch.setattr(stopped.clock, "left_s", lambda job: 3600)
    set_clocks(rig, monkeypatch, 60 * 3600)
    rig.script(automatic=True)
    await stopped.stop("its machine was shut down")
    async with sdk(rig.urls[1], key) as there:
        usage = (await ended(there, id)).usage
    assert await used_tokens(rig) == usage.total_tokens - usage.input_tokens_details.cached_tokens


async def start_a_job(rig, monkeypatch, client, **more):
    """It gets two tokens at the first front. Returns its id, and what moves it to the second."""

    async def move():
        await stopped.stop("its machine was shut down")

    stopped, heir = (front._jobs.runner for front in rig.fronts)
    monkeypatch.setattr(stopped.roster, "is_mine", lambda entry: True)
    monkeypatch.setattr(heir.roster, "is_mine", lambda entry: stopped._has_stopped)
    rig.script(automatic=False)
    id, had = (await client.responses.create(**job(), **more)).id, rig.fronts[0]._traffic.tokens
    (await rig.next_stream()).send(2)
    await until(lambda: rig.fronts[0]._traffic.tokens == had + 2)
    await until(lambda: any(attempt.heading for attempt in rig.fronts[0]._replies.open))
    await rig.fronts[0]._usage.write()
    rig.script(automatic=True)
    return id, move


async def sweep_for(rig, monkeypatch, elapsed_s):
    """As a front does it, with what it knows of open jobs."""

    async def sweep(store, _, swept_s, *more):
        await real(store, elapsed_s, swept_s, *more)
        raise asyncio.CancelledError

    real = use_records.sweep
    with monkeypatch.context() as patch:
        patch.setattr(use_records, "sweep", sweep)
        patch.setattr(server, "SWEEP_PERIOD_S", 0)
        await asyncio.wait([asyncio.create_task(rig.fronts[0]._sweep_forever())])
    for front in rig.fronts:
        front._accounts._by_key.clear()
        front._usage._minutes.clear()


@pytest.mark.parametrize("days", [1, 9])
async def test_a_job_whose_attempts_are_days_of_running_apart_pays_once(rig, monkeypatch, days):
    """Reboots can stretch its deadline. Its page stays open for its last readings, and then goes."""
    await run_for(rig, NINE_DAYS_S)
    async with sdk(rig.urls[1], key := await rig.fronts[0]._accounts.create(Account("ada"))) as there:
        async with sdk(rig.urls[0], key) as here:
            id, move = await start_a_job(rig, monkeypatch, here)
        await sweep_for(rig, monkeypatch, days * 86_400)
        async with rig.fronts[1]._usage._writing:
            await move()
            usage = (await ended(there, id)).usage
            await until(lambda: not rig.fronts[1]._jobs.runner.roster.queue_entries)
            await sweep_for(rig, monkeypatch, 3600)
    price = usage.total_tokens - usage.input_tokens_details.cached_tokens
    assert await used_tokens(rig) == price
    await sweep_for(rig, monkeypatch, NINE_DAYS_S)
    assert not await rig.store.scan(use_records.PAGES) and await used_tokens(rig) == price


async def test_a_job_that_came_on_the_last_minute_of_its_ids_day_pays_once(rig, monkeypatch):
    key, named = await rig.fronts[0]._accounts.create(Account("ada")), {"Idempotency-Key": "one"}
    rig.script(automatic=False)
    async with sdk(rig.urls[0], key) as here, sdk(rig.urls[1], key) as there:
        async with await here.responses.create(**job(background=False), stream=True, extra_headers=named):
            await rig.next_stream()
        await rig.until_metric("open_requests", 0)
        await run_for(rig, 86_400 - 60)
        id, move = await start_a_job(rig, monkeypatch, here, extra_headers=named)
        await run_for(rig, 120)
        await move()
        usage = (await ended(there, id)).usage
    assert await used_tokens(rig) == usage.total_tokens - usage.input_tokens_details.cached_tokens


async def test_a_job_under_an_id_that_is_days_old_is_not_free(rig, monkeypatch):
    key, named = await rig.fronts[0]._accounts.create(Account("ada")), {"Idempotency-Key": "one"}
    rig.script(automatic=False)
    async with sdk(rig.urls[0], key) as ada:
        async with await ada.responses.create(**job(background=False), stream=True, extra_headers=named):
            await rig.next_stream()
        await rig.until_metric("open_requests", 0)
        before = await used_tokens(rig)
        set_clocks(rig, monkeypatch, NINE_DAYS_S)
        await run_for(rig, NINE_DAYS_S)
        rig.script(automatic=True)
        await ended(ada, (await ada.responses.create(**job(), extra_headers=named)).id)
    assert await used_tokens(rig) >= before + 6


async def test_a_coordinator_whose_clock_is_days_behind_charges_all_the_same(rig, monkeypatch):
    ada = await bearer(rig, "create", "ada")
    await close_old_pages(rig)
    with_one_wrong_clock(rig, monkeypatch, -NINE_DAYS_S)
    assert (await rig.ask(BODY, "id", **ada))[0] == 200
    assert await rig.fronts[0]._usage.read_all() == {"ada": {"requests": 1, "tokens": 1000 + 50 + 6}}


async def test_a_lone_coordinator_whose_clock_goes_back_by_days_charges_all_the_same(rig, monkeypatch):
    ada = await bearer(rig, "create", "ada")
    await set_a_lone_clock_back(rig, monkeypatch)
    await rig.ask(BODY, "id", front=1, **ada)
    assert await used_tokens(rig) == 1000 + 50 + 6
    assert (await use_records.read_all(rig.store))["ada"]["requests"] == 1


async def test_a_retry_after_a_lone_clock_went_back_pays_once(rig, monkeypatch):
    ada = await bearer(rig, "create", "ada")
    await set_a_lone_clock_back(rig, monkeypatch)
    await hang_up(rig, "id", ada)
    assert await used_tokens(rig) == 1000 + 50 + 2
    await run_for(rig, 60)
    assert (await rig.ask(BODY, "id", front=1, **ada))[0] == 200
    assert await used_tokens(rig) == 1000 + 50 + 6


@pytest.mark.parametrize("id", ["id", None], ids=["its own id", "a signed id"])
@pytest.mark.parametrize("days", [(-9, 0), (9, 0), (0, 9), (0, -9)], ids=str)
async def test_a_request_that_spans_a_jump_of_all_clocks_pays_once(rig, monkeypatch, id, days):
    ada, now = await bearer(rig, "create", "ada"), time.time
    await close_old_pages(rig)
    monkeypatch.setattr(clocks.Clock, "_readings", lambda self: [self.own()])
    monkeypatch.setattr(time, "time", lambda: now() + 86_400 * days[0])
    id = await hang_up(rig, id, ada)
    assert await used_tokens(rig) == 1000 + 50 + 2
    monkeypatch.setattr(time, "time", lambda: now() + 86_400 * days[1])
    await run_for(rig, 86_400 - 60)
    assert (await rig.ask(BODY, id, front=1, **ada))[0] == 200
    assert await used_tokens(rig) == 1000 + 50 + 6


@pytest.mark.parametrize("id", ["id", None], ids=["its own id", "a signed id"])
async def test_a_retry_after_a_day_of_running_pays_again_though_no_clock_shows_that(rig, id):
    ada = await bearer(rig, "create", "ada")
    id = await hang_up(rig, id, ada)
    await run_for(rig, 86_400)
    assert (await rig.ask(BODY, id, front=1, **ada))[0] == 200
    assert await used_tokens(rig) == 50 + 2 + 50 + 6


async def test_a_batch_is_charged_after_a_lone_coordinators_clock_went_back_by_days(rig, monkeypatch):
    async def run_batch():
        await once(ada.batches.retrieve, (await submit(ada, jsonl([line("one")]))).id, "completed")
        return await used_tokens(rig)

    async with sdk(rig.urls[0], await rig.fronts[0]._accounts.create(Account("ada"))) as ada:
        price = await run_batch()
        await set_a_lone_clock_back(rig, monkeypatch)
        assert await run_batch() == 1000 + 2 * price > 1000


async def test_a_batch_that_stays_open_for_days_of_running_pays_for_each_line(rig, monkeypatch):
    async def hold_the_second_line(run, index, entry):
        await until(lambda: index == 0 or has_waited)
        await run_line(run, index, entry)

    run_line, has_waited = batch_runs._Run._run_line, False
    content = jsonl([line("early", seed=1), line("late", seed=2)])
    monkeypatch.setattr(batch_runs, "SAVE_S", 0.05)
    async with sdk(rig.urls[0], await rig.fronts[0]._accounts.create(Account("ada"))) as ada:
        await once(ada.batches.retrieve, (await submit(ada, content)).id, "completed")
        price = await used_tokens(rig)
        monkeypatch.setattr(batch_runs._Run, "_run_line", hold_the_second_line)
        batch = await submit(ada, content)
        async with asyncio.timeout(TIMEOUT_S):
            while await used_tokens(rig) == price:
                await asyncio.sleep(0.01)
        await run_for(rig, NINE_DAYS_S)
        has_waited = True
        await once(ada.batches.retrieve, batch.id, "completed")
    assert await used_tokens(rig) == 2 * price


async def test_a_killed_fronts_last_readings_are_charged_after_a_lone_clock_went_back(rig, monkeypatch):
    ada, killed = await bearer(rig, "create", "ada"), rig.fronts[1]._usage
    await set_a_lone_clock_back(rig, monkeypatch)
    async with killed._writing:
        await rig.ask(BODY, "id", front=1, **ada)
        await killed.save()
        (successor := Usage(rig.store, "c1/front-0", killed._path.parent)).inherit(0, 1, lambda account: None)
        assert await successor.read_all() == {"ada": {"requests": 1, "tokens": 1000 + 50 + 6}}


@pytest.mark.parametrize("again", ["runs on", "old file", "batch", "late attempt"])
async def test_what_a_closed_page_had_is_not_paid_again_in_an_open_one(tmp_path, again):
    def attempt(front):
        front.follow(meter := Meter.new("ada"), 1, "id")
        meter.on_opened(0, Tariff(0))
        meter.on_tokens(0, 5)
        return meter

    store = MemoryStore()
    first, second = (Usage(store, "c0/front-0", tmp_path) for _ in range(2))
    meter = attempt(first)
    first.count_batch("ada", 1, "batch", 100)
    await first.save()
    await first.write()
    await use_records.sweep(store, NINE_DAYS_S)
    match again:
        case "runs on":
            meter.on_ended(is_whole=True)
        case "old file":
            second.inherit(0, 1, lambda account: None)
        case "batch":
            second.count_batch("ada", 1, "batch", 100)
        case "late attempt":  # It could not reach the store.
            attempt(second)
    await first.write()
    assert (await second.read_all())["ada"]["tokens"] == 105


async def test_a_retry_at_a_coordinator_whose_clock_is_days_ahead_pays_once(rig, monkeypatch):
    ada = await bearer(rig, "create", "ada")
    rig.script(automatic=False)
    async with await rig.post(BODY | {"stream": True}, "id", **ada):
        (await rig.next_stream()).send(2)
        await until(lambda: rig.fronts[0]._traffic.tokens == 2)
    await rig.until_metric("open_requests", 0)
    with_one_wrong_clock(rig, monkeypatch, NINE_DAYS_S)
    rig.script(automatic=True)
    assert (await rig.ask(BODY, "id", front=1, **ada))[0] == 200
    assert await used_tokens(rig) == 50 + 6


async def test_a_sweep_at_a_coordinator_whose_clock_is_days_ahead_closes_no_page(rig, monkeypatch):
    async def sweep(*arguments):
        await real_sweep(*arguments)
        has_swept.set()

    real_sweep, has_swept = use_records.sweep, asyncio.Event()
    await rig.ask(BODY, "id", **await bearer(rig, "create", "ada"))
    await rig.fronts[0]._usage.write()
    with_one_wrong_clock(rig, monkeypatch, NINE_DAYS_S)
    monkeypatch.setattr(use_records, "sweep", sweep)
    monkeypatch.setattr(server, "SWEEP_PERIOD_S", 0.01)
    sweeping = asyncio.create_task(rig.fronts[0]._sweep_forever())
    await until(has_swept.is_set)
    sweeping.cancel()
    assert await rig.store.real.scan(use_records.PAGES)


async def test_two_fronts_that_both_sweep_count_the_running_time_once(rig, monkeypatch):
    async def sweep(store, elapsed_s, *more):
        await turns[sweepers.index(asyncio.current_task())].acquire()
        try:
            return await real(store, 60, *more)
        finally:
            swept.release()

    real, turns, swept = use_records.sweep, [asyncio.Semaphore(0) for _ in rig.fronts], asyncio.Semaphore(0)
    monkeypatch.setattr(use_records, "sweep", sweep)
    monkeypatch.setattr(server, "SWEEP_PERIOD_S", 0)
    sweepers, times_s = [asyncio.create_task(rig.fronts[0]._sweep_forever()) for _ in turns], []
    for _ in range(5):
        for turn in turns:
            turn.release()
            await swept.acquire()
        times_s.append(await use_records.running_s(rig.store))
    for each in sweepers:
        each.cancel()
    assert times_s[-1] - times_s[0] == 4 * 60
