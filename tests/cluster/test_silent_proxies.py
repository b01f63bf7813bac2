"""A proxy that adds no header looks like a local client, so chats need a key on loopback too."""

import asyncio
import contextlib

import pytest

from tests.cluster.test_guards import running, status_of

pytestmark = pytest.mark.cluster


async def copy(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        while data := await reader.read(1 << 16):
            writer.write(data)


async def test_a_tunnel_does_not_open_a_private_coordinators_chats(tmp_path):
    async with running(tmp_path) as private:
        ended = asyncio.Event()

        async def tunnel(reader, writer):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", private.settings.port)
            await asyncio.gather(copy(reader, far_writer), copy(far_reader, writer))
            ended.set()

        with contextlib.closing(await asyncio.start_server(tunnel, "127.0.0.1", 0)) as server:
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/v1/chat/completions"
            status = await status_of("POST", url, {"Host": f"127.0.0.1:{private.settings.port}"})
            await ended.wait()
    assert status in (401, 403)
