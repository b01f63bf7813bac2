"""A volunteer whose only way out is a proxy can use the commands, as well as the worker."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from aiohttp.test_utils import TestServer as Server
from click.testing import CliRunner

from shoal.cli.main import main
from shoal.errors import BadInput
from shoal.model.toy import make_toy
from shoal.origin import publishing
from shoal.origin.publishing import publish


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


async def test_a_publish_follows_the_proxy(monkeypatch, tmp_path):
    coordinator = {"name": "c0", "url": "", "publish_url": "http://127.0.0.1:2/publish", "live": True}
    status = {"coordinators": [coordinator | {"versions": []}], "joining": [], "versions": []}

    async def answer(request):
        if request.method == "GET":
            return web.json_response(status | {"serving": None, "wanted": None})
        return web.Response(text="It came through.", status=403)

    toy = make_toy(tmp_path, layers=1).files.parent
    command = ["model", "publish", str(toy), "--url", "http://127.0.0.1:1", "--admin-key", "key"]
    monkeypatch.setenv("no_proxy", "")
    async with RawTestServer(answer) as proxy:
        for scheme, said in ("http", "It came through."), ("socks5", "a socks5 proxy is set"):
            monkeypatch.setenv("http_proxy", f"{scheme}://127.0.0.1:{proxy.port}")
            assert said in (await asyncio.to_thread(CliRunner().invoke, main, command)).output


async def test_a_publish_shows_a_proxy_no_key_outside_its_tunnel(tmp_path):
    heads = []

    async def refuse(reader, writer):
        heads.append(await reader.readuntil(b"\r\n\r\n"))
        writer.write(b"HTTP/1.1 403 Forbidden\r\n\r\n")
        writer.close()

    make_toy(tmp_path, layers=1)
    async with await asyncio.start_server(refuse, "127.0.0.1", 0) as proxy:
        url = f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        with pytest.raises(BadInput, match="403"):
            await publish(tmp_path, "https://127.0.0.1:1", "sesame", proxy_for=lambda _: url)
    assert heads[0].startswith(b"CONNECT") and b"sesame" not in b"".join(heads)


async def test_a_publish_passes_a_proxy_that_takes_one_request_from_each_connection(tmp_path, monkeypatch):
    monkeypatch.setattr(publishing, "TIMEOUT_S", 0.0)
    model, used, received = make_toy(tmp_path, layers=1, experts=8), set(), []
    name, versions = model.manifest.ends.hash, {"versions": [model.version], "serving": None}
    coordinator = {"name": "c0", "url": "", "publish_url": "http://127.0.0.1:2", "live": True} | versions

    async def answer(request):
        if request.transport in used:
            request.transport.close()
            return web.Response()
        used.add(request.transport)
        if request.method == "GET":
            status = {"coordinators": [coordinator], "joining": [], "wanted": model.version}
            return web.json_response(status | versions)
        received.append(await request.read())
        return web.json_response({name: 0})

    async with RawTestServer(answer) as proxy:
        await publish(tmp_path, "http://127.0.0.1:1", "key", proxy_for=lambda _: str(proxy.make_url("")))
    assert model.path(name).read_bytes() in received
