"""A fleet of old devices asks for its deeds."""

import asyncio
import collections
import secrets

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from shoal.front import deeds, http
from shoal.wire import preimage
from shoal.wire.credentials import seal_deed
from shoal.worker import deed
from tests.store.fakes import MemoryStore

KEY = "b" * 64


@pytest.fixture
async def front(monkeypatch):
    """Its URL, and the count of its answers by method and status."""
    monkeypatch.setattr(preimage, "WORK_BITS", 4)
    monkeypatch.setattr(deeds, "PROOFS_AT_ONCE", 2)
    monkeypatch.setattr(deed, "FIRST_WAIT_S", 0.05)
    answers = collections.Counter()

    @web.middleware
    async def count(request, handler):
        try:
            response = await handler(request)
        except Exception as failure:
            response = web.Response(status=http.as_api_error(failure).status)
        answers[request.method, response.status] += 1
        return response

    app = web.Application(middlewares=[count])
    app.add_routes(deeds.Deeds(MemoryStore(), b"secret").routes())
    async with Server(app) as server:
        yield str(server.make_url("")), answers


async def test_a_crowd_waits_its_turn_and_uploads_each_proof_once(front):
    url, answers = front
    crowd = [secrets.token_hex(32) for _ in range(8)]
    async with aiohttp.ClientSession() as session:
        got = await asyncio.gather(*(deed.fetch_deed(session, url, secret, KEY) for secret in crowd))
    assert got == [seal_deed(b"secret", preimage.id_of_secret(secret.encode()), KEY) for secret in crowd]
    assert answers["GET", 429] and not answers["POST", 429]
    assert answers["POST", 200] == len(crowd)


async def test_junk_takes_no_turn_and_a_public_key_is_no_secret(front):
    url, answers = front
    public_key, secret = bytes.fromhex(KEY), b"5" * 64
    async with aiohttp.ClientSession() as session:

        async def post(whose, body):
            async with session.post(f"{url}/v1/deeds/{preimage.id_of_secret(whose)}/{KEY}", data=body):
                pass

        for body in [b"", bytes(64), public_key] * 100:
            await post(public_key, body)
        await post(secret, preimage.prove(secret, KEY))
        await post(secret, secret)
    assert answers == {("POST", 400): 300, ("POST", 200): 2}
