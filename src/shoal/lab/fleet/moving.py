"""Devices move to the machine of their dispatcher, so that no real network adds to their emulated links.

A device moves when it is first granted slices, and before its worker hears of that. So it has nothing to take
along, and the cluster sees only that it dials again. journal/devices-beside-dispatchers.md has the options.
"""

import asyncio
import contextlib
import hmac
import math
from collections import Counter
from collections.abc import AsyncIterator
from http import HTTPStatus
from time import monotonic
from urllib.parse import urlsplit

import aiohttp
import msgspec
from aiohttp import web

from shoal.config.settings import make_url
from shoal.lab.clock import Clock
from shoal.lab.fleet.origin import http_get
from shoal.lab.fleet.plan import FleetFolder, FleetPlan, Neighbours
from shoal.lab.fleet.roster import draw_roster
from shoal.lab.fleet.world import World
from shoal.wire.cluster_map import Cell
from shoal.wire.messages import Assignment

LAST_MOVE_S = 1.0  # Before the ramp.
CELLS_FRESH_S = 10.0
RETRY_S = 0.5
ANSWER_TIMEOUT = aiohttp.ClientTimeout(total=120)


class Move(msgspec.Struct, array_like=True):
    number: int  # The device's place in the roster.
    dispatcher: str  # The URL that it dials first.


class _Status(msgspec.Struct):
    cells: list[Cell] = []


def primary_of(assignment: Assignment, cells: list[Cell], neighbours: Neighbours) -> str | None:
    """The URL of the dispatcher that will call for most of these slices, if `cells` tell."""
    ((layer, _),) = Counter(neighbours.layers.get(offer.hash) for offer in assignment.slices).most_common(1)
    for cell in cells:
        urls = [neighbours.dispatchers[name] for name in cell.dispatchers]
        if cell.layer == layer and urls and set(urls) <= set(assignment.dispatchers):
            return urls[0]
    return None


class Departures:
    """One shard's."""

    def __init__(self, neighbours: Neighbours, machine: int, world: World) -> None:
        self._neighbours, self._own_host, self._world = neighbours, neighbours.hosts[machine], world
        self._cells: list[Cell] = []
        self._read_at, self._reading = -math.inf, asyncio.Lock()

    async def send(self, number: int, assignment: Assignment) -> bool:
        """Whether another machine has taken the device. Raises if that can't be known."""
        neighbours, granted_at = self._neighbours, monotonic()
        url = primary_of(assignment, await self._read_cells(granted_at - CELLS_FRESH_S), neighbours)
        url = url or primary_of(assignment, await self._read_cells(granted_at), neighbours)
        if not url or (host := urlsplit(url).hostname) == self._own_host or host not in neighbours.hosts:
            return False
        door, move = make_url("http", False, host, neighbours.port), msgspec.json.encode(Move(number, url))
        try:
            async with self._world.http.post(
                f"{door}/arrivals",
                data=move,
                headers={"Authorization": neighbours.key},
                timeout=ANSWER_TIMEOUT,
            ) as reply:
                if reply.status != HTTPStatus.CONFLICT:
                    reply.raise_for_status()
                return reply.ok
        except aiohttp.ClientConnectorError:  # Nothing was sent.
            return False

    async def _read_cells(self, since: float) -> list[Cell]:
        async with self._reading:
            while self._read_at < since:
                asked_at, front = monotonic(), self._world.rng.choice(self._world.urls)
                try:
                    status = await http_get(self._world.http, f"{front}/v1/status")
                except OSError:
                    await asyncio.sleep(RETRY_S)
                else:
                    self._cells, self._read_at = msgspec.json.decode(status, type=_Status).cells, asked_at
        return self._cells


@contextlib.asynccontextmanager
async def taking_arrivals(
    plan: FleetPlan, folder: FleetFolder, clock: Clock, listen: str
) -> AsyncIterator[None]:
    """Deals each group's devices in turn to this machine's shards, which read them from their files."""
    neighbours = plan.neighbours
    assert neighbours
    roster, dealt = draw_roster(plan.scenario), Counter[str]()

    async def take(request: web.Request) -> web.Response:
        if not hmac.compare_digest(
            request.headers.get("Authorization", "").encode(), neighbours.key.encode()
        ):
            raise web.HTTPForbidden
        move = msgspec.json.decode(await request.read(), type=Move)
        if clock.now_s() > -plan.scenario.ramp_s - LAST_MOVE_S:
            raise web.HTTPConflict
        dealt[group := roster[move.number].group.name] += 1
        with folder.arrivals(dealt[group] % plan.shards).open("ab") as arrivals:
            arrivals.write(msgspec.json.encode(move) + b"\n")
        return web.Response()

    app = web.Application()
    app.add_routes([web.post("/arrivals", take)])
    runner = web.AppRunner(app, access_log=None)
    await runner.setup()
    try:
        await web.TCPSite(runner, listen, neighbours.port, backlog=4096).start()
        yield
    finally:
        await runner.cleanup()


async def read_arrivals(folder: FleetFolder, shard: int, poll_s: float) -> AsyncIterator[Move]:
    with folder.arrivals(shard).open("a+b") as arrivals:
        arrivals.seek(0)
        unended = b""
        while True:
            *lines, unended = (unended + arrivals.read()).split(b"\n")
            for line in lines:
                yield msgspec.json.decode(line, type=Move)
            await asyncio.sleep(poll_s)
