"""Background responses at two fronts, through OpenAI's client."""

import asyncio
import gc
import json
import time

import openai
import pytest
from openai.types.responses import Response, ResponseStreamEvent
from pydantic import TypeAdapter

from shoal.client import EARLY_HEADER
from shoal.front.jobs import runner
from shoal.front.jobs.objects import BROKEN_OFF_NUMBER
from shoal.front.jobs.records import ResponseJob
from shoal.front.jobs.responses import KEPT_S
from shoal.front.jobs.storage import HEADS, QUEUE_ENTRIES, Storage
from shoal.front.requests.events import EventStream
from shoal.front.requests.exchange import Exchange
from shoal.store.base import StoreAway
from tests.front.jobs.clients import job, once, sweep_after, take
from tests.front.scripted import until


async def stored(rig, prefix="jobs/"):
    return dict(await rig.store.real.scan(prefix))


async def test_a_job_gives_the_reply_of_an_ordinary_request_with_no_client_attached(here, there):
    accepted = await here.responses.create(**job(), extra_headers={"Idempotency-Key": "one"})
    assert accepted.background and accepted.status in ("queued", "in_progress")
    done = await once(there.responses.retrieve, accepted.id, "incomplete")
    Response.model_validate(done.to_dict())
    plain = await there.responses.create(**job(background=False), extra_headers={"Idempotency-Key": "one"})
    assert (done.id, done.output, done.shoal) == (accepted.id, plain.output, plain.shoal)
    assert len(done.output_text.split()) == 6
    assert await there.responses.cancel(done.id) == done


async def test_every_front_streams_the_same_events_while_it_runs_and_afterwards(rig, here, there):
    rig.script(automatic=False)
    first = await here.responses.create(**job(), stream=True)
    engine = await rig.next_stream()
    engine.send(2)
    early = await take(first, 7)
    await first.close()
    id, last = early[0]["response"]["id"], early[-1]["sequence_number"]
    resumed = await there.responses.retrieve(id, stream=True, starting_after=last)
    joined = await rig.next_stream()
    assert joined.start.key == engine.start.key and not engine.stopped
    joined.send(4 - joined.sent)
    middle = await take(resumed, 2)
    engine.send()
    events = early + middle + await take(resumed)
    assert [event["sequence_number"] for event in events] == list(range(len(events)))
    TypeAdapter(list[ResponseStreamEvent]).validate_python(events)
    for client in here, there:
        for after in range(-1, len(events)):
            replay = await client.responses.retrieve(id, stream=True, starting_after=after)
            assert await take(replay) == events[after + 1 :]
    async with there.responses.stream(response_id=id, starting_after=last) as helper:
        final = [event async for event in helper][-1].response
    assert final.output_text == "".join(event.get("delta", "") for event in events)


async def test_a_cancel_at_any_front_stops_the_chat_and_ends_the_job_for_good(rig, here, there):
    rig.script(automatic=False)
    stream = await here.responses.create(**job(), stream=True)
    id, engine = (await take(stream, 1))[0]["response"]["id"], await rig.next_stream()
    engine.send(2)
    cancelled = await there.responses.cancel(id)
    engine.send()  # Its front has not heard yet.
    last = (await take(stream))[-1]
    assert (last["sequence_number"], last["response"]["status"]) == (BROKEN_OFF_NUMBER, "cancelled")
    assert await here.responses.retrieve(id) == cancelled == await here.responses.cancel(id)

    id, engine = (await here.responses.create(**job())).id, await rig.next_stream()
    await there.responses.cancel(id)
    await until(lambda: engine.stopped)


async def test_a_delete_stops_the_chat_and_leaves_nothing_to_read(rig, here, there):
    rig.script(automatic=False)
    id, engine = (await here.responses.create(**job())).id, await rig.next_stream()
    await there.responses.delete(id)
    await until(lambda: engine.stopped)
    with pytest.raises(openai.NotFoundError):
        await here.responses.retrieve(id)
    (key,) = (key for key, record in (await stored(rig)).items() if record.value)
    left = await rig.fronts[0]._jobs.storage.last(ResponseJob, key.removeprefix(HEADS))
    assert left.final == b"{}" and not (left.body or left.queued or left.content or left.request_id)


async def test_a_job_fails_by_its_deadline_and_says_what_it_waited_for(rig, here, there):
    rig.script(room=0)
    await rig.until_metric("room", 0)
    stream = await here.responses.create(**job(), stream=True, extra_headers={"X-Deadline-Seconds": "1.5"})
    failed = (await take(stream))[-1]
    assert (failed["type"], failed["response"]["error"]["code"]) == ("response.failed", "deadline")
    assert "as many chats as it can" in failed["response"]["error"]["message"]
    rig.script(room=10)
    assert (await there.responses.retrieve(failed["response"]["id"])).status == "failed"
    assert not await stored(rig, QUEUE_ENTRIES)


