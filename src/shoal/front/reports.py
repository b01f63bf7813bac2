"""The routes that only read: models, status, the directory, metrics and probes."""

import contextlib
import random
from typing import Any

import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from shoal.cluster.role import Role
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
from shoal.store.base import StoreAway
from shoal.wire.messages import Directory

STATUS_FRESH_S = 0.25
DIRECTORY_DISPATCHERS = 8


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
        self._statuses: Cache[bytes] = Cache(STATUS_FRESH_S)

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
        return web.Response(body=await self._statuses.get(self._role.status), content_type="application/json")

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
            status = msgspec.json.decode(await self._statuses.get(self._role.status))
        text = generate_latest(Sample(await self._role.metrics(), status, self._traffic))
        return web.Response(body=text, headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def _alive(self, request: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def _ready(self, request: web.Request) -> web.Response:
        if self._completions.draining:
            raise errors.unavailable("it is stopping")
        if obstacle := self._role.obstacle():
            raise errors.unavailable(obstacle)
        if not self._engines.up:
            raise errors.unavailable("no engine can be reached")
        return web.Response(text="ok\n")
