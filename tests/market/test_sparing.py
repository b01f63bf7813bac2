"""What a staged, stalled or abandoned version may take from the serving one."""

import pytest

from tests.market.bazaar import SIZE, Bazaar, layers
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


@pytest.mark.parametrize("kept", [0, 1])
def test_a_serving_slice_that_nobody_can_fetch_does_not_hold_up_its_successor(kept):
    bazaar = rollout_beside_a_lost_slice(kept)
    bazaar.run(60)
    assert bazaar.market.carries("b")


def fleet_that_lost_a_slice(count, slices=1):
    """So many devices are left, and none of them has the first slice."""
    bazaar, lost = Bazaar(OLD), OLD[0][0].hash
    bazaar.join("device", count, slices)
    bazaar.run(30)
    bazaar.lost = {lost}
    for device in bazaar.devices.values():
        device.cached = device.proven = [each for each in device.cached if each != lost]
    bazaar.run(40)
    return bazaar


@pytest.mark.parametrize("download_s", [1, 100])
@pytest.mark.parametrize("is_all_lost", [False, True])
@pytest.mark.parametrize(("count", "slices"), [(4, 1), (5, 1), (7, 1), (40, 1), (2, 2), (1, 4), (1, 8)])
def test_any_fleet_with_room_for_the_successor_gets_past_a_lost_slice(count, slices, is_all_lost, download_s):
    bazaar = fleet_that_lost_a_slice(count, slices)
    bazaar.lost |= {info.hash for info in OLD[0] if is_all_lost}
    bazaar.links = dict.fromkeys(bazaar.devices, SIZE / download_s)
    bazaar.offer("a", a=OLD, b=NEW)
    for _ in range(200 + 4 * download_s):
        bazaar.run(1)
        if bazaar.market.carries("b"):
            return
    pytest.fail(bazaar.market.status()["rollout_wait"])


@pytest.mark.parametrize("successor", ["too large", "lost too"])
@pytest.mark.parametrize("count", [4, 5, 8])
def test_a_lost_slice_that_is_back_is_fetched_while_its_successor_cannot_serve(count, successor):
    bazaar = fleet_that_lost_a_slice(count)
    new = layers(1, 9, "b") if successor == "too large" else NEW
    bazaar.lost |= {new[0][0].hash} if successor == "lost too" else set()
    bazaar.offer("a", a=OLD, b=new)
    bazaar.run(300)
    bazaar.lost.remove(OLD[0][0].hash)
    bazaar.run(45)
    assert min(bazaar.holders("a"))


def test_a_device_that_once_could_not_download_is_tried_again_if_the_rollout_needs_it():
    bazaar = phones(9, pieces=0)
    bazaar.links = dict.fromkeys(bazaar.devices, SIZE / 5)
    bazaar.offer("a", a=OLD, b=NEW)
    bazaar.run(3)
    bazaar.stalled = {next(name for name, device in bazaar.devices.items() if device.loading)}
    bazaar.run(200)
    for name, device in list(bazaar.devices.items()):
        if name not in bazaar.stalled and not any(info.hash in device.cached for info in NEW[0][1:]):
            bazaar.leave(device)
    assert len(bazaar.devices) == 4
    bazaar.stalled, bazaar.lost = set(), {info.hash for info in OLD[0]}
    bazaar.run(200)
    assert bazaar.market.carries("b")


def test_no_last_holder_moves_for_a_plan_that_needs_a_device_which_cannot_download():
    bazaar = phones(5, pieces=1)
    slices = [device.cached for device in bazaar.devices.values()]
    sole = [device for device in bazaar.devices.values() if slices.count(device.cached) == 1]
    bazaar.stalled = bazaar.devices.keys() - {device.device for device in sole}
    bazaar.leave(sole[0])
    bazaar.run(5)
    bazaar.stalled = {name for name, device in bazaar.devices.items() if device.loading}
    bazaar.offer("a", a=OLD, b=NEW)
    for _ in range(200):
        bazaar.run(1)
        assert bazaar.holders("a").count(0) <= 1
    assert min(bazaar.holders("a")), "the healthy holder of the spare copy closes the gap"


def test_devices_that_break_off_by_their_own_fault_only_delay_a_busy_fleets_rollout():
    bazaar = phones(48, pieces=16)
    bazaar.stalled, bazaar.links = set(bazaar.devices), dict.fromkeys(bazaar.devices, SIZE / 5)
    bazaar.market.origin_bytes_per_s = SIZE
    bazaar.offer("a", a=OLD, b=NEW)
    bazaar.run(20)
    bazaar.stalled = {name for name, device in bazaar.devices.items() if device.loading}
    for name in bazaar.stalled:
        bazaar.devices[name].cached = []
    bazaar.run(900)
    assert bazaar.market.carries("b")


@pytest.mark.parametrize("unable", [1, 2])
def test_a_device_that_never_downloads_keeps_no_fleet_from_getting_past_a_lost_slice(unable):
    bazaar = fleet_that_lost_a_slice(4 + unable)
    bazaar.stalled = set(sorted(bazaar.devices, key=lambda name: not bazaar.devices[name].loading)[:unable])
    bazaar.offer("a", a=OLD, b=NEW)
    bazaar.run(400)
    assert bazaar.market.carries("b")
