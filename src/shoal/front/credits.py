"""The routes that read the ledger. They need no key, so they get only a share of the front's time."""

import asyncio
import contextlib
import re
from collections import Counter
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web

from shoal.errors import BadInput
from shoal.front.errors import ApiError
from shoal.front.http import json_response
from shoal.ledger.balances import Balances, DeviceCredit
from shoal.store.base import Store, StoreAway

CPU_SHARE = 0.1
MAX_PAGE = 10_000
TOP_VOLUNTEERS = 20
MAX_CREDIT_READERS = 128  # Of each route, so that a crowd at one leaves the others open.
CREDIT_TIMEOUT_S = 20.0

_DEVICE_ID = re.compile(r"[0-9a-f]{24}")


class Credits:
    def __init__(self, store: Store) -> None:
        self._balances = Balances(store, CPU_SHARE)
        self._readers = Counter[str]()

    def routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/credits", self._page),
            web.get("/v1/credits/{device}", self._one),
            web.get("/v1/volunteers", self._top),
        ]

    async def of(self, device: str, route: str = "own") -> DeviceCredit:
        async with self._reading(route):
            return await self._balances.of(device)

    @contextlib.asynccontextmanager
    async def _reading(self, route: str) -> AsyncIterator[None]:
        if self._readers[route] >= MAX_CREDIT_READERS:
            raise ApiError(429, "overloaded", "Too many are reading the ledger. Try again shortly.")
        self._readers[route] += 1
        try:
            async with asyncio.timeout(CREDIT_TIMEOUT_S):
                yield
        except TimeoutError:
            raise StoreAway("reading the ledger took too long") from None
        finally:
            self._readers[route] -= 1

    async def _page(self, request: web.Request) -> web.Response:
        given = request.query.get("limit", str(MAX_PAGE))
        if not re.fullmatch(r"[0-9]{1,9}", given) or not 1 <= (limit := int(given)) <= MAX_PAGE:
            raise BadInput(f"'limit' must be from 1 to {MAX_PAGE}")
        async with self._reading("pages"):
            page = await self._balances.page(request.query.get("after", ""), limit)
        return json_response({"credits": page, "next": max(page) if len(page) == limit else None})

    async def _one(self, request: web.Request) -> web.Response:
        device = request.match_info["device"]
        if not _DEVICE_ID.fullmatch(device):
            raise BadInput("a device's id is 24 hexadecimal digits")
        credit = await self.of(device, "devices")
        return json_response({"credits": {device: credit.total}, **msgspec.structs.asdict(credit)})

    async def _top(self, request: web.Request) -> web.Response:
        async with self._reading("rankings"):
            devices = await self._balances.top(TOP_VOLUNTEERS)
            return json_response({"devices": devices, "owners": await self._balances.owners(TOP_VOLUNTEERS)})
