"""Holds which fleet's devices saw each request, and under which weights, against docs/fleets.md."""

import json
from collections import Counter, defaultdict

from checks.findings import Findings
from checks.layouts import MAIN, OTHER
from checks.records import Attempt, Record, Saw, Started
from checks.stories.rows import Owners

CLOSED, TRIAL, NOWHERE = "members", "trial", ""  # A trial counts as a fleet here.
SHARED_MODEL, MISSPELLED = "alpha", "alpah"  # Both `MAIN` and `CLOSED` serve the first.
MEMBER, REHEARSER = "member", "rehearser"  # One account is closed only, and the other calls only the trial.
SIGHT_CHECKS = {
    "seen: at all": "a completed reply's prompt was seen by a device of its own fleet, under its version",
    "seen: closed": "a request that insists on a closed fleet is seen only by invited devices",
    "seen: open": "any other is seen only by the open fleet with its model, and by no trial's device",
    "seen: trial": "a trial's request is seen by no live device",
    "seen: refused": "an unlisted model, or an open one for a closed account, gives 404, and nothing is seen",
    "seen: weights": "a device computes only versions that were published to its fleet",
    "own version": "a reply is of a version that had been published to the fleet that it meant",
    "own model": "a request for a model that its fleet has never gets 404",
    "own jobs": "an accepted job gets all its replies, whichever fleets are away meanwhile",
}


def prompt_of(attempt: Attempt) -> str:
    return json.dumps(attempt.content["messages"])


def fleet_of(account: str, attempt: Attempt) -> str:
    """The one that it means."""
    model, _, wish = (attempt.content["model"] or SHARED_MODEL).partition(":")
    if account == REHEARSER:
        return TRIAL
    if account == MEMBER or wish:
        return CLOSED if model == SHARED_MODEL else NOWHERE
    return {SHARED_MODEL: MAIN, OTHER: OTHER}.get(model, NOWHERE)


def requests_of(record: Record) -> list[tuple[str, Attempt]]:
    """Each with its fleet."""
    asked = [(each.account, each) for each in record.attempts]
    asked += [(job.account, each) for job in record.jobs for each in job.replies]
    return [(fleet_of(account, each), each) for account, each in asked]


def sent_once(record: Record) -> set[str]:
    return {id for id, count in Counter(each.id for each in record.attempts).items() if count == 1}


def judge_sights(record: Record, owners: Owners, out: Findings) -> None:
    sights, once = _sights(record, owners, out), sent_once(record)
    for fleet, attempt in requests_of(record):
        # An open fleet's job or retry may go to any other that has its model or its version.
        allowed = {MAIN, CLOSED} if fleet == MAIN and attempt.id not in once else {fleet}
        seen, status = sights[prompt_of(attempt)], attempt.error.get("status")
        evidence = f"it is for {fleet or 'no fleet'}, and was seen by", seen, attempt
        if fleet == NOWHERE:
            is_refused = not (seen or attempt.versions) and status in (None, 404, 429, 503, 504)
            if status == 404 or not is_refused:
                out.expect("seen: refused", is_refused, *evidence)
            continue
        check = {CLOSED: "seen: closed", TRIAL: "seen: trial"}.get(fleet, "seen: open")
        out.expect(check, all(home in allowed for home, _ in seen), *evidence)
        out.expect("own model", status != 404, *evidence)
        if attempt.outcome == "done":
            out.expect(
                "seen: at all", any((home, attempt.versions[0]) in seen for home in allowed), *evidence
            )
        for version in attempt.versions:
            times = [
                each.at for each in record.published if each.fleet in allowed and each.version == version
            ]
            out.expect("own version", times and (not attempt.ended or min(times) <= attempt.ended), *evidence)
    for look in record.looks:
        out.expect("own jobs", look.found == "whole", look)


def _sights(record: Record, owners: Owners, out: Findings) -> dict[str, set[tuple[str, str]]]:
    """By prompt: the homes of the devices that saw it, each with the version."""
    sights = defaultdict(set)
    for started, *events in record.lives:
        assert isinstance(started, Started)
        seen = {owners[row] for each in events if isinstance(each, Saw) for row in each.rows if row in owners}
        for prompt, version in seen:
            sights[prompt].add((started.home, version))
        for version in {version for _, version in seen}:
            is_own = any((each.fleet, each.version) == (started.home, version) for each in record.published)
            out.expect("seen: weights", is_own, started, version)
    return sights
