"""Accounts, their keys and their limits, through `shoal keys`."""

import asyncio
import json

import pytest
from click.testing import CliRunner

from shoal.cli.main import main
from shoal.cluster.secrets import admin_key
from shoal.front.accounts import Account
from shoal.front.errors import ApiError
from shoal.front.quotas import Quotas
from tests.front.scripted import Rig, chat


@pytest.fixture
def settings():
    return {"api_keys": True}


async def keys(rig: Rig, *arguments: str, admin: str | None = None):
    environment = {"SHOAL_URL": rig.urls[0], "SHOAL_ADMIN_KEY": admin or admin_key(rig.roles[0].settings)}
    return await asyncio.to_thread(CliRunner().invoke, main, ["keys", *arguments], env=environment)


async def bearer(rig: Rig, *arguments: str) -> dict[str, str]:
    result = await keys(rig, *arguments)
    assert result.exit_code == 0, result.output
    return {"Authorization": f"Bearer {result.output.strip()}"}


async def test_a_chat_needs_a_valid_key_and_the_store_never_holds_one(rig: Rig):
    good = (await bearer(rig, "create", "ada"))["Authorization"]
    forged = good[:-1] + ("0" if good[-1] != "0" else "1")
    for wrong in ["", "Bearer unused", "Bearer é", forged, good.replace("_ada_", "_bob_")]:
        assert (await rig.ask(chat(), Authorization=wrong))[0] == 401
    assert (await rig.ask(chat(), front=1, Authorization=good))[0] == 200
    assert not any(good[-48:].encode() in record.value for _, record in await rig.store.real.scan(""))


async def test_a_made_up_key_is_refused_without_asking_the_store(rig: Rig):
    good = (await bearer(rig, "create", "ada"))["Authorization"]
    rig.store.away = True
    assert (await rig.ask(chat(), Authorization=good.replace("_ada_", "_bob_")))[0] == 401


async def test_the_terminal_chat_says_how_to_give_a_key(rig: Rig):
    result = await asyncio.to_thread(CliRunner().invoke, main, ["chat", "--url", rig.urls[0], "hi"])
    assert "SHOAL_API_KEY" in result.output


async def test_request_ids_belong_to_the_account_and_outlive_its_key(rig: Rig):
    ada, bob = await bearer(rig, "create", "ada"), await bearer(rig, "create", "bob")
    _, first = await rig.ask(chat(), "id", **ada)
    assert (await rig.ask(chat("other"), "id", **bob))[0] == 200
    rotated = await bearer(rig, "rotate", "ada", "--chats", "3")
    assert (await rig.ask(chat(), "id", **ada))[0] == 401
    assert (await rig.ask(chat(), "id", **rotated))[1]["shoal"] == first["shoal"]
    await keys(rig, "revoke", "ada")
    assert (await rig.ask(chat(), "id", **rotated))[0] == 401
    assert json.loads((await keys(rig, "list", "--json")).output)["accounts"] == [
        {"name": "ada", "chats": 3, "requests_per_minute": 120, "tokens_per_minute": 0, "revoked": True},
        {"name": "bob", "chats": 16, "requests_per_minute": 120, "tokens_per_minute": 0, "revoked": False},
    ]


async def test_managing_keys_needs_the_admin_key_and_sound_input(rig: Rig):
    chat_key = (await keys(rig, "create", "ada")).output.strip()
    for action in (["create", "eve"], ["rotate", "ada"], ["revoke", "ada"], ["list"]):
        assert "needs the cluster's admin key" in (await keys(rig, *action, admin=chat_key)).output
    assert "exists" in (await keys(rig, "create", "ada")).output
    assert "no account 'eve'" in (await keys(rig, "revoke", "eve")).output
    assert "name" in (await keys(rig, "create", "../Eve")).output
    assert "chats" in (await keys(rig, "create", "eve", "--chats", "-1")).output


async def test_an_account_runs_only_so_many_chats_but_may_retry_them(rig: Rig):
    ada = await bearer(rig, "create", "ada", "--chats", "1")
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), "id", **ada):
        assert (await rig.ask(chat(), "another", **ada))[1]["error"]["code"] == "too_many_chats"
        async with await rig.post(chat(stream=True), "id", **ada) as retry:
            assert retry.status == 200
    await rig.until_metric("open_requests", 0)
    rig.script(automatic=True)
    assert (await rig.ask(chat(), "another", **ada))[0] == 200


def test_requests_a_minute_allow_a_burst_and_then_an_even_pace():
    quotas, account = Quotas(), Account("ada", chats=0, requests_per_minute=6)
    for _ in range(6):
        quotas.enter(account, "key", now_s=100)
    with pytest.raises(ApiError) as refusal:
        quotas.enter(account, "key", now_s=101.5)
    assert refusal.value.headers() == {"Retry-After": "9"}
    quotas.enter(account, "key", now_s=111)
    with pytest.raises(ApiError):
        quotas.enter(account, "key", now_s=112)
