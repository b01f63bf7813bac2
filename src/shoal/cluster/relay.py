"""The front's way in for devices that can reach no other port: slices, and a relay to each dispatcher."""

import asyncio
import contextlib
import ssl
from functools import lru_cache
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
from aiohttp import web

from shoal.cluster.forwarding import Forwarding
from shoal.cluster.origin.slice_routes import FILE, send_file
from shoal.cluster.role import Role
from shoal.wire.cluster_map import Process
from shoal.wire.frames import MAX_FRAME_BYTES

# Relayed work shares the front's core with the replies' streams.
MAX_RELAYED, MAX_RELAYED_AN_ADDRESS = 1024, 64
DIAL_TIMEOUT = aiohttp.ClientTimeout(5)

Socket = web.WebSocketResponse | aiohttp.ClientWebSocketResponse


class Relay:
    def __init__(self, role: Role) -> None:
        self._role = role
        self._forwarding = Forwarding(role.settings.trusted_proxies, role.secret("relay"))
        self._relayed: list[str] = []  # Each connection's address.
        self._tls = _trusting(role.settings.ca_file) if role.settings.uses_tls else None
        self._slices_of = lru_cache(8)(self._read_slices)

    def routes(self) -> list[web.RouteDef]:
        return [web.get(f"/slices/{FILE}", self._send_slice), web.get("/relay/{address}", self._relay)]

    async def _send_slice(self, request: web.Request) -> web.StreamResponse:
        name, versions = request.match_info["file"], self._role.map.versions if self._role.map else []
        is_slice = any(name in self._slices_of(version) for version in versions)
        return send_file(self._role.library.files / name, allowed=is_slice)

    def _read_slices(self, version: str) -> set[str]:
        return {info.hash for layer in self._role.library.model(version).manifest.slices for info in layer}

    async def _relay(self, request: web.Request) -> web.StreamResponse:
        dispatcher = self._find(request.match_info["address"])
        forwarded = ",".join(request.headers.getall("X-Forwarded-For", []))
        address = str(self._forwarding.observe(request.remote or "", forwarded))
        if len(self._relayed) >= MAX_RELAYED or self._relayed.count(address) >= MAX_RELAYED_AN_ADDRESS:
            raise web.HTTPTooManyRequests
        self._relayed.append(address)
        try:
            async with aiohttp.ClientSession(timeout=DIAL_TIMEOUT) as session:
                inner = await self._dial(session, dispatcher, address)
                outer = web.WebSocketResponse(max_msg_size=MAX_FRAME_BYTES + 1, compress=False)
                await outer.prepare(request)
                await asyncio.gather(_pump(outer, inner), _pump(inner, outer))
                return outer
        finally:
            self._relayed.remove(address)

    def _find(self, address: str) -> Process:
        """Only what the map names is ever dialled."""
        for dispatcher in self._role.map.dispatchers if self._role.map else []:
            if urlsplit(dispatcher.device_url).netloc.lower() == address.lower():
                return dispatcher
        raise web.HTTPNotFound

    async def _dial(self, session: aiohttp.ClientSession, dispatcher: Process, address: str) -> Socket:
        """At its private address: a coordinator may be unable to reach a public one."""
        public = urlsplit(dispatcher.device_url)
        host = f"[{dispatcher.host}]" if ":" in dispatcher.host else dispatcher.host
        try:
            return await session.ws_connect(
                f"{public.scheme}://{host}:{public.port}",
                headers={"X-Forwarded-For": self._forwarding.vouch(address)},
                ssl=self._tls or True,
                server_hostname=public.hostname if self._tls else None,
                max_msg_size=MAX_FRAME_BYTES + 1,
            )
        except (aiohttp.ClientError, TimeoutError) as error:
            raise ConnectionResetError from error


async def _pump(source: Socket, sink: Socket) -> None:
    """Each frame is read only once the last is sent, so a slow side holds the other back."""
    with contextlib.suppress(ConnectionError):
        async for message in source:
            if message.type is not aiohttp.WSMsgType.BINARY:
                break
            await sink.send_bytes(message.data)
    await sink.close()


def _trusting(ca_file: Path | None) -> ssl.SSLContext:
    """A dispatcher shows either a public certificate or the cluster's own."""
    context = ssl.create_default_context()
    context.load_verify_locations(ca_file)
    return context
