"""How a program on the same machine may publish to a private coordinator without the admin key.

A connection to a loopback port proves nothing, since any proxy or tunnel makes one. So the origin hands
out a key on a Unix socket, which none of them passes on. Its name is in Linux's abstract space, which has
the same reach as loopback, and ends with its process.
"""

import asyncio
import contextlib
import hashlib
import socket
from collections.abc import AsyncIterator

PATIENCE_S = 5.0


def _socket_name(publish_url: str) -> str:
    return "\0shoal-" + hashlib.sha256(publish_url.encode()).hexdigest()


@contextlib.asynccontextmanager
async def offering(key: str, publish_url: str) -> AsyncIterator[None]:
    def give(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(key.encode())
        writer.close()

    async with await asyncio.start_unix_server(give, _socket_name(publish_url)):
        yield


async def ask_for(publish_url: str) -> str | None:
    """None if that origin is not a private one on this machine, or is down."""
    with contextlib.suppress(ConnectionError, FileNotFoundError):
        async with asyncio.timeout(PATIENCE_S):
            reader, writer = await _connect(_socket_name(publish_url))
            with contextlib.closing(writer):
                return (await reader.readline()).decode()
    return None


async def _connect(name: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    """Given only the name, uvloop would refuse an abstract one."""
    sock = socket.socket(socket.AF_UNIX)
    try:
        sock.setblocking(False)
        await asyncio.get_running_loop().sock_connect(sock, name)
    except BaseException:
        sock.close()
        raise
    return await asyncio.open_unix_connection(sock=sock)
