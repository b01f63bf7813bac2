"""What a version is expected to ask of each slice, and how holders follow what it really asks."""

import random
from pathlib import Path

import pytest

from shoal.lab.scenario import load_scenario
from shoal.lab.simulator.simulation import Simulation
from shoal.lab.simulator.versions import calibrate
from shoal.market.rules import Rules
from shoal.wire.market_messages import Speed
from tests.market.bazaar import SIZE, Bazaar, layers

OLD, NEW = layers(1, 4), layers(1, 4, "b")


def ask(*pieces, version="a"):
    return [(0, f"{version}/0/{place}", count) for place, count in enumerate(pieces)]


def heats(bazaar, version):
    return [slot.heat for slot in bazaar.market.holdings.catalogue.by_version[version]]


def calibrated(model, **picks):
    bazaar = Bazaar(model)
    bazaar.picks = {version: [counts] for version, counts in picks.items()}
    bazaar.offer("a", a=model)
    bazaar.elect()
    return bazaar


def join(bazaar, name, count, slices):
    for number in range(count):
        (device,) = bazaar.join(f"{name}{number}-", 1, slices, f"network{number % 8}")
        device.speed = Speed(0.02, 0.05, 0.05)


def test_an_idle_fleet_is_placed_by_the_calibration():
    bazaar = calibrated(OLD, a=[400, 200, 200, 200])
    bazaar.join("phone", 100, slices=1)
    bazaar.run(5)
    assert bazaar.holders() == pytest.approx([40, 20, 20, 20], abs=1)
    assert bazaar.downloads == 100


def test_measurement_overrules_a_calibration_and_outlasts_an_idle_hour():
    bazaar = calibrated(OLD, a=[5, 1, 1, 1])
    bazaar.demand = ask(10, 10, 10, 50)
    bazaar.run(6)
    bazaar.demand = []
    bazaar.run(3600)
    bazaar.demand = ask(1, 0, 0, 0)
    bazaar.run(1)
    assert heats(bazaar, "a") == pytest.approx([0.5, 0.5, 0.5, 2.5], abs=0.1)


@pytest.mark.parametrize(
    ("picks", "expected"),
    [
        ({}, [1, 2, 0.5, 0.5]),
        ({"a": [4, 2, 1, 1], "b": [4, 2, 1, 1]}, [1, 2, 0.5, 0.5]),
        ({"a": [4, 2, 1, 1], "b": [1, 1, 2, 4]}, [0.5, 0.5, 1, 2]),
        ({"b": [1, 1, 2, 4]}, [0.5, 0.5, 1, 2]),
        ({"b": [0, 0, 0, 0]}, [1, 2, 0.5, 0.5]),
    ],
)
def test_a_new_version_is_expected_to_be_like_the_last_unless_its_calibration_differs(picks, expected):
    bazaar = calibrated(OLD, **picks)
    bazaar.demand = ask(200, 400, 100, 100)
    bazaar.run(10)
    bazaar.offer("a", a=OLD, b=NEW)
    assert heats(bazaar, "b") == pytest.approx(expected, abs=0.01)
    bazaar.offer("b", a=OLD, b=NEW)
    assert heats(bazaar, "b") == pytest.approx(expected, abs=0.01)


def test_chats_that_finish_on_the_old_version_hide_nothing_of_the_new():
    bazaar = Bazaar(OLD)
    bazaar.offer("b", a=OLD, b=OLD)
    bazaar.demand, bazaar.draining_demand = ask(501, 101, 101, 105), ask(500, 100, 100, 100)
    bazaar.run(3)
    assert heats(bazaar, "b") == pytest.approx([0.5, 0.5, 0.5, 2.5])


