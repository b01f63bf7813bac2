import subprocess
from operator import itemgetter

import pytest

from checks import records, verdict
from checks.findings import CALM_CHECKS, CHECKS, HARM_CHECKS, LIMP_CHECKS, SPLIT_CHECKS, SURGE_CHECKS
from checks.fleet import ROOT
from checks.local import CHECKS as COMMAND
from checks.local import model_folders
from tests.checks.doctoring import DOCTORS, doctored, hang_up_instead
from tests.checks.sweep import unnoticed


@pytest.mark.cluster
@pytest.mark.alone
@pytest.mark.parametrize(
    ("fleet", "unsought"),
    [
        (["--fleet=whole", "--faults=harms", "--calm-s=20"], SPLIT_CHECKS + CALM_CHECKS),
        (["--fleet=mixed", "--faults=nodes", "--calm-s=40"], HARM_CHECKS),
    ],
    ids=["harms", "nodes"],
)
def test_promises_hold_under_faults_and_each_check_notices_a_doctored_record(tmp_path, fleet, unsought):
    out = tmp_path / "run"
    options = ["--seed=1", "--seconds=65", "--lease-s=5", *fleet, f"--out={out}", "--no-judge"]
    subprocess.run([*COMMAND, "local", *options], cwd=ROOT, check=True)
    record = records.load(out / "record")
    assert set(record.unsought) == {*unsought, *LIMP_CHECKS, *SURGE_CHECKS}
    truth = verdict.ask_reference(record, model_folders(out))
    findings = verdict.judge(record, truth)
    if not findings.passed:
        pytest.fail(f"{verdict.describe(record, findings)}: the record is in {out}", pytrace=False)

    assert not unnoticed(record, truth, [itemgetter(0)]), f"The record is in {out}."
    assert verdict.judge(doctored(record, hang_up_instead, None), truth).idle == {"credit: dispatcher died"}


def test_every_check_has_a_doctored_record():
    assert {check for check, _ in DOCTORS} == set(CHECKS)


def test_an_empty_record_fails():
    findings = verdict.judge(records.Record(), (set(), {}))
    assert findings.idle == set(CHECKS)
    assert not findings.passed
