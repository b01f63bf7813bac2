"""Judges a story's record. No check here depends on how long anything took."""

from pathlib import Path
from typing import NamedTuple

from checks.findings import CHECKS, Findings
from checks.judge_devices import judge_devices
from checks.judge_jobs import judge_jobs
from checks.judge_replies import judge_replies
from checks.layouts import MAIN
from checks.records import Record
from checks.stories.judge_sights import SIGHT_CHECKS, judge_sights, prompt_of, requests_of
from checks.stories.judge_stores import STORE_CHECKS, as_the_store_knows, judge_stores
from checks.stories.rows import Owners, owners_of_rows
from checks.verdict import Truth, ask_reference

BORROWED = (
    "exact",
    "exact: one version",
    "retry: after",
    "retry: other content",
    "jobs: exact",
    "jobs: every line",
)
COMMON = {name: CHECKS[name] for name in (*BORROWED, "honest: never refused")}
COMMON["goes on"] = "each of the operator's steps ends, and the cluster then serves again"
OF_STORES = (
    COMMON | STORE_CHECKS | {name: CHECKS[name] for name in ("credit: durable", "credit: at most once")}
)
OF_FLEETS = COMMON | SIGHT_CHECKS


class Case(NamedTuple):
    truth: Truth
    owners: Owners | None  # Only a story of fleets has them.


def ask(record: Record, out: Path) -> Case:
    models = sorted((out / "models").iterdir())
    of_fleets = any(each.fleet != MAIN for each in record.published)
    prompts = {prompt_of(each) for _, each in requests_of(record)}
    return Case(ask_reference(record, models), owners_of_rows(prompts, models) if of_fleets else None)


def judge(record: Record, case: Case) -> Findings:
    findings = Findings((), OF_STORES if case.owners is None else OF_FLEETS)
    versions, reference = case.truth
    judge_replies(as_the_store_knows(record), reference, versions, 0, findings)
    judge_jobs(record, reference, 0, findings)
    judge_devices(record, 0, findings)
    if case.owners is None:
        judge_stores(record, findings)
    else:
        judge_sights(record, case.owners, findings)
    for step in record.mendings:
        findings.expect(step.check, step.ended, step.what)
    return findings
