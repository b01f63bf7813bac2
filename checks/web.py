"""The recorders' HTTP sessions."""

import ssl
from pathlib import Path

import aiohttp

NETWORK_ERRORS = (aiohttp.ClientError, OSError)
CONNECT_S = 3.0


def open_session(ca: Path | None, *, reuse: bool) -> aiohttp.ClientSession:
    context = ssl.create_default_context(cafile=ca)
    connector = aiohttp.TCPConnector(ssl=context, limit=0, force_close=not reuse)
    return aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_S))
