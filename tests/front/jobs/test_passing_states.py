"""Only a fact that can't change ends, deletes or confirms anything."""

import asyncio
import contextlib
import errno
import time
from types import SimpleNamespace

import openai
import pytest

from shoal.front.accounts.keys import Accounts
from shoal.front.engines import contexts
from shoal.front.errors import ApiError
from shoal.front.ids import answers, records
from shoal.front.jobs import clock as clocks
from shoal.front.jobs import runner
from shoal.front.jobs.clock import Clock
from shoal.front.jobs.roster import Roster
from shoal.front.jobs.storage import HEADS, Storage
from shoal.store.base import StoreAway
from tests.front.engines.test_long_prompts import report
from tests.front.jobs.clients import ended, job, jsonl, line, once, results, submit
from tests.front.scripted import chat, until

NINE_DAYS_S = 9 * 86_400


def order(file):
    return {"input_file_id": file.id, "endpoint": "/v1/chat/completions", "completion_window": "24h"}


def set_clocks(rig, monkeypatch, ahead_s):
    now = time.time
    monkeypatch.setattr(time, "time", lambda: now() + ahead_s)
    for front in rig.fronts:
        front._jobs.runner.tick()


@contextlib.contextmanager
def failing(rig, call, prefix):
    """Yields the keys that were refused."""
    real, refused = getattr(rig.store.real, call), []

    async def fail(key, *more):
        if key.startswith(prefix):
            refused.append(key)
            raise StoreAway
        return await real(key, *more)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(rig.store.real, call, fail)
        yield refused


async def test_a_job_whose_head_comes_just_after_it_was_missed_is_run(rig, here, monkeypatch):
    monkeypatch.setattr(runner, "RETRY_S", 0.05)
    put, read, missed, stored = rig.store.real.put_if_absent, Storage.read, asyncio.Event(), asyncio.Event()

    async def put_late(key, value):
        if not key.startswith(HEADS):
            return await put(key, value)
        rig.fronts[0]._jobs.runner.roster.doubt()
        await missed.wait()
        record = await put(key, value)
        stored.set()
        return record

    async def read_slowly(*arguments):
        if (head := await read(*arguments)) is None:
            missed.set()
            await stored.wait()
        return head

    monkeypatch.setattr(rig.store.real, "put_if_absent", put_late)
    monkeypatch.setattr(Storage, "read", read_slowly)
    id = (await here.responses.create(**job())).id
    assert not (await once(here.responses.retrieve, id, lambda found: found.error or found.usage)).error


async def make_one_engine_large(rig):
    version, large = rig.models[0].version, rig.engines[2]
    await report(rig, context={version: 100})
    await report(rig, [large], context={version: 1000})
    await until(lambda: all(each._engines.remembered[large.name].get(version) == 1000 for each in rig.fronts))
    return large


async def test_what_only_an_absent_engine_holds_waits_for_it(rig, here):
    large, process = await make_one_engine_large(rig), rig._processes[2]
    rig.script(automatic=False)
    id, _ = (await here.responses.create(**job(max_output_tokens=200))).id, await rig.next_stream()
    rig.unmap(large)
    assert (await rig.ask(chat(max_tokens=200)))[0] == 429
    assert (await rig.ask(chat(max_tokens=2000)))[0] == 400
    rig.script(automatic=True)
    rig.map(process)
    assert not (await once(here.responses.retrieve, id, lambda found: found.error or found.usage)).error


async def test_the_store_remembers_an_absent_engine_for_a_day(rig):
    now_s, small = time.time(), {"small": {"v": 1}}
    await contexts._merge(rig.store, {"large": {"v": 9}}, now_s)
    assert (await contexts._merge(rig.store, small, now_s + 86_400))["large"] == {"v": 9}
    assert await contexts._merge(rig.store, small, now_s + 2 * 86_400) == small


async def test_the_first_sweep_deletes_nothing_by_a_wrong_clock(rig, here, monkeypatch):
    done = await once(here.responses.retrieve, (await here.responses.create(**job())).id, "incomplete")
    set_clocks(rig, monkeypatch, NINE_DAYS_S)
    sweeper = Storage(rig.store, [])
    sweeper.now = time.time
    await sweeper.sweep(time.time())
    assert done and await rig.store.real.scan(HEADS)


async def test_one_coordinators_clock_ends_hides_and_replaces_no_job(rig, here, there, monkeypatch):
    rig.script(automatic=False)
    named = {"extra_headers": {"Idempotency-Key": "one"}}
    id, stream = (await here.responses.create(**job(), **named)).id, await rig.next_stream()
    batch, clock = await submit(here, jsonl([line("a")])), rig.fronts[1]._jobs.clock
    await until(lambda: clock._others)
    monkeypatch.setattr(clock, "own", lambda: time.time() + NINE_DAYS_S)
    assert not (await there.responses.retrieve(id)).error
    assert (await there.responses.create(**job(), **named)).created_at <= time.time()
    assert (await there.batches.retrieve(batch.id)).status == "in_progress"
    await there.files.retrieve(batch.input_file_id)
    stream.send()
    await once(there.responses.retrieve, id, "incomplete")


