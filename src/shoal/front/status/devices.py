"""The route behind `shoal devices`. It asks every dispatcher, so the list costs nothing until it is wanted.

journal/seeing-the-fleet.md says why the leader is not asked.
"""

import asyncio
import contextlib
from collections import Counter

import msgspec
from aiohttp import web
from msgspec.structs import asdict

from shoal.cluster.role import Role
from shoal.errors import BadInput
from shoal.front import errors
from shoal.front.accounts.admin import AdminRoutes
from shoal.front.status.device_list import DeviceList, Query
from shoal.wire.cluster_map import Process
from shoal.wire.listing_messages import DevicePage, ListDevices, ListedDevice
from shoal.wire.peers import Dialer, Link

SILENT_S = 2.0  # A dispatcher that sends no page for so long is named, and not waited for.
DEVICES_A_TURN = 1000  # Of the loop.

_encode = msgspec.json.Encoder().encode


class DeviceRoutes:
    def __init__(self, role: Role, admin: AdminRoutes) -> None:
        self._role, self._admin = role, admin

    def routes(self) -> list[web.RouteDef]:
        return [web.get("/v1/devices", self._list, allow_head=False)]

    async def _list(self, request: web.Request) -> web.StreamResponse:
        await self._admin.check(request)
        try:
            query = msgspec.convert(dict(request.query), Query, strict=False)
        except msgspec.ValidationError as error:
            raise BadInput(f"bad query: {str(error)[:300]}") from None
        if self._role.map is None:
            raise errors.unavailable("it has not joined its cluster yet")
        fleet = DeviceList(self._role.bans)
        await asyncio.gather(*(self._ask(each, fleet) for each in self._role.map.dispatchers))
        matching: list[ListedDevice] = []
        for some in fleet.in_parts(DEVICES_A_TURN):
            matching += query.filter(some)
            await asyncio.sleep(0)
        states = Counter(each.state for each in matching)
        head = {"total": len(matching), "states": states, "unanswered": sorted(fleet.unanswered)}
        return await _send(request, head, query.first(matching))

    async def _ask(self, dispatcher: Process, fleet: DeviceList) -> None:
        news = asyncio.Queue[tuple[Link, DevicePage] | None]()  # None if the link has closed.
        dialer = Dialer(
            dispatcher.host,
            dispatcher.port,
            self._role.security,
            DevicePage,
            on_message=lambda link, page: news.put_nowait((link, page)),
            on_open=lambda link: link.send(ListDevices()),
            on_close=lambda link: news.put_nowait(None),
            patience_s=SILENT_S,
        )
        with contextlib.closing(dialer), contextlib.suppress(TimeoutError):
            while True:
                async with asyncio.timeout(SILENT_S):
                    if (heard := await news.get()) is None:
                        break
                link, page = heard
                if not page.devices:
                    return
                link.send(ListDevices())
                fleet.add(dispatcher.name, page.devices)
        fleet.unanswered.append(dispatcher.name)


async def _send(request: web.Request, head: object, devices: list[ListedDevice]) -> web.StreamResponse:
    """`head` with the field `devices`, which may have 20 MB."""
    response = web.StreamResponse(headers={"Content-Type": "application/json", "Cache-Control": "no-store"})
    await response.prepare(request)
    with contextlib.suppress(ConnectionError):
        await response.write(_encode(head)[:-1] + b',"devices":[')
        for start in range(0, len(devices), DEVICES_A_TURN):
            some = _encode([asdict(each) for each in devices[start : start + DEVICES_A_TURN]])
            await response.write((b"," if start else b"") + some[1:-1])
            await asyncio.sleep(0)
        await response.write_eof(b"]}")
    return response
