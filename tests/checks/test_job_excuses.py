"""What the judge lets a job fail for."""

from checks.findings import Findings
from checks.judge_jobs import judge_jobs
from checks.records import Fault, Job, Record


def test_a_dispatchers_crash_does_not_excuse_a_job_whose_version_is_said_to_be_gone():
    """No version retired in this record, and every front and engine stayed."""
    job = Job(False, "left", 86_400, accepted=1000, seen_ended=3000, status="failed")
    job.error = {"code": "version_gone"}
    crash = Fault("crash a dispatcher", [], 1500, 2500, hit={"a": ["dispatcher"]})
    judge_jobs(Record(jobs=[job], faults=[crash]), {}, 0, findings := Findings())
    assert "jobs: kept" in findings.broken