@pytest.mark.parametrize("has_successor", [False, True])
async def test_a_reply_that_no_disk_takes_is_not_confirmed(rig, monkeypatch, has_successor):
    def fill(path, data):
        raise OSError(errno.ENOSPC, "full")

    monkeypatch.setattr(answers, "write_private", fill)
    monkeypatch.setattr(answers, "WAIT_S", 0.0)
    monkeypatch.setattr(answers, "STORE_TIMEOUT_S", 0.0, raising=False)
    rig.fronts[1]._gossip.on_handoff = rig.successors[1] if has_successor else lambda unsaved, confirm: None
    await until(lambda: rig.fronts[0]._gossip.others_windows)
    with failing(rig, "put_if_absent", "answer/"):
        status, body = await rig.ask(chat(), "id")
    assert status == 503 and body["error"]["code"] == "store_away"
    await rig.until_answers_kept(1)
    assert (await rig.ask(chat(), "id"))[0] == 200


@pytest.mark.parametrize("overtaken", ["heads", "create"], ids=["the delete", "the batch"])
async def test_of_a_batch_and_its_files_delete_only_one_succeeds(rig, here, there, monkeypatch, overtaken):
    rig.script(automatic=False)
    file = await here.files.create(file=("a", jsonl([line("a")])), purpose="batch")
    calls = [lambda: there.files.delete(file.id), lambda: here.batches.create(**order(file))]
    slow, quick = calls if overtaken == "heads" else reversed(calls)
    real = getattr(Storage, overtaken)

    async def be_overtaken(*arguments):
        monkeypatch.setattr(Storage, overtaken, real)
        if overtaken == "create":
            await quick()
            return await real(*arguments)
        found = await real(*arguments)
        await quick()
        return found

    monkeypatch.setattr(Storage, overtaken, be_overtaken)
    with pytest.raises(openai.ConflictError if overtaken == "heads" else openai.NotFoundError):
        await slow()
    assert len(await rig.store.real.scan(HEADS)) == (2 if overtaken == "heads" else 0)


async def test_a_job_that_finished_in_time_keeps_its_answer_past_its_deadline(rig, here, there, monkeypatch):
    with failing(rig, "cas", HEADS) as refused:
        id = (await here.responses.create(**job(), extra_headers={"X-Deadline-Seconds": "600"})).id
        await until(lambda: refused)
        for front in rig.fronts:  # Its outcome is lost with them.
            await front._jobs.runner.stop("it is lost")
    set_clocks(rig, monkeypatch, 700)
    assert not (await once(there.responses.retrieve, id, lambda found: found.error or found.usage)).error


async def test_a_started_job_keeps_its_version_between_attempts(rig, here):
    rig.script(automatic=False)
    id, _ = (await here.responses.create(**job())).id, await rig.next_stream()
    await once(here.responses.retrieve, id, "in_progress")
    await rig.fronts[0]._jobs.runner.stop("it waits")
    assert rig.roles[0].busy_versions() == [rig.models[0].version]


async def test_a_started_job_outlives_its_key_at_another_front(rig, here, there, monkeypatch):
    async def revoked(*_):
        raise ApiError(401, "invalid_api_key", "revoked")

    rig.script(automatic=False)
    id, _ = (await here.responses.create(**job())).id, await rig.next_stream()
    await once(there.responses.retrieve, id, "in_progress")
    assert rig.fronts[1]._jobs._requester.account.__func__ is Accounts.named
    monkeypatch.setattr(rig.fronts[1]._jobs._requester, "account", revoked)
    rig.script(automatic=True)
    rig.tasks[0].cancel()
    assert not (await once(there.responses.retrieve, id, lambda found: found.error or found.usage)).error


async def test_a_front_keeps_its_jobs_while_the_others_notice_the_same_obstacle(rig, here):
    rig.script(automatic=False)
    await here.responses.create(**job())
    first, second = (front._jobs.runner for front in rig.fronts)
    await until(lambda: first.roster._is_fit and any(peer.is_fit for peer in first.roster._peers.values()))
    running = dict(first.tasks)
    first.obstacle = second.obstacle = lambda: "it cannot reach the store"
    first.tick()
    assert running and first.tasks == running


