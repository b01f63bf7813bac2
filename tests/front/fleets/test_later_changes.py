"""Models, contexts and cards change while a job waits, or before a request is retried."""

import asyncio
import contextlib
import json
from types import SimpleNamespace

import openai
import pytest
from msgspec.structs import replace

from shoal.front import errors
from shoal.front.fleets.choice import Home
from shoal.front.jobs import streams
from shoal.front.jobs.records import BatchJob
from tests.front.fleets.test_decisions import (
    TWO_VERSIONS,
    change_card,
    ended,
    make_room,
    new_batch,
    only_result,
    short_pauses,  # noqa: F401
    shrink,
    until_near_fleet_has_tried,
)
from tests.front.fleets.test_forwarding import ONE_MODEL, code_of
from tests.front.jobs.clients import job, sdk
from tests.front.scripted import TIMEOUT_S, chat, until


async def break_off(rig, body, id, front):
    rig.script(automatic=False)
    async with await rig.post(body | {"stream": True}, id, front=front) as broken:
        await rig.next_stream()
    rig.script(automatic=True)
    return broken.headers["X-Request-Id"]


def publish_beside(rig, version):
    """In the near fleet, whose last version has yet to retire."""
    role = rig.roles[0]
    role.map = replace(role.map, versions=[*role.map.versions, version], serving=version)
    rig._followers[0](role.map)
    change_card(rig, 0, versions=tuple(role.map.versions), serving=version)


@pytest.mark.parametrize("id", ["given", None])
@pytest.mark.parametrize("successor", ["secret", "other"])
@pytest.mark.parametrize("front", [0, 1])
async def test_a_closed_models_retry_is_not_run_by_an_open_fleet_with_its_weights(rig, id, successor, front):
    await rig.arrange(("public", 0), ("secret", 0), closed=[1])
    id = await break_off(rig, chat(model="secret"), id, 1)
    await rig.arrange(("public", 0), (successor, 1), closed=[1])
    assert (await code_of(rig, chat(model="secret"), id, front=front))[0] in (409, 410)
    assert rig.chats_at() == []


@pytest.mark.parametrize("id", ["given", None])
async def test_a_retry_of_a_name_that_is_no_longer_listed_ends_in_the_closed_fleet(rig, id):
    await rig.arrange(("public", 0), ("secret", 0), closed=[1])
    id = await break_off(rig, chat(model="secret"), id, 1)
    await rig.arrange(("public", 0), ("other", 0), closed=[1])
    assert (await rig.ask(chat(model="secret"), id))[0] == 200 and rig.chats_at() == ["c1"]


async def test_an_open_fleet_ends_the_reply_to_an_alias_that_it_took_before_a_fleet_was_closed(rig):
    await break_off(rig, chat(model="gpt"), "id", 0)
    await rig.arrange(("near", 0), ("secret", 1), closed=[1])
    assert (await rig.ask(chat(model="gpt"), "id"))[0] == 200 and rig.chats_at() == ["c0"]


@pytest.mark.parametrize("name", ["", "gpt"])
@pytest.mark.parametrize("is_batch", [False, True])
async def test_a_job_for_the_default_model_is_not_answered_by_its_successor(rig, name, is_batch):
    await rig.fill(0)
    async with sdk(rig.urls[0]) as client:
        if is_batch:
            id = await new_batch(client, chat(model=name))
        else:
            id = (await client.responses.create(**job(model=name))).id
        await rig.arrange(("successor", 1), ("org/far", 1))
        make_room(rig, 0)
        answer = await only_result(client, id) if is_batch else (await ended(client, id)).to_dict()
    assert rig.chats_at() == [] and "not near" in answer["error"]["message"]


async def test_a_job_whose_model_was_replaced_waits_for_a_fleet_that_has_it(rig, monkeypatch):
    await rig.arrange(*ONE_MODEL)
    await rig.fill(0)
    rig.lose_far_fleet()
    async with sdk(rig.urls[0]) as client:
        id = (await client.responses.create(**job(model="near"))).id
        await rig.arrange(("successor", 1), ("near", 0))
        rig.lose_far_fleet(is_away=True)
        make_room(rig, 0)
        await until_near_fleet_has_tried(rig, monkeypatch)
        await rig.arrange(("successor", 1), ("near", 0))
        assert (await ended(client, id)).output and rig.chats_at() == ["c1"]


