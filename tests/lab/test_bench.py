"""The command itself, against real clusters."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest

from shoal.config.ports import reserve_ports
from shoal.config.secrets import new_secret
from shoal.lab.bench.journal import JOURNAL_NAME
from shoal.lab.fields import BENCH_FIELDS

SCENARIOS = Path(__file__).parents[2] / "scenarios"
SMOKE = SCENARIOS / "smoke.toml"
TINY = Path(__file__).with_name("real-bytes-tiny.toml")
WARM_UP_S = 40


@pytest.fixture
def start(tmp_path):
    """Starts a bench, and kills it after the test."""
    started = []

    def start_bench(*arguments):
        command = [sys.executable, "-m", "shoal", "bench", *map(str, arguments)]
        environment = os.environ | {"TMPDIR": str(tmp_path)}
        started.append(
            subprocess.Popen(
                command, env=environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
            )
        )
        return started[-1]

    yield start_bench
    for bench in started:
        with bench:
            bench.kill()


def finish(bench, status=0):
    output, _ = bench.communicate()
    assert bench.returncode == status, output
    return output


def wait_for_samples(bench, out):
    while not any(out.rglob(JOURNAL_NAME)):
        assert bench.poll() is None, bench.communicate()[0]
        time.sleep(0.1)


@pytest.mark.cluster
def test_smoke(start, tmp_path):
    finish(start(SMOKE, "--report", tmp_path / "smoke.json"))
    report = json.loads((tmp_path / "smoke.json").read_text())
    assert report.keys() >= set(BENCH_FIELDS)
    assert report["tokens_checked"] >= report["tokens_per_s"] * 15 > 0
    assert report["cpu_s"].keys() >= {"front", "engine", "dispatcher", "fleet", "clients"}
    assert 0 <= report["reread_share"] <= 1
    assert (tmp_path / "smoke.png").read_bytes().startswith(b"\x89PNG")


@pytest.mark.cluster
@pytest.mark.parametrize("scenario", ["faults-short.toml", "faults-deepseek.toml", "faults-sparse.toml"])
def test_faults(start, tmp_path, scenario):
    finish(start(SCENARIOS / scenario, "--out", tmp_path / "out"))
    report = json.loads((tmp_path / "out" / "report.json").read_text())
    played = [fault.split()[0] for fault in report["faults"]]
    assert played == ["kill_coordinator", "pause_coordinator", "isolate_coordinator"]


@pytest.mark.cluster
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_nothing_outlives_the_bench(start, tmp_path, number):
    bench = start(SMOKE, "--out", tmp_path / "out")
    wait_for_samples(bench, tmp_path / "out")
    descendants = psutil.Process(bench.pid).children(recursive=True)
    bench.send_signal(number)
    finish(bench, -number if number == signal.SIGKILL else 128 + number)
    _, alive = psutil.wait_procs(descendants, timeout=20)
    assert descendants
    assert [each.cmdline() for each in alive if each.status() != psutil.STATUS_ZOMBIE] == []


@pytest.mark.cluster
def test_parts_merge_and_only_its_own_record_excuses_a_restarted_coordinator(start, tmp_path):
    scenario, hosts = tmp_path / "scenario.toml", tmp_path / "hosts.toml"
    scenario.write_text(f'extends = "{SMOKE}"\nduration_s = 30\n[expect.min]\nreplies_completed = 5')
    hosts.write_text(
        f'coordinators = ["127.0.0.1"]\ncores = 2\nport = {reserve_ports(32)}\nsecret = "{new_secret()}"'
    )
    start_at = time.time() + WARM_UP_S

    def start_part(part):
        out = tmp_path / part.partition(":")[0]
        return start(scenario, "--part", part, "--hosts", hosts, "--start-at", start_at, "--out", out)

    coordinator, *others = map(
        start_part, ["coordinator:0", "fleet:0/2", "fleet:1/2", "clients:0/2", "clients:1/2"]
    )
    time.sleep(start_at + 6 - time.time())
    coordinator.kill()
    finish(coordinator, -signal.SIGKILL)
    start_part("coordinator:0")
    for part in others:
        finish(part)
    assert "clients part" in finish(start(scenario, "--merge", tmp_path / "fleet"), 2)

    def merge(*kinds, status):
        finish(start(scenario, "--merge", *(tmp_path / kind for kind in kinds), "--out", tmp_path), status)
        return json.loads((tmp_path / "report.json").read_text())

    cut = merge("fleet", "clients", "coordinator", status=0)["deadlines_excused"]
    report = merge("fleet", "clients", status=3 if cut else 0)
    assert (report["missed_deadlines"], report["deadlines_excused"]) == (cut, 0)
    assert report["faults"][0].startswith("unreachable c0")
    assert report["pieces_per_core_s"] is None


@pytest.mark.cluster
def test_parts_send_real_bytes_and_trust_each_other_by_their_secret(start, tmp_path):
    scenario, hosts = tmp_path / "scenario.toml", tmp_path / "hosts.toml"
    scenario.write_text(
        f'extends = "{TINY}"\nduration_s = 30\n[expect.max]\n[expect.min]\ntokens_checked = 1'
    )
    hosts.write_text(
        'coordinators = ["127.0.0.1"]\nfleets = ["127.0.0.2", "127.0.0.1"]\n'
        f'cores = 2\nport = {reserve_ports(32)}\nsecret = "{new_secret()}"'
    )
    shared = scenario, "--hosts", hosts, "--start-at", time.time() + WARM_UP_S, "--out", tmp_path / "out"
    assert "2 `fleets`" in finish(start(*shared, "--part", "fleet:0/3"), 2)
    parts = "coordinator:0", "fleet:0/2", "fleet:1/2", "clients:0/1"
    _, *others = (start(*shared, "--part", part) for part in parts)
    for part in others:
        finish(part)
    finish(start(scenario, "--merge", tmp_path / "out", "--out", tmp_path))
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["beside_share"] is not None
    assert "https://" in next(tmp_path.rglob("c0.log")).read_text()


@pytest.mark.parametrize(
    ("arguments", "named"),
    [
        (["--dispatch", "psychic"], "psychic"),
        (["--set", "colour=red"], "colour"),
        (["--coordinators", "0"], "coordinators"),
        (["--part", "fleet:0/1"], "--hosts"),
        (["--merge"], "folders"),
    ],
)
def test_bad_arguments_are_refused_by_name(start, arguments, named):
    assert named in finish(start(SMOKE, *arguments), 2)
