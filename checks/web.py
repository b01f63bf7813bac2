"""The recorders' HTTP sessions."""

import json
import re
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
            match failure := json.loads(data.rpartition(b"error: ")[2]):
                case {"error": {"status": int(status)}}:
                    return status, failure, True
            raise ValueError(f"it broke off without an error: {failure!r}") from None
    return response.status_code, read_object(data), False


def read_object(data: bytes | bytearray) -> dict[str, Any]:
    """A reply, a stream's event or an error."""
    value = json.loads(data)
    if not isinstance(value, dict) or not isinstance(value.get("error", {}), dict):
        raise ValueError(f"neither a reply nor an error: {value!r}")
    return value


def total(metrics: str, counter: str) -> int:
    """Over all processes in this answer of /metrics."""
    return round(sum(map(float, re.findall(rf"(?m)^shoal_{counter}_total\S* (\S+)$", metrics))))
