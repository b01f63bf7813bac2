"""Another fleet has the same weights, or takes the same name, and yet is not the one that was meant."""

import asyncio
import json

import pytest

from shoal.cluster.fleets import Fleet
from shoal.front.fleets.choice import Home, keeper_of, strangers_to
from tests.front.fleets.test_decisions import (
    TWO_VERSIONS,
    change_card,
    ended,
    make_room,
    new_batch,
    short_pauses,  # noqa: F401
)
from tests.front.fleets.test_forwarding import ONE_MODEL, code_of
from tests.front.fleets.test_later_changes import break_off
from tests.front.jobs.clients import job, sdk
from tests.front.scripted import TIMEOUT_S, chat, until

SAME_WEIGHTS = ("public", 0), ("secret", 0)
TWO_CLOSED = ("lab", 0), ("hr", 0)


def fleet(name, model, version, **more):
    return Fleet(name, model=model, versions=(version,), serving=version, **more)


async def break_off_as_0_4_0(rig, monkeypatch, name, front):
    """Under an id of its own, which names neither the model nor the fleet."""
    with monkeypatch.context() as earlier:
        earlier.setattr("shoal.front.requests.admission.REPLY_REVISION", 9)
        earlier.setattr("shoal.front.requests.admission.tag_of", lambda name: "")
        return await break_off(rig, chat(model=name), None, front)


@pytest.mark.parametrize("id", ["given", None])
@pytest.mark.parametrize("spelling", ["same", "none", "hash", "open"])
@pytest.mark.parametrize("is_lost", [False, True])
async def test_a_closed_fleets_reply_stays_there_however_its_retry_names_the_model(
    rig, id, spelling, is_lost
):
    await rig.arrange(*SAME_WEIGHTS, closed=[1])
    id = await break_off(rig, chat(model="secret"), id, 1)
    if is_lost:
        rig.lose_far_fleet()
    name = {"same": "secret", "none": "", "hash": rig.models[0].version, "open": "public"}[spelling]
    status = 409 if spelling == "open" else 503 if is_lost else 200
    assert (await rig.ask(chat(model=name), id))[0] == status
    assert rig.chats_at() == ["c1"] * (status == 200)


@pytest.mark.parametrize("id", ["given", None])
async def test_so_does_one_that_0_4_0_began(rig, monkeypatch, id):
    await rig.arrange(*SAME_WEIGHTS)  # So that its record does not say that it was closed.
    with monkeypatch.context() as earlier:
        earlier.setattr("shoal.front.requests.admission.REPLY_REVISION", 9)
        id = await break_off(rig, chat(model="secret"), id, 1)
    await rig.arrange(*SAME_WEIGHTS, closed=[1])
    assert (await rig.ask(chat(model=""), id))[0] == 200 and rig.chats_at() == ["c1"]


@pytest.mark.parametrize("name", ["public", "secret", ""])
async def test_so_does_one_whose_id_names_no_model(rig, monkeypatch, name):
    await rig.arrange(*SAME_WEIGHTS, closed=[1])
    id = await break_off_as_0_4_0(rig, monkeypatch, "secret", 1)
    assert (await rig.ask(chat(model=name), id))[0] == 200 and rig.chats_at() == ["c1"]


@pytest.mark.parametrize("closed", [[1], [0, 1]])
async def test_so_does_one_that_is_retried_as_a_job(rig, closed):
    await rig.arrange(*SAME_WEIGHTS, closed=closed)
    rig.script(automatic=False)
    body, id = job(model="secret") | {"background": False, "stream": True}, {"Idempotency-Key": "id"}
    async with rig.session.post(f"{rig.urls[1]}/v1/responses", json=body, headers=id):
        await rig.next_stream()
    rig.script(automatic=True)
    async with sdk(rig.urls[0]) as client:
        made = await client.responses.create(**job(model=""), extra_headers=id)
        rig.fronts[1]._jobs.runner.roster.doubt()
        assert (await ended(client, made.id)).output and rig.chats_at() == ["c1"]


