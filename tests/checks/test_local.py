import subprocess
from operator import itemgetter

import pytest

from checks import records, verdict
from checks.findings import (
    CALM_CHECKS,
    CHECKS,
    COMPACT_CHECKS,
    FLEET_CHECKS,
    HARM_CHECKS,
    JOB_CHECKS,
    LIMP_CHECKS,
    SIBLING_CHECKS,
    SPLIT_CHECKS,
    SURGE_CHECKS,
)
from checks.fleet import ROOT
from checks.local import CHECKS as COMMAND
from checks.local import model_folders
from tests.checks.doctoring import DOCTORS, doctored, hang_up_instead
from tests.checks.sweep import unnoticed


def judge_and_doctor(record, out):
    truth = verdict.ask_reference(record, model_folders(out))
    findings = verdict.judge(record, truth)
    if not findings.passed:
        pytest.fail(f"{verdict.describe(record, findings)}: the record is in {out}", pytrace=False)
    assert not unnoticed(record, truth, [itemgetter(0)]), f"The record is in {out}."
    return truth


@pytest.mark.cluster
@pytest.mark.alone
@pytest.mark.parametrize(
    ("fleet", "unsought"),
    [
        (["--fleet=whole", "--faults=harms", "--calm-s=20"], SPLIT_CHECKS + CALM_CHECKS + COMPACT_CHECKS),
        (["--fleet=mixed", "--faults=nodes", "--calm-s=40"], HARM_CHECKS + COMPACT_CHECKS),
        (["--fleet=mixed", "--faults=nodes", "--calm-s=40", "--arithmetic=2"], HARM_CHECKS),
        (["--fleet=mixed", "--faults=carriers", "--calm-s=40"], HARM_CHECKS + COMPACT_CHECKS),
    ],
    ids=["harms", "nodes", "compact", "carriers"],
)
def test_promises_hold_under_faults_and_each_check_notices_a_doctored_record(tmp_path, fleet, unsought):
    out = tmp_path / "run"
    options = ["--seed=1", "--seconds=65", "--lease-s=5", *fleet, f"--out={out}", "--no-judge"]
    subprocess.run([*COMMAND, "local", *options], cwd=ROOT, check=True)
    record = records.load(out / "record")
    never = *LIMP_CHECKS, *SURGE_CHECKS, *SIBLING_CHECKS, *JOB_CHECKS, *FLEET_CHECKS
    assert set(record.unsought) == {*unsought, *never}
    truth = judge_and_doctor(record, out)
    assert verdict.judge(doctored(record, hang_up_instead, None), truth).idle == {"credit: dispatcher died"}


@pytest.mark.cluster
@pytest.mark.alone
def test_jobs_and_sibling_fronts_outlive_faults_and_their_checks_notice_a_doctored_record(tmp_path):
    """No promise may break, but the run is too short to be sure of a case for every other check."""
    out, sought = tmp_path / "run", {*JOB_CHECKS, *SIBLING_CHECKS, "charges"}
    options = ["--jobs", "--faults=fronts", "--seed=68"]  # It deals a kill, and then a pause.
    options += ["--seconds=40", "--calm-s=5", "--lease-s=5", "--fleet=whole"]
    subprocess.run([*COMMAND, "local", *options, f"--out={out}", "--no-judge"], cwd=ROOT, check=True)
    record = records.load(out / "record")
    record.unsought = list(set(CHECKS) - sought)
    judge_and_doctor(record, out)


@pytest.mark.cluster
@pytest.mark.alone
def test_fleets_outlive_faults_and_their_checks_notice_a_doctored_record(tmp_path):
    """No promise may break, but the run is too short to be sure of a case for every other check."""
    out, sought = tmp_path / "run", {*FLEET_CHECKS, "charges"}
    options = ["--jobs", "--fleets=both", "--faults=nodes", "--seed=18"]  # It kills a region.
    options += ["--seconds=32", "--lease-s=5", "--fleet=whole"]
    subprocess.run([*COMMAND, "local", *options, f"--out={out}", "--no-judge"], cwd=ROOT, check=True)
    record = records.load(out / "record")
    record.unsought = list(set(CHECKS) - sought)
    judge_and_doctor(record, out)


def test_every_check_has_a_doctored_record():
    assert {check for check, _ in DOCTORS} == set(CHECKS)


def test_an_empty_record_fails():
    findings = verdict.judge(records.Record(), (set(), {}))
    assert findings.idle == set(CHECKS)
    assert not findings.passed
