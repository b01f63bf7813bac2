"""The recorders' HTTP sessions."""

import json
import ssl
from pathlib import Path
from typing import Any

import aiohttp
import httpx2

NETWORK_ERRORS = (aiohttp.ClientError, OSError)
CONNECT_S = 3.0


def open_session(ca: Path | None, *, reuse: bool) -> aiohttp.ClientSession:
    context = ssl.create_default_context(cafile=ca)
    connector = aiohttp.TCPConnector(ssl=context, limit=0, force_close=not reuse)
    return aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_S))


async def post_whole(
    url: str, body: object, headers: dict[str, str], tls: ssl.SSLContext
) -> tuple[int, Any, bool]:
    """The status, the JSON, and whether the body broke off. If it did, they are those of its last line.

    This is not aiohttp, which drops the unread part of a body that breaks off.
    """
    data = bytearray()
    async with (
        httpx2.AsyncClient(verify=tls, timeout=None, trust_env=False) as client,
        client.stream("POST", url, json=body, headers=headers) as response,
    ):
        try:
            async for part in response.aiter_bytes():
                data += part
        except httpx2.RemoteProtocolError:
            failure = json.loads(data.rpartition(b"error: ")[2])
            return failure["error"]["status"], failure, True
    return response.status_code, json.loads(data), False
