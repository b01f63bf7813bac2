"""The worker as a user's service, under a stand-in for systemd. And the command that upgrades it."""

import asyncio
import json
import plistlib
import shlex
import shutil
import subprocess
import sys
from types import SimpleNamespace
from unittest.mock import AsyncMock
from xml.etree import ElementTree

import pytest
from click.testing import CliRunner

from shoal.cli import worker
from shoal.cli.main import main
from shoal.deploy.local import ProcessGroup
from shoal.errors import BadInput
from shoal.worker import login_service, upgrading
from shoal.worker.identity import load_identity
from tests.clusters import eventually

NAME = 'a "100%" $HOME <&> \\ é'


def shoal(*words):
    return CliRunner().invoke(main, [str(word) for word in words])


@pytest.fixture
def home(tmp_path, monkeypatch):
    """Its `systemctl` notes what it is told, and fails once there is a file `broken`."""
    manager = tmp_path / "systemctl"
    manager.write_text(
        f'#!/bin/sh\necho "$@" >> {tmp_path}/told\necho no bus >&2\n[ ! -e {tmp_path}/broken ]\n'
    )
    manager.chmod(0o700)
    for name in "HOME", "XDG_CONFIG_HOME", "PATH":
        monkeypatch.setenv(name, str(tmp_path))
    monkeypatch.chdir(tmp_path)
    return tmp_path


def test_it_installs_the_command_as_it_was_meant_and_removes_it(home):
    given = ["http://127.0.0.1:1/join", "--budget", "1.5MB", "--dir", "w", "--name", NAME, "--owner", ""]
    assert "journalctl" in shoal("worker", *given, "--on-battery", "--install-service").output
    unit = home / "systemd" / "user" / "shoal-worker.service"
    line = next(line for line in unit.read_text().splitlines() if line.startswith("ExecStart=:"))
    words = shlex.split(line.removeprefix("ExecStart=:").replace("%%", "%"))
    assert words[:5] == [sys.executable, "-P", "-m", "shoal", "worker"]
    meant = worker.command.make_context("worker", [*given, "--on-battery"]).params | {"folder": home / "w"}
    meant |= {"urls": ("http://127.0.0.1:1",), "device_id": load_identity(home / "w").id}
    assert worker.command.make_context("worker", words[5:]).params == meant
    assert (home / "told").read_text().endswith("enable --now shoal-worker\n")

    assert shoal("worker", "--remove-service").exit_code == 0
    assert not unit.exists() and (home / "told").read_text().endswith("disable --now shoal-worker\n")
    assert "no worker is installed" in shoal("worker", "--remove-service").output


def test_a_manager_that_fails_or_is_missing_is_named_and_nothing_is_left(home):
    install = "worker", "http://127.0.0.1:1", "--budget", "1MB", "--dir", "w", "--install-service"
    (home / "broken").touch()
    assert "no bus" in shoal(*install).output
    (home / "systemctl").unlink()
    assert "no `systemctl`" in shoal(*install).output
    assert not list(home.rglob("*.service"))


def test_a_service_that_cannot_lend_or_be_stopped_is_no_success(home):
    installed = shoal("worker", "http://127.0.0.1:1", "--budget", "1MB", "--dir", "w", "--install-service")
    assert (installed.exit_code, "no coordinator answers" in installed.output) == (1, True)
    (home / "broken").touch()
    removed = shoal("worker", "--remove-service")
    assert (removed.exit_code, "may still run" in removed.output) == (2, True)


@pytest.mark.parametrize("setting", ["TZ=Asia/Tokyo", "CUDA_VISIBLE_DEVICES=1", "CUDA_VISIBLE_DEVICES="])
def test_a_service_has_its_installers_hours_and_card(home, monkeypatch, setting):
    monkeypatch.setenv(*setting.split("="))
    login_service.install([sys.executable])
    assert f'"{setting}"' in next(home.rglob("*.service")).read_text()


def test_a_service_trusts_the_authorities_that_its_installer_did(home, monkeypatch):
    monkeypatch.setenv("SSL_CERT_FILE", "ours.pem")
    login_service.install([sys.executable])
    assert f'"SSL_CERT_FILE={home}/ours.pem"' in next(home.rglob("*.service")).read_text()


def test_a_service_whose_identity_has_not_moved_is_no_success(home, monkeypatch):
    (home / "identity.json").write_text(json.dumps({"secret": "5" * 64}))
    monkeypatch.setattr(worker, "get_json", AsyncMock())
    monkeypatch.setattr("shoal.worker.attestation._ask", AsyncMock(return_value=None))
    installed = shoal("worker", "http://127.0.0.1:1", "--budget", "1MB", "--dir", home, "--install-service")
    assert (installed.exit_code, "shoal identity move" in installed.output) == (1, True)


