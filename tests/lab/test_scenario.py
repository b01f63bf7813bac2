import random
import statistics
from pathlib import Path

import pytest
from msgspec.structs import replace

from shoal.errors import BadInput
from shoal.lab.scenario import LogNormal, load_scenario

SCENARIOS = Path(__file__).parents[2] / "scenarios"
SMOKE = SCENARIOS / "smoke.toml"


@pytest.mark.parametrize("path", sorted(SCENARIOS.rglob("*.toml")), ids=lambda path: path.name)
def test_every_shipped_scenario_loads(path):
    assert load_scenario(path).device_count > 0


@pytest.mark.parametrize("path", sorted(SCENARIOS.glob("fitted/*.toml")), ids=lambda path: path.name)
def test_a_fitted_twin_differs_only_in_its_drafter(path):
    (original,) = {*SCENARIOS.rglob(path.name.replace("-weak", ""))} - {*path.parent.iterdir()}
    twin, original = load_scenario(path), load_scenario(original)
    assert twin.drafts.fit and replace(twin, drafts=original.drafts) == original


@pytest.mark.parametrize(
    ("old", "new", "named"),
    [
        ("seed = 5", "seed = 5\ncolour = 1", "colour"),
        ("seed = 5", "", "seed"),
        ("seed = 5", "seed = 5\ndrafts = {}", "either `acceptance` or `fit`"),
        ("seed = 5", 'seed = 5\ndrafts = { acceptance = 0.7, fit = "weak" }', "either `acceptance` or `fit`"),
        ("seed = 5", 'seed = 5\ndrafts = { fit = "perfect" }', "drafts.fit"),
        ("seed = 5", "seed = ", "cannot read"),
        ("duration_s = 15", "duration_s = 0", "duration_s"),
        ("duration_s = 15", "duration_s = inf", "duration_s"),
        ("ramp_s = 2", "ramp_s = nan", "ramp_s"),
        ("top_k = 4", "top_k = 65", "top_k"),
        ("\nhidden = 64", "\nhidden = 60", "hidden"),
        ("hot_share = 0.4", "hot_share = 1.4", "hot_share"),
        ("count = 80", 'count = "many"', "count"),
        ("rtt_ms = [55, 130]", "rtt_ms = [130, 55]", "rtt_ms"),
        ("rtt_ms = [55, 130]", "rtt_ms = [55]", "rtt_ms"),
        ("slow_s_range = [0.5, 3]", "", "slow_s_range"),
        ('name = "laptops"', 'name = "phones"', "phones"),
        ('do = "outage"', 'do = "flood"', "flood"),
        ("for_s = 4", "", "for_s"),
        ("wiped = 0.2", "factor = 2", "factor"),
        ("at_s = 5", "at_s = 16", "at_s"),
        ('network = "carrier-0"', 'network = "carrier-2"', "carrier-2"),
        ("cached_downloads = 0", "cashed_downloads = 0", "cashed_downloads"),
    ],
)
def test_a_mistake_is_refused_by_name(tmp_path, old, new, named):
    assert old in SMOKE.read_text()
    path = tmp_path / "s.toml"
    path.write_text(SMOKE.read_text().replace(old, new, 1))
    with pytest.raises(BadInput) as refusal:
        load_scenario(path)
    assert named in str(refusal.value).replace(str(tmp_path), "")


def test_an_event_needs_its_coordinator():
    with pytest.raises(BadInput, match="`which` is 2, but `coordinators` is 2"):
        load_scenario(SCENARIOS / "faults.toml", coordinators=2)


def test_extends_changes_named_tables_and_replaces_the_rest(tmp_path):
    path = tmp_path / "s.toml"
    path.write_text(
        f'extends = "{SMOKE}"\nevents = []\n[model]\nlayers = 2\n'
        '[[devices]]\nname = "laptops"\ncount = 1\n[expect.max]\ngap_p99_s = 1'
    )
    scenario = load_scenario(path)
    assert (scenario.model.layers, scenario.model.experts) == (2, 64)
    assert [(group.count, group.budget_gb) for group in scenario.devices] == [(80, 1), (1, 3)]
    assert (scenario.events, scenario.expect.max, scenario.expect.min) == ([], {"gap_p99_s": 1}, {})


def test_a_file_cannot_extend_itself(tmp_path):
    path = tmp_path / "s.toml"
    path.write_text('extends = "s.toml"')
    with pytest.raises(BadInput, match="circle"):
        load_scenario(path)


def test_a_pair_is_a_median_and_a_95th_percentile():
    rng = random.Random(1)
    cuts = statistics.quantiles([LogNormal(50, 160).draw(rng) for _ in range(40_000)], n=20)
    assert (cuts[9], cuts[18]) == pytest.approx((50, 160), rel=0.03)


def test_streams_follow_from_the_seed_and_their_names():
    def draw(seed, *names):
        return load_scenario(SMOKE, seed=seed).stream(*names).random()

    assert draw(1, "a", 2) == draw(1, "a", 2)
    assert len({draw(1, "a", 2), draw(2, "a", 2), draw(1, "a", 3), draw(1, "a2")}) == 4
