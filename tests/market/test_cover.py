"""If the fleet has room for the serving version, it is covered, and a rollout or rollback that fits ends."""

import random
from collections import Counter
from functools import cache

import pytest

from shoal.market.exact_fit import fit_exactly
from tests.market.bazaar import SIZE, Bazaar, layers


def sizes_of(*models):
    return list({info.hash: info.size_bytes for model in models for each in model for info in each}.values())


def fits(bazaar, *models):
    return sizes_fit(sizes_of(*models), [device.budget_bytes for device in bazaar.devices.values()])


def sizes_fit(sizes, all_rooms):
    """By trying every way."""
    sizes = sorted(sizes, reverse=True)

    @cache
    def place(count, rooms):
        if count == len(sizes) or sum(sizes[count:]) > sum(rooms):
            return count == len(sizes)
        left = ([*rooms[:at], room - sizes[count], *rooms[at + 1 :]] for at, room in enumerate(rooms))
        return any(place(count + 1, tuple(sorted(each))) for each in left if min(each) >= 0)

    return place(0, tuple(all_rooms))


def run_until_it_carries(bazaar, version, kept=None):
    for _ in range(240):
        bazaar.run(0.25)
        assert not (kept and bazaar.market.uncovered(kept))
        if bazaar.market.carries(version):
            return True
    return False


