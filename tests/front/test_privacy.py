"""Nothing that a front stores or logs gives away a text, and no stranger's page can use it."""

import asyncio
import json
import time
from pathlib import Path

import msgspec
import pytest

from shoal.config.secrets import admin_key
from shoal.front.ids import checkpoints
from shoal.wire.bearer import bearer
from tests.front.ids.test_answers import once_stored
from tests.front.scripted import Rig, chat, events, text_of, until

RELEASED = json.loads(Path(__file__).with_name("released_records.json").read_text())


@pytest.fixture(autouse=True)
def quick_checkpoints(monkeypatch):
    monkeypatch.setattr(checkpoints, "PERIOD_S", 0.02)
    monkeypatch.setattr(checkpoints, "READ_KEPT_S", 0.0)


async def all_stored(rig: Rig) -> bytes:
    return b"".join(key.encode() + record.value for key, record in await rig.store.real.scan(""))


async def test_a_stored_answer_opens_only_with_its_request(rig: Rig):
    _, first = await rig.ask(chat("a secret"), "id")
    await rig.until_answers_kept(1)
    stored = await all_stored(rig)
    words = first["choices"][0]["message"]["content"].split()
    assert not any(msgspec.msgpack.encode(f" {word}") in stored for word in words)
    assert bytes.fromhex(first["shoal"]["logits_digest"]) not in stored
    ((_, record),) = await rig.store.real.scan("answer/")
    sealed = msgspec.msgpack.decode(record.value)["sealed"]
    assert words[0].encode() in rig.seal(chat("a secret"), "id").open(sealed, b"answers")
    for body, id in (chat("a secret!"), "id"), (chat("a secret"), "other id"):
        assert rig.seal(body, id).open(sealed, b"answers") is None


async def test_a_checkpoint_shows_neither_tokens_nor_digest(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), "id"):
        stream = await rig.next_stream()
        stream.send(5)
        while stream.start.key not in (stored := await all_stored(rig)):
            await asyncio.sleep(0.01)
    ((_, record),) = await rig.store.real.scan(checkpoints.PREFIX)
    assert isinstance(msgspec.msgpack.decode(record.value)["replies"][stream.start.key], bytes)
    assert stream.digest not in stored


async def test_a_damaged_answer_is_computed_again(rig: Rig):
    _, first = await rig.ask(chat(), "id")
    await rig.until_answers_kept(1)
    ((key, record),) = await rig.store.real.scan("answer/")
    await rig.store.real.cas(key, record.edition, record.value[:-1] + bytes([record.value[-1] ^ 1]))
    status, again = await rig.ask(chat(), "id")
    assert status == 200 and once_stored(again) == (200, first)  # Its count of cached tokens is lost.
    assert rig.started.qsize() == 2


@pytest.mark.parametrize("case", RELEASED["finished"], ids=lambda case: case["id"])
async def test_the_first_releases_ids_and_answers_still_open(rig: Rig, case):
    for key, value in RELEASED["records"].items():
        await rig.store.real.put_if_absent(key, bytes.fromhex(value))
    assert await rig.ask(case["body"], case["id"]) == (200, case["answer"])
    assert (await rig.ask(case["body"] | {"top_k": 3}, case["id"]))[0] == 409
    assert rig.started.empty()


async def test_an_unsealed_checkpoint_is_still_resumed(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), "id"):
        first = await rig.next_stream()
    await until(lambda: first.stopped)
    replies = {first.start.key: [[1, 2, 3], b"digest", None, None]}
    record = msgspec.msgpack.encode({"written_s": time.time(), "replies": replies})
    await rig.store.real.put_if_absent(checkpoints.PREFIX + "old", record)
    async with await rig.post(chat(stream=True), "id"):
        assert (await rig.next_stream()).start.reply == [1, 2, 3]


@pytest.mark.parametrize("body", [chat(), chat(n=2), {"prompt": ["a", "b"], "max_tokens": 3}])
async def test_a_store_that_has_lost_every_record_gives_the_same_answer(rig: Rig, body):
    _, first = await rig.ask(body, "id")
    await rig.until_answers_kept(1)
    for key, _ in await rig.store.real.scan(""):
        await rig.store.real.delete(key)
    _, second = await rig.ask(body, "id", front=1)
    assert (second["choices"], second["shoal"]) == (first["choices"], first["shoal"])


