"""Churn and the scenario's device events. Every shard draws the same victims, and acts on its own."""

import asyncio
import random
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from shoal.lab import scenario as events
from shoal.lab.clock import Clock
from shoal.lab.fleet.device import EmulatedDevice
from shoal.lab.fleet.origin import EmulatedOrigin
from shoal.lab.fleet.roster import Profile
from shoal.lab.scenario import Scenario

TimedEvent = events.Outage | events.DropSlice | events.Pause | events.Slow | events.Replay


def draw_share(numbers: list[int], share: float, rng: random.Random) -> list[int]:
    return rng.sample(numbers, round(share * len(numbers)))


class Faults:
    def __init__(
        self, scenario: Scenario, roster: list[Profile], devices: list[EmulatedDevice], origin: EmulatedOrigin
    ) -> None:
        self._scenario, self._roster, self._origin = scenario, roster, origin
        self._devices = {device.profile.number: device for device in devices}

    async def play(self, clock: Clock) -> None:
        """From the start of the ramp. Cancelling it heals every fault that can heal."""
        churn_from_s = -self._scenario.ramp_s if self._scenario.start == "warm" else 0
        async with asyncio.TaskGroup() as tasks:
            for device in self._devices.values():
                tasks.create_task(self._churn(device, clock, churn_from_s))
            for number, event in enumerate(self._scenario.events):
                tasks.create_task(self._happen(event, self._scenario.stream("device event", number), clock))

    async def _churn(self, device: EmulatedDevice, clock: Clock, at_s: float) -> None:
        group, rng = device.profile.group, self._scenario.stream("churn", device.profile.number)
        while group.uptime_s and group.downtime_s:
            at_s += rng.expovariate(1 / group.uptime_s)
            await clock.sleep_until(at_s)
            at_s += rng.expovariate(1 / group.downtime_s)
            with _away(device, losing_connections=True):
                await clock.sleep_until(at_s)

    async def _happen(self, event: events.Event, rng: random.Random, clock: Clock) -> None:
        if isinstance(event, events.StopOrigin):
            await clock.sleep_until(event.at_s)
            with _stopped(self._origin):
                await clock.sleep_until(event.at_s + event.for_s)
        elif isinstance(event, events.DeviceEvent):
            covered = [
                profile.number for profile in self._roster if event.covers(profile.group, profile.network)
            ]
            victims = draw_share(covered, event.share, rng)
            await clock.sleep_until(event.at_s)
            if isinstance(event, events.KeepOldWeights):
                for device in self._own(victims):
                    device.slice_cache.keep_old_weights()
                return
            with ExitStack() as faults:
                self._strike(event, victims, rng, faults)
                await clock.sleep_until(event.at_s + event.for_s)

    def _strike(self, event: TimedEvent, victims: list[int], rng: random.Random, faults: ExitStack) -> None:
        devices = self._own(victims)
        if isinstance(event, events.DropSlice):
            model = self._scenario.model
            place = rng.randrange(model.layers), rng.randrange(0, model.experts, model.experts_per_slice)
            devices = [device for device in devices if device.holds(place)]
        for device in devices:
            match event:
                case events.Slow(factor=factor):
                    faults.enter_context(_slowed(device, factor))
                case events.Replay():
                    faults.enter_context(_replaying(device))
                case _:
                    faults.enter_context(
                        _away(device, losing_connections=not isinstance(event, events.Pause))
                    )
        if isinstance(event, events.Outage | events.DropSlice):
            for device in set(devices).intersection(self._own(draw_share(victims, event.wiped, rng))):
                device.wipe()

    def _own(self, numbers: list[int]) -> list[EmulatedDevice]:
        return [self._devices[number] for number in numbers if number in self._devices]


@contextmanager
def _away(device: EmulatedDevice, *, losing_connections: bool) -> Iterator[None]:
    device.go_away(losing_connections=losing_connections)
    try:
        yield
    finally:
        device.come_back()


@contextmanager
def _slowed(device: EmulatedDevice, factor: float) -> Iterator[None]:
    device.timeline.slowness *= factor
    try:
        yield
    finally:
        device.timeline.slowness /= factor


@contextmanager
def _replaying(device: EmulatedDevice) -> Iterator[None]:
    device.replays += 1
    try:
        yield
    finally:
        device.replays -= 1


@contextmanager
def _stopped(origin: EmulatedOrigin) -> Iterator[None]:
    origin.stoppages += 1
    try:
        yield
    finally:
        origin.stoppages -= 1
