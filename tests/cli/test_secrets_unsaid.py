"""People paste their errors and logs, so no password or key shows in them."""

import asyncio
import logging
from base64 import b64encode
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from shoal.model.toy import make_toy
from shoal.process.logs import JsonFormatter, start_logging
from shoal.wire.bearer import bearer
from shoal.worker.display import Display
from shoal.worker.machine import get_json
from tests.cli.test_mistakes import shoal

KEY = "0123456789abcdef" * 4


@pytest.fixture
async def refuser(monkeypatch):
    """A server, or proxy, that wants another password."""

    logins = []

    async def refuse(request):
        logins.append(request.headers.get("Proxy-Authorization"))
        return web.Response(status=407)

    monkeypatch.setenv("no_proxy", "")
    monkeypatch.setenv("http_proxy", "")
    async with RawTestServer(refuse) as server:
        yield SimpleNamespace(address=f"127.0.0.1:{server.port}", logins=logins)


@pytest.mark.parametrize("password", ["hunter2", "hun@'ter2%20"])
async def test_a_worker_does_not_show_the_password_that_its_proxy_refused(
    monkeypatch, capsys, refuser, password
):
    monkeypatch.setenv("https_proxy", f"http://ada:{password}@{refuser.address}")
    async with aiohttp.ClientSession() as session:
        with pytest.raises(OSError) as refusal:
            await get_json(session, "https://127.0.0.1:1", dict)
    display = Display(SimpleNamespace(slices={}), SimpleNamespace(credited_pieces=0, refused_pieces=0))
    downloads = SimpleNamespace(loading=None)
    display.worker = SimpleNamespace(lines={}, trouble=refusal.value, upgrade_to="", downloads=downloads)
    showing = asyncio.create_task(display.show())
    await asyncio.sleep(0)
    showing.cancel()
    shown = capsys.readouterr().err
    assert "407" in shown and refuser.address in shown and "ter2" not in shown and "hun" not in shown


@pytest.mark.parametrize(
    "password", ["hunter2", "2/hunter2", "a b#hunter2", "[hunter2]", "a://hunter2", "hunter2ü€"]
)
@pytest.mark.parametrize("scheme", ["http://", ""])
async def test_a_command_sends_its_proxy_any_password_and_shows_none(monkeypatch, refuser, scheme, password):
    monkeypatch.setenv("https_proxy", f"{scheme}127.0.0.1:{password}@{refuser.address}")
    output = (await shoal("status", "--url", "https://127.0.0.1:1")).output
    assert "407" in output and "hunter2" not in output
    assert refuser.logins == [f"Basic {b64encode(f'127.0.0.1:{password}'.encode()).decode()}"]


async def test_a_proxy_that_is_no_url_is_named_as_the_trouble(monkeypatch):
    monkeypatch.setenv("no_proxy", "")
    monkeypatch.setenv("https_proxy", "http://ada:hunter2@[::1")
    output = (await shoal("status", "--url", "https://127.0.0.1:1")).output
    assert "the proxy [::1" in output and "hunter2" not in output


@pytest.mark.parametrize(
    "start", ["http://ada:hunter2", "http://ada:a hunter2", "ada:hunter2", "http://ada:hunter2/x"]
)
async def test_a_command_does_not_show_the_password_in_its_url(start):
    result = await shoal("status", "--url", f"{start}@127.0.0.1:1")
    assert result.exit_code and "127.0.0.1:1" in result.output and "hunter2" not in result.output


async def test_a_login_together_with_a_key_is_refused_by_name(tmp_path):
    toy = make_toy(tmp_path, layers=1).files.parent
    for command in (
        ["keys", "list", "--admin-key"],
        ["chat", "hello", "--key"],
        ["model", "publish", toy, "--admin-key"],
    ):
        output = (await shoal(*command, KEY, "--url", "http://ada:hunter2@127.0.0.1:1")).output
        assert "both a key and a login" in output and "hunter2" not in output


async def test_a_role_does_not_log_the_key_of_a_request_that_it_made(refuser):
    async with aiohttp.ClientSession(headers=bearer(KEY), raise_for_status=True) as session:
        with pytest.raises(aiohttp.ClientResponseError) as refusal:
            await session.get(f"http://{refuser.address}")
    failure = ValueError("mongodb://ada:hunter2@127.0.0.1/shoal")
    record = {"msg": "%r", "args": (refusal.value,), "exc_info": (ValueError, failure, None)}
    line = JsonFormatter("origin").format(logging.makeLogRecord(record))
    assert "407" in line and "127.0.0.1/shoal" in line and KEY not in line and "hunter2" not in line


async def test_a_role_does_not_log_the_key_of_a_garbled_request(monkeypatch, caplog, refuser):
    monkeypatch.setattr(logging, "basicConfig", lambda **_: None)
    monkeypatch.setattr(logging, "captureWarnings", lambda _: None)
    monkeypatch.setattr(logging.getLogger("aiohttp.server"), "filters", [])
    for name in ("shoal", "__main__"):
        caplog.set_level(logging.getLogger(name).level, name)  # Which puts it back afterwards.
    caplog.set_level(logging.WARNING)
    start_logging("origin", "info")
    reader, writer = await asyncio.open_connection(*refuser.address.split(":"))
    writer.write(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n")
    await reader.readuntil(b"\r\n\r\n")
    writer.write(f"PUT / HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {KEY}\r\r\n\r\n".encode())
    await reader.read()
    writer.close()
    assert caplog.records and KEY not in caplog.text
