"""Ids and jobs across fleets."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from shoal.cluster.endings import effects
from shoal.cluster.fleets import Fleet
from shoal.cluster.state import STATE_KEY, State, overwrite, read_all_members
from shoal.front.accounts.keys import Account, Limits
from shoal.front.fleets.choice import Home, keeper_of
from tests.front.fleets.test_forwarding import ONE_MODEL, code_of
from tests.front.jobs.clients import job, sdk
from tests.front.scripted import TIMEOUT_S, chat


@pytest.mark.parametrize("background", [True, False])
async def test_the_id_of_a_waiting_job_is_refused_for_another_model(rig, background):
    await rig.fill(1)
    url, id = f"{rig.urls[0]}/v1/responses", {"Idempotency-Key": "id"}
    assert (await rig.session.post(url, json=job(model="far"), headers=id)).status == 200
    again = job(model="near") | {"background": background}
    assert (await rig.session.post(url, json=again, headers=id)).status == 409


async def test_a_waiting_jobs_id_that_names_no_model_is_not_given_the_default_one(rig):
    await rig.fill(1)
    url, id = f"{rig.urls[0]}/v1/responses", {"Idempotency-Key": "id"}
    assert (await rig.session.post(url, json=job(model="far"), headers=id)).status == 200
    assert (
        await rig.session.post(url, json=job(model="any") | {"background": False}, headers=id)
    ).status == 429
    assert rig.chats_at() == []


async def test_a_version_of_a_closed_fleet_is_never_answered_by_another(rig):
    await rig.arrange(("near", 0), ("far", 1), closed=[1])
    assert (await rig.ask(chat(model="near"), "id"))[0] == 200
    await rig.until_answers_kept(1)
    assert await code_of(rig, chat(model=f"{rig.models[1].version}:closed"), "id") == (409, "id_reused")


async def test_a_forgotten_fleets_job_still_goes_to_one_with_the_same_model(rig):
    await rig.arrange(*ONE_MODEL)
    await rig.fill(1)
    rig.roles[1].neighbours, runner = {}, rig.fronts[0]._jobs.runner
    async with asyncio.timeout(TIMEOUT_S), sdk(rig.urls[1]) as far:
        await far.responses.create(**job(model="near"))
    await rig.fronts[1]._jobs.hand_over()
    (waiting,) = await runner._storage.queue_entries()
    rig.lose_far_fleet(is_away=True)
    assert runner._is_for_this_fleet(waiting)
    rig.roles[0].fleets = rig.roles[0].fleets[:1]
    assert runner._is_for_this_fleet(waiting)


@pytest.mark.parametrize("settings", [{"api_keys": True}])
async def test_an_account_stays_closed_only_when_the_store_goes_back(rig):
    accounts = rig.fronts[0]._accounts
    await accounts.create(Account("ada"))
    backed_up = await rig.store.get("account/ada")
    await accounts.rotate("ada", Limits(closed_only=True))
    await overwrite(rig.store, "account/ada", backed_up.value)
    await effects.repeat(rig.roles[0].settings.dir, rig.store)
    assert (await accounts.authenticate(await accounts.rotate("ada", Limits()))).closed_only


def test_a_job_from_before_there_were_fleets_goes_to_one_with_the_first_fleets_model():
    fleets = [Fleet("main", model="a", is_away=True), Fleet("empty"), Fleet("twin", model="a")]
    assert keeper_of(Home(), "", fleets).name == "twin"
    assert keeper_of(Home(), "", [fleets[0], Fleet("other", model="b")]) is None
    assert keeper_of(Home(), "", fleets[1:]).name == "twin"  # There never was a `main`, or it is forgotten.
    assert keeper_of(Home(is_closed=True), "", fleets[1:]) is None


async def test_a_forgotten_fleet_keeps_its_serial_and_no_members(rig):
    near = rig.roles[0]
    near.fleets = near.fleets[0], replace(near.fleets[1], is_away=True, serial=7, members=("c1",))
    key = {"Authorization": f"Bearer {near.secrets.admin_key}"}
    assert (await rig.session.delete(f"{rig.urls[0]}/v1/fleets/far", headers=key)).status == 200
    record = await rig.store.get(f"fleet/far/{STATE_KEY}")
    assert msgspec.msgpack.decode(record.value, type=State).map.serial == 7
    assert not await read_all_members(rig.store)


async def test_a_fleet_is_not_forgotten_while_only_its_card_says_which_model_a_job_means(rig, monkeypatch):
    monkeypatch.setattr(rig.fronts[1]._router, "home_for", lambda *_: Home("far"))
    await rig.fill(1)
    rig.lose_far_fleet(is_away=True)
    url, key = f"{rig.urls[0]}/v1/fleets/far", {"Authorization": f"Bearer {rig.roles[0].secrets.admin_key}"}
    async with sdk(rig.urls[1]) as client:
        id = (await client.responses.create(**job(model="far"))).id
        refused = await rig.session.delete(url, headers=key)
        assert (refused.status, (await refused.json())["error"]["code"]) == (409, "fleet_has_jobs")
        await client.responses.cancel(id)
    async with asyncio.timeout(TIMEOUT_S):
        while await rig.fronts[0]._jobs.storage.queue_entries():
            await asyncio.sleep(0.02)
    assert (await rig.session.delete(url, headers=key)).status == 200
