"""Devices that move to their dispatcher's machine. Here two addresses of the loopback are the machines."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

import aiohttp
import pytest

from shoal.config.ports import reserve_ports
from shoal.lab.clock import Clock
from shoal.lab.fleet.moving import primary_of, taking_arrivals
from shoal.lab.fleet.plan import FleetFolder, FleetPlan, Neighbours
from shoal.lab.fleet.shard import Shard
from shoal.lab.fleet.world import World
from shoal.wire.cluster_map import Cell
from shoal.wire.messages import Assignment, Offer
from tests.lab.fleet.scenarios import make_scenario
from tests.lab.fleet.stage import Stage, until

FAR, BESIDE = "127.0.0.2", "127.0.0.1"


@asynccontextmanager
async def two_machines(stage: Stage, folder: Path, ramp_in_s: float = 1e4) -> AsyncIterator[FleetPlan]:
    """The only device starts on the far one. The time is that of the other's door."""
    stage.cells = [Cell(0, ("c0/dispatcher-0",))]
    urls, layers = {"c0/dispatcher-0": stage.device_url}, {stage.first_slice.hash: 0}
    neighbours = Neighbours([FAR, BESIDE], reserve_ports(1), "key", urls, layers)
    async with AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
        http, shards = await stack.enter_async_context(aiohttp.ClientSession()), []
        for machine, host in enumerate(neighbours.hosts):
            plan = FleetPlan(
                make_scenario(), [stage.url], stage.first_slice.size_bytes, 1, machine, 2, neighbours
            )
            (own := folder / host).mkdir()
            door = taking_arrivals(plan, FleetFolder(own), Clock(time.time() + ramp_in_s), host)
            await stack.enter_async_context(door)
            shards.append(tasks.create_task(Shard(plan, 0, own, World(plan, 0, own, http)).run()))
        yield plan
        for shard in shards:
            shard.cancel()


def arrivals(folder: Path) -> list[bytes]:
    return [line for path in folder.rglob("*.arrivals") for line in path.read_bytes().splitlines()]


async def test_a_device_moves_once_and_before_it_downloads(stage: Stage, tmp_path: Path) -> None:
    async with two_machines(stage, tmp_path):
        (before := await stage.peer(0)).assign(stage.first_slice)
        after = await stage.peer(1)
        await after.lease(stage.first_slice)
        call = after.call()
        await until(lambda: after.results and before.closed)
    assert (after.hello.key, after.forwarded) == (before.hello.key, before.forwarded)
    assert after.results == [(call, *stage.right_answer())]
    assert (before.cached, stage.fetches) == ([], {stage.first_slice.hash: 1})
    assert len(arrivals(tmp_path / BESIDE)) == len(arrivals(tmp_path)) == 1


@pytest.mark.parametrize("is_late", [True, False])
async def test_it_works_where_it_is_if_it_is_late_or_has_no_known_dispatcher(
    stage: Stage, tmp_path: Path, is_late: bool
) -> None:
    async with two_machines(stage, tmp_path, 0 if is_late else 1e4):
        if not is_late:
            stage.cells = []
        await (await stage.peer(0)).lease(stage.first_slice)
    assert len(stage.peers) == 1 and not arrivals(tmp_path)


async def test_no_device_arrives_without_the_runs_key(stage: Stage, tmp_path: Path) -> None:
    async with two_machines(stage, tmp_path) as plan:
        assert plan.neighbours
        door = f"http://{BESIDE}:{plan.neighbours.port}/arrivals"
        async with aiohttp.request("POST", door, json=[0, stage.device_url]) as reply:
            assert reply.status == 403
    assert not arrivals(tmp_path)


def test_the_primary_is_that_of_the_cell_with_most_of_its_slices() -> None:
    urls = {name: f"ws://{name}" for name in "abcd"}
    neighbours = Neighbours([], 0, "", urls, {"x": 0, "y": 1, "z": 1})
    cells = [Cell(0, ("a", "c")), Cell(1, ("b", "a")), Cell(1, ("d", "c"))]
    assignment = Assignment((1,), [Offer(each, 1) for each in "xyz"], [urls[name] for name in "acd"], [])
    assert primary_of(assignment, cells, neighbours) == "ws://d"
