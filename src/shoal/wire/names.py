"""Peers' host names. A dial goes to the last known addresses, so a slow name server does not hold it up."""

import asyncio
import logging
import socket

from aiohappyeyeballs import AddrInfoType

log = logging.getLogger(__name__)

_known: dict[str, list[AddrInfoType]] = {}
_asking: dict[tuple[asyncio.AbstractEventLoop, str], asyncio.Task[None]] = {}
_failing: set[str] = set()


async def resolve(host: str, port: int) -> list[AddrInfoType]:
    """Each call also renews what is known, by one look-up at a time. Raises OSError."""
    key = asyncio.get_running_loop(), host
    if key not in _asking:
        _asking[key] = asyncio.create_task(_look_up(host))
        _asking[key].add_done_callback(lambda _: _asking.pop(key))
    if host not in _known:
        await asyncio.shield(_asking[key])
    if host not in _known:
        raise OSError(f"{host} has no known address")
    return [(*info[:4], (info[4][0], port, *info[4][2:])) for info in _known[host]]


async def _look_up(host: str) -> None:
    try:
        _known[host] = list(await asyncio.get_running_loop().getaddrinfo(host, 0, type=socket.SOCK_STREAM))
        _failing.discard(host)
    except (OSError, UnicodeError) as error:
        if host not in _failing:
            log.warning("cannot look up %s: %s", host, error)
        _failing.add(host)
