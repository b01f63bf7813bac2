"""Open bugs that the simulator shows."""

import json

import pytest

from tests.market.test_cases import SCENARIOS, simulate

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/admitted.md")


def test_churn_leaves_no_slice_uncovered(tmp_path):
    """Its first 26 minutes have all of the hour's gaps."""
    case = tmp_path / "case.toml"
    case.write_text(f'extends = "{SCENARIOS / "market" / "churn.toml"}"\nduration_s = 1560\n')
    simulate(case, "--report", tmp_path / "report.json")
    assert json.loads((tmp_path / "report.json").read_text())["uncovered_slice_s"] == 0


def test_a_cold_start_among_crawlers_keeps_its_limit():
    assert (
        "missed: first_copies_over_bound" not in simulate(SCENARIOS / "market" / "cold-crawlers.toml").output
    )
