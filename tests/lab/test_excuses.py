from pathlib import Path

import pytest

from shoal.lab.bench.faults import excuses
from shoal.lab.bench.journal import Healed, Restarted, Struck, Unreachable
from shoal.lab.scenario import load_scenario

SMOKE = Path(__file__).parents[2] / "scenarios" / "smoke.toml"
HUNG = Unreachable(0, 10, 50)


def played(do):
    return [Struck(None, do, 0, 10), Healed(None, 0, 15)]


CASES = {
    "it hangs by itself": ([HUNG], []),
    "it stays hung after a pause": ([*played("pause_coordinator"), HUNG], [(0, 10, 15)]),
    "it hangs after a kill": ([*played("kill_coordinator"), HUNG], [(0, 10, 15)]),
    "it hangs while isolated": ([*played("isolate_coordinator"), HUNG], []),
    "it hangs while it limps": ([*played("slow_coordinator"), HUNG], []),
    "a power cut": ([Restarted(0, 9, 20), HUNG], [(0, 10, 20)]),
    "it hung long before its power cut": ([Restarted(0, 40, 45), HUNG], [(0, 40, 45)]),
    "other clients still reached it": ([Restarted(0, 9, 45), HUNG, Unreachable(0, 30, 50)], [(0, 30, 45)]),
    "a new machine": ([Restarted(0, None, 20), Unreachable(0, 1, 5), HUNG], [(0, 10, 20)]),
    "a new machine, long after a hang": ([Restarted(0, None, 60), HUNG], []),
    "another's power cut": ([Restarted(1, 12, 20), HUNG], [(1, 12, 20)]),
}


@pytest.mark.parametrize(("entries", "excused"), CASES.values(), ids=CASES)
def test_a_front_is_excused_only_while_frozen_or_killed(entries, excused):
    assert excuses(load_scenario(SMOKE), entries) == excused
