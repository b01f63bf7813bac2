"""A recorder gives up on a front after its deadline, and does not count its own stalls."""

import asyncio
import itertools
import socket

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from checks import exchange
from checks.records import Attempt, now_ms
from checks.web import open_session


@pytest.mark.parametrize(("answer_s", "stalled_ms", "outcome"), [(60, 0, "overdue"), (0.3, 60_000, "error")])
async def test_it_waits_as_much_longer_as_it_stood_still(monkeypatch, answer_s, stalled_ms, outcome):
    async def answer(request):
        await asyncio.sleep(answer_s)
        return web.json_response({"error": {"code": "deadline"}}, status=504)

    monkeypatch.setattr(exchange, "OVERDUE_S", 0)
    app = web.Application()
    app.router.add_post("/v1/chat/completions", answer)
    async with TestServer(app) as server, open_session(None, reuse=False) as session:
        attempt = Attempt("id", str(server.make_url("")), {}, False, 0.1, now_ms())
        await exchange.send(session, attempt, "", lambda: stalled_ms)
    assert attempt.outcome == outcome


async def outcome_at(url, stalled_ms, hang_up_s=None):
    async with open_session(None, reuse=False) as session:
        attempt = Attempt("id", url, {}, True, 60, now_ms())
        await exchange.send(session, attempt, "", stalled_ms, hang_up_s)
    return attempt.outcome


def always_stalled():
    return itertools.count(60_000, 60_000).__next__


async def test_its_stalls_are_no_part_of_a_connections_time(monkeypatch):
    monkeypatch.setattr(exchange, "CONNECT_S", 0.01)
    with socket.create_server(("127.0.0.1", 0)) as mute:
        url = f"https://127.0.0.1:{mute.getsockname()[1]}"
        assert await outcome_at(url, lambda: 0) == "unreachable"
        assert await outcome_at(url, always_stalled(), hang_up_s=0.3) == "hung_up"


async def test_nor_of_a_streams_silence(monkeypatch):
    async def answer(request):
        await web.StreamResponse(headers={"Content-Type": "text/event-stream"}).prepare(request)
        await asyncio.Event().wait()

    monkeypatch.setattr(exchange, "CONNECT_S", 60)
    monkeypatch.setattr(exchange, "SILENCE_S", 0.01)
    app = web.Application()
    app.router.add_post("/v1/chat/completions", answer)
    async with TestServer(app) as server:
        url = str(server.make_url(""))
        assert await outcome_at(url, lambda: 0) == "silent"
        assert await outcome_at(url, always_stalled(), hang_up_s=0.3) == "hung_up"
