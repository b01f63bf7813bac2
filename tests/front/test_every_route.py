"""What holds for each route in the front's table, also for one that is added later."""

import asyncio
import contextlib
import json
import re
from urllib.parse import urlsplit

import msgspec
import pytest

from shoal.cluster.bans import Bans
from shoal.config.secrets import admin_key
from shoal.front.accounts import keys, quotas
from shoal.front.accounts.keys import Account
from shoal.front.accounts.shares import ShareTerms
from shoal.front.cache import Cache
from shoal.front.errors import ApiError
from shoal.wire.credentials import Credentials
from tests.front.jobs.clients import job, jsonl, line, once, sdk, submit
from tests.front.scripted import TIMEOUT_S, chat, earn, until

DEVICE = Credentials("11" * 32)
FORM = b'--x\r\nContent-Disposition: form-data; name="file"; filename="a"\r\n\r\n%b\r\n--x--\r\n'
# These act on their headers alone, or their body is itself the proof.
NOTHING_TO_HOLD = {
    "/v1/responses/{id}/cancel",
    "/v1/batches/{id}/cancel",
    "/v1/deeds/{device}/{key}",
    "/v1/job-pause",
    "/fleets/use",
}


@pytest.fixture
def settings(monkeypatch):
    monkeypatch.setattr(keys, "KEY_TRUSTED_S", 0)
    return {"api_keys": True}


def routes(rig, *methods):
    table = rig.fronts[0]._runner.app.router.routes()
    return sorted({route.resource.canonical for route in table if route.method in methods})


@contextlib.asynccontextmanager
async def connection(rig):
    url = urlsplit(rig.urls[0])
    reader, writer = await asyncio.open_connection(url.hostname, url.port)
    with contextlib.closing(writer):
        async with asyncio.timeout(TIMEOUT_S):
            yield reader, writer


def head(method, path, key, *more):
    lines = f"{method} {path} HTTP/1.1", "Host: localhost", f"Authorization: Bearer {key}", *more
    return "\r\n".join([*lines, "", ""]).encode()


def awaits_a_body(rig):
    requests = (each._current_request for each in rig.fronts[0]._runner.server.connections)
    return any(request is not None and request.content._waiter for request in requests)


async def test_a_key_that_ends_while_its_body_is_held_open_has_no_power(rig):
    front = rig.fronts[0]
    await front._accounts.set_terms(ShareTerms(credit=1))
    await earn(rig, DEVICE.id, 1)
    async with sdk(rig.urls[0], await front._accounts.create(Account("eve"))) as client:
        file = await client.files.create(file=("a", jsonl([line("a")])), purpose="batch")
    asked = DEVICE.ask_for_key(rig.urls[0], DEVICE.id, await front._accounts.nonce(DEVICE.id))
    bodies = {
        "/v1/chat/completions": chat(),
        "/v1/completions": {"model": "toy", "prompt": "hello"},
        "/v1/responses": job(),
        "/v1/messages": chat(),
        "/v1/messages/count_tokens": chat(),
        "/v1/files": FORM % jsonl([line("a")]),
        "/v1/batches": {"input_file_id": file.id, "endpoint": "/v1/chat/completions"},
        "/v1/accounts": {"name": "thief"},
        "/v1/accounts/{name}/key": {"chats": 1000},
        "/v1/volunteer-terms": {"credit": 1},
        "/v1/bans": {"subject": "192.0.2.1"},
        "/v1/bans/names": {"subject": "0" * 24},
        "/v1/volunteer-keys/{device}": msgspec.to_builtins(asked),
    }
    assert set(routes(rig, "POST", "PUT", "PATCH")) == bodies.keys() | NOTHING_TO_HOLD
    statuses = {}
    for route, body in bodies.items():
        key, rig.roles[0].bans = await front._accounts.rotate("eve", keys.Limits()), Bans()
        front._admin._admin_key = lambda: admin_key(rig.roles[0].settings)
        if route.startswith(("/v1/accounts", "/v1/bans", "/v1/volunteer-terms")):
            key = front._admin._admin_key()
        data = body if isinstance(body, bytes) else json.dumps(body).encode()
        more = f"Content-Length: {len(data)}", "Content-Type: multipart/form-data; boundary=x"
        async with connection(rig) as (reader, writer):
            writer.write(head("POST", route.format(name="eve", device=DEVICE.id), key, *more) + data[:-9])
            await until(lambda: awaits_a_body(rig))
            await front._accounts.revoke("eve")
            front._admin._admin_key = lambda: "another"
            rig.roles[0].bans = Bans().with_ban(DEVICE.id, True)
            writer.write(data[-9:])
            statuses[route] = int((await reader.readline()).split()[1])
    assert statuses == dict.fromkeys(bodies, 401) | {"/v1/volunteer-keys/{device}": 403}


