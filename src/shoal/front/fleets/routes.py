"""The routes behind `shoal fleet`."""

from collections.abc import Awaitable, Callable

import msgspec
from aiohttp import web

from shoal.cluster.fleets import CARDS_PREFIX, Fleet
from shoal.cluster.state import STATE_KEY, State, overwrite
from shoal.front.errors import ApiError
from shoal.front.fleets.choice import Home
from shoal.front.http import json_response
from shoal.front.ids.records import patiently
from shoal.process.role import Role
from shoal.store.base import Store
from shoal.store.fleets import prefix_of
from shoal.wire.cluster_map import ClusterMap


class FleetRoutes:
    def __init__(
        self,
        role: Role,
        store: Store,
        homes: Callable[[], Awaitable[list[Home]]],
        admit: Callable[[web.Request], Awaitable[None]],
    ) -> None:
        self._role, self._store, self._homes, self._admit = role, store, homes, admit

    def routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/fleets/{name}/invitation", self._invite),
            web.delete("/v1/fleets/{name}", self._forget),
        ]

    async def _named(self, request: web.Request) -> Fleet:
        await self._admit(request)
        for fleet in self._role.fleets:
            if fleet.name == request.match_info["name"]:
                return fleet
        raise ApiError(404, "no_such_fleet", "There is no such fleet: see `shoal status`.")

    async def _invite(self, request: web.Request) -> web.Response:
        if not (fleet := await self._named(request)).is_closed:
            raise ApiError(
                409, "fleet_open", f"The fleet {fleet.name} is not closed, so it needs no invitation."
            )
        key = self._role.secrets.invitation(fleet.name)
        return json_response({"links": [f"{each.url}/join#key={key}" for each in fleet.entrances]})

    async def _forget(self, request: web.Request) -> web.Response:
        """What was published to it stays, so it serves that again if it does return."""
        if not (fleet := await self._named(request)).is_away:
            raise ApiError(409, "fleet_live", f"The fleet {fleet.name} is still heard from. Stop it first.")
        await self._check_jobs(fleet)
        # Its serial stays, by which a restore tells the later of two states.
        bare = State(
            ClusterMap(fleet.epoch, fleet.serial, "", [], [], [], [], [], None),
            [],
            {},
            None,
            fleet=fleet.name,
        )
        await patiently(
            lambda: overwrite(self._store, prefix_of(fleet.name) + STATE_KEY, msgspec.msgpack.encode(bare))
        )
        await patiently(lambda: self._store.delete(CARDS_PREFIX + fleet.name))
        return json_response({"forgotten": fleet.name})

    async def _check_jobs(self, fleet: Fleet) -> None:
        """Only its card says which model a job from before there were fleets is for."""
        homes = await patiently(self._homes)
        if fleet.model and (count := sum(each.fleet == fleet.name and not each.model for each in homes)):
            message = (
                f"Another model could answer the jobs that {fleet.name} accepted before 0.4.0. "
                f"Wait until they have ended or been cancelled. Still open: {count}."
            )
            raise ApiError(409, "fleet_has_jobs", message)
