"""Accounts, their keys and their limits, through `shoal keys`."""

import asyncio
import json
import time
from unittest.mock import ANY, AsyncMock, Mock

import msgspec
import pytest
from click.testing import CliRunner

from shoal.cli.main import main
from shoal.cluster.fleets import CARDS_PREFIX, Card, Fleet
from shoal.config.secrets import admin_key
from shoal.front.accounts.keys import Account, Accounts
from shoal.front.accounts.quotas import Deposit, Quotas
from shoal.front.errors import ApiError
from shoal.front.folder_wait import FolderWait
from shoal.front.ids import records
from shoal.front.ids.signed import SignedId
from shoal.front.requests.prompts import Prompts
from shoal.wire.chat_messages import Started
from tests.front.scripted import TIMEOUT_S, Rig, chat, until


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


async def test_a_rotation_must_name_its_fleets_while_a_folder_may_know_of_closed_only(rig: Rig, monkeypatch):
    await bearer(rig, "create", "ada")
    monkeypatch.setattr(FolderWait, "holds", AsyncMock(return_value=True))
    await bearer(rig, "rotate", "ada")
    card = msgspec.msgpack.encode(Card(Fleet("members", is_closed=True)))
    await rig.store.real.put_if_absent(CARDS_PREFIX + "members", card)
    refused = await keys(rig, "rotate", "ada")
    assert refused.exit_code and "--closed-only or --any-fleet" in refused.output
    await bearer(rig, "rotate", "ada", "--any-fleet")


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
        {
            "name": "ada",
            "chats": 3,
            "requests_per_minute": 120,
            "tokens_per_minute": 0,
            "closed_only": False,
            "revoked": True,
            "requests": 2,
            "tokens": ANY,  # The retry may come before the answer is stored.
        },
        {
            "name": "bob",
            "chats": 16,
            "requests_per_minute": 120,
            "tokens_per_minute": 0,
            "closed_only": False,
            "revoked": False,
            "requests": 1,
            "tokens": 10,
        },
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


async def test_a_key_over_its_tokens_waits_but_may_retry(rig: Rig):
    ada = await bearer(rig, "create", "ada", "--tokens-per-minute", "600")
    began_s = time.monotonic()
    assert (await rig.ask(chat("sea " * 1999 + "sea"), "first", **ada))[0] == 200
    async with await rig.post(chat(), **ada) as response:
        assert (response.status, (await response.json())["error"]["code"]) == (429, "rate_limit_exceeded")
        # The scripted engine had half of the 2,002 tokens, and the reply has 6.
        assert 40 - (time.monotonic() - began_s) <= int(response.headers["Retry-After"]) <= 41
    assert (await rig.ask(chat("sea " * 1999 + "sea"), "first", **ada))[0] == 200
    assert (await rig.ask(chat(), **await bearer(rig, "create", "bob")))[0] == 200


def test_a_token_debt_is_paid_off_just_when_it_was_said_to_be():
    quotas, account = Quotas(), Account("ada", tokens_per_minute=600)
    quotas.charge(account, 999, 0.0)
    with pytest.raises(ApiError) as refusal:
        quotas.check_tokens(account, 0.0)
    assert refusal.value.headers() == {"Retry-After": "40"}
    with pytest.raises(ApiError):
        quotas.check_tokens(account, 39.0)
    quotas.check_tokens(account, 40.0)


async def test_a_choice_that_has_ended_counts_as_no_chat(rig: Rig):
    ada = await bearer(rig, "create", "ada", "--chats", "2")
    rig.script(automatic=False)
    async with await rig.post(chat(n=2, stream=True), **ada) as response:
        ending, _ = await rig.next_stream(), await rig.next_stream()
        ending.send()
        await response.content.readuntil(b'"finish_reason":"length"')
        rig.script(automatic=True)
        assert (await rig.ask(chat(), **ada))[0] == 200


async def test_choices_count_against_the_accounts_chats(rig: Rig):
    ada = await bearer(rig, "create", "ada", "--chats", "3")
    rig.script(automatic=False)
    answer = asyncio.create_task(rig.ask(chat(n=5), **ada))
    running = [await rig.next_stream() for _ in range(3)]
    assert (await rig.ask(chat(), **ada))[1]["error"]["code"] == "too_many_chats" and rig.started.empty()
    rig.script(automatic=True)
    for stream in running:
        stream.send()
    assert len((await answer)[1]["choices"]) == 5


async def test_a_scored_prompt_is_charged_at_once_and_its_cached_part_is_free(rig: Rig):
    ada = await bearer(rig, "create", "ada", "--tokens-per-minute", "100")
    rig.script(automatic=False, busy_for_s=1)
    body = {"prompt": [5] * 1000, "echo": True, "logprobs": 0, "max_tokens": 0}
    asking = asyncio.create_task(rig.ask(body, **ada))
    stream = await rig.next_stream()
    rig.script(automatic=True, busy_for_s=0)
    assert (await rig.ask(chat(), **ada))[0] == 429
    stream.link.send(Started(stream.start.stream, 990))
    stream.send()
    assert (await asking)[1]["usage"]["prompt_tokens_details"] == {"cached_tokens": 990}
    assert json.loads((await keys(rig, "list", "--json")).output)["accounts"][0]["tokens"] == 10


