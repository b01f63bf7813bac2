import itertools
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from shoal.wire.market_messages import Speed
from tests.market.bazaar import SIZE, Bazaar, cells, layers, volunteer


def test_one_worker_with_a_big_budget_takes_everything():
    bazaar = Bazaar(layers(4, 4))
    bazaar.join("worker", 1, slices=100)
    bazaar.run(8)
    assert bazaar.holders() == [1] * 16
    assert bazaar.market.carries("a")
    assert bazaar.market.settled


@pytest.mark.parametrize("shape", [(4, 4), (2, 4), (4, 2), (6, 4), (8, 1), (1, 8)])
@pytest.mark.parametrize("gap_s", [0, 0.25, 2])
def test_eight_workers_hold_each_slice_three_times(shape, gap_s):
    bazaar = Bazaar(layers(*shape))
    for number in range(8):
        bazaar.join(f"worker{number}-", 1, slices=shape[0] * shape[1] * 3 // 8)
        bazaar.run(gap_s)
    bazaar.run(10)
    assert set(bazaar.holders()) == {3}
    assert bazaar.market.settled


def join_raggedly(bazaar, rng, slices):
    """As on a loaded machine: workers start late, pause in their downloads, and are measured with noise."""
    for number in range(8):
        (worker,) = bazaar.join(f"worker{number}-", 1, slices)
        worker.speed = Speed(0.001 * rng.lognormvariate(0, 1.5), 1e-4 * rng.lognormvariate(0, 1.5), 1e-4)
        for _ in range(rng.choice([0, 0, 1, 2, 8, 20])):
            bazaar.stalled = {name for name in bazaar.devices if rng.random() < 0.3}
            bazaar.run(0.25)
    bazaar.stalled = set()


@pytest.mark.parametrize("shape", [(4, 4), (4, 2), (6, 4)])
def test_eight_workers_have_three_of_each_slice_when_settled_however_they_join(shape):
    for seed in range(100):
        bazaar = Bazaar(layers(*shape))
        join_raggedly(bazaar, random.Random(seed), slices=shape[0] * shape[1] * 3 // 8)
        joined_at = bazaar.now
        bazaar.run(0.25)
        while not bazaar.market.settled:
            assert bazaar.now < joined_at + 60, seed
            bazaar.run(0.25)
        assert set(bazaar.holders()) == {3}, seed


def test_memory_that_barely_suffices_covers_the_model():
    bazaar = Bazaar(layers(5, 4))
    for number, slices in enumerate([7, 3, 5, 3, 2]):
        bazaar.join(f"worker{number}-", 1, slices)
    bazaar.run(10)
    assert bazaar.holders() == [1] * 20


@pytest.mark.parametrize("order", list(itertools.permutations(["phone", "laptop", "gpu"])))
def test_a_rich_fleet_is_packed_by_layer_in_any_order_of_arrival(order):
    bazaar = Bazaar(layers(4, 8))
    fleet = {}
    for kind in order:
        count, slices = {"phone": (128, 1), "laptop": (32, 3), "gpu": (12, 9)}[kind]
        fleet[kind] = bazaar.join(kind, count, slices)
        bazaar.run(4)
    bazaar.run(8)
    assert all(len(gpu.granted) == 8 and len(cells(gpu)) == 1 for gpu in fleet["gpu"])
    assert set(Counter(cells(gpu).pop() for gpu in fleet["gpu"]).values()) == {3}
    assert all(len(laptop.granted) == 3 and len(cells(laptop)) == 1 for laptop in fleet["laptop"])
    assert min(bazaar.holders()) >= 8
    assert bazaar.market.settled


def test_the_nearest_whole_layer_holders_are_spread_over_the_layers():
    bazaar = Bazaar(layers(6, 4))
    gpus = [volunteer(f"gpu{n}", 4, rtt_s=0.005 if n < 12 else 0.03) for n in range(60)]
    for gpu in random.Random(1).sample(gpus, len(gpus)):
        bazaar.devices[gpu.device] = gpu
        bazaar.run(0.25)
    bazaar.run(5)
    assert set(Counter(cells(gpu).pop() for gpu in gpus[:12]).values()) == {2}
    assert set(Counter(cells(gpu).pop() for gpu in gpus).values()) <= {9, 10, 11}


def test_each_cell_covers_its_layer():
    bazaar = Bazaar(layers(2, 4), cells_per_layer=3)
    devices = bazaar.join("laptop", 36, slices=2)
    bazaar.run(10)
    assert len(bazaar.holders()) == 24
    assert min(bazaar.holders()) >= 2
    assert all(len(cells(device)) == 1 for device in devices)


def test_phones_follow_demand_once_dispatchers_wait():
    bazaar = Bazaar(layers(1, 8))
    for gpu in bazaar.join("gpu", 4, slices=8):
        gpu.speed = Speed(0.01, 0.0005, 0.0005)
    phones = bazaar.join("phone", 80, slices=1)
    for phone in phones:
        phone.speed = Speed(0.05, 0.05, 0.05)
    bazaar.run(5)
    bazaar.demand = [(0, f"a/0/{place}", 250 if place == 3 else 25) for place in range(8)]
    bazaar.downloads = 0
    bazaar.run(60)
    assert bazaar.downloads == 0  # The GPUs take up the slack, so nothing waits.
    bazaar.waits = [(0, "a/0/3", 10.0)]
    bazaar.run(30)
    assert sum(phone.granted == [(0, "a/0/3")] for phone in phones) >= 25
    assert bazaar.market.status()["slices"][3]["pieces_per_s"] == pytest.approx(2000, rel=0.1)


def test_every_slice_gets_a_holder_off_the_big_carrier():
    bazaar = Bazaar(layers(4, 8))
    bazaar.join("phone", 100, slices=1, network="carrier")
    bazaar.run(2)
    laptops = [bazaar.join(f"laptop{n}-", 1, slices=3, network=f"isp{n}")[0] for n in range(12)]
    bazaar.run(10)
    assert len({slot for laptop in laptops for slot in laptop.granted}) == 32


def test_a_device_with_room_for_only_a_small_slice_can_still_be_moved():
    model = layers(1, 4)
    model[0][3] = replace(model[0][3], size_bytes=SIZE // 4)
    bazaar = Bazaar(model)
    phones = bazaar.join("phone", 9, slices=1)
    for phone in phones:
        phone.budget_bytes += SIZE // 2
    bazaar.run(5)
    for phone in [phone for phone in phones if (0, "a/0/0") in phone.granted]:
        bazaar.leave(phone)
    bazaar.run(8)
    assert min(bazaar.holders()) >= 1


def test_idle_volunteers_are_told_why():
    bazaar = Bazaar(layers(1, 2))
    (tiny,) = bazaar.join("tiny", 1, slices=1)
    tiny.budget_bytes = SIZE - 1
    bazaar.run(1)
    assert bazaar.grants["tiny0"].slots == []
    assert "1,000 bytes" in bazaar.grants["tiny0"].idle_reason


def test_a_smaller_budget_is_obeyed():
    bazaar = Bazaar(layers(1, 4))
    (device,) = bazaar.join("worker", 1, slices=4)
    bazaar.run(3)
    device.budget_bytes = 2 * SIZE
    bazaar.run(1)
    assert len(device.granted) == 2
    assert bazaar.downloads == 4


def test_a_cold_start_waits_for_better_links_only_with_devices_that_could_be_bettered():
    bazaar = Bazaar(layers(2, 4))
    bazaar.market.origin_bytes_per_s = SIZE / 100
    (phone,), (gpu,) = bazaar.join("phone", 1, slices=1), bazaar.join("gpu", 1, slices=4)
    bazaar.run(0.5)
    assert gpu.granted
    assert not phone.granted
    bazaar.run(4)
    assert phone.granted


def test_devices_of_one_size_overlap_in_many_ways_and_hold_each_slice_equally_often():
    bazaar = Bazaar(layers(2, 16))
    gpus = bazaar.join("gpu", 32, slices=9)
    bazaar.run(8)
    assert all(len(gpu.granted) == 9 and len(cells(gpu)) == 1 for gpu in gpus)
    assert len({frozenset(gpu.granted) for gpu in gpus}) == 32
    assert bazaar.holders() == pytest.approx([9] * 32, abs=1)


def test_free_room_goes_to_slices_in_proportion_to_their_demand():
    bazaar = Bazaar(layers(1, 4))
    bazaar.demand = [(0, f"a/0/{place}", pieces) for place, pieces in enumerate([0.4, 0.2, 0.2, 0.2])]
    bazaar.run(5)
    bazaar.join("phone", 100, slices=1)
    bazaar.run(5)
    assert bazaar.holders() == pytest.approx([40, 20, 20, 20], abs=1)


def test_waits_that_every_slice_shares_move_nobody():
    bazaar = Bazaar(layers(2, 4))
    bazaar.join("laptop", 40, slices=2)
    bazaar.run(8)
    bazaar.downloads = 0
    slices = [info for layer in layers(2, 4) for info in layer]
    bazaar.demand = [(info.layer, info.hash, 20 if info.first_expert else 60) for info in slices]
    bazaar.waits = [(info.layer, info.hash, 30.0) for info in slices]
    bazaar.run(90)
    assert bazaar.downloads == 0


def test_holders_are_dealt_over_new_cells_and_merged_again_without_downloads():
    bazaar = Bazaar(layers(2, 4))
    bazaar.join("phone", 48, slices=1)
    bazaar.join("gpu", 8, slices=4)
    bazaar.run(8)
    bazaar.downloads = 0
    for cells_per_layer, holders in [(2, 5), (1, 10)]:
        bazaar.resize(cells_per_layer)
        bazaar.run(20)
        assert bazaar.holders() == pytest.approx([holders] * 8 * cells_per_layer, abs=1)
    assert bazaar.downloads == 0


def test_no_device_is_granted_more_slices_than_it_may_list(monkeypatch):
    monkeypatch.setattr("shoal.market.devices.MAX_SLICES", 10, raising=False)
    bazaar = Bazaar(layers(4, 4))
    devices = bazaar.join("worker", 2, slices=100)
    bazaar.run(20)
    assert [len(device.granted) for device in devices] == [10, 10]
    assert min(bazaar.holders()) == 1