def test_an_open_fleets_begun_job_goes_to_a_closed_one_only_if_no_other_has_its_version():
    home, closed = Home("own", "m", version="0"), fleet("closed", "secret", "0", is_closed=True)
    assert keeper_of(home, "0", [fleet("own", "m", "0", is_stalled=True), closed]).name == "own"
    assert keeper_of(home, "0", [fleet("own", "m", "0", is_away=True), closed]) is None
    assert keeper_of(home, "0", [closed]) is closed


def test_a_fleet_that_takes_a_models_name_does_not_get_its_jobs():
    before = [fleet("own", "a", "0"), fleet("other", "b", "1")]
    home, taker = Home("own", "a", version="0", strangers=strangers_to("a", before)), fleet("other", "a", "1")
    assert keeper_of(home, "", [fleet("own", "b", "0", is_stalled=True), taker]).name == "own"
    assert keeper_of(home, "", [fleet("own", "b", "0", is_away=True), fleet("new", "a", "2")]) is None
    assert keeper_of(home, "", [fleet("own", "b", "2", is_away=True), taker]) is None
    assert keeper_of(home, "", [taker]) is None
    assert keeper_of(home, "", [fleet("other", "a", "0")]).name == "other"  # It has the weights too.


async def test_after_a_swap_of_names_a_line_for_the_other_model_is_still_refused(rig):
    await rig.fill(0)
    async with asyncio.timeout(TIMEOUT_S), sdk(rig.urls[0]) as client:
        id = await new_batch(client, chat(model="near"), chat(model="org/far"))
        await rig.arrange(("org/far", 0), ("near", 1))
        make_room(rig, 0)
        while (batch := await client.batches.retrieve(id)).status != "completed":
            await asyncio.sleep(0.02)
        assert (batch.request_counts.completed, batch.request_counts.failed) == (1, 1)
        line = json.loads((await client.files.content(batch.error_file_id)).text)
    assert (line["custom_id"], line["response"]["status_code"]) == ("2", 404)


@pytest.mark.parametrize("id", ["given", None])
@pytest.mark.parametrize("name", ["near", ""])
async def test_after_a_swap_of_names_a_retry_keeps_the_name_that_it_had(rig, id, name):
    id = await break_off(rig, chat(model="near"), id, 0)
    await rig.arrange(("org/far", 0), ("near", 1))
    assert await code_of(rig, chat(model="org/far"), id) == (409, "id_reused")
    status, answer = await rig.ask(chat(model=name), id)
    assert (status, answer.get("model"), rig.chats_at()) == (200, "near", ["c0"])


async def test_a_batch_that_has_moved_to_a_twin_keeps_its_version_at_home(rig):
    await rig.arrange(*ONE_MODEL)
    for index in 0, 1:
        await rig.fill(index)
    rig.roles[0].neighbours = {}  # So that it accepts the batch itself.
    runner = rig.fronts[0]._jobs.runner
    async with sdk(rig.urls[0]) as client:
        id = await new_batch(client, chat(), chat(model=rig.models[0].version))
        change_card(rig, 0, is_stalled=True)
        await until(lambda: not runner.roster.queue_entries)
        assert rig.roles[0].busy_versions() == [rig.models[0].version]
        make_room(rig, 1)
        async with asyncio.timeout(TIMEOUT_S):
            while await runner._storage.queue_entries():
                await client.batches.retrieve(id)
    runner.roster.doubt()
    await until(lambda: not rig.roles[0].busy_versions())


async def test_a_fleet_that_lacks_devices_binds_no_job_that_a_twin_could_run(rig):
    await rig.arrange(*TWO_VERSIONS)
    for index, role in enumerate(rig.roles):
        role.uncovered, role.neighbours = ["layer 0"], {}
        change_card(rig, index, is_stalled=True)
    runner = rig.fronts[0]._jobs.runner
    async with sdk(rig.urls[0]) as client:
        id = (await client.responses.create(**job(model="near"))).id
        await until(
            lambda: rig.started.qsize() or any(runner.progress(each).refusal for each in runner.tasks)
        )
        rig.roles[1].uncovered = []
        change_card(rig, 1, is_stalled=False)
        assert (await ended(client, id)).system_fingerprint == rig.models[1].version


