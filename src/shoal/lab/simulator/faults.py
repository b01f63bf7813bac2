"""Churn, and the scenario's events that befall devices or the origin."""

import random
from functools import partial

from shoal.lab import scenario as events
from shoal.lab.simulator.devices import SimulatedDevice
from shoal.lab.simulator.fleet import SimulatedFleet
from shoal.lab.simulator.versions import SimulatedVersion

CROWD_SHARE = 0.06  # A fifth of their heartbeats fall due in a round, which starts a roll call.
RETURN_S = 5.0  # Devices that volunteer at once are let in over this long.


def churn(fleet: SimulatedFleet, device: SimulatedDevice, rng: random.Random) -> None:
    uptime_s, downtime_s = device.group.uptime_s, device.group.downtime_s
    if not uptime_s or not downtime_s:
        return

    def leave() -> None:
        fleet.silence(device)
        fleet.after(rng.expovariate(1 / downtime_s), come_back)

    def come_back() -> None:
        fleet.revive(device)
        churn(fleet, device, rng)

    fleet.after(rng.expovariate(1 / uptime_s), leave)


def victims(
    fleet: SimulatedFleet, event: events.DeviceEvent, serving: SimulatedVersion, rng: random.Random
) -> list[SimulatedDevice]:
    devices = [device for device in fleet.devices if event.covers(device.group, device.network)]
    if isinstance(event, events.DropSlice):
        digest = rng.choice(list(serving.slices)).hash
        devices = [device for device in devices if digest in device.proven]
    return rng.sample(devices, round(event.share * len(devices)))


def silence(
    fleet: SimulatedFleet, devices: list[SimulatedDevice], for_s: float, wiped: int, rng: random.Random
) -> None:
    """The first `wiped` of the devices come back with empty caches."""
    in_a_crowd = len(devices) >= CROWD_SHARE * len(fleet.devices)
    for place, device in enumerate(devices):
        fleet.silence(device, in_a_crowd)
        fleet.after(for_s + rng.uniform(0, RETURN_S), partial(fleet.revive, device, place < wiped))


def slow(fleet: SimulatedFleet, devices: list[SimulatedDevice], for_s: float, factor: float) -> None:
    for device in devices:
        fleet.slow(device, factor)
        fleet.after(for_s, partial(fleet.slow, device, 1 / factor))


def stop_origin(fleet: SimulatedFleet, for_s: float) -> None:
    def restart() -> None:
        fleet.origin.stops -= 1

    fleet.origin.stops += 1
    fleet.after(for_s, restart)