async def test_a_burst_overdraws_the_tokens_by_one_request(rig: Rig, monkeypatch):
    ada, prepare = await bearer(rig, "create", "ada", "--tokens-per-minute", "100"), Prompts.prepare
    all_checked = asyncio.Barrier(4)

    async def prepare_together(*arguments):
        await all_checked.wait()
        return await prepare(*arguments)

    monkeypatch.setattr(Prompts, "prepare", prepare_together)
    burst = await asyncio.gather(*(rig.ask({"prompt": [n] * 3000, "max_tokens": 1}, **ada) for n in range(4)))
    assert sorted(status for status, _ in burst) == [200, 429, 429, 429]


async def test_only_the_retry_of_the_request_that_overdrew_passes_the_limit(rig: Rig):
    ada = await bearer(rig, "create", "ada", "--tokens-per-minute", "100")
    rig.script(automatic=False)
    for name, prompt in ("early", [5]), ("overdrawing", [5] * 3000):
        async with await rig.post({"prompt": prompt, "stream": True, "max_tokens": 2}, name, **ada):
            await rig.next_stream()
        await rig.until_metric("open_requests", 0)
    rig.script(automatic=True)
    assert (await rig.ask({"prompt": [5], "max_tokens": 2}, "early", **ada))[0] == 429
    assert (await rig.ask({"prompt": [5] * 3000, "max_tokens": 2}, "overdrawing", **ada))[0] == 200


async def test_a_request_that_joins_a_keys_look_up_gets_all_of_its_own_wait(rig: Rig, monkeypatch):
    key = await bearer(rig, "create", "ada")
    monkeypatch.setattr(records, "STORE_TIMEOUT_S", 2.0)
    rig.store.away = True
    first = asyncio.create_task(rig.ask(chat(), **key))
    await asyncio.sleep(1.5)
    began_s = time.monotonic()
    assert (await rig.ask(chat(), **key))[0] == (await first)[0] == 503
    assert time.monotonic() - began_s > 1.9


async def test_a_running_chats_cached_tokens_keep_no_other_request_out(rig: Rig, monkeypatch):
    monkeypatch.setattr("shoal.front.accounts.quotas.CACHED_KNOWN_S", TIMEOUT_S)
    ada = await bearer(rig, "create", "ada", "--tokens-per-minute", "100")
    rig.script(automatic=False, busy_for_s=1)
    async with await rig.post({"prompt": [5] * 3000, "stream": True, "max_tokens": 2}, **ada):
        first = await rig.next_stream()
        rig.script(automatic=True, busy_for_s=0)
        second = asyncio.create_task(rig.ask({"prompt": [5], "max_tokens": 2}, **ada))
        await until(lambda: second.done() or rig.roles[0].read_metrics()["open_requests"] == 2)
        first.link.send(Started(first.start.stream, cached_tokens=2990))
        assert (await second)[0] == 200


async def test_a_prompt_that_stays_in_line_counts_in_full(rig: Rig, monkeypatch):
    monkeypatch.setattr("shoal.front.accounts.quotas.CACHED_KNOWN_S", 0.05)
    ada = await bearer(rig, "create", "ada", "--tokens-per-minute", "100")
    rig.script(automatic=False, busy_for_s=1)
    async with await rig.post({"prompt": [5] * 3000, "stream": True, "max_tokens": 2}, **ada):
        assert (await rig.ask({"prompt": [5], "max_tokens": 2}, **ada))[0] == 429


async def test_a_batchs_cached_tokens_keep_no_other_request_out(monkeypatch):
    monkeypatch.setattr("shoal.front.accounts.quotas.CACHED_KNOWN_S", TIMEOUT_S)
    quotas, ada = Quotas(), Account("ada", tokens_per_minute=100)
    batch = Deposit(quotas, ada, "batch")
    quotas.reserve(batch, 6000, time.monotonic(), prompts=2)
    waiting = asyncio.create_task(quotas.until_sure(Deposit(quotas, ada, "next")))
    for _ in range(2):
        for _ in range(5):
            await asyncio.sleep(0)
        assert not waiting.done()
        batch.charge(10)
        batch.release(3000)
    await waiting
    quotas.check_tokens(ada, time.monotonic())


async def test_a_key_in_use_waits_for_no_look_up_and_is_still_trusted_for_only_five_seconds(monkeypatch):
    clock, answers = Mock(), asyncio.Queue()
    monkeypatch.setattr("shoal.front.cache.time", clock)
    monkeypatch.setattr(Accounts, "_look_up", lambda *arguments: answers.get())
    accounts, ada = Accounts(Mock(), True, b"secret", Mock(), Mock()), Account("ada")
    key = accounts._new_key("ada")

    async def ask_at(now_s: float) -> asyncio.Task:
        clock.monotonic.return_value = now_s
        asking = asyncio.create_task(accounts.authenticate(key))
        for _ in range(10):
            await asyncio.sleep(0)
        return asking

    for now_s in 0, 3, 6, 9:  # Each look-up after the first takes until the next request.
        if now_s != 3:
            answers.put_nowait(ada)
            await asyncio.sleep(0)
        assert (await ask_at(now_s)).result() == ada
    late = await ask_at(11)  # The last good look-up began at 6.
    assert not late.done()
    answers.put_nowait(None)
    with pytest.raises(ApiError, match="revoked"):
        await late


async def test_a_nonce_as_an_id_gives_no_second_chat(rig):
    key = {"Authorization": f"Bearer {await rig.fronts[0]._accounts.create(Account('eve', chats=1))}"}
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), **key) as first:
        nonce = SignedId.read(first.headers["X-Request-Id"]).nonce
        async with await rig.post(chat(stream=True, seed=2), nonce, **key) as second:
            assert second.status == 429