def test_each_size_follows_demand_once_however_noisy_speeds_and_waits_are():
    bazaar, rng = Bazaar(layers(1, 16)), random.Random(1)
    join(bazaar, "phone", 160, slices=1)
    join(bazaar, "laptop", 60, slices=4)
    bazaar.run(25)
    bazaar.demand, bazaar.waits = ask(*[70] * 4, *[20] * 12), ask(30, 30, 30, 30)
    bazaar.downloads = 0
    for second in range(120):
        for device in bazaar.devices.values():
            device.speed = Speed(0.02, *[0.05 * rng.lognormvariate(0, 0.4)] * 2)
        if second and second % 10 == 0:
            bazaar.waits = [(0, f"a/0/{rng.randrange(16)}", 30)]
        bazaar.run(1)
    for size in "phone", "laptop":
        held = [digest for name, each in bazaar.devices.items() if size in name for digest in each.proven]
        hot = sum(int(digest.rpartition("/")[2]) < 4 for digest in held)
        assert hot / len(held) == pytest.approx(0.5, abs=0.07)
    assert bazaar.downloads < 150  # It takes 100 to raise the hot slices from a quarter to half.


@pytest.mark.parametrize(("payback_s", "moves"), [(1800, True), (20, False)])
def test_a_move_for_load_must_pay_for_its_download(payback_s, moves):
    bazaar = Bazaar(OLD, rules=Rules(payback_s=payback_s))
    join(bazaar, "phone", 40, slices=1)
    bazaar.links = dict.fromkeys(bazaar.devices, SIZE / 20)
    bazaar.run(60)
    bazaar.demand, bazaar.waits, bazaar.downloads = ask(50, 10, 10, 10), ask(30), 0
    bazaar.run(30)
    assert bool(bazaar.downloads) == moves


def test_a_wrong_calibration_does_no_worse_than_a_market_without_any():
    """On this case, the market of 0.2.1 carried 47% at the worst, and served after 0.42 TB."""

    def wrong(version, rng):
        return [rng.sample(layer, len(layer)) for layer in calibrate(version, rng)]

    scenario = load_scenario(Path(__file__).parents[2] / "scenarios" / "market" / "whole-rollout.toml")
    figures = Simulation(scenario, calibration=wrong).run()
    assert figures["least_carried_share"] > 0.6 and figures["rollout_sent_tb"] < 0.42
    assert figures["rolled_out_at_s"] and not figures["uncovered_slice_s"]


@pytest.mark.parametrize(("pieces", "has_spares"), [(3, True), (10, False)])
def test_slices_that_will_turn_hot_get_spare_holders_before_their_version_serves(pieces, has_spares):
    model = layers(1, 16)
    bazaar = calibrated(model, b=[12] + [1] * 15)
    join(bazaar, "phone", 160, slices=1)
    bazaar.run(5)
    bazaar.links = dict.fromkeys(bazaar.devices, SIZE / 20)
    bazaar.demand, bazaar.downloads = ask(*[pieces] * 16), 0
    bazaar.run(30)
    bazaar.offer("a", a=model, b=model)
    bazaar.run(10)
    assert bazaar.market.carries("b") != has_spares and bool(bazaar.downloads) == has_spares
    bazaar.run(20)
    assert bazaar.market.carries("b") and (bazaar.holders("b")[0] > 20) == has_spares


def test_large_devices_that_came_for_first_copies_end_up_with_the_hot_slices():
    bazaar = calibrated(layers(1, 32), a=[12, 12] + [1] * 30)
    gpus = bazaar.join("gpu", 3, slices=10)
    bazaar.run(5)
    join(bazaar, "phone", 250, slices=1)
    bazaar.run(20)
    assert all({"a/0/0", "a/0/1"} <= set(gpu.proven) for gpu in gpus)
    assert bazaar.market.settled and bazaar.downloads == 30 + 250 + 4


@pytest.mark.parametrize(("counts", "is_believed"), [([1] * 16, True), ([1] * 15 + [12], False)])
def test_a_calibration_moves_no_holder_beforehand_if_the_last_one_misled(counts, is_believed):
    model = layers(1, 16)
    bazaar = calibrated(model, a=counts, b=[12] + [1] * 15)
    join(bazaar, "phone", 160, slices=1)
    bazaar.run(5)
    bazaar.demand = ask(*[3] * 16)
    bazaar.run(30)
    bazaar.downloads = 0
    bazaar.offer("a", a=model, b=model)
    bazaar.run(10)
    assert bool(bazaar.downloads) == is_believed
    bazaar.offer("b", a=model, b=model)
    assert (heats(bazaar, "b")[0] > 1.2) == is_believed
