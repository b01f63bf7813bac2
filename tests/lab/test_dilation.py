from pathlib import Path

import msgspec
import pytest
from click.testing import CliRunner

from shoal.cli.main import main
from shoal.lab.bound import bound_tokens_per_s
from shoal.lab.scenario import Expect, LogNormal, Uniform, load_scenario

SCENARIOS = Path(__file__).parents[2] / "scenarios"
STARS = SCENARIOS / "stars-fifth.toml"


def dilated(folder, *arguments):
    result = CliRunner().invoke(main, ["dilate", *map(str, arguments)])
    assert result.exit_code == 0, result.output
    (folder / "slow.toml").write_text(result.output)
    return load_scenario(folder / "slow.toml")


@pytest.mark.parametrize("path", sorted(SCENARIOS.glob("*.toml")), ids=lambda path: path.name)
def test_a_factor_of_one_drops_only_the_limits(tmp_path, path):
    assert dilated(tmp_path, path, 1) == msgspec.structs.replace(load_scenario(path), expect=Expect())


def test_times_stretch_and_rates_shrink(tmp_path):
    before, slow = load_scenario(STARS), dilated(tmp_path, STARS, 2)
    stars = slow.devices[-1]
    assert (stars.rtt_ms, stars.expert_ms, stars.slow_s_range) == (LogNormal(18, 40), 0.2, Uniform(1, 6))
    assert (stars.count, stars.budget_gb, stars.slow_rate) == (84, 22, 0.005)
    assert (slow.duration_s, slow.origin_gbit, slow.events[0].for_s, slow.events[0].factor) == (
        420,
        4,
        50,
        15,
    )
    bounds = [bound_tokens_per_s(each.model, each.devices) for each in (before, slow)]
    assert bounds[1] == pytest.approx(bounds[0] / 2)


def test_a_shorter_run_loses_its_later_events(tmp_path):
    slow = dilated(tmp_path, STARS, 2, "--duration", 200)
    assert (slow.duration_s, [event.at_s for event in slow.events]) == (200, [60, 150])


@pytest.mark.parametrize("factor", ["0", "nan", "inf", "1e9"])
def test_a_factor_out_of_range_is_refused(factor):
    result = CliRunner().invoke(main, ["dilate", str(STARS), factor])
    assert result.exit_code == 2 and "range" in result.output
