"""What a lost engine excuses, and what it does not."""

import pytest

from checks.findings import Findings
from checks.judge_replies import NOTICE_MS, judge_replies
from checks.records import Attempt, Fault, Outage, Record

SENT, ENDED = 10_000, 20_000
LOST = {"status": 422, "code": "engines_lost"}


def broken(attempts, losses, outages=()):
    faults = [Fault("crash", [], at, at + 15_000, takes_engine=True) for at in losses]
    faults.append(Fault("crash a dispatcher", [], SENT, ENDED))
    findings = Findings()
    judge_replies(Record(attempts, list(outages), faults), {}, {"v"}, 0, findings)
    return findings.broken


def attempt(sent=SENT, **fields):
    return Attempt("id", "a", {}, True, 15, sent, ended=ENDED, status=200, **fields)


@pytest.mark.parametrize(
    ("losses", "last_token", "excused"),
    [
        ([], 0, False),
        ([12_000], 0, False),
        ([12_000, 18_000], 0, True),
        ([12_000, 18_000], 11_000, True),
        ([12_000, 18_000], 12_001 + NOTICE_MS, False),
        ([SENT - NOTICE_MS - 1, 18_000], 0, False),
        ([12_000, ENDED + 1], 0, False),
    ],
)
def test_a_422_needs_two_losses_since_the_last_token(losses, last_token, excused):
    refused = attempt(outcome="error", error=LOST, last_token=last_token)
    assert ("ends: explicit errors" not in broken([refused], losses)) == excused


def test_a_retry_shares_the_losses_of_the_chat_that_it_joined():
    first, retry = (attempt(sent, outcome="error", error=LOST) for sent in (SENT, 17_000))
    assert "ends: explicit errors" not in broken([first, retry], [12_000, 18_000])
    assert "ends: explicit errors" in broken([retry], [12_000, 18_000])


def test_no_other_422_is_documented():
    refused = attempt(outcome="error", error=LOST | {"code": "bad_input"})
    assert "ends: explicit errors" in broken([refused], [12_000, 18_000])


@pytest.mark.parametrize(
    ("prompt", "cached", "losses", "excused"),
    [
        (150, 64, [], False),
        (150, 150, [], False),
        (150, 64, [SENT - 15_000], False),
        (150, 64, [12_000], True),
        (30, 30, [], False),
        (30, 30, [12_000], True),
        (30, 29, [12_000], False),
    ],
)
def test_a_stranger_finds_a_cache_only_if_its_own_chat_has_moved(prompt, cached, losses, excused):
    prying = attempt(
        stranger=True, outcome="done", versions=["v"], prompt_tokens=prompt, cached_tokens=cached
    )
    assert ("accounts" not in broken([prying], losses, [Outage("b", SENT, ENDED)])) == excused
