"""A volunteer whose only way out is a proxy can use the commands, as well as the worker."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from click.testing import CliRunner

from shoal.cli.main import main


@pytest.mark.parametrize("command", [["status"], ["chat", "--deadline", "20", "hello"]])
async def test_a_command_follows_the_proxy(monkeypatch, command):
    hosts = []

    async def refuse(request):
        hosts.append(request.headers["Host"])
        return web.json_response({"error": {"message": "It came through.", "status": 403}}, status=403)

    app = web.Application()
    app.router.add_route("*", "/{path:.*}", refuse)
    async with Server(app) as proxy:
        monkeypatch.setenv("http_proxy", f"http://127.0.0.1:{proxy.port}")
        monkeypatch.setenv("no_proxy", "")
        monkeypatch.setenv("SHOAL_URL", "http://127.0.0.1:1")
        result = await asyncio.to_thread(CliRunner().invoke, main, command)
    assert "It came through." in result.output and set(hosts) == {"127.0.0.1:1"}