def test_it_gives_them_up_to_one_that_stays_well():
    a, b = Roster("a", 0), Roster("b", 0)
    for roster in a, b:
        roster.tick(True, 0)
    a.hear(b.tell(), 0)
    assert [a.stays_fit(True, now_s) for now_s in (1, 3, 4)] == [True, True, False]


async def test_any_front_ends_a_batch_that_is_past_its_deadline(rig, here, there, monkeypatch):
    rig.script(automatic=False)
    batch = await submit(here, jsonl([line("a")]), extra_headers={"X-Deadline-Seconds": "600"})
    for front in rig.fronts:
        await front._jobs.runner.stop("it is lost")
    set_clocks(rig, monkeypatch, 700)
    ended = await once(there.batches.retrieve, batch.id, "expired", records.STORE_TIMEOUT_S)
    assert [each["error"]["code"] for each in await results(there, ended.error_file_id)] == ["batch_expired"]


async def test_a_deadline_that_is_too_short_for_the_file_is_refused(here):
    with pytest.raises(openai.BadRequestError, match="at least 41 s"):
        await submit(here, b"{}\n" * 50_000, extra_headers={"X-Deadline-Seconds": "4"})


async def test_a_job_whose_queue_entry_was_seen_before_its_head_does_not_wait(rig, here, monkeypatch):
    monkeypatch.setattr(runner, "RETRY_S", 3600)
    own, create, read = rig.fronts[0]._jobs.runner, Storage.create, Storage.read
    await until(lambda: own.roster._is_fit)
    missed = asyncio.Event()

    async def create_late(storage, head, queue_entry, *more):
        await storage.put_queue_entry(queue_entry)
        own.roster.doubt()
        await missed.wait()
        return await create(storage, head, queue_entry, *more)

    async def miss(*arguments):
        head = await read(*arguments)
        missed.set()
        return head

    monkeypatch.setattr(Storage, "create", create_late)
    monkeypatch.setattr(Storage, "read", miss)
    assert not (await ended(here, (await here.responses.create(**job())).id)).error


async def test_a_lone_coordinators_clock_ends_and_hides_no_job(rig, here, there, monkeypatch):
    rig.script(automatic=False)
    id, batch = (await here.responses.create(**job())).id, await submit(here, jsonl([line("a")]))
    for front in rig.fronts:  # They are now as two processes of one coordinator.
        monkeypatch.setattr(front._jobs.clock, "hear", lambda *_: None)
        front._jobs.clock._others.clear()
        front._jobs.clock._own = rig.fronts[0]._jobs.clock._own
    set_clocks(rig, monkeypatch, NINE_DAYS_S)
    assert not (await there.responses.retrieve(id)).error
    assert (await there.batches.retrieve(batch.id)).status == "in_progress"


def test_old_news_sets_no_clock_back_but_a_clock_that_was_set_back_does(monkeypatch):
    clock = Clock("a/front-0")

    def hear(at_s, *readings_s):
        monkeypatch.setattr(clocks, "time", SimpleNamespace(time=lambda: at_s, monotonic=lambda: at_s))
        for its_s in readings_s:
            clock.hear("b/front-0", its_s)
            clock.hear("c/front-0", its_s)
        return clock.now()

    assert [hear(100, 100), hear(160, *range(101, 130)), hear(161, 161)] == [100, 160, 161]
    assert [hear(at_s, at_s - 50) for at_s in (162, 164, 165)] == [162, 164, 115]


async def test_a_batch_that_finished_in_time_keeps_its_lines_past_its_deadline(rig, here, there, monkeypatch):
    owner, other = (front._jobs for front in rig.fronts)
    await until(lambda: any(peer.is_fit for peer in other.runner.roster._peers.values()))
    is_saving, may_save = asyncio.Event(), asyncio.Event()

    async def put_late(*arguments):
        is_saving.set()
        await may_save.wait()
        return await Storage.put_parts(owner.storage, *arguments)

    file = await here.files.create(file=("a", jsonl([line("a"), line("b")])), purpose="batch")
    monkeypatch.setattr(owner.storage, "put_parts", put_late)
    batch = await here.batches.create(**order(file), extra_headers={"X-Deadline-Seconds": "600"})
    await is_saving.wait()
    serial = owner.runner.roster._serial
    await until(lambda: any(peer.serial > serial for peer in other.runner.roster._peers.values()))
    set_clocks(rig, monkeypatch, 700)
    await until(lambda: other.clock.earliest() > batch.expires_at + 1)
    with contextlib.suppress(openai.InternalServerError):
        await there.batches.retrieve(batch.id)
    may_save.set()
    done = await once(
        there.with_options(max_retries=5).batches.retrieve,
        batch.id,
        lambda found: found.status != "in_progress",
    )
    assert (done.status, done.request_counts.completed) == ("completed", 2)
