"""The quick scenario files, in the simulator."""

import json
from pathlib import Path

import pytest
from click.testing import CliRunner

from shoal.cli.main import main

SCENARIOS = Path(__file__).parents[2] / "scenarios"


def simulate(*arguments):
    return CliRunner().invoke(main, ["simulate", *map(str, arguments)])


QUICK = ["slow-holders", "small-rollout", "whole-rollout"]
QUICK += ["thin-outage", "thin-wiped", "thin-shift", "thin-rollout", "cold", "cold-churn", "hoarders"]


@pytest.mark.parametrize("name", ["herd", "double-outage", *(f"market/{name}" for name in QUICK)])
def test_the_market_keeps_the_limits(name):
    result = simulate(SCENARIOS / f"{name}.toml")
    assert result.exit_code == 0, result.output


@pytest.mark.parametrize("seed", range(5, 10))
def test_a_drawn_case_of_each_kind_keeps_its_limits(seed, tmp_path):
    drawn = CliRunner().invoke(main, ["family", "--market", str(seed)])
    (tmp_path / "case.toml").write_text(drawn.output)
    result = simulate(tmp_path / "case.toml")
    assert result.exit_code == 0, result.output


def test_naive_placement_loses_slices_in_the_herd(tmp_path):
    result = simulate(SCENARIOS / "herd.toml", "--placement", "naive", "--report", tmp_path / "report.json")
    assert result.exit_code == 1
    assert "missed: uncovered_slice_s" in result.output
    assert json.loads((tmp_path / "report.json").read_text())["peak_downloads"] > 2000


def test_a_rollout_that_the_run_cuts_short_misses_its_limit(tmp_path):
    case = f'extends = "{SCENARIOS / "market" / "whole-rollout.toml"}"\nduration_s = 60\n'
    (tmp_path / "short.toml").write_text(case + "[expect.max]\nrolled_out_at_s = 1400\n")
    result = simulate(tmp_path / "short.toml", "--report", tmp_path / "report.json")
    assert result.exit_code == 1 and "missed: rolled_out_at_s" in result.output
    assert json.loads((tmp_path / "report.json").read_text())["rolled_out_at_s"] is None


def test_a_bad_scenario_is_refused_by_name(tmp_path):
    (tmp_path / "bad.toml").write_text(f'extends = "{SCENARIOS / "smoke.toml"}"\norigin_mbit = 3\n')
    result = simulate(tmp_path / "bad.toml")
    assert result.exit_code == 2
    assert "origin_mbit" in result.output