@pytest.mark.parametrize("is_away", [False, True])
async def test_a_batch_belongs_to_the_fleet_with_the_longest_context(rig, monkeypatch, is_away):
    await rig.arrange(*ONE_MODEL)
    await shrink(rig, 0, 4)
    if is_away:
        await rig.fronts[1]._jobs.hand_over()
        rig.lose_far_fleet(is_away=True)
    async with sdk(rig.urls[0]) as client:
        id = await new_batch(client, chat())
        if is_away:
            await until_near_fleet_has_tried(rig, monkeypatch)
            assert (await client.batches.retrieve(id)).request_counts.failed == 0
            [waiting] = await rig.fronts[0]._jobs.storage.queue_entries()
            assert waiting.home.fleet == "far"
        else:
            assert (await only_result(client, id)).get("choices")


async def test_a_long_job_waits_for_its_own_fleet_whatever_contexts_the_cards_show(rig, monkeypatch):
    await rig.arrange(*ONE_MODEL)
    await shrink(rig, 0, 4)
    rig.roles[1].neighbours = {}  # So that it accepts the job itself.
    await rig.fill(1)
    async with sdk(rig.urls[1]) as client:
        id = (await client.responses.create(**job())).id
        change_card(rig, 1, context=4)  # Its large coordinator has gone first.
        await until_near_fleet_has_tried(rig, monkeypatch)
        make_room(rig, 1)
        assert (await ended(client, id)).output


@pytest.mark.parametrize("max_tokens, version", [(None, 1), (2, 0)])
async def test_a_stand_in_binds_no_job_to_another_version_that_it_may_outgrow(
    rig, monkeypatch, max_tokens, version
):
    await rig.arrange(*TWO_VERSIONS)
    await shrink(rig, 0, 40)
    rig.roles[1].neighbours = {}  # So that it accepts the job itself.
    await rig.fill(1)
    async with sdk(rig.urls[1]) as client:
        id = (await client.responses.create(**job() | {"max_output_tokens": max_tokens})).id
        await until_near_fleet_has_tried(rig, monkeypatch)
        make_room(rig, 1)
        assert (await ended(client, id)).system_fingerprint == rig.models[version].version


@pytest.mark.parametrize("name", ["secrett", "secrett:closed"])
async def test_a_batch_whose_first_line_may_misspell_a_closed_model_is_refused(rig, name):
    """Its other lines may name no model, and count on the first to choose their fleet."""
    await rig.arrange(("public", 0), ("secret", 1), closed=[1])
    async with sdk(rig.urls[0]) as client:
        with pytest.raises(openai.NotFoundError, match="first line"):
            await new_batch(client, chat(model=name))


@pytest.mark.parametrize("is_stalled_at_first", [False, True])
async def test_a_batch_leaves_the_longest_fleet_while_that_lacks_devices(rig, is_stalled_at_first):
    """A line that fits only there waits for it."""
    await rig.arrange(*ONE_MODEL)
    await shrink(rig, 0, 40)
    await rig.fill(1)
    change_card(rig, 1, is_stalled=is_stalled_at_first)
    async with asyncio.timeout(TIMEOUT_S), sdk(rig.urls[0]) as client:
        id = await new_batch(client, chat(max_tokens=2), chat(max_tokens=60))
        assert bool(rig.fronts[0]._jobs.runner.tasks) == is_stalled_at_first
        change_card(rig, 1, is_stalled=True)
        while not (counts := (await client.batches.retrieve(id)).request_counts).completed:
            await asyncio.sleep(0.02)
        assert not counts.failed and rig.chats_at() == ["c0"]
        change_card(rig, 1, is_stalled=False)
        make_room(rig, 1)
        while (batch := await client.batches.retrieve(id)).status != "completed":
            await asyncio.sleep(0.02)
    assert batch.request_counts.completed == 2 and rig.chats_at() == ["c1"]


