import pytest

from checks.findings import Findings
from checks.records import Act, Attempt, Record
from checks.stories import verdict
from checks.stories.judge_stores import STORE_CHECKS, judge_stores
from tests.checks.story_doctors import doctors


def test_every_check_of_the_stories_has_a_doctored_record():
    assert {check for check, _ in doctors({})} == {*verdict.OF_STORES, *verdict.OF_FLEETS}


@pytest.mark.parametrize("owners", [None, {}], ids=["stores", "fleets"])
def test_an_empty_record_leaves_every_check_idle(owners):
    findings = verdict.judge(Record(), verdict.Case((set(), {}), owners))
    assert findings.idle == set(findings.checks)


def answer(id, at, digest="first", **changes):
    return Attempt(id, "", {}, False, 1, at, ended=at + 1, digest=digest, **{"outcome": "done"} | changes)


def broken_by(act, *attempts):
    judge_stores(Record(list(attempts), acts=[act]), findings := Findings((), STORE_CHECKS))
    return findings.broken - {"every act"}


@pytest.mark.parametrize(
    ("goes_back", "first_at", "broken"),
    [(True, 5, {"kept: ids"}), (True, 15, set()), (False, 15, {"kept: ids"})],
)
def test_only_an_id_from_after_a_restored_backup_may_get_a_second_answer(goes_back, first_at, broken):
    act = Act("any", backup_began=10, at=20, goes_back=goes_back)
    assert broken_by(act, answer("a", first_at), answer("a", 25, "second")) == broken


@pytest.mark.parametrize(("damaged", "broken"), [(2, set()), (1, {"kept: ids"})])
def test_a_repair_may_lose_no_more_ids_than_were_damaged(damaged, broken):
    lost = [answer(id, 25, "", outcome="error", error={"status": 410, "code": "id_lost"}) for id in "ab"]
    assert broken_by(Act("repair", 10, 20, False, damaged), answer("a", 15), answer("b", 15), *lost) == broken