async def test_jobs_wait_for_a_full_fleet_and_tell_their_places(rig, here, there):
    rig.script(room=0)
    await rig.until_metric("room", 0)
    ids = [(await here.responses.create(**job())).id for _ in range(3)]
    for place, id in enumerate(ids, 1):
        await once(there.responses.retrieve, id, lambda found, place=place: found.shoal["place"] == place)
    await here.responses.cancel(ids[0])
    async with rig.session.get(f"{rig.urls[1]}/v1/responses/{ids[2]}?stream=true") as stream:
        await stream.content.readuntil(b": place 2")
    rig.script(room=10)
    for id in ids[1:]:
        await once(there.responses.retrieve, id, "incomplete")


async def test_one_id_makes_one_job(rig, here, there):
    named = {"extra_headers": {"Idempotency-Key": "one"}}
    jobs = await asyncio.gather(*(client.responses.create(**job(), **named) for client in (here, there) * 3))
    (id,) = {each.id for each in jobs}
    done = await once(here.responses.retrieve, id, "incomplete")
    assert await there.responses.create(**job(), **named) == done
    with pytest.raises(openai.ConflictError):
        await here.responses.create(**job("another"), **named)


@pytest.mark.parametrize(
    "wrong", [{"store": False}, {"temperature": 9}, {"max_output_tokens": 10**6}, {"background": "yes"}]
)
async def test_what_can_never_run_is_refused_and_not_stored(rig, here, wrong):
    with pytest.raises(openai.BadRequestError):
        await here.responses.create(**job(**wrong))
    assert not await stored(rig)


@pytest.mark.parametrize("query", ["stream=maybe", "starting_after=x", "starting_after=-2"])
async def test_a_bad_query_is_named(rig, here, query):
    status, body = await rig.get(f"/v1/responses/{(await here.responses.create(**job())).id}?{query}")
    assert (status, body["error"]["param"]) == (400, query.partition("=")[0])


async def test_the_store_shows_no_text_and_nothing_is_left_after_the_expiry(rig, here):
    rig.script(automatic=False)
    id = (await here.responses.create(**job("a private question", instructions="a private order"))).id
    engine, while_open = await rig.next_stream(), await stored(rig, "")
    engine.send()
    done = await once(here.responses.retrieve, id, "incomplete")
    everything = repr([while_open, await stored(rig, "")])
    assert not any(text in everything for text in ("private", id[5:], max(done.output_text.split(), key=len)))
    await sweep_after(rig, KEPT_S - 60)
    assert await here.responses.retrieve(id) == done
    await sweep_after(rig, KEPT_S + 1)
    assert not await stored(rig)


async def test_a_clock_that_jumps_ahead_deletes_nothing(rig, here):
    done = await once(here.responses.retrieve, (await here.responses.create(**job())).id, "incomplete")
    for ahead_s in 0, 1e8, 1e8, 0:
        await Storage(rig.store, [], now=lambda: 1e12).sweep(time.time() + ahead_s)
    assert await here.responses.retrieve(done.id) == done


async def test_the_id_of_a_job_that_has_expired_makes_a_new_one(rig, here):
    named = {"extra_headers": {"Idempotency-Key": "one"}}
    await once(here.responses.retrieve, (await here.responses.create(**job(), **named)).id, "incomplete")
    await sweep_after(rig, KEPT_S + 1)
    assert not await stored(rig)
    await once(here.responses.retrieve, (await here.responses.create(**job(), **named)).id, "incomplete")


async def test_a_large_job_counts_as_many(rig, here, monkeypatch):
    monkeypatch.setitem(runner.MAX_JOBS, "response", 10)
    rig.script(automatic=False)
    large = await here.responses.create(**job(user="x" * (300 << 10)))
    with pytest.raises(openai.RateLimitError, match="Too many jobs"):
        await here.responses.create(**job())
    await here.responses.cancel(large.id)
    await here.responses.create(**job())


async def test_tokens_and_waiting_cost_the_store_nothing(rig, here, monkeypatch):
    rig.script(automatic=False)
    stream = await here.responses.create(**job(max_output_tokens=500), stream=True)
    engine, keys = await rig.next_stream(), []
    await asyncio.sleep(3)  # Fronts that first hear each other read the queue entries.
    for name in "get", "put_if_absent", "cas", "scan":
        call = getattr(rig.store.real, name)
        monkeypatch.setattr(
            rig.store.real, name, lambda key, *more, call=call: keys.append(key) or call(key, *more)
        )
    for _ in range(20):
        engine.send(20)
        await take(stream, 20)
        await asyncio.sleep(0.1)
    assert not [key for key in keys if key.startswith("jobs/")]


