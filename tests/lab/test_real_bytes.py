"""Whole runs with folded experts and TLS, at a tiny size."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from shoal.errors import BadInput
from shoal.lab.bench.release import Release
from shoal.lab.bench.verdict import PROMISE_BROKEN
from shoal.lab.scenario import load_scenario

ROOT, TINY = Path(__file__).parents[2], Path(__file__).with_name("real-bytes-tiny.toml")
PACKET_BYTES = 1500
# For the ends of two of a release's modules. They spoil one sum and lose one credit in twenty,
# and pay the first device a piece too many for each call.
SPOILED_SUMS = """
_mix, _turns = mix_totals, __import__("itertools").count()
def mix_totals(totals, hidden, out):
    scale = np.float32(1 if next(_turns) % 20 else 1.001)
    out[:] = (np.frombuffer(_mix(totals, hidden), np.float32) * scale).tobytes()
"""
MISPAID_CREDIT = """
_credit, _favoured = CreditWriter.credit, []
def _mispay(self, device, run, first, pieces):
    _favoured.append(device)
    if device == _favoured[0]:
        _credit(self, device, run, first, pieces)
        _credit(self, device, run, first + (1 << 30), 1)
    elif len(_favoured) % 20:
        _credit(self, device, run, first, pieces)
CreditWriter.credit = _mispay
"""


def run(*arguments, status=0):
    done = subprocess.run(
        [sys.executable, "-m", *map(str, arguments)], cwd=ROOT, capture_output=True, text=True
    )
    assert done.returncode == status, done.stdout + done.stderr
    return done.stdout


@pytest.fixture
def other(tmp_path):
    """A release that has no lab, and whose processes greet each other in their own way."""
    shutil.copytree(ROOT / "src", tmp_path / "other/src", ignore=shutil.ignore_patterns("lab"))
    package = tmp_path / "other/src/shoal"
    (package / "dispatch/__init__.py").write_text("print('the other dispatcher', flush=True)")
    links = (package / "config/tls.py").read_text()
    assert '"peers"' in links
    (package / "config/tls.py").write_text(links.replace('"peers"', '"other peers"'))
    return tmp_path / "other"


@pytest.mark.cluster
def test_an_emulated_card_is_audited_and_counted_apart(tmp_path):
    run("shoal", "bench", TINY.with_name("card-tiny.toml"), "--out", tmp_path / "out", "--dir", tmp_path)
    report = json.loads((tmp_path / "out/report.json").read_text())
    assert report["tokens_checked"] and report["card_times_assumed"]["batch_us"] == 80
    assert report["card_cpu_us_per_row"] > 0 and report["card_busy_share"] > 0
    assert report["server_parts_us"]["trunk"] < report["cpu_us_per_row"]["trunk"]


@pytest.mark.cluster
def test_a_scenario_runs_against_another_releases_coordinators(tmp_path, other):
    run("shoal", "bench", TINY, "--release", other, "--out", tmp_path / "out", "--dir", tmp_path)
    report, log = (
        json.loads((tmp_path / "out/report.json").read_text()),
        (tmp_path / "out/c0.log").read_text(),
    )
    assert "the other dispatcher" in log and "https://" in log and "Traceback" not in log
    assert report["bytes_per_row"]["from_devices"] > report["bytes_per_row"]["to_devices"] > 256
    assert report["cpu_us_per_row"].keys() >= {"dispatcher", "engine", "front", "fleet"}


@pytest.mark.cluster
def test_the_audit_catches_another_releases_wrong_answers_and_credit(tmp_path, other):
    for module, ending in ("model/experts/proof.py", SPOILED_SUMS), ("ledger/writer.py", MISPAID_CREDIT):
        with (other / "src/shoal" / module).open("a") as source:
            source.write(ending)
    folders = "--out", tmp_path / "out", "--dir", tmp_path
    run("shoal", "bench", TINY, "--release", other, *folders, status=PROMISE_BROKEN)
    report = json.loads((tmp_path / "out/report.json").read_text())
    assert report["wrong_answers"] > 0
    assert report["credits_lost"] > 0 and report["credits_doubled"] > 0


@pytest.mark.cluster
def test_one_layer_runs_with_small_packets(other):
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode:
        pytest.skip("this user may make no network namespace")
    arguments = "--scenario", TINY, "--rows", 200, "--paced", "--cores", 2, "--fleet-processes", 1
    report = json.loads(run("benchmarks.dispatch.real_bytes", *arguments, "--release", other))
    assert report["rows_per_s"] > 0 and report["reply_ms"]
    sent_bytes, packets = (report[f"{unit}_per_row"]["from_devices"] for unit in ("bytes", "packets"))
    assert PACKET_BYTES < sent_bytes < packets * PACKET_BYTES


def test_a_release_needs_its_source_and_its_kernels(tmp_path):
    with pytest.raises(BadInput, match="no src/shoal"):
        Release(tmp_path)
    (tmp_path / "src/shoal").mkdir(parents=True)
    with pytest.raises(BadInput, match="build_ext --inplace"):
        Release(tmp_path)


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ("[model]\nhidden = 240\nfull_hidden = 240", "multiple of 32"),
        ("[model]\nhidden = 8160\nfull_hidden = 8160", "below 8160"),
        ("[model]\nintermediate = 128", "must equal `full_intermediate`"),
        ("events = [{ at_s = 1, do = 'publish', seed = 1 }]", "only one version"),
    ],
)
def test_what_folded_experts_cannot_do_is_refused(tmp_path, change, complaint):
    (tmp_path / "s.toml").write_text(f"extends = '{TINY}'\n{change}")
    with pytest.raises(BadInput, match=complaint):
        load_scenario(tmp_path / "s.toml")
