"""What the first front decides of a request holds at every later step, whatever has changed by then."""

import asyncio
import json
import time
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from shoal.cluster.fleets import Fleet
from shoal.front import errors
from shoal.front.accounts.keys import Account
from shoal.front.fleets.choice import Home, keeper_of
from shoal.front.jobs.records import ResponseJob
from shoal.front.requests import crossing, router
from shoal.text.fields import RequestError
from tests.front.fleets.test_forwarding import ONE_MODEL, code_of, key_of, with_keys
from tests.front.jobs.clients import job, sdk
from tests.front.scripted import TIMEOUT_S, chat, until

TWO_VERSIONS = ("near", 0), ("near", 1)


@pytest.fixture(autouse=True)
def short_pauses(monkeypatch):
    monkeypatch.setattr("shoal.front.jobs.attempts.FIRST_PAUSE_S", 0.05)
    monkeypatch.setattr("shoal.front.jobs.attempts.MAX_PAUSE_S", 0.1)
    monkeypatch.setattr("shoal.front.jobs.runner.TICK_S", 0.05)


def change_card(rig, index, **changes):
    for role in rig.roles:
        role.fleets = tuple(
            replace(each, **changes) if at == index else each for at, each in enumerate(role.fleets)
        )


def make_room(rig, index):
    rig.engines[index].room = 1000
    rig.engines[index].report()


async def shrink(rig, index, context):
    rig.engines[index].load = {"context": dict.fromkeys(rig.library, context)}
    rig.engines[index].report()
    engines = rig.fronts[index]._engines
    await until(lambda: engines.context(rig.models[0]) == context)
    engines.remembered = {}
    change_card(rig, index, context=context)
    change_card(rig, 1 - index, context=rig.models[0].manifest.architecture.context)


async def ended(client, id):
    async with asyncio.timeout(TIMEOUT_S):
        while (shown := await client.responses.retrieve(id)).status in ("queued", "in_progress"):
            await asyncio.sleep(0.02)
    return shown


async def new_batch(client, *bodies):
    lines = "\n".join(json.dumps({"custom_id": str(id), "body": body}) for id, body in enumerate(bodies, 1))
    file = await client.files.create(file=("lines", lines.encode()), purpose="batch")
    order = {"endpoint": "/v1/chat/completions", "completion_window": "24h"}
    return (await client.batches.create(input_file_id=file.id, **order)).id


async def only_result(client, id):
    async with asyncio.timeout(TIMEOUT_S):
        while (batch := await client.batches.retrieve(id)).status != "completed":
            await asyncio.sleep(0.02)
    return (await client.files.content(batch.output_file_id or batch.error_file_id)).json()["response"][
        "body"
    ]


async def until_near_fleet_has_tried(rig, monkeypatch):
    """The far fleet is away, and the near one has made two attempts at its job, or has ended it."""
    replies, runner, attempts = rig.fronts[0]._replies, rig.fronts[0]._jobs.runner, []
    run = replies.run
    monkeypatch.setattr(replies, "run", lambda *given: attempts.append(None) or run(*given))
    rig.lose_far_fleet(is_away=True)
    await until(lambda: len(attempts) > 1 or (attempts and not runner.tasks))


@pytest.mark.parametrize("is_batch", [False, True])
async def test_a_waiting_job_is_not_answered_by_the_model_that_replaces_its_own(rig, is_batch):
    await rig.fill(1)
    async with sdk(rig.urls[0]) as client:
        if is_batch:
            id = await new_batch(client, chat(model="far"))
        else:
            id = (await client.responses.create(**job(model="far"))).id
        await rig.arrange(("near", 0), ("successor", 0))
        make_room(rig, 1)
        answer = await only_result(client, id) if is_batch else (await ended(client, id)).to_dict()
    assert "not org/far" in answer["error"]["message"] and rig.chats_at() == []


async def test_a_forwarded_request_keeps_the_model_that_its_first_front_chose(rig):
    stale = rig.roles[0].fleets
    await rig.arrange(("near", 0), ("successor", 0))
    rig.roles[0].fleets = stale
    assert await code_of(rig, chat(model="far")) == (503, "unavailable")
    assert rig.chats_at() == []


