"""What a lost engine excuses, and what it does not."""

import pytest

from checks.findings import Findings
from checks.judge_replies import judge_replies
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


@pytest.mark.parametrize("losses", [[], [12_000], [12_000, 18_000], [12_000, 13_500, 15_000]])
def test_no_loss_of_engines_excuses_a_422(losses):
    assert "ends: explicit errors" in broken([attempt(outcome="error", error=LOST)], losses)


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
