import pytest

from shoal.lab.bench.faults import Fault
from shoal.lab.bench.slowest import slowest_gap_fields, slowest_process_fields
from shoal.lab.load.records import Try
from shoal.lab.load.timing import Absence, Gaps
from tests.lab.fleet.scenarios import make_scenario
from tests.lab.test_layer_time import DISPATCHER, ENGINE, readings
from tests.lab.test_timing import reply

SCENARIO = make_scenario(duration_s=100, events=[{"at_s": 0, "do": "outage", "for_s": 1}])


def marks(timings, faults=()):
    return slowest_gap_fields(SCENARIO, timings, Gaps(timings), faults)["slowest_gaps"]


def test_each_mark_has_its_share_of_the_slowest_gaps_and_of_all():
    tries = [Try(2, 58, 58, 62, "cut"), Try(1, 63, 63, 69, "finished")]
    victim = reply([60, 61, 68, 69], tries=tries, prompt=500)
    found = marks([reply(range(1, 99)), victim], [Fault("kill_coordinator", Absence(2, 62, 70))])
    assert found == {
        "kill_coordinator c2 at 62 s": [1, 0.26],
        "outage at 0 s": [0, 0.15],
        "retried": [1, 0.01],
        "first of a reply": [0, 0.02],
        "long prompt": [1, 0.03],
        "front c2": [1, 0.02],
        "ending 65 to 70 s": [1, 0.07],
        "worst 1% of replies": [1, 0.03],
    }


def test_the_ramps_gaps_have_no_marks():
    assert marks([reply([-9, -1])]) is marks([]) is None


def test_the_slowest_process_of_each_role_stands_beside_the_median():
    slow = DISPATCHER | {"reply_seconds_total": 10}
    processes = {"c0/engine-0": ENGINE, "c0/dispatcher-0": DISPATCHER, "c1/dispatcher-0": slow}
    processes |= {"c2/dispatcher-0": DISPATCHER, "c2/dispatcher-1": dict.fromkeys(DISPATCHER, 0)}
    every = [reading for name, rates in processes.items() for reading in readings(name, rates)]
    assert slowest_process_fields(every, 10)["slowest_processes_ms"] == pytest.approx(
        {"median engine": 19.25, "c0/engine-0": 19.25, "median dispatcher": 17, "c1/dispatcher-0": 50}
    )