async def test_a_job_ends_once_the_store_is_back(rig, here, there):
    rig.script(automatic=False)
    rig.store.loses_replies = 3
    id, engine = (await here.responses.create(**job())).id, await rig.next_stream()
    rig.store.away = True
    engine.send()
    with pytest.raises(openai.InternalServerError, match="store is away"):
        await there.responses.retrieve(id)
    rig.store.away = False
    rig.script(automatic=True)
    await once(there.responses.retrieve, id, "incomplete")


async def test_a_cancel_that_fails_after_its_client_has_left_logs_nothing(rig, here, monkeypatch, caplog):
    async def fail_late(*_):
        await asyncio.sleep(0.5)
        raise StoreAway

    rig.script(automatic=False)
    id, _ = (await here.responses.create(**job())).id, await rig.next_stream()
    monkeypatch.setattr(Storage, "change", fail_late)
    with pytest.raises(openai.APIError):
        await here.responses.cancel(id, timeout=0.2)
    await asyncio.sleep(0.6)
    gc.collect()
    assert "StoreAway" not in caplog.text


async def test_a_front_that_stops_hands_its_jobs_on(rig, here, there):
    rig.script(automatic=False)
    stream = await here.responses.create(**job(), stream=True)
    id, engine = (await take(stream, 1))[0]["response"]["id"], await rig.next_stream()
    rig.tasks[0].cancel()
    with pytest.raises(openai.APIError, match="stopping"):
        await take(stream)
    successor = await rig.next_stream()
    assert successor.start.key == engine.start.key
    successor.send()
    await once(there.responses.retrieve, id, "incomplete")


async def test_another_coordinators_page_may_call_every_route(rig):
    page = {"Origin": rig.urls[1]}
    async with rig.session.post(f"{rig.urls[0]}/v1/responses", data=json.dumps(job()), headers=page) as made:
        url = f"{rig.urls[0]}/v1/responses/{(await made.json())['id']}"
    for method, path in ("OPTIONS", ""), ("GET", "?stream=true"), ("POST", "/cancel"), ("DELETE", ""):
        async with rig.session.request(method, url + path, headers=page) as response:
            assert response.ok and response.headers["Access-Control-Allow-Origin"] == rig.urls[1]


async def test_a_job_that_is_cancelled_as_it_starts_frees_its_room(rig, here, monkeypatch):
    noting, deleted, delete_queue_entry = asyncio.Event(), asyncio.Event(), Storage.delete_queue_entry

    async def advance_slowly(_, queue_entry):
        noting.set()
        await deleted.wait()

    async def delete_once(storage, name):
        if deleted.is_set():
            raise StoreAway
        await delete_queue_entry(storage, name)
        deleted.set()

    monkeypatch.setattr(Storage, "advance", advance_slowly)
    monkeypatch.setattr(Storage, "delete_queue_entry", delete_once)
    monkeypatch.setitem(runner.MAX_JOBS, "response", 10)
    rig.script(automatic=False)
    large = await here.responses.create(**job(user="x" * (300 << 10)))
    await until(noting.is_set)
    await here.responses.cancel(large.id)
    assert (await here.responses.create(**job())).background


async def test_a_job_that_has_started_is_queued_at_no_front(rig, here, there, monkeypatch):
    first, second = (front._jobs.runner for front in rig.fronts)
    await until(lambda: first.roster._is_fit)
    rig.script(room=0, automatic=False)
    await rig.until_metric("room", 0)
    id = (await here.responses.create(**job())).id
    assert (await there.responses.retrieve(id)).status == "queued"
    for call in "hear", "begin_scan", "is_mine":
        monkeypatch.setattr(second.roster, call, lambda *_: False)
    rig.script(room=10)
    await once(here.responses.retrieve, id, "in_progress")
    assert (await there.responses.retrieve(id)).status == "in_progress"


async def test_a_stream_that_opened_in_line_becomes_the_jobs(here, monkeypatch):
    wait = Exchange.wait_in_queue

    async def wait_long(exchange, *more):
        await exchange.open(EventStream, {EARLY_HEADER: "1"})
        await wait(exchange, *more)

    monkeypatch.setattr(Exchange, "wait_in_queue", wait_long)
    events = await take(await here.responses.create(**job(), stream=True, extra_headers={EARLY_HEADER: "1"}))
    assert events == await take(await here.responses.retrieve(events[0]["response"]["id"], stream=True))
