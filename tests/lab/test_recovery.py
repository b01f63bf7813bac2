"""The bounds on coverage and rollouts, on cases that can be worked out by hand."""

from pathlib import Path

import pytest

from shoal.lab import recovery
from shoal.lab.recovery import Gap
from shoal.lab.scenario import load_scenario

SCENARIOS = Path(__file__).parents[2] / "scenarios"


def fields(name, gaps):
    return recovery.coverage_fields(load_scenario(SCENARIOS / f"{name}.toml"), gaps)


def test_lost_slices_are_bound_by_the_origin():
    found = fields("double-outage", [Gap(45, 145, True)] * 140)
    assert found["covered_bound_s"] == pytest.approx(45 + 140 * 0.3523, abs=0.1)
    assert found["covered_over_bound"] == pytest.approx(100 / 49.3, abs=0.01)


def test_a_few_lost_slices_are_bound_by_the_best_link_that_is_left():
    assert fields("double-outage", [Gap(45, 100, True)])["covered_bound_s"] == pytest.approx(
        45 + 23.5, abs=0.1
    )


def test_slices_that_survivors_have_no_room_for_wait_for_the_others():
    kept, wiped = [Gap(10, 73, False)] * 360, [Gap(10, 190, True)] * 360
    assert fields("market/thin-outage", kept)["covered_bound_s"] == pytest.approx(70, abs=0.1)
    assert fields("market/thin-wiped", wiped)["covered_bound_s"] == pytest.approx(70 + 112.7, abs=0.1)


def test_a_slice_that_is_lost_meanwhile_delays_coverage_but_no_first_copy():
    found = fields("market/cold", [Gap(0, 140, True)] * 960 + [Gap(139, 170, True), Gap(180, 190, True)])
    assert (found["first_covered_at_s"], found["covered_at_s"]) == (170, 190)
    assert found["first_copies_over_bound"] == pytest.approx(140 / 135.3, abs=0.01)


def test_a_rollout_is_allowed_nine_copies_and_two_downloads():
    found = recovery.rollout_fields(load_scenario(SCENARIOS / "stars-fifth.toml"), 105.0)
    assert found["rollout_allowed_s"] == pytest.approx(75 + 9 * 12 * 0.1409 + 2 * 22.55, abs=0.1)
    assert found["rollout_over_allowed"] == pytest.approx(0.5, abs=0.01)
