import pytest

from checks.findings import Findings
from checks.judge_replies import SAVING_MS, judge_replies
from checks.records import Attempt, Fault, Outage, Record

ENDED = 5000


def died(url, after_ms, failed=True):
    return Outage(url, ENDED + after_ms, ENDED + after_ms + 200, failed)


def is_excused(finishers, outages, faults=()):
    attempts = [Attempt("id", url, {}, True, 15, 0, outcome="done", ended=ENDED) for url in finishers]
    for attempt in attempts:
        attempt.versions = ["old"]
    attempts.append(Attempt("id", "c", {}, True, 15, 100_000, outcome="error", error={"status": 410}))
    findings = Findings()
    judge_replies(Record(attempts, outages, list(faults)), {}, {"old"}, 0, findings)
    return "retry: answer kept" not in findings.broken


@pytest.mark.parametrize(
    ("finishers", "outages", "excused"),
    [
        ("a", [], False),
        ("a", [died("a", 10)], True),
        ("a", [died("a", SAVING_MS)], True),
        ("a", [died("a", SAVING_MS + 1)], False),
        ("a", [died("a", -1000)], False),
        ("a", [died("a", 10, failed=False)], False),
        ("a", [died("b", 10)], False),
        ("ab", [died("a", 10)], False),
        ("ab", [died("a", 10), died("b", 10)], True),
    ],
)
def test_a_lost_answer_is_excused_only_if_its_fronts_died_while_saving(finishers, outages, excused):
    assert is_excused(finishers, outages) == excused


@pytest.mark.parametrize(
    ("front", "after_ms", "excused"), [("a", 5, True), ("b", 5, False), ("a", -900, False)]
)
def test_a_front_may_not_die_by_itself_if_the_faults_are_on_record(front, after_ms, excused):
    fault = Fault("kill", [front], ENDED + after_ms, ENDED + after_ms + 500)
    assert is_excused("a", [died("a", 10)], [fault]) == excused
