"""A worker behind a proxy that, like Squid, carries a WebSocket only in a tunnel."""

import asyncio
import contextlib
import gc
from types import SimpleNamespace

import aiohttp

from shoal.wire import sockets
from shoal.worker.machine import Machine, Uplink
from tests.clusters import eventually


def echo(connection, address, forwarded):
    return SimpleNamespace(on_frame=connection.send, on_close=lambda: None)


async def pipe(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            writer.write(data)


async def test_a_cluster_without_tls_is_dialled_through_a_tunnel(monkeypatch):
    heads, heard, ended = [], [], asyncio.Event()

    async def squid(reader, writer):
        heads.append(await reader.readuntil(b"\r\n\r\n"))
        if not heads[-1].startswith(b"CONNECT"):
            writer.write(b"HTTP/1.1 501 Not Implemented\r\nContent-Length: 0\r\n\r\n")
            return writer.close()
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await asyncio.gather(pipe(reader, far_writer), pipe(far_reader, writer))
        ended.set()

    with contextlib.closing(await sockets.serve("127.0.0.1", 0, None, echo)) as dispatcher:
        port = dispatcher.sockets[0].getsockname()[1]
        with contextlib.closing(await asyncio.start_server(squid, "127.0.0.1", 0)) as proxy:
            monkeypatch.setenv("http_proxy", f"http://ada:pw€@127.0.0.1:{proxy.sockets[0].getsockname()[1]}")
            monkeypatch.setenv("no_proxy", "")
            async with aiohttp.ClientSession() as session:
                listener = SimpleNamespace(on_frame=heard.append, on_close=lambda: None)
                machine = Machine([], session, None, None, Uplink(None))
                connection = await machine.dial(f"ws://127.0.0.1:{port}/", listener)
                gc.collect()
                connection.send(b"there and back")
                await eventually(lambda: heard == [b"there and back"])
                connection.close()
                await eventually(ended.is_set)
    assert b"Proxy-Authorization: Basic YWRhOnB34oKs" in heads[-1]