async def test_a_followed_job_leaves_a_fleet_that_lacks_devices_and_its_stream_rests(rig, monkeypatch):
    await rig.arrange(*ONE_MODEL)
    await rig.fill(1)
    rig.script(automatic=False)
    rig.roles[1].neighbours, far, rests = {}, rig.fronts[1]._jobs, []

    async def rest(for_s):
        rests.extend([for_s] * bool(for_s))
        await asyncio.sleep(0.01)

    monkeypatch.setattr(streams, "asyncio", SimpleNamespace(**vars(asyncio) | {"sleep": rest}))
    async with asyncio.timeout(TIMEOUT_S), sdk(rig.urls[1]) as client:
        events = await client.responses.create(**job(), stream=True)
        change_card(rig, 1, is_stalled=True)
        await until(lambda: rests and not far.runner.tasks)
        (await rig.next_stream()).send()
        assert [event async for event in events][-1].response.output


@pytest.mark.parametrize("has_stored", [False, True])
async def test_a_batch_is_accepted_once_while_the_longest_fleet_gives_503(rig, monkeypatch, has_stored):
    await rig.arrange(*ONE_MODEL)
    await shrink(rig, 0, 40)
    accept = (far := rig.fronts[1]._jobs.runner).accept

    async def fail(*given):
        if has_stored:
            await accept(*given)
        raise errors.store_away(False)

    monkeypatch.setattr(far, "accept", fail)
    monkeypatch.setattr(far.withdrawals, "on_failure", lambda *_: contextlib.nullcontext())  # It can't.
    async with sdk(rig.urls[0]) as client:
        id = await new_batch(client.with_options(max_retries=0), chat(max_tokens=2))
        change_card(rig, 1, is_away=True)
        assert (await only_result(client, id)).get("choices")
    assert [each.id async for each in rig.fronts[0]._jobs.storage.each_head(BatchJob, "batch/")] == [id]


@pytest.mark.parametrize("is_accepted_by_0_4_0", [False, True])
async def test_a_later_line_of_an_old_file_keeps_its_version(rig, monkeypatch, is_accepted_by_0_4_0):
    monkeypatch.setattr("shoal.front.jobs.files.with_versions", lambda *_: None)  # As 0.4.0 stored it.
    if is_accepted_by_0_4_0:
        monkeypatch.setattr(rig.fronts[0]._router, "home_for", lambda *_: Home("main", "near"))
    old, new = (model.version for model in rig.models)
    await rig.fill(0)
    async with asyncio.timeout(TIMEOUT_S), sdk(rig.urls[0]) as client:
        id = await new_batch(client, chat(), chat(model=old))
        await until(lambda: rig.roles[0].busy_versions() == [old])
        publish_beside(rig, new)
        make_room(rig, 0)
        while (batch := await client.batches.retrieve(id)).status != "completed":
            await asyncio.sleep(0.02)
    assert batch.request_counts.completed == 2
    await until(lambda: not rig.roles[0].busy_versions())


@pytest.mark.parametrize("spell", [str, str.upper, lambda version: version[:12]])
async def test_a_later_line_keeps_the_version_that_it_names_through_a_publish(rig, spell):
    old, new = (model.version for model in rig.models)
    await rig.fill(0)
    async with asyncio.timeout(TIMEOUT_S), sdk(rig.urls[0]) as client:
        await client.batches.cancel(await new_batch(client, chat(), chat(model=new)))
        assert not rig.roles[0].busy_versions()
        id = await new_batch(client, chat(), chat(model=spell(old)))
        assert rig.roles[0].busy_versions() == [old]
        publish_beside(rig, new)
        make_room(rig, 0)
        while (batch := await client.batches.retrieve(id)).status != "completed":
            await asyncio.sleep(0.02)
        assert batch.request_counts.failed == 0
        results = map(json.loads, (await client.files.content(batch.output_file_id)).text.splitlines())
    versions = {each["custom_id"]: each["response"]["body"]["system_fingerprint"] for each in results}
    assert versions == {"1": new, "2": old}
    await until(lambda: not rig.roles[0].busy_versions())
