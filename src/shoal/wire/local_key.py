"""How a coordinator gives a key to its owner's programs on the same machine.

A connection to a loopback port proves nothing, since any proxy or tunnel makes one. So the key is handed
out on a Unix socket, which none of them passes on, and whose caller the kernel names. The socket is named
after the URL that takes the key. That name is in Linux's abstract space, which has the same reach as
loopback, and ends with its process. So no key is found for a port that another program has taken since.
"""

import asyncio
import contextlib
import hashlib
import os
import socket
import struct
import sys
from collections.abc import AsyncIterator

from shoal.system.proxies import note_own

TIMEOUT_S = 5.0
INVITATION = "/join"  # After a closed coordinator's URL.
_CALLER = struct.Struct("iII")  # Its process, user and group.


def _socket_name(url: str) -> str:
    return "\0shoal-" + hashlib.sha256(url.encode()).hexdigest()


@contextlib.asynccontextmanager
async def offering(key: str, url: str) -> AsyncIterator[None]:
    def give(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        caller = writer.get_extra_info("socket").getsockopt(
            socket.SOL_SOCKET, socket.SO_PEERCRED, _CALLER.size
        )
        if _CALLER.unpack(caller)[1] in (os.geteuid(), 0):
            writer.write(key.encode())
        writer.close()

    async with await asyncio.start_unix_server(give, _socket_name(url)):
        yield


async def ask_for(url: str) -> str | None:
    """None unless a coordinator of this user's runs at that URL on this machine, and offers a key.

    For as long as it is found, no proxy carries this process's requests there.
    """
    key = None
    if sys.platform == "linux":  # No other system runs coordinators.
        with contextlib.suppress(OSError, UnicodeError):
            async with asyncio.timeout(TIMEOUT_S):
                reader, writer = await _connect(_socket_name(url))
                with contextlib.closing(writer):
                    key = (await reader.readline()).decode() or None
    note_own(url, bool(key))
    return key


def by_address(url: str) -> str:
    """`localhost` is also ::1, where another program may have the same port."""
    return url.replace("://localhost:", "://127.0.0.1:", 1)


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
