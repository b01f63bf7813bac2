"""Each side of a cut has books of its own."""

import copy

import pytest

from shoal.market.far_market import GATHER_S, FarMarket
from shoal.wire.market_messages import Report
from tests.market.bazaar import SIZE, STEP_S, Bazaar, layers


class Sites:
    def __init__(self) -> None:
        self.near, self.far = Bazaar(layers(1, 4)), Bazaar(layers(1, 4))
        self.far.market = FarMarket(self.near.market)
        self.far.offer("a", a=layers(1, 4))
        self.shared: list[str] = []

    def run(self, seconds: float = GATHER_S + 30) -> None:
        for _ in range(round(seconds / STEP_S)):
            self.near.run(STEP_S)
            self.far.devices |= {name: copy.copy(self.near.devices[name]) for name in self.shared}
            self.far.run(STEP_S)


@pytest.mark.parametrize("near_devices", [0, 3, 4, 12])
def test_each_side_is_covered_as_far_as_its_own_devices_go(near_devices):
    sites = Sites()
    for device in sites.near.join("near", near_devices, slices=1):
        device.budget_bytes += SIZE // 2
    sites.far.join("far", 4, slices=1)
    sites.run()
    assert sites.far.holders() == [1] * 4
    assert sum(map(bool, sites.near.holders())) == min(near_devices, 4)


def test_far_devices_take_what_the_shared_ones_lack():
    sites = Sites()
    sites.shared = [each.device for each in sites.near.join("both", 2, slices=1)]
    sites.far.join("far", 2, slices=1)
    sites.run()
    assert sites.far.holders() == [1] * 4
    assert sites.far.grants.keys() == {"far0", "far1"}


def test_the_far_market_moves_no_shared_device_even_for_a_gap():
    sites = Sites()
    devices = sites.near.join("near", 12, slices=1)
    sites.run()
    sites.shared = [each.device for each in devices if each.cached == ["a/0/0"]]
    sites.run()
    assert [len(slot.live) for slot in sites.far.market.holdings.catalogue.slots] == [3, 0, 0, 0]
    assert not sites.far.grants


def test_the_market_that_takes_a_device_over_has_the_last_word():
    sites = Sites()
    (device,) = sites.near.join("both", 1, slices=1)
    sites.shared = ["both0"]
    sites.run()
    held, sites.shared = device.granted, []
    sites.near.leave(device)
    sites.run()
    assert sites.far.grants.pop("both0").slots == held

    sites.near.grants.clear()
    device.granted, sites.near.devices["both0"], sites.shared = held, device, ["both0"]
    sites.run()
    assert sites.near.grants["both0"].slots == held and not sites.far.grants


def test_a_bar_holds_on_the_far_side():
    sites = Sites()
    sites.near.market.report("one", Report([], [], [], bars={"liar0": (600, 600)}), sites.near.now)
    sites.far.join("liar", 1, slices=1)
    sites.run()
    assert sites.far.grants["liar0"].barred_s and not sites.far.grants["liar0"].slots
