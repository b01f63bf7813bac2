"""The recorders' HTTP sessions."""

import json
import re
import ssl
from collections.abc import Mapping
from contextvars import ContextVar
from pathlib import Path
from types import SimpleNamespace
from typing import Any, NamedTuple

import aiohttp
import httpx2

NETWORK_ERRORS = (aiohttp.ClientError, OSError)
CONNECT_S = 3.0

own_port = ContextVar("own_port", default=0)  # Of this task's latest connection.


class Whole(NamedTuple):
    """If the body broke off, the status and the JSON are those of its last line."""

    status: int
    body: Any
    broke_off: bool
    headers: Mapping[str, str]


class _Connector(aiohttp.TCPConnector):
    async def connect(self, *arguments: Any, **options: Any) -> aiohttp.connector.Connection:
        own_port.set(0)
        connection = await super().connect(*arguments, **options)
        if connection.transport:
            _note_port(connection.transport.get_extra_info("sockname"))
        return connection


def _note_port(address: tuple[str, int] | None) -> None:
    own_port.set(address[1] if address else 0)


async def _trace_port(event: str, details: dict[str, Any]) -> None:
    if event.startswith("connection.connect_tcp."):
        stream = details.get("return_value")
        _note_port(stream and stream.get_extra_info("client_addr"))


def open_session(ca: Path | None, *, reuse: bool) -> aiohttp.ClientSession:
    context = ssl.create_default_context(cafile=ca)
    connector = _Connector(ssl=context, limit=0, force_close=not reuse)
    trace, timeout = aiohttp.TraceConfig(), aiohttp.ClientTimeout(sock_connect=CONNECT_S)
    trace.on_connection_create_end.append(_tell_connected)
    trace.on_connection_reuseconn.append(_tell_connected)
    return aiohttp.ClientSession(connector=connector, timeout=timeout, trace_configs=[trace])


async def _tell_connected(_: aiohttp.ClientSession, context: SimpleNamespace, __: object) -> None:
    if context.trace_request_ctx:
        context.trace_request_ctx["on_connected"]()


async def post_whole(url: str, body: object, headers: dict[str, str], tls: ssl.SSLContext) -> Whole:
    """This is not aiohttp, which drops the unread part of a body that breaks off."""
    data = bytearray()
    async with (
        httpx2.AsyncClient(verify=tls, timeout=None, trust_env=False) as client,
        client.stream("POST", url, json=body, headers=headers, extensions={"trace": _trace_port}) as response,
    ):
        try:
            async for part in response.aiter_bytes():
                data += part
        except httpx2.RemoteProtocolError:
            match failure := json.loads(data.rpartition(b"error: ")[2]):
                case {"error": {"status": int(status)}}:
                    return Whole(status, failure, True, response.headers)
            raise ValueError(f"it broke off without an error: {failure!r}") from None
    return Whole(response.status_code, read_object(data), False, response.headers)


def read_object(data: bytes | bytearray) -> dict[str, Any]:
    """A reply, a stream's event or an error."""
    value = json.loads(data)
    if not isinstance(value, dict) or not isinstance(value.get("error", {}), dict):
        raise ValueError(f"neither a reply nor an error: {value!r}")
    return value


def total(metrics: str, counter: str) -> int:
    """Over all processes in this answer of /metrics."""
    return round(sum(map(float, re.findall(rf"(?m)^shoal_{counter}_total\S* (\S+)$", metrics))))