@pytest.mark.parametrize("route, body", [("chat/completions", chat()), ("responses", job())])
async def test_a_key_that_ends_while_its_request_is_in_line_has_no_power(rig, monkeypatch, route, body):
    front = rig.fronts[0]
    key, wait = await front._accounts.create(Account("eve")), front._queue.wait

    async def wait_until_revoked(place):
        await front._accounts.revoke("eve")
        await wait(place)

    monkeypatch.setattr(front._queue, "wait", wait_until_revoked)
    headers = {"Authorization": f"Bearer {key}"}
    assert (await rig.session.post(f"{rig.urls[0]}/v1/{route}", json=body, headers=headers)).status == 401


async def test_the_line_of_bodies_is_bounded_in_length_and_time(monkeypatch):
    for name, value in {"READS_AT_ONCE": 1, "MAX_OPEN_READS": 2, "READ_WAIT_S": 0.1}.items():
        monkeypatch.setattr(quotas, name, value, raising=False)
    limits, eve = quotas.Quotas(), Account("eve")

    async def read():
        async with asyncio.timeout(TIMEOUT_S), limits.reading(eve):
            pass

    async with limits.reading(eve):
        waiting = asyncio.create_task(read())
        await asyncio.sleep(0)
        with pytest.raises(ApiError):
            await read()
        assert not waiting.done()
        with pytest.raises(ApiError):
            await waiting
    await read()


async def test_nobody_joins_a_look_up_that_is_older_than_a_key_is_trusted():
    cache, stall = Cache(0, is_strict=True), asyncio.Event()
    before = asyncio.create_task(cache.get(stall.wait))
    after = asyncio.create_task(cache.get(lambda: asyncio.sleep(0, False)))
    await asyncio.sleep(0)
    stall.set()
    assert (await before, await after) == (True, False)


async def test_a_head_gets_no_body_and_changes_nothing(rig):
    key, admin = await rig.fronts[0]._accounts.create(Account("ada")), admin_key(rig.roles[0].settings)
    await rig.fronts[0]._accounts.set_terms(ShareTerms(credit=1))
    async with sdk(rig.urls[0], key) as client:
        batch = await once(
            client.batches.retrieve, (await submit(client, jsonl([line("a")]))).id, "completed"
        )
        made = await once(
            client.responses.retrieve, (await client.responses.create(**job())).id, "incomplete"
        )
    ids = {"files": batch.input_file_id, "batches": batch.id, "responses": made.id}
    slice_hash = next(iter(rig.models[0].manifest.slices_by_hash()))
    rig.roles[0].library.files = rig.models[0].path(slice_hash).parent

    async def stored():
        kinds = "account/", "file/", "batch/", "response/"
        return [await rig.store.real.scan(kind) for kind in kinds], await rig.fronts[
            1
        ]._accounts._read_terms()

    before, heads = await stored(), {}
    for route in routes(rig, "HEAD"):
        names = {"device": DEVICE.id, "key": DEVICE.public_key, "file": slice_hash}
        names["id"] = next((id for kind, id in ids.items() if kind in route), "")
        path = re.sub(r"\{(\w+)\}", lambda found, names=names: names.get(found[1], "page.js"), route)
        for query, bearer in ("", admin), ("", key), ("?stream=true", key):
            async with connection(rig) as (reader, writer):
                writer.write(head("HEAD", path + query, bearer))
                heads[route] = await reader.readuntil(b"\r\n\r\n")
                writer.write(head("GET", "/healthz", ""))
                assert (route, query, await reader.readline()) == (route, query, b"HTTP/1.1 200 OK\r\n")
    assert b"Content-Length: %d\r\n" % len(jsonl([line("a")])) in heads["/v1/files/{id}/content"]
    assert b"text/event-stream" in heads["/v1/responses/{id}"]
    assert await stored() == before


async def test_a_key_that_nobody_has_looked_up_frees_no_connection_from_its_address(rig):
    front = rig.fronts[0]
    key = await front._accounts.create(Account("eve"))
    await front._accounts.revoke("eve")
    async with connection(rig) as (reader, writer):
        writer.write(head("POST", "/v1/chat/completions", key, "X-Deadline-Seconds: never"))
        assert b" 400 " in await reader.readline()
        assert [len(each.visits) for each in front._port._strangers.values()] == [1]


async def test_large_bodies_follow_each_other_on_one_connection(rig):
    key, body = await rig.fronts[0]._accounts.create(Account("ada")), b"{".ljust(900_000)
    async with connection(rig) as (reader, writer):
        for _ in range(5):
            writer.write(head("POST", "/v1/chat/completions", key, f"Content-Length: {len(body)}") + body)
            assert b" 400 " in await reader.readuntil(b"}}")