async def test_a_garbled_request_is_not_quoted_in_the_log(rig: Rig, caplog):
    reader, writer = await asyncio.open_connection("127.0.0.1", rig.roles[0].public_port)
    writer.write(b"POST /v1/completions HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n{}")
    await reader.readuntil(b"}}")
    writer.write(b'"my diagnosis"}\r\n\r\n')
    await reader.read()
    writer.close()
    assert caplog.records and "diagnosis" not in caplog.text


FOREIGN = [
    {"Origin": "https://other.example"},
    {"Origin": "null"},
    {"Origin": ""},
    {"Origin": "http://localhost.other.example"},
    {"Origin": "http://127.0.0.1.other.example"},
    {"Origin": "http://localhost@other.example"},
    {"Origin": "http://192.0.2.7:8600"},
    {"Origin": "http://["},
    {"Host": "rebound.example:8600"},
    {"Host": "rebound.example:8600", "Origin": "http://rebound.example:8600"},
]


@pytest.mark.parametrize("headers", FOREIGN, ids=str)
async def test_without_keys_no_other_site_may_call(rig: Rig, headers):
    simple = {"data": json.dumps(chat()), "headers": headers | {"Content-Type": "text/plain"}}
    for method, path in ("POST", "chat/completions"), ("OPTIONS", "chat/completions"), ("GET", "status"):
        async with rig.session.request(method, f"{rig.urls[0]}/v1/{path}", **simple) as response:
            assert (response.status, (await response.json())["error"]["code"]) == (403, "origin_not_allowed")
            assert "Access-Control-Allow-Origin" not in response.headers
    assert rig.started.empty()


@pytest.mark.parametrize(
    ("settings", "headers"),
    [
        ({}, {"Origin": "http://localhost:3000"}),
        ({}, {"Origin": "http://[::1]:3000"}),
        ({}, {"Origin": "http://192.0.2.7:8600", "Host": "192.0.2.7:8600"}),
        ({}, {"Origin": "http://shoal:8600", "Host": "shoal:8600"}),
        ({"allowed_origins": ["https://Chat.example:443/"]}, {"Origin": "https://chat.example"}),
        ({"allowed_origins": ["https://a.example"]}, {"Origin": "https://a.example", "Host": "a.example"}),
    ],
    ids=str,
)
async def test_own_local_and_named_sites_may_call_and_read_errors(rig: Rig, headers):
    async with rig.session.options(f"{rig.urls[0]}/v1/chat/completions", headers=headers) as preflight:
        assert "Authorization" in preflight.headers["Access-Control-Allow-Headers"]
    for body, status in (chat(), 200), (b"{", 400):
        async with await rig.post(body, **headers) as response:
            assert (response.status, response.headers["Access-Control-Allow-Origin"]) == (
                status,
                headers["Origin"],
            )
    async with await rig.post(chat(stream=True), **headers) as response:
        assert response.headers["Access-Control-Allow-Origin"] == headers["Origin"]
        assert text_of([chunk async for chunk in events(response)])


@pytest.mark.parametrize(
    ("settings", "status"), [({"api_keys": True}, 401), ({"allowed_origins": ["*"]}, 200)]
)
async def test_with_keys_or_by_choice_any_site_may_call(rig: Rig, status):
    async with await rig.post(chat(), Origin="https://other.example", Host="any.example") as response:
        assert (response.status, response.headers["Access-Control-Allow-Origin"]) == (status, "*")


async def test_only_the_operator_learns_the_volunteers_networks(rig: Rig):
    named = {
        "networks": {"192.0.0.0/16": 1, "AS64496": 9},
        "distrusted_networks": ["198.51.0.0/16", "AS64496"],
    }
    numbered = {
        "networks": {"network 1": 9, "network 2": 1},
        "distrusted_networks": ["network 3", "network 1"],
    }
    rig.status |= named
    assert numbered.items() <= (await rig.get("/v1/status"))[1].items()
    assert (await rig.get("/v1/status?name_networks"))[0] == 401
    admin = bearer(admin_key(rig.roles[0].settings))
    async with rig.session.get(f"{rig.urls[0]}/v1/status?name_networks", headers=admin) as response:
        assert named.items() <= (await response.json()).items()


async def test_another_sites_page_can_tell_that_its_stream_opened_early(rig: Rig):
    async with await rig.post(chat(stream=True), Origin="http://localhost:3000") as response:
        assert "X-Stream-Early" in response.headers["Access-Control-Expose-Headers"]


@pytest.mark.parametrize("path", ["/v1/files", "/v1/batches"])
async def test_without_a_key_nothing_is_listed(rig: Rig, path):
    status, body = await rig.get(path)
    assert status == 401 and "shoal keys create" in body["error"]["message"]
