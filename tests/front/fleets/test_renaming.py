"""A fleet's `served_model_name` changes."""

import pytest

from shoal.cluster.fleets import Fleet
from shoal.front.fleets.choice import Home, keeper_of
from tests.front.fleets.test_decisions import (
    ended,
    make_room,
    new_batch,
    only_result,
    short_pauses,  # noqa: F401
)
from tests.front.fleets.test_forwarding import code_of
from tests.front.fleets.test_later_changes import break_off, publish_beside
from tests.front.jobs.clients import job, sdk
from tests.front.scripted import chat, until


@pytest.mark.parametrize("name", ["", "near"])
@pytest.mark.parametrize("is_batch", [False, True])
@pytest.mark.parametrize("far_name", ["org/far", "near"])  # Another model may even get the old name.
async def test_a_waiting_job_outlasts_its_models_new_name(rig, name, is_batch, far_name):
    await rig.fill(0)
    async with sdk(rig.urls[0]) as client:
        if is_batch:
            id = await new_batch(client, chat(model=name))
        else:
            id = (await client.responses.create(**job(model=name))).id
        await rig.arrange(("renamed", 0), (far_name, 1))
        make_room(rig, 0)
        answer = await only_result(client, id) if is_batch else (await ended(client, id)).to_dict()
    assert (answer["model"], answer.get("system_fingerprint")) == ("near", rig.models[0].version)


async def test_a_job_that_began_after_the_new_name_goes_on_after_a_restart(rig):
    await rig.fill(0)
    rig.script(automatic=False)
    async with sdk(rig.urls[0]) as client:
        id = (await client.responses.create(**job(model="near"))).id
        await rig.arrange(("renamed", 0), ("org/far", 1))
        make_room(rig, 0)
        runner = rig.fronts[0]._jobs.runner
        await until(lambda: any(each.has_started for each in runner.roster.queue_entries.values()))
        rig.script(automatic=True)
        runner.restart(*runner.tasks)
        assert (await ended(client, id)).output


async def test_a_closed_fleets_job_fails_if_that_is_opened_under_a_new_name(rig):
    await rig.arrange(("near", 0), ("secret", 1), closed=[1])
    await rig.fill(1)
    async with sdk(rig.urls[1]) as client:
        id = (await client.responses.create(**job(model="secret"))).id
        await rig.arrange(("near", 0), ("renamed", 1))
        make_room(rig, 1)
        assert (await ended(client, id)).error and rig.chats_at() == []


def test_only_a_twin_that_was_renamed_too_stands_in():
    def fleet(name, model, version="0", **more):
        return Fleet(name, model=model, versions=(version,), serving=version, **more)

    home, own = Home("own", "old", version="0"), fleet("own", "new", is_away=True)
    assert keeper_of(home, "", [own, fleet("twin", "new")]).name == "twin"
    for stranger in fleet("a", "third"), fleet("b", "new", "1"), fleet("c", "new", is_closed=True):
        assert keeper_of(home, "", [own, stranger]) is None


@pytest.mark.parametrize("id", ["given", None])
@pytest.mark.parametrize("front", [0, 1])
async def test_beside_a_closed_fleet_an_open_ones_reply_goes_on_under_its_old_name(rig, id, front):
    await rig.arrange(("near", 0), ("secret", 1), closed=[1])
    id = await break_off(rig, chat(model="near"), id, 0)
    await rig.arrange(("renamed", 0), ("secret", 1), closed=[1])
    assert (await rig.ask(chat(model="near"), id, front=front))[0] == 200 and rig.chats_at() == ["c0"]


async def test_a_reply_goes_on_where_its_version_is_though_a_twin_keeps_the_old_name(rig):
    await rig.arrange(("near", 0), ("near", 1))
    await break_off(rig, chat(model="near"), "id", 0)
    await rig.arrange(("renamed", 0), ("near", 1))
    assert (await rig.ask(chat(model="near"), "id", front=1))[0] == 200 and rig.chats_at() == ["c0"]


@pytest.mark.parametrize("id", ["given", None])
async def test_an_id_of_0_4_0_does_not_pass_for_an_open_fleets(rig, monkeypatch, id):
    await rig.arrange(("near", 0), ("secret", 1), closed=[1])
    with monkeypatch.context() as earlier:
        earlier.setattr("shoal.front.requests.admission.REPLY_REVISION", 9)
        id = await break_off(rig, chat(model="near"), id, 0)
    await rig.arrange(("renamed", 0), ("secret", 1), closed=[1])
    assert (await code_of(rig, chat(model="near"), id))[0] == 410 and rig.chats_at() == []


@pytest.mark.parametrize("name", ["", "near"])
@pytest.mark.parametrize("is_batch", [False, True])
@pytest.mark.parametrize("is_renamed_first", [False, True])
async def test_a_job_gets_the_last_version_that_had_its_name(rig, name, is_batch, is_renamed_first):
    await rig.fill(0)
    async with sdk(rig.urls[0]) as client:
        if is_batch:
            id = await new_batch(client, chat(model=name))
        else:
            id = (await client.responses.create(**job(model=name))).id
        assert not rig.roles[0].busy_versions()
        if is_renamed_first:
            await rig.arrange(("renamed", 0), ("org/far", 1))
            publish_beside(rig, rig.models[1].version)
        else:
            await rig.arrange(("near", 1), ("org/far", 1))
            await rig.arrange(("renamed", 1), ("org/far", 1))
        version = rig.models[not is_renamed_first].version
        assert rig.roles[0].busy_versions() == [version]
        make_room(rig, 0)
        answer = await only_result(client, id) if is_batch else (await ended(client, id)).to_dict()
    assert (answer.get("model"), answer.get("system_fingerprint")) == ("near", version)
    await until(lambda: not rig.roles[0].busy_versions())
