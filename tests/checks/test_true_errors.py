"""An error is excused by a fault that can cause it, and by no other."""

import pytest
from msgspec.structs import replace

from checks.findings import Findings
from checks.judge_errors import BURST_MS, WEARING_OFF_MS, judge_errors
from checks.judge_replies import CHANCE_TOKENS, PASS_TOKENS, front_was_away, judge_replies
from checks.layouts import DEFAULT_MODEL, LAYOUTS
from checks.records import Attempt, Departure, Drought, Fault, Layout, Limp, Outage, Record, Spell
from shoal.front.queue.wait_queue import no_turn

SENT, ENDED = 100_000, 105_000


def is_true(attempts, faults, **more):
    findings = Findings()
    judge_errors(Record(attempts, faults=faults, **more), findings)
    assert findings.cases["ends: true errors"]
    return not findings.broken


def refused(code, message="", status=503, sent=SENT):
    error = {"status": status, "code": code, "message": message}
    return Attempt("id", "a", {}, True, 15, sent, outcome="error", ended=ENDED, error=error)


def fault(hit, ended=ENDED):
    return Fault("harm", [], 0, ended, hit={"a": [], "b": [], "c": []} | hit)


@pytest.mark.parametrize(
    ("code", "message", "cause", "other"),
    [
        ("store_away", "", {"b": ["mongod"]}, {"a": ["engine", "dispatcher", "steward", "herd"]}),
        ("slice_uncovered", "", {"b": ["dispatcher"]}, {"a": ["engine", "mongod", "herd"]}),
        (
            "unavailable",
            "the API key could not be looked up",
            {"b": ["links"]},
            {"a": ["engine"], "b": ["herd"]},
        ),
        ("unavailable", "it is stopping", {"a": ["drain"]}, {"a": ["front"], "b": ["drain"]}),
        ("unavailable", "it is cut off", {"b": ["engine"], "c": ["engine"]}, {"b": ["engine"]}),
        ("unavailable", "it has no model to serve yet", {"a": ["steward"]}, {"b": ["steward"]}),
    ],
)
def test_only_its_own_kind_of_fault_excuses_an_error_and_only_for_a_while(code, message, cause, other):
    attempts = [refused(code, message)]
    assert is_true(attempts, [fault(cause)])
    assert not is_true(attempts, [fault(other)])
    assert not is_true(attempts, [fault(cause, ENDED - WEARING_OFF_MS - 1)])


@pytest.mark.parametrize(
    ("deadline_s", "part", "more", "holds"),
    [
        (6, "mongod", {"spells": [Spell("a", SENT, ENDED, {})]}, True),
        (7, "mongod", {"spells": [Spell("a", SENT, ENDED, {})]}, False),
        (0.5, "mongod", {}, False),
        (0.5, "engine", {}, False),
        (1, "engine", {"spells": [Spell("a", SENT, ENDED, {})]}, True),
        (2, "engine", {"spells": [Spell("a", SENT, ENDED, {})]}, False),
        (1, "engine", {"spells": [Spell("b", SENT, ENDED, {})]}, False),
        (1, "engine", {"spells": [Spell("a", 0, SENT - BURST_MS - 1, {})]}, False),
        (0.5, "engine", {"droughts": [[Drought(SENT, ENDED)]]}, False),
        (0.5, "engine", {"limps": [Limp(SENT, ENDED, 0)]}, False),
    ],
)
def test_a_fronts_own_line_is_excused_only_by_what_can_hold_it_up_for_so_long(deadline_s, part, more, holds):
    attempt = replace(refused("overloaded", str(no_turn()), 429), deadline_s=deadline_s)
    assert is_true([attempt], [fault({"b": [part]})], **more) == holds


@pytest.mark.parametrize(
    ("code", "left", "holds"),
    [
        ("slice_uncovered", [SENT + 2500], True),
        ("slice_uncovered", [ENDED + 1000], False),
        ("slice_uncovered", [SENT + 2500, ENDED + 1000], False),
        ("store_away", [SENT + 2500], False),
        ("unavailable", [SENT + 2500], False),
    ],
)
def test_a_slice_may_be_missing_once_the_last_devices_have_left(code, left, holds):
    faults = [fault({"b": ["engine"]}, 0)]
    assert is_true([refused(code)], faults, departures=list(map(Departure, left))) == holds


def test_the_store_gets_its_five_seconds():
    assert not is_true([refused("store_away", sent=ENDED - 500)], [fault({"a": ["mongod"]})])


@pytest.mark.parametrize(
    ("first_status", "new_version", "holds"), [(200, "new", True), (429, "new", False), (200, "old", False)]
)
def test_a_version_is_gone_only_for_an_id_that_had_it_and_then_for_all(first_status, new_version, holds):
    first = Attempt("id", "a", {}, True, 15, 0, status=first_status)
    later = Attempt("another", "a", {}, True, 15, ENDED + 1, versions=[new_version])
    assert is_true([first, refused("version_gone", "version old has retired", 410), later], []) == holds


@pytest.mark.parametrize("failed", [False, True])
def test_with_faults_from_outside_a_front_that_is_merely_slow_is_not_away(failed):
    record = Record(outages=[Outage("a", SENT, ENDED, failed)])
    assert front_was_away(refused("deadline"), record) == failed


@pytest.mark.parametrize(
    "seen",
    [
        {"status": 200, "outcome": "done", "prompt_tokens": PASS_TOKENS, "cached_tokens": CHANCE_TOKENS},
        {"status": 409, "outcome": "error", "prompt_tokens": 10 * PASS_TOKENS},
    ],
)
def test_a_lost_engine_excuses_no_short_prefix_and_no_id_of_another_account(seen):
    attempt = Attempt("id", "a", {}, True, 15, SENT, ended=ENDED, stranger=True, versions=["v"], **seen)
    record = Record([attempt], faults=[Fault("crash", [], 0, ENDED, takes_engine=True)])
    judge_replies(record, {}, set(), 0, findings := Findings())
    assert "accounts" in findings.broken


@pytest.mark.parametrize(
    ("model", "hit", "is_excused"),
    [
        ("other", {"c": ["front"]}, True),
        ("other", {"b": ["front"]}, False),
        ("other", {"c": ["dispatcher"]}, False),
        (DEFAULT_MODEL, {"b": ["front"]}, True),
        (DEFAULT_MODEL, {"c": ["front"]}, False),
    ],
)
def test_a_fault_in_another_fleet_excuses_only_requests_for_its_model(model, hit, is_excused):
    lost = replace(refused("unavailable", "The connection was lost."), content={"model": model})
    layout = Layout(dict(zip("abc", LAYOUTS["both"], strict=True)))
    assert is_true([lost], [fault(hit)], layout=layout) == is_excused
    assert not is_true([lost], [fault(hit)])
