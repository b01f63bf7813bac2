import pytest

from checks.findings import Findings
from checks.judge_devices import judge_devices
from checks.records import Answered, Called, Dialled, Ended, Record, Started, Told
from checks.work import PROOFS

PAID, HEDGE = "paid", "hedge"


def events(line, calls):
    """Each call is its first piece, its count, and perhaps what shows that it is no probe."""
    yield Dialled(0, line, "url")
    for number, (first, pieces, *marks) in enumerate(calls):
        interval = "run", first, pieces, 0
        yield Called(0, line, number, interval, (), wants=PROOFS, rows=pieces, hedge=HEDGE in marks)
        if PAID in marks:
            yield Answered(0, line, number, "")
            yield Told(0, line, "used", [number])


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(
    ("connections", "holds"),
    [
        ([[(0, 4), (0, 1), (1, 16)]], True),
        ([[(0, 4), (0, 6), (6, 16)]], True),
        ([[(0, 4)], [(0, 6), (6, 16)]], True),
        ([[(0, 4)], [(3, 16)]], True),  # A probe, and then a call that was lost with the connection.
        ([[(0, 4), (3, 16)]], False),
        ([[(0, 1), (0, 4), (1, 16)]], False),
        ([[(0, 4), (0, 1), (1, 16, PAID)], [(2, 4)]], False),
        ([[(0, 4), (0, 6), (6, 2)], [(4, 2)]], False),
        ([[(0, 4), (0, 6, PAID)], [(4, 16)]], False),
        ([[(0, 4), (0, 6, HEDGE)], [(4, 16)]], False),
        ([[(0, 4), (4, 2)], [(0, 3)]], False),
        ([[(0, 8), (8, 1)], [(2, 1)], [(4, 1)]], False),
        ([[(0, 4), (0, 1)], [(0, 4)]], False),
        ([[(2, 4)], [(0, 4)]], False),
        ([[(0, 2)], [(2, 1)], [(0, 1)]], False),
        ([[(0, 4, PAID), (0, 1)]], False),
    ],
)
def test_only_a_call_that_can_have_been_a_probe_shares_its_numbers(connections, holds, restarts):
    lines = [list(events(line, calls)) for line, calls in enumerate(connections)]
    lives = lines if restarts else [[event for line in lines for event in line]]
    whole = [[Started(0, 0, "device", "honest"), *life, Ended(9, 0, "killed")] for life in lives]
    findings = Findings()
    judge_devices(Record(lives=whole), 0, findings)
    assert ("credit: distinct pieces" not in findings.broken) == holds
