"""What the judge lets a job fail for."""

import pytest

from checks.findings import Findings
from checks.judge_jobs import judge_jobs
from checks.records import Attempt, Fault, Job, Record


def is_excused(part, served):
    """`served` has the version that a new id got at each time."""
    job = Job(False, "left", 86_400, accepted=1000, seen_ended=3000, status="failed")
    job.error = {"code": "version_gone", "message": "version old has retired"}
    crash = Fault("crash", [], 1500, 2500, hit={"a": [part]})
    attempts = [Attempt(str(at), "a", {}, True, 15, at, versions=[each]) for at, each in served.items()]
    judge_jobs(Record(attempts, jobs=[job], faults=[crash]), {}, 0, findings := Findings())
    return "jobs: kept" not in findings.broken


@pytest.mark.parametrize("part", ["dispatcher", "engine", "origin", "herd", "front", "mongod", "links"])
def test_only_a_fault_that_keeps_fronts_from_a_job_excuses_its_lost_version(part):
    assert is_excused(part, {0: "old", 4000: "new"}) == (part in ("front", "mongod", "links"))


@pytest.mark.parametrize("served", [{}, {0: "old"}, {0: "old", 2000: "new", 4000: "old"}])
def test_no_fault_excuses_the_loss_of_a_version_that_has_not_retired(served):
    assert not is_excused("front", served)
