"""Open bugs that the black-box check has, and that the simulator shows."""

import json

import pytest

from checks.findings import Findings
from checks.judge_jobs import judge_jobs
from checks.records import Fault, Job, Record
from tests.market.test_cases import SCENARIOS, simulate

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/admitted.md")


def test_a_dispatchers_crash_does_not_excuse_a_job_whose_version_is_said_to_be_gone():
    """No version retired in this record, and every front and engine stayed."""
    job = Job(False, "left", 86_400, accepted=1000, seen_ended=3000, status="failed")
    job.error = {"code": "version_gone"}
    crash = Fault("crash a dispatcher", [], 1500, 2500, hit={"a": ["dispatcher"]})
    judge_jobs(Record(jobs=[job], faults=[crash]), {}, 0, findings := Findings())
    assert "jobs: kept" in findings.broken


def test_churn_leaves_no_slice_uncovered(tmp_path):
    """Its first 26 minutes have all of the hour's gaps."""
    case = tmp_path / "case.toml"
    case.write_text(f'extends = "{SCENARIOS / "market" / "churn.toml"}"\nduration_s = 1560\n')
    simulate(case, "--report", tmp_path / "report.json")
    assert json.loads((tmp_path / "report.json").read_text())["uncovered_slice_s"] == 0
