"""Clients call the first fleet's front. Unless a test says otherwise, the second has another model."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from shoal.front.accounts.keys import Account
from shoal.front.requests import crossing, senders
from tests.front.jobs.clients import job, sdk
from tests.front.scripted import TIMEOUT_S, chat, events, text_of, until

ONE_MODEL = ("near", 0), ("near", 0)
with_keys = pytest.mark.parametrize("settings", [{"api_keys": True}])


async def key_of(rig, **limits):
    return {"Authorization": f"Bearer {await rig.fronts[0]._accounts.create(Account('eve', **limits))}"}


async def code_of(rig, *arguments, **named):
    status, answer = await rig.ask(*arguments, **named)
    return status, answer.get("error", {}).get("code")


@pytest.mark.parametrize("name", ["org/far", "far", "FAR", "far\n"])
async def test_a_model_is_found_under_each_of_its_names(rig, name):
    _, answer = await rig.ask(chat(model=name))
    assert (answer["model"], answer["system_fingerprint"]) == ("org/far", rig.models[1].version)


async def test_a_name_that_this_front_has_yet_to_hear_of_gets_its_own_model(rig):
    near = rig.roles[0]
    near.fleets = near.fleets[0], replace(near.fleets[1], model="")
    assert await code_of(rig, chat(model="far")) == (503, "unavailable")
    assert rig.chats_at() == []


async def test_a_model_whose_fleet_is_lost_is_not_replaced_but_its_answers_are_still_given(rig):
    first = await rig.ask(chat(model="far"), "id")
    await rig.until_answers_kept(1)
    rig.lose_far_fleet()
    assert await rig.ask(chat(model="far"), "id") == first
    assert await code_of(rig, chat(model="far"), "new") == (503, "unavailable")
    assert rig.chats_at() == ["c1"]


async def test_the_far_fronts_refusal_comes_back_in_the_words_of_its_api(rig):
    body = chat("word " * 500, model="far")
    answers = [await (await rig.session.post(f"{url}/v1/messages", json=body)).json() for url in rig.urls]
    assert answers[0] == answers[1] and answers[0]["error"]["code"] == "context_length_exceeded"


async def test_a_chat_stays_in_its_region_until_that_is_full_or_lacks_a_slice(rig):
    await rig.arrange(*ONE_MODEL)
    await rig.ask(chat())
    rig.roles[0].uncovered = ["a slice"]
    await rig.ask(chat())
    rig.roles[0].uncovered, rig.engines[0].busy_for_s = [], 1000
    await rig.ask(chat())
    rig.engines[0].busy_for_s, rig.engines[0].load = None, {"waiting": 1, "wait_s": 60}
    rig.engines[0].report()
    await until(lambda: not rig.fronts[0]._takes_chats())
    await rig.ask(chat())
    assert rig.chats_at() == ["c0", "c1", "c1", "c1"]
    await rig.fill(0)
    await rig.fill(1)
    assert await code_of(rig, chat()) == (429, "overloaded")


@pytest.mark.parametrize("id", ["given", None])
async def test_a_retry_goes_to_the_fleet_that_has_its_version(rig, id):
    await rig.arrange(("near", 0), ("near", 1))
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), id, front=1) as broken:
        id = broken.headers["X-Request-Id"]
    rig.script(automatic=True)
    status, answer = await rig.ask(chat(), id)
    assert (status, answer["system_fingerprint"]) == (200, rig.models[1].version)


async def test_a_forwarded_request_keeps_its_deadline(rig):
    rig.script(automatic=False)
    async with await rig.post(chat(model="far", stream=True), X_Deadline_Seconds="600"):
        [near], [far] = (front._completions.open for front in rig.fronts)
        assert far.deadline_s == 600 and far.ends_s > near.ends_s - 1  # The margin is 5 s.


async def test_a_hang_up_stops_the_far_chat(rig):
    rig.script(automatic=False)
    async with await rig.post(chat(model="far", stream=True)):
        stream = await rig.next_stream()
    await until(lambda: stream.stopped)


async def test_a_stream_from_a_fleet_that_falls_silent_ends_in_an_error(rig):
    rig.script(automatic=False)
    async with await rig.post(chat(model="far", stream=True)) as response:
        (await rig.next_stream()).send(2)
        chunks = events(response)
        while not text_of([await anext(chunks)]):
            pass
        rig.lose_far_fleet()
        rig.fronts[0]._router.crossings.tick(time.monotonic() + crossing.SILENT_S + 1)
        *_, last = [chunk async for chunk in chunks]
    assert last["error"]["status"] == 503


@pytest.mark.parametrize("id, chats_at", [("given", ["c0"]), (None, [])])
async def test_a_chat_that_may_have_run_goes_on_to_the_next_fleet_only_under_its_id(rig, id, chats_at):
    await rig.arrange(*ONE_MODEL)
    rig.roles[0].uncovered, rig.engines[1].automatic = ["a slice"], False
    asking = asyncio.create_task(rig.ask(chat(), id))
    await rig.next_stream()
    await until(lambda: all(each.has_begun for each in rig.fronts[1]._completions.open))
    rig.fronts[1]._completions.end_all()
    assert (await asking)[0] == (200 if id else 503) and rig.chats_at() == chats_at


@pytest.mark.parametrize("fails", [False, True])
async def test_a_slow_whole_reply_comes_back_as_it_would_from_the_far_front(rig, monkeypatch, fails):
    monkeypatch.setattr(senders, "SILENT_S", 0)
    rig.script(automatic=False)
    async with await rig.post(chat(model="far")) as response:
        stream = await rig.next_stream()
        if fails:
            rig.fronts[1]._completions.end_all()
            assert b"it is stopping" in await anext(line async for line in response.content if line.strip())
        else:
            stream.send()
            assert (await response.json())["usage"]["completion_tokens"] == 6


@with_keys
async def test_chats_at_both_fleets_count_against_one_limit(rig):
    key = await key_of(rig, chats=1)
    rig.script(automatic=False)
    async with await rig.post(chat(model="far", stream=True), **key):
        assert await code_of(rig, chat(model="near"), **key) == (429, "too_many_chats")


@with_keys
async def test_a_forwarded_request_is_counted_and_charged_once(rig):
    key = await key_of(rig)
    _, answer = await rig.ask(chat(model="far"), "id", **key)
    await until(lambda: not rig.fronts[1]._completions.open)
    await rig.fronts[1]._usage.write()
    used, usage = (await rig.fronts[0]._usage.read_all())["eve"], answer["usage"]
    assert used["requests"] == 1
    assert used["tokens"] == usage["total_tokens"] - usage["prompt_tokens_details"]["cached_tokens"]


@with_keys
async def test_tokens_at_the_far_fleet_use_up_the_limit_where_the_client_called(rig):
    key, account = await key_of(rig, tokens_per_minute=5), Account("eve", tokens_per_minute=5)
    first = await rig.ask(chat(model="far"), "id", **key)
    await until(lambda: rig.fronts[0]._router._quotas._tokens(account).excess(time.monotonic()) > 0)
    for name in "near", "far":
        assert await code_of(rig, chat(model=name), **key) == (429, "rate_limit_exceeded")
    assert await rig.ask(chat(model="far"), "id", **key) == first


@with_keys
async def test_a_client_that_says_it_is_a_front_keeps_its_limits(rig):
    headers = await key_of(rig, requests_per_minute=1) | {crossing.FORWARDED: "c1;" + "0" * 64}
    assert [(await rig.ask(chat(), **headers))[0] for _ in range(2)] == [200, 429]
    assert (await rig.session.post(f"{rig.urls[0]}/fleets/use", json=[], headers=headers)).status == 401


@with_keys
@pytest.mark.parametrize("name, closed_only", [("near:closed", False), (":closed", False), ("near", True)])
async def test_a_request_that_insists_on_a_closed_fleet_never_reaches_an_open_one(rig, name, closed_only):
    await rig.arrange(*ONE_MODEL, closed=[1])
    key, body = await key_of(rig, closed_only=closed_only), chat(model=name)
    assert (await rig.ask(body, **key))[0] == 200
    rig.script(automatic=False)
    async with await rig.post(body | {"stream": True}, "begun", **key):
        pass
    await rig.fill(1)
    assert await code_of(rig, body, **key) == (429, "overloaded")
    rig.lose_far_fleet()
    assert await code_of(rig, body, "begun", **key) == (503, "unavailable")
    assert (
        await rig.session.post(f"{rig.urls[0]}/v1/responses", json=job(model=name), headers=key)
    ).status == 503
    rig.roles[0].fleets = rig.roles[0].fleets[:1]
    for id in "begun", "new":
        assert await code_of(rig, body, id, **key) == (404, "model_not_found")
    assert rig.chats_at() == ["c1", "c1"]


async def test_a_closed_fleet_is_kept_for_those_who_name_it_rightly(rig):
    await rig.arrange(*ONE_MODEL, closed=[1])
    assert [each["id"] for each in (await rig.get("/v1/models"))[1]["data"]] == ["near", "near:closed"]
    assert await code_of(rig, chat(model="near:clsoed")) == (404, "model_not_found")
    await rig.fill(0)
    assert await code_of(rig, chat(model="near"), front=1) == (429, "overloaded")


@pytest.mark.parametrize("served, is_taken_over", [(ONE_MODEL, True), ((("other", 0), ("near", 0)), False)])
async def test_a_lost_fleets_job_goes_only_to_one_with_the_same_model(rig, served, is_taken_over):
    await rig.arrange(*served)
    await rig.fill(1)
    rig.roles[1].neighbours, runner = {}, rig.fronts[0]._jobs.runner
    async with asyncio.timeout(TIMEOUT_S), sdk(rig.urls[1]) as far, sdk(rig.urls[0]) as near:
        id = (await far.responses.create(**job(model="near"))).id
        await rig.fronts[1]._jobs.hand_over()
        rig.lose_far_fleet()
        assert (await near.responses.retrieve(id)).status == "queued" and not runner.roster.queue_entries
        rig.lose_far_fleet(is_away=True)
        if is_taken_over:
            while not (await near.responses.retrieve(id)).output:
                await asyncio.sleep(0.05)
        else:
            assert not any(map(runner._is_for_this_fleet, await runner._storage.queue_entries()))
            assert (await near.responses.cancel(id)).status == "cancelled"
    assert rig.chats_at() == ["c0"] * is_taken_over
