"""The route behind `shoal devices`. It asks every dispatcher, so the list costs nothing until it is wanted.

journal/seeing-the-fleet.md says why the leader is not asked. `shoal offenders` reads the ledger instead.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Iterator
from functools import partial
from itertools import islice
from typing import Annotated, TypeVar

import msgspec
from aiohttp import web
from msgspec.structs import asdict

from shoal.errors import BadInput
from shoal.front import errors
from shoal.front.accounts.admin import AdminRoutes
from shoal.front.accounts.credits import Credits
from shoal.front.http import json_response
from shoal.front.status.device_list import DeviceList, Query
from shoal.ledger.balances import HISTORY_DAYS
from shoal.process.role import Role
from shoal.wire.cluster_map import Process
from shoal.wire.listing_messages import DETAILS, DevicePage, ListDevices, ListedDevice
from shoal.wire.peers import Dialer, Link

PATH, OFFENDERS_PATH = "/v1/devices", "/v1/offenders"
SILENT_S = 2.0  # A dispatcher that sends no page for so long is named, and not waited for.
SHORT_LIST = 1000  # For no more devices, details are fetched once it is known which are shown.
DEVICES_A_TURN = 1000  # Of the loop.

T = TypeVar("T")

_encode = msgspec.json.Encoder().encode


class Span(msgspec.Struct, forbid_unknown_fields=True):
    days: Annotated[int, msgspec.Meta(ge=0, le=HISTORY_DAYS)] = 7


def _read_query(request: web.Request, kind: type[T]) -> T:
    try:
        return msgspec.convert(dict(request.query), kind, strict=False)
    except msgspec.ValidationError as error:
        raise BadInput(f"bad query: {str(error)[:300]}") from None


class DeviceRoutes:
    def __init__(self, role: Role, admin: AdminRoutes, credits: Credits) -> None:
        self._role, self._admin, self._credits = role, admin, credits

    def routes(self) -> list[web.RouteDef]:
        return [web.get(PATH, self._list, allow_head=False), web.get(OFFENDERS_PATH, self._offenders)]

    async def _offenders(self, request: web.Request) -> web.Response:
        await self._admin.check(request)
        return json_response({"offenders": await self._credits.offenders(_read_query(request, Span).days)})

    async def _list(self, request: web.Request) -> web.StreamResponse:
        await self._admin.check(request)
        query = _read_query(request, Query)
        if self._role.map is None:
            raise errors.unavailable("it has not joined its cluster yet")
        dispatchers, is_short = (
            self._role.map.dispatchers,
            query.limit is not None and query.limit <= SHORT_LIST,
        )
        fleet = await self._ask_all(dispatchers, ListDevices(query.details if is_short else DETAILS))
        parts, states = list[list[ListedDevice]](), Counter[str]()
        for some in fleet.in_parts(DEVICES_A_TURN):
            parts.append(query.select(some))
            states.update([each.state for each in parts[-1]])
            await asyncio.sleep(0)
        devices, unanswered = query.merge(parts), fleet.unanswered
        if is_short and (first := list(devices)):
            names = {each.dispatcher for each in first}
            theirs = [each for each in dispatchers if each.name in names]
            wholes = await self._ask_all(theirs, ListDevices(only=[each.device for each in first]))
            wholes.fill_in(first, DETAILS - query.details)
            devices, unanswered = iter(first), unanswered + wholes.unanswered
        head = {"total": states.total(), "states": states, "unanswered": sorted(set(unanswered))}
        return await _send(request, head, devices)

    async def _ask_all(self, dispatchers: list[Process], wish: ListDevices) -> DeviceList:
        fleet = DeviceList(self._role.bans)
        await asyncio.gather(*(self._ask(each, wish, fleet) for each in dispatchers))
        return fleet

    async def _ask(self, dispatcher: Process, wish: ListDevices, fleet: DeviceList) -> None:
        news = asyncio.Queue[tuple[Link, DevicePage] | None]()  # None if the link has closed.
        dialer = Dialer(
            dispatcher.host,
            dispatcher.port,
            self._role.security,
            DevicePage,
            on_message=lambda link, page: news.put_nowait((link, page)),
            on_open=partial(_ask_twice, wish),
            on_close=lambda link: news.put_nowait(None),
            timeout_s=SILENT_S,
        )
        with contextlib.closing(dialer), contextlib.suppress(TimeoutError):
            while True:
                async with asyncio.timeout(SILENT_S):
                    if (heard := await news.get()) is None:
                        break
                link, page = heard
                if not page.devices:
                    return
                link.send(wish)
                fleet.add(dispatcher.name, page.devices)
        fleet.unanswered.append(dispatcher.name)


def _ask_twice(wish: ListDevices, link: Link) -> None:
    """So a dispatcher makes one page while this front reads another."""
    link.send(wish)
    link.send(wish)


async def _send(request: web.Request, head: object, devices: Iterator[ListedDevice]) -> web.StreamResponse:
    """`head` with the field `devices`, which may have 20 MB."""
    response = web.StreamResponse(headers={"Content-Type": "application/json", "Cache-Control": "no-store"})
    await response.prepare(request)
    with contextlib.suppress(ConnectionError):
        await response.write(_encode(head)[:-1] + b',"devices":[')
        comma = b""
        while some := list(map(asdict, islice(devices, DEVICES_A_TURN))):
            await response.write(comma + _encode(some)[1:-1])
            comma = b","
            await asyncio.sleep(0)
        await response.write_eof(b"]}")
    return response
