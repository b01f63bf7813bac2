"""Holds background responses and batches against what docs/jobs.md promises."""

from checks.findings import Findings
from checks.jobs import BAD_LINE
from checks.judge_errors import serves_on
from checks.judge_replies import DEADLINE_SLACK_MS, Answer, Reference, question
from checks.records import Fault, Job, Record

UNWATCHED_MS = 20_000  # Without a fault, in which a job must end by itself.
HARMLESS_PARTS = {"dispatcher", "engine", "origin", "herd"}  # Its front holds its version through these.


def judge_jobs(record: Record, reference: Reference, skew_ms: int, out: Findings) -> None:
    calm_from = max((each.ended for each in record.faults), default=0)
    for job in record.jobs:
        out.expect("jobs: kept", not job.trouble and (_is_answered(job) or _has_cause(job, record)), job)
        if job.plan == "left":
            out.expect("jobs: unwatched", job.seen_open < max(job.accepted, calm_from) + UNWATCHED_MS, job)
        if job.endings or job.clashes:
            out.expect("jobs: once", len(set(job.endings)) == 1 and not job.clashes, job)
        if job.repeated_path:
            bindings = {question(each) for each in job.replies}
            out.expect("jobs: one id", job.repeated_path == job.path and len(bindings) <= 1, job)
        if job.is_batch and job.status:
            out.expect("jobs: every line", sorted(job.results) == sorted(job.lines), job)
        if job.plan == "hurried" and not job.is_batch:
            late_ms = job.seen_open - job.accepted - 1000 * job.deadline_s
            out.expect("jobs: in time", late_ms <= DEADLINE_SLACK_MS + skew_ms, job)
        if job.stranger_status:
            out.expect("jobs: private", job.stranger_status == 404, job)
        for reply in job.replies:
            got = Answer(reply.text, reply.digest, reply.finish_reason, [])
            right = reference.get(question(reply))
            out.expect("jobs: exact", got == right, reply, right)


def _is_answered(job: Job) -> bool:
    if job.is_batch:
        return len(job.replies) == len(set(job.lines) - {BAD_LINE})
    return bool(job.replies)


def _may_part_jobs_from_fronts(fault: Fault) -> bool:
    return any(set(parts) - HARMLESS_PARTS for parts in fault.hit.values())


def _lost_its_version(job: Job, record: Record) -> bool:
    """Another has served, and no later id gets its own."""
    if job.error.get("code") != "version_gone":
        return False
    message = job.error.get("message", "")
    has_successor = any(version not in message for each in record.attempts for version in each.versions)
    return has_successor and not serves_on(message, job.seen_ended, record.attempts)


def _has_cause(job: Job, record: Record) -> bool:
    """Of an end without a reply. A version may retire only while a fault keeps the fronts from its job."""
    if job.status == "cancelled":
        return job.plan == "cancelled"
    if job.status == "expired" or job.error.get("code") == "deadline":
        return job.plan == "hurried"
    spans = [(each.began, each.ended) for each in record.faults if _may_part_jobs_from_fronts(each)]
    spans += [(each.began, each.ended) for each in record.front_losses]
    is_unknown = not (record.faults or record.front_losses)
    was_hit = is_unknown or any(began < job.seen_ended and job.accepted < ended for began, ended in spans)
    return was_hit and _lost_its_version(job, record)