@pytest.mark.parametrize("trouble", ["is_stalled", "is_away"])
def test_a_closed_fleets_begun_job_goes_only_to_a_closed_one_with_its_models_name(trouble):
    home, lab = Home("hr", "hr", is_closed=True, version="0"), fleet("lab", "lab", "0", is_closed=True)
    own, twin = (
        fleet("hr", "hr", "0", is_closed=True, **{trouble: True}),
        fleet("b", "hr", "0", is_closed=True),
    )
    assert keeper_of(home, "0", [own, lab]) in (own, None)
    assert keeper_of(home, "0", [lab]) is None
    assert keeper_of(home, "0", [own, lab, twin]) is twin


@pytest.mark.parametrize("id", ["given", None])
@pytest.mark.parametrize("fate, status", [("well", 200), ("lost", 503), ("replaced", 410)])
async def test_a_closed_fleets_reply_goes_on_in_no_closed_one_of_another_name(rig, id, fate, status):
    await rig.arrange(*TWO_CLOSED, closed=[0, 1])
    id = await break_off(rig, chat(model="hr"), id, 1)
    if fate == "lost":
        rig.lose_far_fleet()
    if fate == "replaced":
        await rig.arrange(("lab", 0), ("lab", 1), closed=[0, 1])
    assert (await rig.ask(chat(model=""), id))[0] == status
    assert rig.chats_at() == ["c1"] * (status == 200)


@pytest.mark.parametrize("id", ["given", None])
async def test_it_does_go_on_in_a_closed_twin(rig, id):
    await rig.arrange(("hr", 0), ("hr", 0), closed=[0, 1])
    id = await break_off(rig, chat(model="hr"), id, 1)
    rig.lose_far_fleet()
    assert (await rig.ask(chat(model="hr"), id))[0] == 200 and rig.chats_at() == ["c0"]


@pytest.mark.parametrize("later", [(("org/far", 0), ("near", 1)), (("near", 0), ("org/far", 0))])
@pytest.mark.parametrize("front", [0, 1])
@pytest.mark.parametrize("is_old", [False, True])
async def test_an_id_from_one_fleet_or_from_0_4_0_gets_no_false_409(rig, monkeypatch, is_old, later, front):
    if is_old:
        id = await break_off_as_0_4_0(rig, monkeypatch, "near", 0)
    else:
        rig.roles[0].fleets = rig.roles[0].fleets[:1]
        id = await break_off(rig, chat(model="near"), None, 0)
    await rig.arrange(*later)
    status, answer = await rig.ask(chat(model="near"), id, front=front)
    assert (status, answer.get("model"), rig.chats_at()) == (200, "near", ["c0"])


async def test_an_id_from_0_4_0_gets_409_for_a_name_that_its_version_never_had(rig, monkeypatch):
    id = await break_off_as_0_4_0(rig, monkeypatch, "near", 0)
    assert await code_of(rig, chat(model="org/far"), id) == (409, "id_reused")


@pytest.mark.parametrize("has_hung", [False, True])
async def test_beside_a_twin_with_another_version_a_job_is_bound_only_once_devices_work_on_it(rig, has_hung):
    await rig.arrange(*TWO_VERSIONS)
    rig.engines[0].automatic = False
    replies = rig.fronts[0]._replies
    async with sdk(rig.urls[0]) as client:
        ids = [(await client.responses.create(**job(model="near"))).id for _ in range(5)]  # Over its turns.
        streams = [await rig.next_stream() for _ in ids]
        await until(lambda: all(each.running and each.running[0]._has_started for each in replies.open))
        for stream in [] if has_hung else streams:
            stream.send(1)
        entries = rig.fronts[0]._jobs.runner.roster.queue_entries
        await until(lambda: has_hung or all(each.version for each in entries.values()))
        change_card(rig, 0, is_stalled=True)
        for stream in [] if has_hung else streams:
            stream.send()
        for id in ids:
            assert (await ended(client, id)).system_fingerprint == rig.models[has_hung].version


@pytest.mark.parametrize("front", [0, 1])
async def test_every_front_gives_404_if_only_an_open_fleet_has_a_model_that_must_be_closed(rig, front):
    await rig.arrange(("public", 0), ("secret", 1), closed=[1])
    assert await code_of(rig, chat(model="public:closed"), front=front) == (404, "model_not_found")
