"""What a staged, stalled or abandoned version may take from the serving one."""

import pytest

from tests.market.bazaar import SIZE, Bazaar
from tests.market.test_expected_demand import NEW, OLD, ask, join


def phones(count, pieces):
    bazaar = Bazaar(OLD)
    join(bazaar, "phone", count, slices=1)
    bazaar.demand = ask(*[pieces] * 4)
    bazaar.run(30)
    return bazaar


def stage(bazaar):
    bazaar.is_staged = True
    bazaar.offer("a", a=OLD, b=NEW)
    bazaar.run(30)


def test_staging_takes_no_holder_from_a_thin_fleet():
    stage(bazaar := phones(8, pieces=3))
    assert bazaar.holders("a") == [2] * 4 and bazaar.market.status()["rollout_idle"]


def test_newcomers_to_a_busy_fleet_go_to_the_serving_version_while_another_is_staged():
    stage(bazaar := phones(40, pieces=15))
    for device in list(bazaar.devices.values())[:20]:
        bazaar.leave(device)
    bazaar.run(15)
    join(bazaar, "newcomer", 20, slices=1)
    bazaar.run(30)
    assert sum(bazaar.holders("a")) == 40


def test_a_staged_version_gets_an_idle_fleets_spare_devices_and_gives_them_back_under_load():
    stage(bazaar := phones(40, pieces=0))
    assert min(bazaar.holders("b")) >= 3
    bazaar.demand = ask(*[15] * 4)
    bazaar.run(60)
    assert sum(bazaar.holders("a")) == 40
    downloads = bazaar.downloads
    bazaar.run(60)
    assert bazaar.downloads == downloads


@pytest.mark.parametrize("count", [16, 48])
def test_no_device_gives_up_a_serving_slice_once_downloads_stand_still(count):
    bazaar = phones(count, pieces=count / 3)
    bazaar.stalled, bazaar.links = set(bazaar.devices), dict.fromkeys(bazaar.devices, SIZE / 5)
    bazaar.offer("a", a=OLD, b=NEW)
    bazaar.run(9)
    before = bazaar.downloads
    bazaar.run(300)
    assert sum(bazaar.holders("a")) == count and not bazaar.market.carries("b")
    assert bazaar.downloads <= before + 3, "retests come after 30, 90 and 210 s"
    assert "slice store" in bazaar.market.status()["rollout_wait"]
    bazaar.stalled = set()
    bazaar.run(30)
    assert bazaar.market.carries("b")


def test_retests_that_cost_their_slices_take_none_from_a_busy_fleet():
    bazaar = phones(48, pieces=16)
    bazaar.stalled, bazaar.links = set(bazaar.devices), dict.fromkeys(bazaar.devices, SIZE / 5)
    bazaar.offer("a", a=OLD, b=NEW)
    holders = []
    for _ in range(30):
        bazaar.run(8)
        for device in bazaar.devices.values():
            if device.loading:  # Its download breaks off midway.
                device.cached = []
        holders.append(sum(bazaar.holders("a")))
    assert holders[-1] == holders[2]


def stalled_rollout():
    bazaar = phones(12, pieces=1)
    bazaar.stalled, bazaar.links = set(bazaar.devices), dict.fromkeys(bazaar.devices, SIZE / 5)
    bazaar.offer("a", a=OLD, b=NEW)
    bazaar.run(60)
    return bazaar


def test_a_rollout_that_never_gets_a_byte_leaves_the_fleet_serving():
    assert sum(stalled_rollout().holders("a")) == 12


def test_devices_that_cannot_download_do_not_hold_up_a_rollout():
    bazaar = stalled_rollout()
    bazaar.stalled = {name for name, device in bazaar.devices.items() if device.loading}
    bazaar.run(900)
    assert bazaar.market.carries("b")


def rollout_beside_a_lost_slice(kept):
    bazaar, lost = phones(16, pieces=1), OLD[0][0].hash
    bazaar.lost = {lost}
    for device in [each for each in bazaar.devices.values() if lost in each.cached][kept:]:
        bazaar.leave(device)
    bazaar.run(120)
    bazaar.offer("a", a=OLD, b=NEW)
    bazaar.run(1)
    return bazaar


@pytest.mark.parametrize("kept", [0, 1])
def test_a_rollout_names_the_serving_slice_that_nobody_can_fetch(kept):
    assert OLD[0][0].hash in rollout_beside_a_lost_slice(kept).market.status()["rollout_wait"]


def test_two_devices_that_cannot_download_keep_no_serving_slice_from_newcomers_in_a_rollout():
    bazaar = rollout_beside_a_lost_slice(0)
    bazaar.stalled, bazaar.lost = set(bazaar.devices), set()
    bazaar.run(20)
    bazaar.join("healthy", 3, slices=1, network="elsewhere")
    bazaar.run(20)
    assert min(bazaar.holders("a"))
