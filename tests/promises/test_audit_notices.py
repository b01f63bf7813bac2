"""Each guard is taken out of a real cluster in turn. The bench must then report the promise as broken."""

import json
import os
import subprocess
from pathlib import Path

import pytest
import tomli_w

from shoal.deploy.local import SHOAL
from shoal.lab.bench.records import ClientsRecord, load_records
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
DEADLINE_S, EARLY_S = 3, 0.3
HURRIED = {"chats": [{"name": "chat", "deadline_s": DEADLINE_S}], **PAUSE}

pytestmark = pytest.mark.cluster


def bench(folder, changes, guard=None):
    scenario, report = folder / "scenario.toml", folder / "report.json"
    scenario.write_text(tomli_w.dumps({"extends": str(TINY), **changes}))
    command = [*SHOAL, "bench", scenario, "--cores", "2", "--report", report, "--out", folder / "out"]
    paths = os.pathsep.join(map(str, [TINY.parents[2], TINY.with_name("watched")]))
    environment = os.environ | {"TMPDIR": str(folder), "PYTHONPATH": paths, "PAUSES": str(folder / "pauses")}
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
    assert guard != "deadline" or late_attempts(tmp_path)


def late_attempts(folder):
    """Those that missed their deadlines, though the machine let their front and their client run.

    A front sends its error `EARLY_S` before the deadline. Only pauses that took most of that explain a miss:
    the front's in those last moments, or the client's then or as it sent its request.
    """
    [record] = load_records(ClientsRecord, [folder / "out"])
    pauses = [line.split() for line in (folder / "pauses").read_text().splitlines()]

    def paused_s(kind, from_s):
        start = record.time_zero + from_s
        spans = [(float(began), float(ended)) for whose, began, ended in pauses if whose == kind]
        return sum(max(min(ended, start + EARLY_S) - max(began, start), 0) for began, ended in spans)

    def is_late(attempt):
        due_s = attempt.sent_s + DEADLINE_S - EARLY_S
        lost_s = paused_s("client", attempt.sent_s) + paused_s("front", due_s) + paused_s("client", due_s)
        return attempt.outcome == "cut" or (attempt.outcome == "overdue" and lost_s < EARLY_S * 2 / 3)

    attempts = [attempt for timing in record.timings for attempt in (*timing.tries, *timing.duplicates)]
    return list(filter(is_late, attempts))


def test_with_every_guard_in_place_the_same_faults_break_nothing(tmp_path):
    events = [*PAUSE["events"], UNCOVERED["events"][0] | {"at_s": 7, "for_s": 3}]
    status, report = bench(tmp_path, LIARS | HURRIED | {"events": events, "duration_s": 12})
    assert report["corrupt_results_refused"] and report["uncovered_slice_s"]
    assert report["attempts"].keys() & {"503", "504"}, "no request had to be ended"
    assert {line.split()[0] for line in (tmp_path / "pauses").read_text().splitlines()} == {"front", "client"}
    assert not late_attempts(tmp_path), report
    assert not [field for field in PROMISE_FIELDS if report[field] != 0 and field != "missed_deadlines"], (
        report
    )
    assert status == (PROMISE_BROKEN if report["missed_deadlines"] else ALL_MET), report
