"""The front's way in for devices that can reach no other port: slices, and a relay to each dispatcher."""

import asyncio
import contextlib
import itertools
import random
import socket
from collections.abc import Callable, Iterator
from functools import lru_cache
from urllib.parse import urlencode, urlsplit

import aiohttp
from aiohttp import web
from aiohttp.abc import AbstractResolver, ResolveResult

from shoal.ingress.fair_queue import has_room
from shoal.ingress.forwarding import Forwarding
from shoal.ingress.strangers import Stranger, Visit
from shoal.model.slice_store import SliceStore
from shoal.origin.slice_routes import CORS, FILE, proxy_to_stranger, send_to_stranger
from shoal.process.role import Role
from shoal.system.addresses import Address, block_of
from shoal.wire.cluster_map import Process
from shoal.wire.frames import MAX_FRAME_BYTES
from shoal.wire.names import resolve
from shoal.wire.tls import client_context

# Relayed work shares the front's core with the replies' streams.
MAX_RELAYED = 2048
FRAMES_A_TURN = 16
FRAMING_BYTES = 4096  # Enough for a message's headers, and the pings before it.
DIAL_TIMEOUT = aiohttp.ClientTimeout(5)

Socket = web.WebSocketResponse | aiohttp.ClientWebSocketResponse


class _Resolver(AbstractResolver):
    """So that a slow name server does not use up the time for a dial."""

    async def resolve(self, host: str, port: int = 0, family: int = socket.AF_UNSPEC) -> list[ResolveResult]:
        return [
            ResolveResult(hostname=host, host=address[0], port=port, family=kind, proto=proto, flags=0)
            for kind, _, proto, _, address in await resolve(host, port)
        ]

    async def close(self) -> None:
        """It holds nothing."""


class Relay:
    def __init__(self, role: Role) -> None:
        self._role = role
        self._forwarding = Forwarding(role.settings.trusted_proxies, role.secret("relay"))
        self._relayed: list[Address] = []  # Each connection's block.
        # A dispatcher shows either a public certificate or the cluster's own.
        self._tls = client_context(role.settings.ca_file) if role.settings.uses_tls else None
        self._slices_of = lru_cache(8)(self._read_slices)

    def routes(self) -> list[web.RouteDef]:
        return [
            web.get(f"/slices/{FILE}", self._send_slice),
            web.get("/relay/{address}", self._relay, allow_head=False),
        ]

    async def _send_slice(self, request: web.Request) -> web.StreamResponse:
        name, versions = request.match_info["file"], self._role.map.versions if self._role.map else []
        is_slice = any(name in self._slices_of(version) for version in versions)
        library, store_url = self._role.library, self._role.settings.slice_store
        path = library.files / name
        if not (is_slice and path.exists()) and (library.retired / name).exists():
            is_slice, path = True, library.retired_file(name) or path
        if not is_slice and (elsewhere := self._next_fleet(name, request.query.getall("asked", []))):
            return web.Response(status=307, headers=CORS | {"Location": elsewhere})
        if not (is_slice and store_url) or path.exists():
            return send_to_stranger(request, path, is_slice, self._role.bans)
        with self._place(Visit.of(request)):
            return await proxy_to_stranger(request, SliceStore(store_url), self._role.bans)

    def _next_fleet(self, name: str, asked: list[str]) -> str | None:
        """A device may need another fleet's slice to claim its work there.

        The order is random, so that a fleet which the device can't reach ends only some of its searches.
        """
        asked = sorted({*asked, self._role.settings.fleet})
        ways = [
            (fleet.name, each.url)
            for fleet in self._role.fleets
            for each in fleet.entrances
            if fleet.name not in asked and each.coordinator in self._role.neighbours
        ]
        if not ways:
            return None
        fleet_name, url = random.choice(ways)
        return f"{url}/slices/{name}?{urlencode({'asked': [*asked, fleet_name]}, doseq=True)}"

    def _read_slices(self, version: str) -> set[str]:
        return set(self._role.library.model(version).manifest.slices_by_hash())

    @contextlib.contextmanager
    def _place(self, visit: Visit) -> Iterator[Stranger]:
        """For one onward connection."""
        block = block_of(visit.address)
        if not visit.stranger or not has_room(self._relayed.count(block), len(self._relayed), MAX_RELAYED):
            raise web.HTTPTooManyRequests
        self._relayed.append(block)
        try:
            yield visit.stranger
        finally:
            self._relayed.remove(block)

    async def _relay(self, request: web.Request) -> web.StreamResponse:
        dispatcher = self._find(request.match_info["address"])
        visit = Visit.of(request)
        with self._place(visit) as stranger:
            connector = aiohttp.TCPConnector(resolver=_Resolver())
            async with aiohttp.ClientSession(connector=connector, timeout=DIAL_TIMEOUT) as session:
                inner = await self._dial(session, dispatcher, str(visit.address))
                outer = web.WebSocketResponse(max_msg_size=MAX_FRAME_BYTES + 1, compress=False)
                await outer.prepare(request)
                pumps = _pump(outer, inner, visit.advance), _pump(inner, outer, lambda _: None)
                await asyncio.gather(*map(stranger.paced, pumps))
                return outer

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


async def _pump(source: Socket, sink: Socket, on_sent: Callable[[int], None]) -> None:
    """Each frame is read only once the last is sent, so a slow side holds the other back."""
    with contextlib.suppress(ConnectionError):
        for count in itertools.count(1):
            if (message := await source.receive()).type is not aiohttp.WSMsgType.BINARY:
                break
            await sink.send_bytes(message.data)
            on_sent(len(message.data) + FRAMING_BYTES)
            if not count % FRAMES_A_TURN:
                await asyncio.sleep(0)
    await sink.close()
