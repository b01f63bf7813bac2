"""Passes one request to another fleet's front, and its response back as it comes."""

import asyncio
import contextlib
import hmac
import time
from collections.abc import Awaitable, Callable, Mapping
from typing import Any

import aiohttp
import msgspec
from aiohttp import web

from shoal.cluster.fleets import Entrance
from shoal.front import errors
from shoal.front.errors import ApiError
from shoal.front.ids.signed import SignedId
from shoal.front.requests.events import EventStream, OpenResponse, PaddedJson
from shoal.process.role import Role
from shoal.wire.tls import client_context

FORWARDED = "X-Shoal-Forwarded"  # The coordinator that the client called, and a seal.
TIMEOUT = aiohttp.ClientTimeout(sock_connect=3)
SILENT_S = 6.0  # Of both a response and its coordinator's steward. That takes a few seconds to restart.
_PASSED_ON = "Authorization", "X-Api-Key", "Content-Type", "Idempotency-Key", "X-Timings"
_PASSED_BACK = "X-Request-Id", "X-Seed", "Server-Timing"
_EVENT_END, _FAILURE = b"\n\n", b"error: "

Opener = Callable[[type[OpenResponse], dict[str, str]], Awaitable[OpenResponse]]


class Refused(ApiError):
    """Another front's error, as it gave it."""

    def __init__(self, body: bytes, headers: Mapping[str, str]) -> None:
        try:
            shown = msgspec.json.decode(body, type=dict[str, Any])
            super().__init__(*(shown["error"][field] for field in ("status", "code", "message")))
        except (msgspec.DecodeError, KeyError):
            raise ConnectionResetError from None
        self.shown = shown
        self.version = headers.get(errors.VERSION_HEADER, "")
        self.was_bound = bool(SignedId.read(headers.get("X-Request-Id", "")))  # To an id of that front's.
        self._headers = {name: headers[name] for name in (*_PASSED_BACK, "Retry-After") if name in headers}

    def headers(self) -> dict[str, str]:
        return super().headers() | self._headers


class Unsent(ApiError):
    def __init__(self, entrance: Entrance) -> None:
        super().__init__(503, "unavailable", f"The coordinator {entrance.coordinator} can't be reached.")


class Lost(ApiError):
    """The other front may have begun to answer."""

    def __init__(self, entrance: Entrance) -> None:
        message = (
            f"The connection to {entrance.coordinator} was lost. Send the request again under the same id."
        )
        super().__init__(503, "unavailable", message)


class Crossings:
    def __init__(self, role: Role) -> None:
        self._role, self._secret = role, role.secret("forwarding")
        self._tls = client_context(role.settings.ca_file) if role.settings.uses_tls else None
        self._session: aiohttp.ClientSession | None = None
        self._heard_s: dict[
            asyncio.Timeout, tuple[str, float]
        ] = {}  # Of each open one, with its coordinator.

    def sender_of(self, request: web.Request) -> str | None:
        """The coordinator that has forwarded it, if one has."""
        given = request.headers.get(FORWARDED, "")
        sender = given.partition(";")[0]
        return (
            sender if given.isascii() and sender and hmac.compare_digest(given, self._seal(sender)) else None
        )

    def tick(self, now_s: float) -> None:
        """A frozen or cut-off coordinator leaves its connections open."""
        for timeout, (coordinator, heard_s) in self._heard_s.items():
            if coordinator in self._role.neighbours:
                self._heard_s[timeout] = coordinator, now_s
            elif now_s - heard_s > SILENT_S and timeout.when() is None:
                timeout.reschedule(0)

    async def close(self) -> None:
        if self._session:
            await self._session.close()

    async def tell(self, entrance: Entrance, path: str, body: object) -> None:
        """At most once."""
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with asyncio.timeout(SILENT_S):
                (await self._send(entrance, "POST", path, {}, msgspec.json.encode(body))).release()

    async def relay(
        self, request: web.Request, entrance: Entrance, body: bytes, more: dict[str, str], opener: Opener
    ) -> web.StreamResponse:
        """Raises `Refused`, `Unsent` or `Lost`. Whoever gives the `opener` closes what that opens."""
        headers = {name: request.headers[name] for name in _PASSED_ON if name in request.headers} | more
        try:
            async with asyncio.timeout(None) as timeout, contextlib.AsyncExitStack() as stack:

                def hear() -> None:
                    self._heard_s[timeout] = entrance.coordinator, time.monotonic()

                hear()
                stack.callback(self._heard_s.pop, timeout)
                far = await self._send(entrance, request.method, request.raw_path, headers, body)
                return await _pass_back(await stack.enter_async_context(far), opener, hear)
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError):
            raise Unsent(entrance) from None
        except (aiohttp.ClientError, OSError):
            raise Lost(entrance) from None

    def _seal(self, sender: str) -> str:
        return f"{sender};{hmac.digest(self._secret, sender.encode(), 'sha256').hex()}"

    async def _send(
        self, entrance: Entrance, method: str, path: str, headers: dict[str, str], body: bytes
    ) -> aiohttp.ClientResponse:
        if self._session is None:
            connector = aiohttp.TCPConnector(limit=0, ssl=self._tls or True)
            self._session = aiohttp.ClientSession(connector=connector, timeout=TIMEOUT, auto_decompress=False)
        # It answers under any address, whatever names its settings allow.
        own = {FORWARDED: self._seal(self._role.settings.name), "Host": "localhost"}
        return await self._session.request(
            method,
            entrance.inner_url + path,
            data=body or None,
            headers=headers | own,
            allow_redirects=False,
            server_hostname=entrance.public_host if self._tls else None,
        )


async def _pass_back(
    far: aiohttp.ClientResponse, opener: Opener, hear: Callable[[], None]
) -> web.StreamResponse:
    if far.status != 200:
        raise Refused(await far.read(), far.headers)
    headers = {name: far.headers[name] for name in _PASSED_BACK if name in far.headers}
    if far.content_length is not None:
        return web.Response(body=await far.read(), headers=headers, content_type=far.content_type)
    is_stream = far.content_type == EventStream.content_type
    outlet, rest = await opener(EventStream if is_stream else PaddedJson, headers), b""
    async for data in far.content.iter_any():
        hear()
        if isinstance(outlet, EventStream):  # Only whole events go out, so that an error may follow.
            events, end, rest = (rest + data).rpartition(_EVENT_END)
            data = events + end
            if b"\ndata: " in data:
                outlet.relayed = data
        elif isinstance(outlet, PaddedJson) and not outlet.has_begun:
            rest, data = (rest + data).lstrip(), b""
            if rest.startswith(_FAILURE) and rest.endswith(b"\n"):
                raise Refused(rest.removeprefix(_FAILURE), headers)
            if rest.startswith(b"{"):
                outlet.has_begun, data = True, rest
        if data:
            outlet.write(data)
            await outlet.pace(is_live=True)
    return outlet.response
