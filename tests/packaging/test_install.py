"""Shoal as its users get it: built, and installed in clean environments outside the checkout."""

import os
import platform
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

from shoal.deploy.local import ProcessGroup
from shoal.front.pages import WEB
from tests import clusters
from tests.clusters import chat, chat_body, status_when

pytestmark = pytest.mark.cluster

CHECKOUT = Path(__file__).parents[2]
UV = (sys.executable, "-m", "uv")
IMPORT_ALL = """
import importlib, pkgutil, re, shoal
for module in pkgutil.walk_packages(shoal.__path__, "shoal."):
    if not re.search("__main__|gpu|cuda", module.name):
        importlib.import_module(module.name)
"""


def run(*command, cwd, input="", **environment):
    done = subprocess.run(
        list(map(str, command)),
        cwd=cwd,
        env=os.environ | environment,
        input=input,
        capture_output=True,
        text=True,
    )
    assert done.returncode == 0, done.stderr
    return done.stdout


@pytest.fixture
def source(tmp_path, monkeypatch):
    """A repository of what git would take from the checkout, so no build product of it can help."""
    folder = tmp_path / "source"
    for name in run("git", "ls-files", "-z", "-co", "--exclude-standard", cwd=CHECKOUT).split("\0"):
        if (CHECKOUT / name).is_file():
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(CHECKOUT / name, folder / name)
    author = ("-c", "user.name=test", "-c", "user.email=test@example.invalid")
    for words in (["init"], ["add", "."], [*author, "commit", "--no-gpg-sign", "-m", "All"]):
        run("git", *words, cwd=folder)
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("PYTHONPATH", raising=False)
    return folder


def install(folder, requirement, *options, **environment):
    """Returns the new environment's folder of commands."""
    run(*UV, "venv", "--python", sys.executable, "venv", cwd=folder)
    run(
        *UV, "pip", "install", "--python", "venv/bin/python", *options, requirement, cwd=folder, **environment
    )
    return folder / "venv" / "bin"


def importable(commands, *modules):
    check = f"import importlib.util as util; print(*filter(util.find_spec, {modules}))"
    return set(run(commands / "python", "-c", check, cwd=commands).split())


def assert_runs_a_cluster(commands, up, monkeypatch):
    kernels = {"shoal.model._expert_kernels", "shoal.model._trunk_kernels", "shoal.dispatch._kernels"}
    kernels.add("shoal.wire._stream")
    assert importable(commands, *kernels) == kernels
    monkeypatch.setattr(clusters, "SHOAL", [str(commands / "shoal")])
    cluster = up("--workers", 2, cores=2)
    assert Path(cluster.workers[0]["command"][0]).parent == commands
    options = ["--url", cluster.url, "--seed", 1, "--max-tokens", 8]
    reply = run(commands / "shoal", "chat", *options, cwd=commands, input="the deep blue sea\n")
    assert reply.splitlines() == [cluster.expected(chat_body(1)).text]


def test_a_wheel_holds_the_kernels_and_the_pages_and_runs(source, tmp_path, up, monkeypatch):
    run(*UV, "build", "--out-dir", "dist", source, cwd=tmp_path)  # By way of the source distribution.
    (wheel,) = (tmp_path / "dist").glob("*.whl")
    pages = {f"shoal/front/web/{path.relative_to(WEB).as_posix()}" for path in WEB.rglob("*.*")}
    with zipfile.ZipFile(wheel) as archive:
        assert set(archive.namelist()) >= {*pages, "shoal/front/web/join/kernels.wasm"}
    assert_runs_a_cluster(install(tmp_path, f"{wheel}[coordinator]"), up, monkeypatch)


def test_an_install_from_git_runs(source, tmp_path, up, monkeypatch):
    commands = install(tmp_path, f"shoal-moe[coordinator] @ git+{source.as_uri()}")
    assert_runs_a_cluster(commands, up, monkeypatch)


def test_the_lowest_declared_versions_of_its_libraries_work(source, tmp_path, up, monkeypatch):
    commands = install(tmp_path, f"{source}[coordinator]", "--resolution", "lowest-direct")
    versions = run(*UV, "pip", "freeze", "--python", commands / "python", cwd=tmp_path)
    assert "numpy==2.0.0" in versions.split()
    run(commands / "python", "-c", IMPORT_ALL, cwd=commands)
    assert_runs_a_cluster(commands, up, monkeypatch)


async def test_a_volunteer_needs_no_compiler_and_no_coordinators_libraries(source, tmp_path, up):
    commands = install(tmp_path, f"shoal-moe @ git+{source.as_uri()}", CC="false")
    assert not importable(
        commands, "shoal.model._expert_kernels", "aiofastnet", "pymongo", "tokenizers", "uvloop"
    )
    await assert_lends(commands, up, tmp_path)


async def assert_lends(commands, up, tmp_path):
    cluster = up("--workers", 0, cores=2)
    command = [str(commands / "shoal"), "worker", cluster.url, "--budget", "1GB", "--dir", "worker"]
    worker = ProcessGroup(command, tmp_path / "worker.log")
    worker.start()
    try:
        await status_when(
            cluster.url, lambda status: not status["uncovered_slices"], watched=[worker], ready=True
        )
        assert await chat(cluster.url, chat_body(1)) == cluster.expected(chat_body(1))
    finally:
        await worker.stop()


async def test_a_volunteers_wheel_brings_its_kernels_to_a_machine_with_no_compiler(source, tmp_path, up):
    system = {"x86_64": "linux-x86", "aarch64": "linux-arm"}[platform.machine()]
    wheel = run(sys.executable, source / "scripts/build_wheels.py", system, cwd=tmp_path).splitlines()[-1]
    commands = install(tmp_path, wheel, "--no-build", CC="false")
    await assert_lends(commands, up, tmp_path)
    assert importable(commands, "shoal.model._expert_kernels")
    assert "NumPy" not in (tmp_path / "worker.log").read_text()