@pytest.mark.parametrize("names", [("acme/toy", "toy"), ("a/toy", "b/toy"), ("toy", "TOY")])
async def test_each_listed_name_gets_the_version_that_is_listed_with_it(rig, names):
    await rig.arrange(*zip(names, range(2), strict=True))
    listed = {each["id"]: each["version"] for each in (await rig.get("/v1/models"))[1]["data"]}
    assert {name: (await rig.ask(chat(model=name)))[1]["system_fingerprint"] for name in listed} == listed
    assert set(listed.values()) == set(rig.library)


@pytest.mark.parametrize("name", ["secert", "secret-closed", "any:closed"])
async def test_beside_a_closed_fleet_an_unlisted_name_is_refused(rig, name, monkeypatch):
    first = await rig.ask(chat(model="gpt"), "earlier")
    await rig.until_answers_kept(1)
    await rig.arrange(("near", 0), ("secret", 1), closed=[1])
    assert await code_of(rig, chat(model=name)) == (404, "model_not_found")
    assert (await rig.session.post(f"{rig.urls[0]}/v1/responses", json=job(model=name))).status == 404
    # As for a later line: as the first, it would get its whole batch refused.
    monkeypatch.setattr("shoal.front.jobs.batches.first_body", lambda *_: asyncio.sleep(0, b""))
    async with sdk(rig.urls[0]) as client:
        line = await only_result(client, await new_batch(client, chat(model=name)))
    assert line["error"]["code"] == "model_not_found"
    assert await rig.ask(chat(model="gpt"), "earlier") == first
    assert rig.chats_at() == ["c0"]


async def test_a_job_that_one_fleet_stored_and_refused_is_the_one_that_the_next_accepts(rig, monkeypatch):
    async def store_but_fail(*given):
        await create(*given)
        raise errors.store_away()

    await rig.arrange(*ONE_MODEL)
    storage = rig.fronts[0]._jobs.storage
    create = storage.create
    monkeypatch.setattr(storage, "create", store_but_fail)
    async with sdk(rig.urls[0]) as client:
        id = (await client.responses.create(**job(model="near"))).id
        assert (await ended(client, id)).output
    assert [each.id async for each in storage.each_head(ResponseJob, "response/")] == [id]


async def test_a_repeated_post_shows_its_jobs_place_at_any_fleet(rig):
    await rig.arrange(*ONE_MODEL)
    for index in 0, 1:
        await rig.fill(index)
    for url in rig.urls:
        id = {"Idempotency-Key": "id"}
        shown = await (await rig.session.post(f"{url}/v1/responses", json=job(), headers=id)).json()
        assert shown["shoal"]["place"] == 1


async def test_a_batch_whose_first_line_names_a_version_is_left_to_the_fleet_that_has_it(rig):
    await rig.arrange(*TWO_VERSIONS)
    await rig.fill(1)
    async with sdk(rig.urls[1]) as client:
        await new_batch(client, chat(model=rig.models[1].version))
    rig.lose_far_fleet(is_away=True)
    [queue_entry] = await (jobs := rig.fronts[0]._jobs).storage.queue_entries()
    assert not jobs.runner._is_for_this_fleet(queue_entry)


async def test_a_batch_that_names_a_version_waits_for_the_fleet_that_has_it(rig, monkeypatch):
    monkeypatch.setattr(rig.fronts[1]._jobs._requester, "serving", lambda _: "")  # As for a later line.
    await rig.arrange(*TWO_VERSIONS)
    await rig.fill(1)
    async with sdk(rig.urls[1]) as client:
        id = await new_batch(client, chat(model=rig.models[1].version))
        await until_near_fleet_has_tried(rig, monkeypatch)
        make_room(rig, 1)
        assert (await only_result(client, id)).get("system_fingerprint") == rig.models[1].version


async def test_a_job_that_is_too_long_for_the_next_fleet_waits_for_its_own(rig, monkeypatch):
    await rig.arrange(*ONE_MODEL)
    await shrink(rig, 0, 4)
    rig.roles[1].neighbours = {}  # So that it accepts the job itself.
    await rig.fill(1)
    async with sdk(rig.urls[1]) as client:
        id = (await client.responses.create(**job())).id
        await until_near_fleet_has_tried(rig, monkeypatch)
        make_room(rig, 1)
        assert (await ended(client, id)).output


