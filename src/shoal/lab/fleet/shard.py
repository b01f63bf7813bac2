"""One process of the fleet, from the first join to the record."""

import asyncio
import logging
import math
from pathlib import Path
from time import monotonic

import aiohttp

from shoal.lab.clock import Clock
from shoal.lab.fleet.device import EmulatedDevice
from shoal.lab.fleet.faults import Faults
from shoal.lab.fleet.memory import settle_memory
from shoal.lab.fleet.moving import Departures, read_arrivals
from shoal.lab.fleet.plan import FleetFolder, FleetPlan
from shoal.lab.fleet.records import ShardRecord, write_record
from shoal.lab.fleet.roster import Profile, deal, draw_roster
from shoal.lab.fleet.world import World
from shoal.wire.messages import Assignment

log = logging.getLogger(__name__)

JOINS_PER_COORDINATOR_S = 400
POLL_S = 0.05
HTTP_TIMEOUT_S = 10.0
HTTP_CONNECTIONS_PER_HOST = 16
LINGER_S = 1.0  # Devices outlast the chats, so that the end of the run is no outage.
SETTLE_S = 90.0
OVERLAP_S = (
    2.0  # A device that moves keeps its first connection for so long, as if it had only dialled again.
)


async def run_shard(plan: FleetPlan, number: int, folder: Path) -> None:
    connector = aiohttp.TCPConnector(limit=0, limit_per_host=HTTP_CONNECTIONS_PER_HOST)
    timeout = aiohttp.ClientTimeout(total=HTTP_TIMEOUT_S)
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as http:
        record = await Shard(plan, number, folder, World(plan, number, folder, http)).run()
    write_record(record, folder, number)


class Shard:
    def __init__(self, plan: FleetPlan, number: int, folder: Path, world: World) -> None:
        self._scenario, self._number, self._world = plan.scenario, number, world
        self._folder = FleetFolder(folder)
        self._roster = draw_roster(plan.scenario)
        self._host = plan.neighbours.hosts[plan.machine] if plan.neighbours else None
        self._departures = plan.neighbours and Departures(plan.neighbours, plan.machine, world)
        self._devices: dict[EmulatedDevice, None] = {}  # In their order.
        self._lives: dict[EmulatedDevice, asyncio.Task[None]] = {}
        for profile in deal(deal(self._roster, plan.machine, plan.machines), number, plan.shards):
            self._add(profile)

    async def run(self) -> ShardRecord:
        async with asyncio.TaskGroup() as tasks:
            time_zero = tasks.create_task(self._await_time_zero())
            running = [tasks.create_task(self._live(time_zero)), tasks.create_task(self._world.origin.run())]
            clock = await time_zero
            await clock.sleep_until(-self._scenario.ramp_s)
            settle_memory()
            self._world.origin.throttled = True
            for device in self._devices:
                device.on_first_grant = None
            faults = tasks.create_task(
                Faults(self._scenario, self._roster, list(self._devices), self._world.origin).play(clock)
            )
            lateness = await self._keep_time(clock)
            await asyncio.sleep(LINGER_S)
            faults.cancel()
            await asyncio.wait([faults])
            unsettled = await self._settle()
            accounts = {device.profile.id: device.book.account for device in self._devices}
            record = self._world.tally.close(clock, accounts, lateness, unsettled)
            record.host = self._host
            for task in running:
                task.cancel()
        return record

    async def _await_time_zero(self) -> Clock:
        while not self._folder.time_zero.exists():
            await asyncio.sleep(POLL_S)
        return Clock(float(self._folder.time_zero.read_text()))

    async def _live(self, time_zero: asyncio.Task[Clock]) -> None:
        """Devices join in a random order, no faster than the coordinators can greet them."""
        scenario, joined = self._scenario, self._folder.joined(self._number)
        if scenario.start == "cold":
            joined.touch()
            await (await time_zero).sleep_until(0)
        joining_s = scenario.device_count / (JOINS_PER_COORDINATOR_S * scenario.coordinators)
        async with asyncio.TaskGroup() as self._tasks:
            for device in self._devices:
                self._start(device, self._world.rng.uniform(0, joining_s))
            waiting = list(self._devices)
            if self._departures:
                self._tasks.create_task(self._take_arrivals())
            while waiting := [device for device in waiting if not device.book.welcomed]:
                await asyncio.sleep(POLL_S)
            joined.touch()

    def _add(self, profile: Profile, first_url: str = "") -> EmulatedDevice:
        device = EmulatedDevice(profile, self._world, first_url)
        if self._departures:
            device.on_first_grant = self._on_first_grant
        self._devices[device] = None
        return device

    def _start(self, device: EmulatedDevice, delay_s: float) -> None:
        self._lives[device] = self._tasks.create_task(device.run(delay_s))

    async def _take_arrivals(self) -> None:
        async for move in read_arrivals(self._folder, self._number, POLL_S):
            self._start(self._add(self._roster[move.number], move.dispatcher), 0.0)

    def _on_first_grant(self, device: EmulatedDevice, assignment: Assignment) -> None:
        device.go_away(losing_connections=False)
        self._tasks.create_task(self._move(device, assignment))

    async def _move(self, device: EmulatedDevice, assignment: Assignment) -> None:
        if self._departures and await self._departures.send(device.profile.number, assignment):
            del self._devices[device]
            await asyncio.sleep(OVERLAP_S)
            self._lives.pop(device).cancel()
        else:
            device.come_back()

    async def _keep_time(self, clock: Clock) -> dict[int, int]:
        """Lasts until the timed part is over, and returns how late its timers were."""
        tally, timers, duration_s = self._world.tally, self._world.timers, self._scenario.duration_s
        await clock.sleep_until(0)
        self._count_traffic()
        tally.traffic.clear()
        timers.lateness.clear()
        for second in range(math.ceil(duration_s)):
            tally.start_second(sum(device.check_in(monotonic()) for device in self._devices))
            await clock.sleep_until(min(second + 1, duration_s))
        self._count_traffic()
        tally.stop_timing()
        return dict(timers.lateness)

    def _count_traffic(self) -> None:
        for device in self._devices:
            for session in device.sessions:
                session.count_traffic()

    async def _settle(self) -> int:
        """Returns how many devices were left with results that have no fate."""
        deadline = monotonic() + SETTLE_S
        draining = {device: asyncio.create_task(device.worker.drain()) for device in self._devices}
        waiting = list(self._devices)
        while waiting and monotonic() < deadline:
            await asyncio.sleep(POLL_S)
            waiting = [
                device
                for device in waiting
                if (device.worker.unsettled or not draining[device].done())
                and not device.book.is_barred(monotonic())
            ]
        for device, task in draining.items():
            task.cancel()
            device.book.account.barred = device.worker.unsettled > 0 and device not in waiting
        for device in waiting:
            worker = device.worker
            log.warning(
                "device %d has %d calls unsettled: %s",
                device.profile.number,
                worker.unsettled,
                worker.trouble,
            )
        return len(waiting)
