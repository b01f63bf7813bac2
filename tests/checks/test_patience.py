"""A recorder gives up on a front after its deadline, and does not count its own stalls."""

import asyncio

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from checks import exchange
from checks.records import Attempt, now_ms


@pytest.mark.parametrize(("answer_s", "stalled_ms", "outcome"), [(60, 0, "overdue"), (0.3, 60_000, "error")])
async def test_it_waits_as_much_longer_as_it_stood_still(monkeypatch, answer_s, stalled_ms, outcome):
    async def answer(request):
        await asyncio.sleep(answer_s)
        return web.json_response({"error": {"code": "deadline"}}, status=504)

    monkeypatch.setattr(exchange, "OVERDUE_S", 0)
    app = web.Application()
    app.router.add_post("/v1/chat/completions", answer)
    async with TestServer(app) as server, aiohttp.ClientSession() as session:
        attempt = Attempt("id", str(server.make_url("")), {}, False, 0.1, now_ms())
        await exchange.send(session, attempt, "", lambda: stalled_ms)
    assert attempt.outcome == outcome
