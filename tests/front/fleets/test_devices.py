"""Which fleet a device joins."""

import contextlib
import itertools
from collections import Counter
from unittest.mock import AsyncMock

import aiohttp
import pytest
from msgspec.structs import replace

from shoal.cluster.fleets import Fleet
from shoal.front.fleets.choice import for_device
from shoal.wire.messages import Directory
from shoal.worker import fleet_choice
from shoal.worker.fleet_choice import FleetChoice, Timed, choose
from shoal.worker.machine import Machine

FLEETS = [
    Fleet("main", model="a"),
    Fleet("asia", model="a"),
    Fleet("second", model="b", device_share=6),
    Fleet("empty"),
    Fleet("members", model="a", is_closed=True),
]
DEVICES = [f"{number:024x}" for number in range(2000)]


def offered(fleets, own="main"):
    return [tuple(fleet.name for fleet in for_device(device, own, fleets)) for device in DEVICES]


def test_devices_are_shared_between_models_and_offered_every_open_fleet_of_theirs():
    counts = Counter(offered(FLEETS))
    assert counts.keys() == {("main", "asia"), ("asia", "main"), ("second",)}
    assert counts["second",] / len(DEVICES) == pytest.approx(6 / 8, abs=0.03)
    assert offered(FLEETS, "second") == offered([replace(each, is_away=True) for each in FLEETS])
    assert set(offered(FLEETS, "members")) == {("members",)}


def test_a_larger_share_moves_devices_only_to_that_fleet():
    larger = [*FLEETS[:2], replace(FLEETS[2], device_share=12)]
    moved = {after for before, after in zip(offered(FLEETS), offered(larger), strict=True) if before != after}
    assert moved == {("second",)}


@pytest.mark.parametrize(
    "trips_ms, current, chosen",
    [
        ((200, 20), "", "b"),
        ((24, 20), "", "a"),
        ((60, 20), "a", "a"),
        ((200, 20), "a", "b"),
        ((20, 24), "b", "b"),
    ],
)
def test_a_device_takes_the_nearest_and_moves_only_for_a_much_nearer_one(trips_ms, current, chosen):
    timed = [
        Timed(ms / 1000, name, Directory([], [], fleet=name)) for name, ms in zip("ab", trips_ms, strict=True)
    ]
    assert choose(timed, current).url == chosen


async def test_a_worker_finds_its_fleet_from_anothers_address(rig):
    async with aiohttp.ClientSession() as session:
        machine, joined = Machine([rig.urls[0]], session, None, None, None), set()
        for machine.device in DEVICES[:12]:
            await machine.find_dispatchers()
            [fleet] = for_device(machine.device, "main", rig.roles[0].fleets)
            assert (machine.fleet, machine.fronts) == (fleet.name, [fleet.entrances[0].url])
            joined.add(machine.fleet)
        assert joined == {"main", "far"}
        machine.wished_fleet = "none"
        with pytest.raises(OSError, match="no fleet none"):
            await machine.find_dispatchers()


async def test_a_device_waits_for_its_fleet_through_a_restart_but_not_for_ever(monkeypatch):
    async def read(url):
        if url not in answering:
            raise ConnectionError
        return Directory([], [url], fleet=url)

    choice, offered, answering = FleetChoice(read), [["own"], ["far"]], {"own"}
    assert (await choice.nearest(offered)).url == "own"
    answering = {"far"}
    with pytest.raises(OSError):
        await choice.nearest(offered)
    monkeypatch.setattr(fleet_choice, "AWAITED_S", 0)
    assert (await choice.nearest(offered)).url == "far"


@pytest.mark.parametrize("stranger", [Directory([], [], ["ws://trial"]), Directory([], [], fleet="other")])
async def test_a_trial_or_another_fleet_at_a_fleets_address_counts_as_silence(stranger):
    own = Directory([], [], fleet="own")
    with pytest.raises(OSError):
        await FleetChoice(AsyncMock(return_value=stranger)).nearest([["url"]], ["own"])
    behind_a_proxy = FleetChoice(AsyncMock(side_effect=itertools.cycle([stranger, own])))
    assert (await behind_a_proxy.nearest([["url"]], ["own"])).directory == own


async def test_a_device_that_was_given_only_its_lost_fleets_url_finds_another(rig):
    async with aiohttp.ClientSession() as session:
        machine = Machine([rig.urls[1]], session, None, None, None)
        machine.device = next(
            d for d in DEVICES if for_device(d, "far", rig.roles[0].fleets)[0].name == "far"
        )
        await machine.find_dispatchers()
        rig.roles[1].map, rig.roles[0].fleets = None, rig.roles[0].fleets[:1]
        for _ in range(3):
            with contextlib.suppress(OSError):
                await machine.find_dispatchers()
        assert machine.fronts == [rig.urls[0]]


@pytest.mark.parametrize("key, fleet", [(None, "main"), ("the cluster's", "main"), ("an invitation", "far")])
async def test_a_closed_fleet_sends_a_worker_without_an_invitation_to_the_open_ones(rig, key, fleet):
    await rig.arrange(("near", 0), ("far", 1), closed=[1])
    rig.roles[1].cluster_key = "the cluster's"
    async with aiohttp.ClientSession() as session:
        machine = Machine([rig.urls[1]], session, None, None, None, find_key=AsyncMock(return_value=key))
        machine.device = DEVICES[0]
        await machine.find_dispatchers()
        assert machine.fleet == fleet and not machine.elsewhere
