from pathlib import Path

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from shoal.cli.main import main
from shoal.lab.bench.gauges import DRAFTS, KEPT, MEDIAN, P99, gauge_fields
from shoal.lab.bench.journal import Gauge
from shoal.lab.bound import bound_tokens_per_s
from shoal.lab.scenario import load_scenario

COLLECTIVE = load_scenario(Path(__file__).parents[2] / "scenarios" / "collective.toml")


def drawn(folder, seed, load, *options):
    path = folder / "drawn.toml"
    path.write_text(CliRunner().invoke(main, ["family", str(seed), "--load", str(load), *options]).output)
    return load_scenario(path)


def test_the_collective_is_bound_by_its_uplinks():
    row_bytes = (7168 + 8 * 2 * 2048) * 22 / 8
    assert bound_tokens_per_s(COLLECTIVE.model, COLLECTIVE.devices) == pytest.approx(
        680e9 / 8 / 60 / row_bytes
    )


def test_devices_too_small_for_a_slice_carry_nothing():
    tiny = [replace(group, budget_gb=0.1) for group in COLLECTIVE.devices]
    assert bound_tokens_per_s(COLLECTIVE.model, tiny) == 0


@pytest.mark.parametrize("seed", range(10))
def test_the_load_changes_the_chats_and_not_the_fleet(tmp_path, seed):
    light, heavy = drawn(tmp_path, seed, 0.5), drawn(tmp_path, seed, 1.5)
    assert (light.model, light.devices, light.events) == (heavy.model, heavy.devices, heavy.events)
    assert heavy.chats[0].sessions == pytest.approx(3 * light.chats[0].sessions, abs=2)


@pytest.mark.parametrize("seed", range(4))
def test_bursts_leave_the_first_window_calm_and_the_fleet_as_it_was(tmp_path, seed):
    plain, burst = drawn(tmp_path, seed, 0.3), drawn(tmp_path, seed, 0.3, "--bursts")
    assert (plain.devices, plain.chats) == (burst.devices, burst.chats[:2])
    assert 30 < burst.chats[2].start_s < 60 < burst.chats[3].start_s
    assert all(event.at_s > 60 for event in burst.events)


def test_the_unpaced_gap_is_that_of_the_worst_timed_window():
    readings = [(-1, P99, 9), (1, P99, 1), (31, P99, 2), (32, P99, 4), (2, MEDIAN, 0.5), (61, P99, 9)]
    readings += [(1, DRAFTS, 5), (50, DRAFTS, 10), (50, KEPT, 4)]
    fields = gauge_fields([Gauge(at_s, "engine", name, value) for at_s, name, value in readings], 60)
    assert fields == {"unpaced_gap_p99_s": 3, "unpaced_gap_p50_s": 0.5, "drafts_kept_share": 0.4}