async def test_a_request_that_is_too_long_for_one_fleet_goes_to_a_larger_one(rig):
    await rig.arrange(*ONE_MODEL)
    await shrink(rig, 0, 4)
    assert (await rig.ask(chat()))[0] == 200 and rig.chats_at() == ["c1"]
    assert await code_of(rig, chat("word " * 50_000)) == (400, "context_length_exceeded")
    rig.lose_far_fleet()
    assert await code_of(rig, chat()) == (503, "unavailable")


@pytest.mark.parametrize("is_noted", [True, False])
async def test_a_job_that_another_fleet_has_begun_ends_there_when_its_own_returns(rig, monkeypatch, is_noted):
    await rig.arrange(*TWO_VERSIONS)
    await rig.fill(1)
    rig.script(automatic=False)
    rig.roles[1].neighbours, near, far = {}, *(front._jobs for front in rig.fronts)
    if not is_noted:
        monkeypatch.setattr(near.responses, "_note_progress", lambda *_: asyncio.sleep(0))
    async with sdk(rig.urls[1]) as client:
        id = (await client.responses.create(**job())).id
        rig.lose_far_fleet(is_away=True)
        (await rig.next_stream()).send(1)
        await until(lambda: not far.runner.tasks)
        rig.script(automatic=True)
        await rig.arrange(*TWO_VERSIONS)
        near.runner.restart(*near.runner.tasks)
        assert (await ended(client, id)).system_fingerprint == rig.models[0].version


async def test_a_fleet_that_only_closes_an_overdue_job_does_not_run_it(rig, monkeypatch):
    await rig.arrange(("near", 0), ("secret", 0), closed=[1])
    await rig.fill(1)
    async with sdk(rig.urls[1]) as client:
        await client.responses.create(**job(model="secret"))
    monkeypatch.setattr(rig.fronts[0]._jobs.runner, "_is_for_this_fleet", lambda entry: True)
    await until_near_fleet_has_tried(rig, monkeypatch)
    assert rig.chats_at() == [] and rig.fronts[0]._jobs.runner.tasks


def test_a_job_goes_to_a_fleet_that_has_its_model_its_version_and_the_most_room():
    def fleet(name, version, **more):
        return Fleet(name, **{"model": "m", "versions": (version,), "serving": version} | more)

    home, others = Home("own", "m"), [fleet("small", "1"), fleet("large", "2", context=9), fleet("twin", "0")]
    for own, keepers in [
        (fleet("own", "0"), ["own", "own", "small", "own"]),
        (fleet("own", "0", is_away=True), ["large", "twin", "small", None]),
        (fleet("own", "3", model="other"), ["large", "twin", "small", "own"]),
    ]:
        found = [keeper_of(home, version, [*others, own]) for version in ("", "0", "1", "gone")]
        assert [each and each.name for each in found] == keepers
    assert keeper_of(home._replace(is_closed=True), "1", others) is None


@pytest.mark.parametrize("stranger", ["another fleet", "a trial"])
async def test_a_forwarded_request_is_refused_by_whoever_else_listens_at_that_address(
    rig, monkeypatch, stranger
):
    async def is_trial(folder, store):
        return folder == rig.roles[1].settings.dir

    if stranger == "a trial":
        monkeypatch.setattr("shoal.cluster.trials.is_trial", is_trial)
    else:
        rig.roles[1].settings = replace(rig.roles[1].settings, fleet="moved")
    assert await code_of(rig, chat(model="far")) == (503, "unavailable")
    assert (await rig.session.post(f"{rig.urls[0]}/v1/responses", json=job(model="far"))).status == 503
    assert rig.chats_at() == []


async def test_a_request_whose_target_is_a_whole_url_is_forwarded(rig):
    url = f"{rig.urls[0]}/v1/chat/completions"
    assert (await rig.session.post(url, json=chat(model="far"), proxy=rig.urls[0])).status == 200


@with_keys
async def test_a_far_jobs_tokens_use_up_the_limit_where_the_client_called(rig):
    key, account = await key_of(rig, tokens_per_minute=5), Account("eve", tokens_per_minute=5)
    await rig.session.post(f"{rig.urls[0]}/v1/responses", json=job(model="far"), headers=key)
    await until(lambda: rig.fronts[0]._router._quotas._tokens(account).excess(time.monotonic()) > 0)
    assert await code_of(rig, chat(model="near"), **key) == (429, "rate_limit_exceeded")


