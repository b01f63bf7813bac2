"""Each guard is taken out of a real cluster in turn. The bench must then report the promise as broken."""

import json
import os
import subprocess
from pathlib import Path

import pytest
import tomli_w

from shoal.deploy.local import SHOAL
from shoal.lab.bench.verdict import ALL_MET, PROMISE_BROKEN
from shoal.lab.fields import PROMISE_FIELDS
from tests.promises import broken_guards

TINY = Path(__file__).with_name("tiny.toml")
LIARS = {
    "devices": [
        {"name": "liars", "count": 8, "network": "den", "budget_gb": 0.013, "lies": 0.05}
        | {"rtt_ms": [2, 3], "up_mbit": 100, "down_mbit": 100, "expert_ms": 0.2}
    ]
}
PAUSE = {"events": [{"at_s": 1, "do": "pause", "group": "honest", "for_s": 4}]}
UNCOVERED = {"events": [{"at_s": 1, "do": "drop_slice", "for_s": 5}]}
HURRIED = {"chats": [{"name": "chat", "deadline_s": 3}], **PAUSE}

pytestmark = pytest.mark.cluster


def bench(folder, changes, guard=None):
    scenario, report = folder / "scenario.toml", folder / "report.json"
    scenario.write_text(tomli_w.dumps({"extends": str(TINY), **changes}))
    command = [*SHOAL, "bench", scenario, "--cores", "2", "--report", report, "--out", folder / "out"]
    environment = os.environ | {"TMPDIR": str(folder), "PYTHONPATH": str(TINY.parents[2])}
    if guard:
        command += ["--set", f"modules.{broken_guards.GUARDS[guard][0]}={broken_guards.__name__}"]
        environment["BROKEN_GUARD"] = guard
    done = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert report.exists(), done.stdout + done.stderr
    log = (folder / "out" / "c0.log").read_text()
    assert "TypeError" not in log, f"A stand-in no longer fits what it replaces.\n{log}"
    return done.returncode, json.loads(report.read_text())


@pytest.mark.parametrize(
    ("guard", "changes", "field"),
    [
        ("check", LIARS, "wrong_answers"),
        ("id_binding", {}, "second_answers"),
        ("deadline", HURRIED, "missed_deadlines"),
        ("fence", PAUSE, "stale_results_used"),
        ("commit_before_acknowledging", {"duration_s": 2}, "credits_lost"),
        ("counting_once", {"duration_s": 2}, "credits_doubled"),
        ("waiting", UNCOVERED, "wrong_answers"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_the_audit_notices_a_broken_guard(tmp_path, guard, changes, field):
    status, report = bench(tmp_path, changes, guard)
    assert (status, report[field] > 0) == (PROMISE_BROKEN, True), report


def bench_all_faults(folder):
    events = [*PAUSE["events"], UNCOVERED["events"][0] | {"at_s": 7, "for_s": 3}]
    status, report = bench(folder, LIARS | HURRIED | {"events": events, "duration_s": 12})
    assert report["corrupt_results_refused"]
    assert report["uncovered_slice_s"]
    return status, report


@pytest.mark.alone  # A front that gets no core for 0.3 s does miss a deadline of 3 s.
def test_with_every_guard_in_place_the_same_faults_break_nothing(tmp_path):
    status, report = bench_all_faults(tmp_path)
    assert status == ALL_MET, report


def test_on_crowded_cores_those_faults_cost_only_time(tmp_path):
    _, report = bench_all_faults(tmp_path)
    assert {field for field in PROMISE_FIELDS if report[field] != 0} <= {"missed_deadlines"}, report
