import pytest

from checks.findings import Findings
from checks.judge_devices import judge_devices
from checks.records import Called, Dialled, Ended, Record, Started
from checks.work import PROOFS


@pytest.mark.parametrize(
    ("lives", "holds"),
    [
        ([[(0, 4), (0, 1), (1, 16)]], True),
        ([[(0, 4), (0, 6), (6, 16)]], True),
        ([[(0, 1), (0, 4), (1, 16)]], False),
        ([[(0, 4), (0, 6)], [(4, 16)]], False),
        ([[(0, 4), (0, 1)], [(0, 4)]], False),
    ],
)
def test_an_unpaid_call_that_looks_like_a_probe_uses_up_its_numbers_if_it_came_last(lives, holds):
    def life(calls):
        called = [
            Called(2 + at, 0, at, ("run", first, pieces, 0), (), wants=PROOFS, rows=pieces)
            for at, (first, pieces) in enumerate(calls)
        ]
        return [Started(0, 0, "device", "honest"), Dialled(1, 0, "url"), *called, Ended(9, 0, "killed")]

    findings = Findings()
    judge_devices(Record(lives=list(map(life, lives))), 0, findings)
    assert ("credit: distinct pieces" not in findings.broken) == holds
