import os
import subprocess
import sys
import tarfile
from operator import itemgetter
from pathlib import Path

import pytest

from checks import records
from checks.fleet import ROOT
from checks.stories import verdict
from checks.verdict import describe
from tests.checks.story_doctors import unnoticed

# git archive 6431cd46 src setup.py pyproject.toml README.md LICENSE | xz -9
OLD_SOURCE = Path(__file__).with_name("6431cd46.tar.xz")
TIMEOUT_S = 1500  # It only ends a run that would hang.


def play_and_doctor(out, *words):
    command = [sys.executable, "-m", "checks.stories", *words, f"--out={out}", "--no-judge"]
    subprocess.run(command, cwd=ROOT, check=True)
    record = records.load(out / "record")
    case = verdict.ask(record, out)
    if not (findings := verdict.judge(record, case)).passed:
        pytest.fail(f"{describe(record, findings)}: the record is in {out}", pytrace=False)
    assert not unnoticed(record, case, [itemgetter(0)]), f"The record is in {out}."


@pytest.fixture
def old_release(tmp_path):
    """A checkout may have no history. Its kernels compile six times as fast if they are not optimised."""
    with tarfile.open(OLD_SOURCE) as archive:
        archive.extractall(folder := tmp_path / "old", filter="data")
    (setup := folder / "setup.py").write_text(setup.read_text().replace("-O3", "-O0"))
    command = [sys.executable, "setup.py", "--quiet", "build_ext", "--inplace"]
    subprocess.run(command, cwd=folder, env=os.environ | {"CFLAGS": "-g0"}, check=True)
    return folder / "src"


@pytest.mark.cluster
@pytest.mark.timeout(TIMEOUT_S)
@pytest.mark.parametrize(
    "story",
    ["members upgrade repair restore", "sqlite upgrade repair lost-wal restore"],
    ids=["mongo", "sqlite"],
)
def test_an_upgrade_repairs_and_a_restore_keep_their_promises_under_load(tmp_path, old_release, story):
    play_and_doctor(tmp_path / "run", "stores", *story.split(), f"--old={old_release}")
