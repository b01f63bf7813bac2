import math
from pathlib import Path

import pytest

from shoal.errors import BadInput
from shoal.lab.bench.hosts import load_hosts, parse_part, parse_time
from shoal.lab.bench.journal import JOURNAL_NAME, Journal, Sighting, Usage, read_journals
from shoal.lab.bench.merge import serving_spans
from shoal.lab.bench.usage import usage_fields
from shoal.lab.bench.verdict import judge
from shoal.lab.fields import PROMISE_FIELDS
from shoal.lab.scenario import Expect, load_scenario

SMOKE = Path(__file__).parents[2] / "scenarios" / "smoke.toml"
KEPT = dict.fromkeys(PROMISE_FIELDS, 0)


@pytest.mark.parametrize(("gap_s", "status"), [(1, 0), (2, 0), (2.1, 1), (0.9, 1), (None, 1)])
def test_limits_include_their_bounds(gap_s, status):
    expect = Expect(max={"gap_p99_s": 2}, min={"gap_p99_s": 1})
    assert judge({**KEPT, "gap_p99_s": gap_s}, expect)[0] == status


@pytest.mark.parametrize("field", PROMISE_FIELDS)
def test_no_limit_allows_a_broken_promise(field):
    assert judge({**KEPT, field: 1}, Expect(max={field: 5})) == (3, [f"promise broken: {field} is 1"])


def test_a_journal_outlives_a_torn_line(tmp_path):
    before, after = Sighting(1, "a", True), Sighting(2, "b", True)
    Journal(tmp_path).add(before)
    with (tmp_path / JOURNAL_NAME).open("ab") as file:
        file.write(b'\n{"type":"Sigh\0\0\0')
    Journal(tmp_path).add(after)
    assert read_journals([tmp_path]) == [before, after]


def test_a_missing_coordinator_does_not_flatter_the_others():
    scenario = load_scenario(SMOKE, coordinators=2)
    cpu_s = {"c0/engine-0": 0.25, "c0/mongod-0": 0.25, "fleet-0": 1}
    samples = [Usage(second, second + 1, cpu_s, {"c0": {"engine": 10**8}}) for second in range(-2, 20)]
    fields = usage_fields(scenario, samples, 1500)
    assert (fields["coordinator_sampled_share"], fields["pieces_per_core_s"]) == (0.5, 100)
    assert fields["cpu_s"] == {"engine": 3.75, "mongod": 3.75, "fleet": 15}
    assert fields["cpu_us_per_row"] == {"engine": 20_000, "mongod": 20_000, "fleet": 40_000}
    assert fields["role_mb_over_time"] == {"engine": [100, 100], "mongod": [0, 0]}
    assert usage_fields(scenario, [], 1500)["pieces_per_core_s"] is None


def test_an_unseen_change_of_version_holds_the_fleet_only_to_the_common_slices():
    sightings = [Sighting(1, None, False), Sighting(3, "old", True), Sighting(8, "new", True)]
    spans = serving_spans(sightings, {"old": ["a", "b"], "new": ["b", "c"]})
    assert spans == [(-math.inf, {"a", "b"}), (3, {"b"}), (8, {"b", "c"})]


@pytest.mark.parametrize("text", ["coordinator:3", "fleet:2/2", "fleet:0", "clients:0/0", "origin:0"])
def test_a_bad_part_is_refused(text):
    with pytest.raises(BadInput, match="--part"):
        parse_part(text, 3)


def test_a_start_time_has_two_forms():
    assert parse_time("86400.5") == parse_time("1970-01-02T00:00:00.5Z") == 86400.5
    with pytest.raises(BadInput, match="--start-at"):
        parse_time("soon")


def test_a_hosts_file_needs_a_host_for_each_coordinator(tmp_path):
    path = tmp_path / "hosts.toml"
    path.write_text(f'coordinators = ["a", "a"]\ncores = 2\nsecret = "{"s" * 32}"')
    with pytest.raises(BadInput, match="2 different hosts"):
        load_hosts(path, 2)
