"""The routes that read the ledger. They need no key, so they get only a share of the front's time."""

import asyncio
import contextlib
import re
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from functools import partial

import msgspec
from aiohttp import web

from shoal.cluster.bans import Bans
from shoal.errors import BadInput
from shoal.front.errors import ApiError
from shoal.front.folder_wait import FolderWait
from shoal.front.http import json_response
from shoal.ingress.fair_queue import has_room
from shoal.ingress.strangers import Visit
from shoal.ledger.balances import Balances, DeviceCredit, Offender
from shoal.store.base import Store, StoreAway
from shoal.system.addresses import Address, block_of

CPU_SHARE = 0.1
MAX_PAGE = 10_000
TOP_VOLUNTEERS = 20
MAX_CREDIT_READERS = 128  # Of one address at each route. All addresses together get twice as many.
CREDIT_TIMEOUT_S = 20.0

_DEVICE_ID = re.compile(r"[0-9a-f]{24}")


class Credits:
    def __init__(self, store: Store, bans: Callable[[], Bans] = Bans) -> None:
        self._bans, self._folder_wait, self._may_lack_blanks = bans, FolderWait(store), False
        self._new_balances = partial(Balances, store, shown=self._shown)
        self._balances = self._new_balances(CPU_SHARE)
        self._readers = defaultdict[str, list[Address | None]](list)

    def routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/credits", self._page),
            web.get("/v1/credits/{device}", self._one),
            web.get("/v1/volunteers", self._top),
        ]

    async def of(self, device: str, request: web.Request | None = None) -> DeviceCredit:
        async with self._reading("devices", request):
            return await self._balances.of(device)

    async def offenders(self, days: int) -> list[Offender]:
        """The operator does not wait for the public's share."""
        async with self._reading("offenders", None):
            return await self._new_balances().offenders(days)

    def _shown(self, device: str, label: str) -> str:
        return "" if self._may_lack_blanks else self._bans().shown(device, label)

    @contextlib.asynccontextmanager
    async def _reading(self, route: str, request: web.Request | None) -> AsyncIterator[None]:
        readers = self._readers[route]
        block = None if request is None else block_of(Visit.of(request).address)
        if not has_room(readers.count(block), len(readers), 2 * MAX_CREDIT_READERS):
            raise ApiError(429, "overloaded", "Too many are reading the ledger. Try again shortly.")
        readers.append(block)
        try:
            async with asyncio.timeout(CREDIT_TIMEOUT_S):
                self._may_lack_blanks = await self._folder_wait.holds()
                yield
        except TimeoutError:
            raise StoreAway("reading the ledger took too long") from None
        finally:
            readers.remove(block)

    async def _page(self, request: web.Request) -> web.Response:
        given = request.query.get("limit", str(MAX_PAGE))
        if not re.fullmatch(r"[0-9]{1,9}", given) or not 1 <= (limit := int(given)) <= MAX_PAGE:
            raise BadInput(f"'limit' must be from 1 to {MAX_PAGE}")
        async with self._reading("pages", request):
            page = await self._balances.page(request.query.get("after", ""), limit)
        return json_response({"credits": page, "next": max(page) if len(page) == limit else None})

    async def _one(self, request: web.Request) -> web.Response:
        device = request.match_info["device"]
        if not _DEVICE_ID.fullmatch(device):
            raise BadInput("a device's id is 24 hexadecimal digits")
        credit = await self.of(device, request)
        return json_response({"credits": {device: credit.total}, **msgspec.structs.asdict(credit)})

    async def _top(self, request: web.Request) -> web.Response:
        async with self._reading("rankings", request):
            devices = await self._balances.top(TOP_VOLUNTEERS)
            return json_response({"devices": devices, "owners": await self._balances.owners(TOP_VOLUNTEERS)})
