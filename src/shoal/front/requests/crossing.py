"""Passes one request to another fleet's front, and its response back as it comes."""

import asyncio
import base64
import contextlib
import hmac
import socket
import sys
import time
from collections.abc import Awaitable, Callable, Mapping
from typing import Any, NamedTuple

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from shoal.cluster import trials
from shoal.cluster.fleets import Entrance
from shoal.front import errors
from shoal.front.errors import ApiError
from shoal.front.fleets.choice import Way, Wish
from shoal.front.ids.records import patiently
from shoal.front.ids.signed import SignedId
from shoal.front.requests.events import EventStream, OpenResponse, PaddedJson
from shoal.process.role import Role
from shoal.store.base import Store
from shoal.wire.tls import client_context

FORWARDED = "X-Shoal-Forwarded"  # A `Passage`, and its seal.
TIMEOUT = aiohttp.ClientTimeout(sock_connect=3)
SILENT_S = 6.0  # Of both a response and its coordinator's steward. That takes a few seconds to restart.
# A connection may be dropped without a word while both ends are well. The kernel probes one that is quiet.
PROBE_S, UNANSWERED_S = 3, 15
STALLED_S = 30.0  # A response that has begun has a keep-alive every few seconds.
_PASSED_ON = "Authorization", "X-Api-Key", "Content-Type", "Idempotency-Key", "X-Timings"
_PASSED_BACK = "X-Request-Id", "X-Seed", "Server-Timing"
_EVENT_END, _FAILURE = b"\n\n", b"error: "

Opener = Callable[[type[OpenResponse], dict[str, str]], Awaitable[OpenResponse]]


class Decision(msgspec.Struct, frozen=True):
    """What the front that the client called has fixed for all fleets."""

    wish: Wish | None = None
    request_id: str = ""  # That a job gets if its client gave it none.


class Passage(msgspec.Struct, frozen=True):
    sender: str  # The coordinator that the client called.
    receiver: str  # The fleet that it means. In the trial of a restore, `trials.PATH` follows.
    decision: Decision


class Call(NamedTuple):
    request: web.Request
    body: bytes
    headers: dict[str, str]  # Beside those of the request that are passed on.
    decision: Decision
    patience_s: float  # Until its response begins.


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
    def __init__(self, role: Role, store: Store) -> None:
        self._role, self._store, self._secret = role, store, role.secret("forwarding")
        self._is_trial: bool | None = None
        self._tls = client_context(role.settings.ca_file) if role.settings.uses_tls else None
        self._session: aiohttp.ClientSession | None = None
        self._heard_s: dict[
            asyncio.Timeout, tuple[str, float]
        ] = {}  # Of each open one, with its coordinator.

    def passage_of(self, request: web.Request) -> Passage | None:
        """If a front has forwarded it."""
        given = request.headers.get(FORWARDED, "")
        text = given.partition(";")[0]
        if not (given.isascii() and text and hmac.compare_digest(given, self._seal(text))):
            return None
        return msgspec.msgpack.decode(base64.b64decode(text), type=Passage)

    @web.middleware
    async def refuse_misdirected(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """A coordinator that has changed its fleet, or a trial, may listen at the address on a card."""
        passage = self.passage_of(request)
        if passage and passage.receiver != await self._whole_name(self._role.settings.fleet):
            raise errors.fleets_away([passage.receiver.removesuffix(trials.PATH)])
        return await handler(request)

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

    async def tell(self, way: Way, path: str, body: object) -> None:
        """At most once."""
        with contextlib.suppress(aiohttp.ClientError, OSError, ApiError):
            async with asyncio.timeout(SILENT_S):
                (await self._send(way, Decision(), "POST", path, {}, msgspec.json.encode(body))).release()

    async def relay(self, call: Call, way: Way, opener: Opener) -> web.StreamResponse:
        """Raises `Refused`, `Unsent` or `Lost`. Whoever gives the `opener` closes what that opens."""
        request = call.request
        headers = {
            name: request.headers[name] for name in _PASSED_ON if name in request.headers
        } | call.headers
        entrance, path = way.entrance, request.rel_url.raw_path_qs
        try:
            async with asyncio.timeout(None) as timeout, contextlib.AsyncExitStack() as stack:

                def hear() -> None:
                    self._heard_s[timeout] = entrance.coordinator, time.monotonic()

                hear()
                stack.callback(self._heard_s.pop, timeout)
                async with asyncio.timeout(call.patience_s):
                    far = await self._send(way, call.decision, request.method, path, headers, call.body)
                return await _pass_back(await stack.enter_async_context(far), opener, hear)
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError):
            raise Unsent(entrance) from None
        except (aiohttp.ClientError, OSError):
            raise Lost(entrance) from None

    def _seal(self, text: str) -> str:
        return f"{text};{hmac.digest(self._secret, text.encode(), 'sha256').hex()}"

    async def _whole_name(self, fleet: str) -> str:
        if self._is_trial is None:
            self._is_trial = await patiently(lambda: trials.is_trial(self._role.settings.dir, self._store))
        return fleet + (trials.PATH if self._is_trial else "")

    async def _send(
        self, way: Way, decision: Decision, method: str, path: str, headers: dict[str, str], body: bytes
    ) -> aiohttp.ClientResponse:
        if self._session is None:
            connector = aiohttp.TCPConnector(limit=0, ssl=self._tls or True, socket_factory=_probing_socket)
            self._session = aiohttp.ClientSession(connector=connector, timeout=TIMEOUT, auto_decompress=False)
        entrance = way.entrance
        passage = Passage(self._role.settings.name, await self._whole_name(way.fleet), decision)
        text = base64.b64encode(msgspec.msgpack.encode(passage)).decode()
        # It answers under any address, whatever names its settings allow.
        own = {FORWARDED: self._seal(text), "Host": "localhost"}
        return await self._session.request(
            method,
            entrance.inner_url + path,
            data=body or None,
            headers=headers | own,
            allow_redirects=False,
            server_hostname=entrance.public_host if self._tls else None,
        )


def _probing_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    made = socket.socket(*address[:3])
    made.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
    if sys.platform == "linux":
        made.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, PROBE_S)
        made.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, PROBE_S)
        made.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * UNANSWERED_S)
    return made


async def _in_time(reading: Awaitable[bytes]) -> bytes:
    async with asyncio.timeout(STALLED_S):
        return await reading


async def _pass_back(
    far: aiohttp.ClientResponse, opener: Opener, hear: Callable[[], None]
) -> web.StreamResponse:
    if far.status != 200:
        raise Refused(await _in_time(far.read()), far.headers)
    headers = {name: far.headers[name] for name in _PASSED_BACK if name in far.headers}
    if far.content_length is not None:
        return web.Response(body=await _in_time(far.read()), headers=headers, content_type=far.content_type)
    is_stream = far.content_type == EventStream.content_type
    outlet, rest = await opener(EventStream if is_stream else PaddedJson, headers), b""
    while data := await _in_time(far.content.readany()):
        hear()
        if isinstance(outlet, EventStream):  # Only whole events go out, so that an error may follow.
            events, end, rest = (rest + data).rpartition(_EVENT_END)
            data = events + end
            if b"\ndata: " in b"\n" + data:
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
