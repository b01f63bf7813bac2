"""Seeded chaos: devices come, go and lose their caches, versions change, and leaders are replaced."""

import random
from collections import Counter

import pytest

from shoal.market.devices import SupplyKind
from tests.market.bazaar import SIZE, Bazaar, layers


def check_books(bazaar):
    market = bazaar.market
    counted = Counter()
    for device in market.roster.devices.values():
        assert device.held_bytes == SIZE * len(device.holdings) <= device.budget_bytes
        counted.update((holding.slot, holding.standing) for holding in device.holdings.values())
    present = Counter(device.network.name for device in market.roster.devices.values() if device.present)
    assert market.status()["networks"] == present
    assert market.status()["devices"] == present.total()
    slots = market.holdings.catalogue.slots
    for slot in slots:
        assert len(slot.live) == counted[slot, SupplyKind.LIVE]
        assert slot.present == counted[slot, SupplyKind.LIVE] + counted[slot, SupplyKind.COMING]
        assert slot.away == counted[slot, SupplyKind.AWAY]
        assert slot.present == sum(network.holders[slot.index] for network in market.roster.networks.values())
    assert market.holdings.book.coming == sum(counted[slot, SupplyKind.COMING] for slot in slots)
    assert market.holdings.book.unsupplied == sum(not slot.present and not slot.filling for slot in slots)


def disturb(bazaar, rng, absent, step):
    device = rng.choice(list(bazaar.devices.values()))
    match rng.choice(["join", "leave", "return", "wipe", "silence", "bar", "elect", "publish"]):
        case "join":
            bazaar.join(f"late{step}-", 2, rng.choice([1, 2, 4, 5, 9]), f"network{rng.randrange(3)}")
        case "leave" if len(bazaar.devices) > 1:
            bazaar.leave(device)
            absent.append(device)
        case "return" if absent:
            device = absent.pop(0)
            device.domain = f"network{rng.randrange(3)}"
            bazaar.devices[device.device] = device
        case "wipe":
            device.cached, device.proven = [], []
        case "silence":
            device.answering = not device.answering
        case "bar":
            device.barred_s = 5
            bazaar.run(0.25)
            device.barred_s = 0
        case "elect":
            bazaar.elect()
        case "publish":
            newer = {"b": layers(3, 4, "b", changed=2)} if rng.random() < 0.5 else {}
            bazaar.offer("a", a=layers(3, 4), **newer)


@pytest.mark.parametrize("seed", range(20))
def test_the_books_stay_true_and_the_fleet_settles(seed):
    rng = random.Random(seed)
    bazaar, absent = Bazaar(layers(3, 4)), []
    bazaar.join("first", 6, slices=3)
    for step in range(100):
        disturb(bazaar, rng, absent, step)
        bazaar.run(rng.choice([0.25, 0.25, 1, 3]))
        check_books(bazaar)
    for device in [*absent, *bazaar.devices.values()]:
        device.answering = True
        bazaar.devices[device.device] = device
    bazaar.run(45)
    assert min(bazaar.holders()) >= 2
    assert bazaar.market.settled
    bazaar.downloads = 0
    bazaar.run(20)
    assert bazaar.downloads == 0


def outlasts_failed_downloads(seed, broken):
    """Whether a version can serve once only the `broken` one, if any, still lacks files in the store."""
    rng = random.Random(seed)
    old, new = layers(2, 3), layers(2, 3, "b", changed=rng.choice([1, 3]))
    bazaar, room = Bazaar(old, rng.choice([1, 1, 2])), 0
    while room < rng.choice([6, 9, 14, 24]):
        bazaar.join(f"d{room}-", 1, slices := rng.choice([1, 1, 2, 4]), f"n{rng.randrange(3)}")
        room += slices
    bazaar.links = dict.fromkeys(bazaar.devices, SIZE / rng.choice([1, 5]))
    bazaar.run(40)
    bazaar.offer("a", a=old, b=new)
    olds, news = ([info.hash for layer in model for info in layer] for model in (old, new))
    for _ in range(8):
        bazaar.lost = set(rng.sample(olds + news, rng.choice([0, 1, 2, 12])))
        bazaar.stalled = set(rng.sample(list(bazaar.devices), rng.choice([0, 1, 2])))
        wiped = rng.choice(list(bazaar.devices.values()))
        wiped.cached, wiped.proven = [], []
        if rng.random() < 0.15:
            bazaar.elect()
        bazaar.run(rng.choice([5, 20, 50]))
        check_books(bazaar)
    own = sorted(each for each in set(olds) ^ set(news) if each[0] == broken)
    bazaar.lost, bazaar.stalled = set(rng.sample(own, min(len(own), rng.randint(1, 2)))), set()
    for _ in range(300):
        bazaar.run(1)
        if not bazaar.market.uncovered("a") or bazaar.market.carries("b"):
            return True
    return False


@pytest.mark.parametrize("broken", [None, "a", "b"])
@pytest.mark.parametrize("seed", range(90, 100))
def test_after_failed_downloads_a_version_whose_files_are_there_serves(seed, broken):
    assert outlasts_failed_downloads(seed, broken)


@pytest.mark.parametrize("has_a_part", [False, True])
@pytest.mark.parametrize("seed", [17, 48, 145, 580, 630])
def test_devices_that_never_download_keep_no_others_from_replacing_a_lost_slice(seed, has_a_part):
    """Most seeds pass by luck. These did not."""
    rng = random.Random(seed)
    old, new = layers(1, 4), layers(1, 4, "b", changed=rng.choice([2, 4]))
    bazaar, room, healthy_room = Bazaar(old), 0, rng.choice([4, 4, 5, 7])
    while room < healthy_room:
        bazaar.join(f"d{room}-", 1, slices := rng.choice([1, 1, 2]))
        room += slices
    unable = bazaar.join("bad", rng.choice([1, 2]), rng.choice([1, 1, 2]))
    rng.shuffle(devices := list(bazaar.devices.items()))
    bazaar.devices = dict(devices)
    bazaar.links = dict.fromkeys(bazaar.devices, SIZE / rng.choice([1, 5]))
    bazaar.run(40)
    bazaar.lost, bazaar.stalled = {old[0][0].hash}, {each.device for each in unable}
    for device in bazaar.devices.values():
        device.cached = device.proven = [each for each in device.cached if each not in bazaar.lost]
    for device in unable:
        device.loaded_bytes = has_a_part * SIZE // 2
    bazaar.run(rng.choice([1, 20, 40]))
    bazaar.offer("a", a=old, b=new)
    bazaar.run(200)
    assert bazaar.market.carries("b")