def test_a_failure_of_launchd_is_seen(home, monkeypatch):
    """Its `load` and `unload` exit with 0 whatever happens."""
    (home / "launchctl").write_text('#!/bin/sh\necho no session >&2\n[ "$1" != bootstrap ]\n')
    (home / "launchctl").chmod(0o700)
    monkeypatch.setattr(login_service, "sys", SimpleNamespace(platform="darwin"))
    with pytest.raises(BadInput, match="no session"):
        login_service.install([sys.executable])


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd's own parser")
def test_systemd_reads_the_unit_without_a_complaint(tmp_path):
    def complaints(content):
        (unit := tmp_path / "shoal-worker.service").write_bytes(content)
        folders = {"HOME": str(tmp_path), "XDG_RUNTIME_DIR": str(tmp_path)}
        verify = shutil.which("systemd-analyze"), "--user", "verify", unit
        done = subprocess.run(verify, env=folders, capture_output=True, text=True, check=False)
        return [line for line in done.stderr.splitlines() if unit.name in line]

    command, proxies = [sys.executable, f"--name={NAME} %z"], {"http_proxy": "http://a:b%zc@127.0.0.1:1"}
    content = login_service.systemd(command, proxies).content
    assert complaints(content) == []
    assert complaints(content.replace(b"%%", b"%")), "it would not notice a lost escape"


def test_the_other_systems_files_carry_the_command_whole(home):
    command = ["C:\\Program Files\\python.exe", "-m", "shoal", f"--name={NAME}"]
    assert plistlib.loads(login_service.launchd(command, {}).content)["ProgramArguments"] == command
    task = ElementTree.fromstring(login_service.scheduler(command, {}).content)
    assert [each.text for each in task.find(".//{*}Exec")] == [
        command[0],
        subprocess.list2cmdline(command[1:]),
    ]


@pytest.mark.parametrize(
    ("origin", "begins", "ends"),
    [
        (None, sys.executable, "--upgrade shoal-moe"),
        (
            {"url": "https://a.example/s", "vcs_info": {"vcs": "git"}},
            sys.executable,
            " git+https://a.example/s",
        ),
        (
            {"url": "https://a.example/s", "vcs_info": {"vcs": "git", "requested_revision": "stable"}},
            sys.executable,
            " git+https://a.example/s@stable",
        ),
        (
            {"url": "file://HOME/my%20clone", "dir_info": {}},
            "git -C 'HOME/my clone' pull",
            " 'HOME/my clone'",
        ),
    ],
)
def test_the_upgrade_comes_from_where_the_package_did(tmp_path, monkeypatch, origin, begins, ends):
    (tmp_path / "my clone" / ".git").mkdir(parents=True)
    text = origin and json.dumps(origin).replace("HOME", str(tmp_path))
    monkeypatch.setattr(
        upgrading.metadata, "distribution", lambda _: SimpleNamespace(read_text=lambda _: text)
    )
    command = upgrading.upgrade_command().replace(str(tmp_path), "HOME")
    assert command.startswith(begins) and command.endswith(ends)


def test_a_failed_install_puts_the_earlier_service_back(home):
    login_service.install(["earlier"])
    unit = next(home.rglob("*.service"))
    earlier = unit.read_bytes()
    (home / "broken").touch()
    with pytest.raises(BadInput, match="no bus"):
        login_service.install(["later"])
    assert unit.read_bytes() == earlier
    assert (home / "told").read_text().endswith("enable --now shoal-worker\n")


@pytest.mark.parametrize("names_identity", [True, False], ids=["now", "as 0.3.1 installed it"])
async def test_a_service_waits_for_its_drive_and_makes_no_identity(home, names_identity):
    drive, folder = home / "drive", home / "drive" / "w"
    install = "worker", "http://127.0.0.1:1", "--budget", "1MB", "--dir", folder, "--install-service"
    await asyncio.to_thread(shoal, *install)
    device, unit = load_identity(folder).id, next(home.rglob("*.service"))
    if not names_identity:
        unit.write_text(unit.read_text().replace(f' "--identity={device}"', ""))
    service = ProcessGroup(
        shlex.split(unit.read_text().partition("ExecStart=:")[2].splitlines()[0]), home / "log"
    )
    drive.rename(home / "unplugged")
    drive.mkdir()
    service.start()
    try:
        await eventually(service.log.read_text)
        assert "Waiting for its identity" in service.log.read_text()
        assert "mount its drive" in (await asyncio.to_thread(shoal, *install)).output
        assert not list(drive.iterdir())
        if names_identity:  # As 0.3.1 may have left one under the mount point.
            stray = load_identity(folder).id
            await eventually(lambda: stray in service.log.read_text())
            shutil.rmtree(folder)
        (home / "unplugged").replace(drive)
        await eventually(lambda: "Device " in service.log.read_text())
        assert f"Device {device}" in service.log.read_text()
    finally:
        service.kill()


@pytest.mark.parametrize("manager", [login_service.systemd, login_service.launchd, login_service.scheduler])
def test_each_systems_file_tells_its_folder_from_others(home, manager):
    service = manager([sys.executable, f"--dir=/{NAME}/w2", "--priority=low"], {})
    found = [service.spell(f"--dir=/{NAME}/{each}") in service.content for each in ("w", "w2", "w23")]
    assert found == [False, True, False]
