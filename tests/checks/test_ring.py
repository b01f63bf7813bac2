"""The black-box check's recorders and judge, on a model with compact proofs and among colluding liars."""

import subprocess
from operator import itemgetter

import pytest

from checks import records, verdict
from checks.findings import CHECKS, COMPACT_CHECKS
from checks.fleet import ROOT
from checks.local import CHECKS as COMMAND
from tests.checks.sweep import unnoticed
from tests.cluster.sites import shoal

TOY = "--arithmetic=2", "--layers=1", "--experts=32", "--experts-per-slice=8"
SOUGHT = {"exact", *COMPACT_CHECKS}  # The run fails unless each of these had cases.
# This run shares its cores with other tests, so it leaves the checks that depend on time to the others.
UNTIMED = "exact", "compact", "split", "honest", "lies: other", "credit: at most once", "credit: durable"


@pytest.mark.cluster
def test_no_ring_of_liars_gets_a_compact_proof_through(up, tmp_path):
    models, out = [tmp_path / "true", tmp_path / "theirs"], tmp_path / "record"
    for seed, model in enumerate(models):
        shoal("model", "toy", model, *TOY, f"--seed={seed}")
    cluster = up("--model", models[0], "--workers", 0, lease_s=5)
    common = cluster.url, "--seed=1", f"--out={out}"
    fleet = "--fleet=ring", "--honest=3", "--lease-s=5", *(f"--model={each}" for each in models)
    recorders = [
        subprocess.Popen([*COMMAND, *words, *common], cwd=ROOT)
        for words in (("devices", "--seconds=61", *fleet), ("clients", "--seconds=45", "--users=6"))
    ]
    assert [each.wait() for each in recorders] == [0, 0]
    record = records.load(out)
    record.unsought = list(CHECKS.keys() - SOUGHT)
    truth = verdict.ask_reference(record, models[:1])
    findings = verdict.judge(record, truth)
    broken = [name for name in findings.broken if name.startswith(UNTIMED)]
    assert not broken and not findings.idle, f"{verdict.describe(record, findings)}: the record is in {out}"
    assert not unnoticed(record, truth, [itemgetter(0)])