async def test_a_followed_job_has_keep_alives_and_an_end_while_its_fleets_front_is_silent(rig, monkeypatch):
    rig.script(automatic=False)
    url = f"{rig.urls[0]}/v1/responses"
    made = await (await rig.session.post(url, json=job(model="far"))).json()
    monkeypatch.setattr(rig.fronts[1]._jobs.responses.streams, "tick", lambda now_s: None)
    async with asyncio.timeout(TIMEOUT_S), rig.session.get(f"{url}/{made['id']}?stream=true") as response:
        comments = (line async for line in response.content if line.startswith(b": "))
        for _ in range(2):  # The far front sends one as it opens the stream.
            await anext(comments)
        monkeypatch.setattr(crossing, "STALLED_S", 0.1)
        (await rig.next_stream()).send(1)
        assert b"was lost" in await response.content.read()


@pytest.mark.parametrize("is_chat", [True, False])
async def test_a_call_that_a_healthy_fleet_never_answers_ends(rig, monkeypatch, is_chat):
    rig.script(automatic=False)
    url = f"{rig.urls[0]}/v1/responses"
    made = await (await rig.session.post(url, json=job(model="far"))).json()
    monkeypatch.setattr(rig.fronts[1]._accounts, "authenticate", lambda key: asyncio.Event().wait())
    monkeypatch.setattr(router, "REPLY_S" if is_chat else "CALL_S", 0.1)
    async with asyncio.timeout(TIMEOUT_S):
        assert (await (rig.ask(chat(model="far")) if is_chat else rig.get(f"/v1/responses/{made['id']}")))[
            0
        ] == 503


@with_keys
async def test_an_overdrawn_account_resumes_a_far_reply_under_the_id_that_it_was_given(rig):
    key, account = await key_of(rig, tokens_per_minute=5), Account("eve", tokens_per_minute=5)
    rig.script(automatic=False)
    async with await rig.post(chat(model="far", stream=True), **key) as broken:
        id = broken.headers["X-Request-Id"]
    rig.script(automatic=True)
    rig.fronts[0]._router._quotas.charge(account, 100, time.monotonic())
    assert (await rig.ask(chat(model="far"), id, **key))[0] == 200


@with_keys
async def test_far_attempts_under_one_id_count_once_where_the_client_called(rig, monkeypatch):
    key, told = await key_of(rig, tokens_per_minute=1000), []
    monkeypatch.setattr(rig.fronts[0]._router._quotas, "charge", lambda _, tokens, now_s: told.append(tokens))
    rig.script(automatic=False)
    asking = [asyncio.create_task(rig.ask(chat(model="far"), "id", **key)) for _ in range(3)]
    await until(lambda: sum(bool(each.heading) for each in rig.fronts[1]._replies.open) == 3)
    while not rig.started.empty():
        rig.started.get_nowait().send()
    usage = (await asyncio.gather(*asking))[0][1]["usage"]
    owed = usage["total_tokens"] - usage["prompt_tokens_details"]["cached_tokens"]
    await until(lambda: len(told) > 1 and sum(told) == owed)


async def test_a_job_whose_id_is_bound_to_another_fleets_version_runs_there(rig):
    await rig.arrange(*TWO_VERSIONS)
    rig.script(automatic=False)
    body, id = job() | {"background": False, "stream": True}, {"Idempotency-Key": "id"}
    async with rig.session.post(f"{rig.urls[1]}/v1/responses", json=body, headers=id):
        pass
    rig.script(automatic=True)
    async with sdk(rig.urls[0]) as client:
        made = await client.responses.create(**job(), extra_headers=id)
        assert (await ended(client, made.id)).system_fingerprint == rig.models[1].version


async def test_a_job_that_only_the_next_fleets_version_refuses_waits_for_its_own(rig, monkeypatch):
    await rig.arrange(*TWO_VERSIONS)
    refusing = AsyncMock(side_effect=RequestError("this version's template takes no tools"))
    monkeypatch.setattr(rig.fronts[0]._replies._admission._prompts, "prepare", refusing)
    rig.roles[1].neighbours = {}  # So that it accepts the job itself.
    await rig.fill(1)
    async with sdk(rig.urls[1]) as client:
        id = (await client.responses.create(**job())).id
        await until_near_fleet_has_tried(rig, monkeypatch)
        make_room(rig, 1)
        assert (await ended(client, id)).output
