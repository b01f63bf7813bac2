import numpy as np
import pytest

from shoal.market import market
from shoal.wire.market_messages import Speed
from tests.market.bazaar import Bazaar, cells, layers

OLD = layers(2, 4)


def run_rollout(bazaar, new):
    """Steps through a rollout, and checks at each step that the serving version is whole."""
    bazaar.offer("a", a=OLD, b=new)
    for _ in range(100):
        bazaar.run(0.25)
        assert min(bazaar.holders("a")) >= 1
        if bazaar.market.carries("b"):
            break
    assert bazaar.market.carries("b")
    bazaar.offer("b", a=OLD, b=new)
    for _ in range(40):
        bazaar.run(0.25)
        assert min(bazaar.holders("a") + bazaar.holders("b")) >= 1
    bazaar.offer("b", b=new)
    bazaar.run(10)


@pytest.mark.parametrize(("count", "slices"), [(16, 1), (8, 3), (4, 4), (5, 5), (1, 16), (30, 2)])
@pytest.mark.parametrize("changed", [1, 4])
def test_a_rollout_always_has_a_complete_version(count, slices, changed):
    bazaar = Bazaar(OLD)
    devices = bazaar.join("worker", count, slices)
    bazaar.run(10)
    run_rollout(bazaar, layers(2, 4, "b", changed))
    on_offer = {slot.key for slot in bazaar.market.holdings.catalogue.slots}
    assert all(set(device.granted) <= on_offer for device in devices)
    assert min(bazaar.holders("b")) >= min(2, count)
    assert bazaar.market.settled


def test_only_changed_slices_are_downloaded_and_whole_layers_stay_whole():
    bazaar = Bazaar(OLD)
    gpus = bazaar.join("gpu", 12, slices=4)
    bazaar.run(10)
    bazaar.downloads = 0
    run_rollout(bazaar, layers(2, 4, "b", changed=1))
    assert bazaar.downloads == 12
    assert all(len(gpu.granted) == 4 and len(cells(gpu)) == 1 for gpu in gpus)


def test_a_fleet_without_room_for_both_versions_keeps_the_old_one():
    bazaar = Bazaar(OLD)
    bazaar.join("phone", 12, slices=1)
    bazaar.run(5)
    bazaar.offer("a", a=OLD, b=layers(2, 4, "b"))
    bazaar.run(60)
    assert bazaar.market.carries("a")
    assert not bazaar.market.carries("b")


def test_a_version_may_have_another_shape():
    """The last device to choose may hold the thinnest slice already, which depends on how ties fell."""
    even = 0
    for seed in range(600):
        bazaar = Bazaar(layers(2, 4))
        bazaar.market.allocator._ties = np.random.default_rng(seed)
        bazaar.join("worker", 8, slices=3)
        bazaar.run(5)
        run_rollout(bazaar, layers(1, 6, "b"))
        assert sum(bazaar.holders("b")) == 24 and set(bazaar.holders("b")) <= {3, 4, 5}
        even += set(bazaar.holders("b")) == {4}
    assert even >= 447, "as often as 0.2.1 on these seeds"


@pytest.mark.parametrize(("count", "slices"), [(120, 1), (40, 3), (30, 4)])
def test_a_draining_version_keeps_three_holders_however_busy_the_new_one_is(count, slices):
    bazaar, new = Bazaar(OLD), layers(2, 4, "b")
    for number in range(count):
        (device,) = bazaar.join(f"device{number}-", 1, slices, f"network{number % 8}")
        device.speed = Speed(0.02, 0.05, 0.05)
    bazaar.run(10)
    bazaar.offer("a", a=OLD, b=new)
    bazaar.run(10)
    bazaar.offer("b", a=OLD, b=new)
    bazaar.demand = [(info.layer, info.hash, 100) for layer in new for info in layer]
    for _ in range(120):
        bazaar.run(0.25)
        assert min(bazaar.holders("a")) >= 3
    assert min(bazaar.holders("b")) > max(bazaar.holders("a"))

    for device in [device for device in bazaar.devices.values() if (0, "a/0/0") in device.granted][1:]:
        bazaar.leave(device)
    bazaar.run(10)
    assert min(bazaar.holders("a")) >= 2


def test_a_change_of_version_reaches_a_large_fleet_a_round_at_a_time(monkeypatch):
    bazaar = Bazaar(OLD)
    phones = bazaar.join("phone", 30, slices=1)
    bazaar.run(5)
    monkeypatch.setattr(market, "READS_PER_ROUND", 10)
    bazaar.offer("b", b=layers(2, 4, "b"))
    for still_old in (20, 10, 0):
        bazaar.run(0.25)
        assert sum(digest.startswith("a") for phone in phones for _, digest in phone.granted) == still_old
    bazaar.run(5)
    assert min(bazaar.holders("b")) >= 3


def test_a_rollout_that_waits_says_why():
    bazaar = Bazaar(OLD)
    bazaar.join("phone", 12, slices=1)
    bazaar.run(5)
    assert bazaar.market.status()["rollout_wait"] == ""
    bazaar.offer("a", a=OLD, b=layers(2, 4, "b"))
    bazaar.run(20)
    assert bazaar.market.status()["rollout_wait"] == (
        "4 of 8 new slices have no holder; no device has room for them beside the serving version"
    )
    bazaar.stalled |= {phone.device for phone in bazaar.join("late", 4, slices=1)}
    bazaar.run(2)
    assert "4 downloads of them are running" in bazaar.market.status()["rollout_wait"]
    bazaar.stalled.clear()
    bazaar.run(5)
    assert bazaar.market.status()["rollout_wait"] == ""
    assert bazaar.market.carries("b")


def test_a_rollout_that_waits_for_a_replaced_version_says_so():
    bazaar, serving = Bazaar(OLD), layers(2, 4, "b")
    bazaar.join("phone", 20, slices=1)
    bazaar.run(5)
    bazaar.offer("a", a=OLD, b=serving)
    bazaar.run(20)
    bazaar.offer("b", a=OLD, b=serving, c=layers(2, 4, "c"))
    bazaar.run(20)
    assert "a replaced one, which chats or jobs still need" in bazaar.market.status()["rollout_wait"]
