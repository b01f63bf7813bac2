import pytest

from checks.findings import Findings
from checks.judge_devices import judge_devices
from checks.records import Answered, Called, Claimed, Closed, Dialled, Ended, Record, Started, Told

CHECK = "credit: dispatcher died"
WORK = ("first run", 0, 2, 2)


def judged(hung_up=False, next_run="second run", told=(), fate="claims_credited", how="settled"):
    life = [
        Started(0, 0, "device", "honest"),
        Dialled(1, 0, "url"),
        Called(2, 0, 1, WORK, ()),
        Answered(3, 0, 1, ""),
        *(Told(4, 0, each, [1]) for each in told),
        Closed(5, 0, hung_up),
        Dialled(6, 1, "url"),
        Called(7, 1, 1, (next_run, 2, 2, 2), ()),
        Claimed(8, 1, 1, WORK, ""),
        Told(9, 1, fate, [1]),
        Ended(10, 0, how),
    ]
    findings = Findings()
    judge_devices(Record(lives=[life]), 0, findings)
    return findings


def test_a_claim_after_a_death_must_be_acknowledged():
    assert CHECK not in judged().idle | judged().broken
    assert CHECK in judged(fate="claims_deferred").broken


@pytest.mark.parametrize("cause", [{"hung_up": True}, {"next_run": "first run"}, {"told": ["unchecked"]}])
def test_a_claim_with_another_cause_leaves_the_check_idle(cause):
    findings = judged(**cause)
    assert findings.cases["credit: claimed"] == 1
    assert CHECK in findings.idle


def test_a_killed_device_leaves_the_check_idle():
    assert CHECK in judged(how="killed").idle
