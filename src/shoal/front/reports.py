"""The routes that only read: models, status, credit, the directory, metrics and probes."""

import asyncio
import contextlib
import random
import re
from collections.abc import AsyncIterator
from typing import Any

import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from shoal.cluster.role import Role
from shoal.errors import BadInput
from shoal.front import errors
from shoal.front.accounts import Accounts
from shoal.front.cache import Cache
from shoal.front.completions import Completions
from shoal.front.engines import Engines
from shoal.front.errors import ApiError
from shoal.front.http import bearer_key, json_response
from shoal.front.metrics import Sample
from shoal.front.prompts import Prompts
from shoal.front.traffic import Traffic
from shoal.ledger.balances import Balances
from shoal.store.base import StoreAway
from shoal.wire.messages import Directory

STATUS_FRESH_S = 0.25
DIRECTORY_DISPATCHERS = 8
MAX_PAGE = 10_000
TOP_VOLUNTEERS = 20
MAX_CREDIT_READERS = 256
CREDIT_TIMEOUT_S = 20.0

_DEVICE_ID = re.compile(r"[0-9a-f]{24}")


class Credits:
    def __init__(self, balances: Balances) -> None:
        self._balances = balances
        self._readers = asyncio.Semaphore(MAX_CREDIT_READERS)

    def routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/credits", self._page),
            web.get("/v1/credits/{device}", self._one),
            web.get("/v1/volunteers", self._top),
        ]

    @contextlib.asynccontextmanager
    async def _reading(self) -> AsyncIterator[None]:
        if self._readers.locked():
            raise ApiError(429, "overloaded", "Too many are reading the ledger. Try again shortly.")
        try:
            async with self._readers, asyncio.timeout(CREDIT_TIMEOUT_S):
                yield
        except TimeoutError:
            raise StoreAway("reading the ledger took too long") from None

    async def _page(self, request: web.Request) -> web.Response:
        given = request.query.get("limit", str(MAX_PAGE))
        if not re.fullmatch(r"[0-9]{1,9}", given) or not 1 <= (limit := int(given)) <= MAX_PAGE:
            raise BadInput(f"'limit' must be from 1 to {MAX_PAGE}")
        async with self._reading():
            page = await self._balances.page(request.query.get("after", ""), limit)
        return json_response({"credits": page, "next": max(page) if len(page) == limit else None})

    async def _one(self, request: web.Request) -> web.Response:
        device = request.match_info["device"]
        if not _DEVICE_ID.fullmatch(device):
            raise BadInput("a device's id is 24 hexadecimal digits")
        async with self._reading():
            credit = await self._balances.of(device)
        return json_response({"credits": {device: credit.total}, **msgspec.structs.asdict(credit)})

    async def _top(self, request: web.Request) -> web.Response:
        async with self._reading():
            devices = await self._balances.top(TOP_VOLUNTEERS)
            return json_response({"devices": devices, "owners": await self._balances.owners(TOP_VOLUNTEERS)})


class Reports:
    def __init__(
        self,
        role: Role,
        accounts: Accounts,
        prompts: Prompts,
        completions: Completions,
        engines: Engines,
        traffic: Traffic,
    ) -> None:
        self._role, self._accounts, self._prompts = role, accounts, prompts
        self._completions, self._engines, self._traffic = completions, engines, traffic
        self._statuses: Cache[dict[str, Any]] = Cache(STATUS_FRESH_S)

    def routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/models", self._models),
            web.get("/v1/models/{name:.+}", self._model),
            web.get("/v1/status", self._status),
            web.get("/v1/traffic", self._recent_traffic),
            web.get("/v1/directory", self._directory),
            web.get("/metrics", self._metrics),
            web.get("/healthz", self._alive),
            web.get("/readyz", self._ready),
        ]

    async def _served_models(self, request: web.Request) -> list[dict[str, object]]:
        await self._accounts.authenticate(bearer_key(request))
        if not (version := self._role.map and self._role.map.serving):
            return []
        manifest = (await self._prompts.load(version))[0].manifest
        about = {"version": version, "context_length": manifest.architecture.context}
        return [{"id": manifest.name, "object": "model", "created": 0, "owned_by": "shoal", **about}]

    async def _models(self, request: web.Request) -> web.Response:
        return json_response({"object": "list", "data": await self._served_models(request)})

    async def _model(self, request: web.Request) -> web.Response:
        for model in await self._served_models(request):
            if model["id"] == request.match_info["name"]:
                return json_response(model)
        raise ApiError(404, "model_not_found", "No such model is served: see /v1/models.", param="model")

    async def _status(self, request: web.Request) -> web.Response:
        return json_response(await self._statuses.get(self._role.status))

    async def _recent_traffic(self, request: web.Request) -> web.Response:
        about = {"chats": len(self._completions.open), "needs_key": self._role.settings.needs_keys}
        return json_response({"coordinator": self._role.settings.name, **about, **self._traffic.window()})

    async def _directory(self, request: web.Request) -> web.Response:
        if (cluster_map := self._role.map) is None:
            raise errors.unavailable("it has not joined its cluster yet")
        dispatchers = [process.device_url for process in cluster_map.dispatchers]
        few = random.sample(dispatchers, min(DIRECTORY_DISPATCHERS, len(dispatchers)))
        return json_response(Directory(few, [each.url for each in cluster_map.coordinators if each.url]))

    async def _metrics(self, request: web.Request) -> web.Response:
        status: dict[str, Any] = {}
        with contextlib.suppress(StoreAway):
            status = await self._statuses.get(self._role.status)
        text = generate_latest(Sample(await self._role.metrics(), status, self._traffic))
        return web.Response(body=text, headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def _alive(self, request: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def _ready(self, request: web.Request) -> web.Response:
        if self._completions.draining:
            raise errors.unavailable("it is stopping")
        if not (self._role.map and self._role.map.serving):
            raise errors.unavailable("it has no model to serve yet")
        if not self._engines.up:
            raise errors.unavailable("no engine can be reached")
        return web.Response(text="ok\n")
