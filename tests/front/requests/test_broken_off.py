"""A whole reply that fails while it is being sent still ends with its error."""

import asyncio
import contextlib
import ssl

import pytest
import uvloop
from aiohttp.test_utils import RawTestServer

from shoal.deploy.certificates import make_authority, make_certificate
from shoal.front.requests import events
from tests.front.scripted import TIMEOUT_S

UNREAD = b"x" * (32 << 20)  # More than the sockets' buffers take.


@pytest.fixture(params=["plain", "tls"])
def tls(request, tmp_path):
    """The server's context and the client's."""
    if request.param == "plain":
        return None, None
    authority, key = make_authority()
    (tmp_path / "own.pem").write_text(make_certificate("c0", ["127.0.0.1"], authority, key))
    server = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server.load_cert_chain(tmp_path / "own.pem")
    return server, ssl.create_default_context(cadata=authority)


async def read_late(tls, until_closed: bool) -> bytes:
    """All that comes, if the reader begins only once the front is closing the reply, or has closed it."""
    may_read = asyncio.Event()

    async def answer(request):
        outlet = await events.PaddedJson.open(request, {})
        outlet.write(UNREAD)
        outlet.fail({"error": "late"})
        if not until_closed:
            may_read.set()
        await outlet.close()
        may_read.set()
        return outlet.response

    server, got = RawTestServer(answer), bytearray()
    await server.start_server(ssl=tls[0])
    async with asyncio.timeout(TIMEOUT_S), server:
        reader, writer = await asyncio.open_connection(server.host, server.port, ssl=tls[1])
        writer.write(b"GET / HTTP/1.1\r\nHost: front\r\n\r\n")
        await may_read.wait()
        with contextlib.closing(writer), contextlib.suppress(ConnectionResetError):
            while part := await reader.read(1 << 20):
                got += part
    return bytes(got)


def test_the_error_reaches_a_reader_that_is_behind(tls):
    got = uvloop.run(read_late(tls, until_closed=False))
    assert got[-40:].endswith(b'error: {"error":"late"}\n\r\n') and len(got) > len(UNREAD)


def test_a_reader_that_takes_nothing_is_dropped(tls, monkeypatch):
    monkeypatch.setattr(events, "LAST_READ_S", 0.1)
    assert len(uvloop.run(read_late(tls, until_closed=True))) < len(UNREAD)