def sole_holder(bazaar, version, cell=0, place=None):
    slots = bazaar.market.holdings.catalogue.by_version[version]
    (holder,) = next(
        slot.live
        for slot in slots
        if len(slot.live) == 1 and slot.cell == cell and place in (None, slot.info.first_expert // 16)
    )
    return bazaar.devices[holder.id]


def test_a_rollout_that_waits_gives_a_device_back_to_the_serving_version():
    bazaar = Bazaar(layers(1, 4))
    bazaar.join("phone", 6, slices=1)
    bazaar.run(5)
    bazaar.offer("a", a=layers(1, 4), b=layers(1, 4, "b"))
    bazaar.run(10)
    assert sorted(bazaar.holders("b")) == [0, 0, 1, 1]
    bazaar.leave(sole_holder(bazaar, "a"))
    for _ in range(8):
        bazaar.run(0.25)
        assert not (bazaar.market.settled and bazaar.market.uncovered("a"))
    assert bazaar.holders("a") == [1] * 4


def test_two_cells_that_each_lack_a_slice_make_one_whole_without_a_download():
    bazaar = Bazaar(layers(1, 4), cells_per_layer=2)
    bazaar.join("phone", 8, slices=1)
    bazaar.run(5)
    bazaar.downloads = 0
    for place, cell in enumerate(bazaar.market.holdings.catalogue.by_cell):
        bazaar.leave(sole_holder(bazaar, "a", cell, place))
    bazaar.run(2)
    assert (bazaar.market.uncovered("a"), bazaar.downloads) == ([], 0)


def test_a_version_of_larger_slices_takes_over_with_three_holders_of_each():
    bazaar = Bazaar(layers(1, 4))
    bazaar.join("phone", 16, slices=2)
    bazaar.run(5)
    bazaar.offer("a", a=layers(1, 4), b=layers(1, 2, "b", size=2 * SIZE))
    assert run_until_it_carries(bazaar, "b", kept="a")
    assert min(bazaar.holders("b")) >= 3


def test_a_model_that_the_fleet_can_no_longer_hold_gives_way_to_one_that_it_can():
    bazaar = Bazaar(layers(4, 4))
    bazaar.join("phone", 2, slices=4)
    (gpu,) = bazaar.join("gpu", 1, slices=16)
    bazaar.run(5)
    bazaar.leave(gpu)
    bazaar.run(5)
    bazaar.offer("a", a=layers(4, 4), b=layers(1, 4, "b"))
    assert run_until_it_carries(bazaar, "b")


def test_a_second_cell_is_not_given_up_for_a_rollout_that_would_not_fit_anyway():
    bazaar = Bazaar(layers(1, 4), cells_per_layer=2)
    bazaar.join("phone", 8, slices=1)
    bazaar.run(5)
    bazaar.offer("a", a=layers(1, 4), b=layers(1, 5, "b"))
    bazaar.run(20)
    assert bazaar.holders("a") == [1] * 8


@pytest.mark.parametrize("seed", range(20))
def test_a_change_of_slice_size_leaves_no_gap_in_a_thin_fleet_of_several_cells(seed):
    rng, old, new = random.Random(seed), layers(3, 5), layers(3, 3, "b", size=2 * SIZE)
    bazaar = Bazaar(old, cells_per_layer=3)
    while sum(device.budget_bytes for device in bazaar.devices.values()) < 40 * SIZE:
        bazaar.join(f"device{len(bazaar.devices)}-", 1, rng.choice([2, 4, 6]), f"network{rng.randrange(3)}")
    bazaar.run(20)
    before = [device.granted for device in bazaar.devices.values()]
    bazaar.offer("a", a=old, b=new)
    bazaar.run(1, may_decide=False)
    assert [device.granted for device in bazaar.devices.values()] == before
    for serving, versions in ("a", {"a": old, "b": new}), ("b", {"a": old, "b": new}), ("b", {"b": new}):
        bazaar.offer(serving, **versions)
        for _ in range(60):
            bazaar.run(0.25)
            assert not bazaar.market.uncovered(serving)


def draw_model(rng, count, version):
    size = rng.choice([3, 5, 10, 20]) * SIZE // 10
    return layers(count, rng.randint(1, 4), version, size=size, last=rng.choice([0, 0, size // 2, size // 3]))


@pytest.mark.parametrize("seed", range(150))
def test_whatever_fits_a_drawn_fleet_comes_to_serve(seed):
    rng = random.Random(seed)
    count = rng.randint(1, 3)
    old, new = draw_model(rng, count, "a"), draw_model(rng, rng.randint(1, count), "b")
    bazaar = Bazaar(old, cells_per_layer=rng.choice([1, 1, 2, 3]))
    bazaar.market.origin_bytes_per_s = rng.choice([1e12, SIZE])
    sizes, room = sizes_of(old, new), rng.uniform(0.7, 1.8)
    while sum(device.budget_bytes for device in bazaar.devices.values()) < room * sum(sizes):
        (device,) = bazaar.join(f"device{len(bazaar.devices)}-", 1, 1, f"network{rng.randrange(3)}")
        device.budget_bytes = sum(rng.choices(sizes, k=rng.choice([1, 1, 2, 3, 6])))
    for versions in {"a": old}, {"a": old, "b": new}:
        bazaar.offer("a", **versions)
        for leaving in 0, 1:
            for device in rng.sample(list(bazaar.devices.values()), min(leaving, len(bazaar.devices))):
                bazaar.leave(device)
            bazaar.run(0.25)
            is_whole = not bazaar.market.uncovered("a")
            if fits(bazaar, old):
                assert run_until_it_carries(bazaar, "a")
            if "b" in versions and fits(bazaar, *[old] * fits(bazaar, old), new):
                assert run_until_it_carries(bazaar, "b", kept="a" if is_whole else None)
    bazaar.run(60)
    bazaar.downloads = 0
    bazaar.run(10)
    assert bazaar.market.settled and not bazaar.downloads


def test_a_version_that_still_has_chats_gets_room_from_a_second_cell():
    """Six devices remain, and one whole cell of each version needs four."""
    old, new = layers(1, 2), layers(1, 2, "b")
    bazaar = Bazaar(old, cells_per_layer=2)
    bazaar.join("phone", 8, slices=1)
    bazaar.run(5)
    bazaar.offer("a", a=old, b=new)
    bazaar.run(20)
    bazaar.offer("b", a=old, b=new)
    for place, cell in enumerate(bazaar.market.holdings.catalogue.by_cell):
        bazaar.leave(sole_holder(bazaar, "a", cell, place))
    bazaar.run(60)
    assert bazaar.market.uncovered("a") == []


def test_a_fleet_is_filled_to_the_brim_with_slices_of_two_sizes():
    """It fits only if one device takes both of the full slices, and the other both of the short ones."""
    short = SIZE * 3 // 5
    bazaar = Bazaar(layers(2, 2, last=short))
    small, _ = bazaar.join("device", 2, slices=2)
    small.budget_bytes = 2 * short
    bazaar.run(60)
    assert min(bazaar.holders()) == 1


@pytest.mark.parametrize("seed", range(40))
def test_a_drawn_fleet_without_a_spare_byte_is_covered(seed):
    rng = random.Random(seed)
    model = layers(rng.randint(2, 12), rng.randint(2, 4), last=rng.choice([3, 4, 6, 7]) * SIZE // 10)
    bazaar, sizes = Bazaar(model), sizes_of(model)
    rng.shuffle(sizes)
    while sizes:
        (device,) = bazaar.join(f"device{len(bazaar.devices)}-", 1, 1)
        device.budget_bytes = sum(sizes.pop() for _ in range(min(rng.randint(1, 4), len(sizes))))
    assert run_until_it_carries(bazaar, "a")


@pytest.mark.parametrize("seed", range(200))
def test_slices_of_up_to_four_sizes_are_packed_just_if_they_fit(seed):
    rng = random.Random(seed)
    sizes = [*rng.choices([3, 5, 7, 11], k=8), 3, 5]
    cuts = sorted(rng.choices(range(sum(sizes)), k=3))
    rooms = [high - low + rng.randrange(2) for low, high in zip([0, *cuts], [*cuts, sum(sizes)], strict=True)]
    shares = fit_exactly(tuple(Counter(sizes).most_common()), tuple(rooms))
    assert bool(shares) == sizes_fit(sizes, rooms)
    if shares:
        assert sum(map(Counter, shares), Counter()) == Counter(sizes)
        assert all(sum(Counter(share).elements()) <= room for share, room in zip(shares, rooms, strict=True))
