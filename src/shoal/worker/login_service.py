"""`shoal worker` as a user's service that starts at login: by systemd, launchd or Windows' scheduler."""

import getpass
import json
import os
import plistlib
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple
from xml.sax.saxutils import escape

import click

from shoal.errors import BadInput
from shoal.system.durable import write_private
from shoal.worker.upgrading import command_line

NAME = "shoal-worker"
RESTART_S = 60
PROXIES = "http_proxy", "https_proxy", "no_proxy", "HTTP_PROXY", "HTTPS_PROXY", "NO_PROXY"
# They say what `--hours` and `--device cuda` mean.
MEANINGS = "TZ", "TZDIR", "CUDA_VISIBLE_DEVICES", "CUDA_DEVICE_ORDER"
TRUST = "SSL_CERT_FILE", "SSL_CERT_DIR"


class Service(NamedTuple):
    file: Path
    content: bytes
    stop: list[list[str]]  # These fail harmlessly if there is none.
    start: list[list[str]]
    how_to_watch: str
    spell: Callable[[str], bytes]  # A whole word of the command, as the file has it.


def install(command: list[str]) -> str:
    """Replaces an earlier one, which comes back if that fails. Returns how to watch it."""
    service = _service(command)
    earlier = service.file.read_bytes() if service.file.exists() else None
    for step in service.stop:
        _run(step)
    try:
        write_private(service.file, service.content)
        for step in service.start:
            if (done := _run(step)).returncode:
                raise BadInput(_failure(done))
    except (BadInput, OSError):
        _put_back(service, earlier)
        raise
    return service.how_to_watch


def uses(folder: Path) -> bool:
    """Whether the installed service has that folder, which then has had an identity."""
    service = _service([sys.executable])
    try:
        return service.spell(f"--dir={folder.absolute()}") in service.file.read_bytes()
    except OSError:
        return False


def _put_back(service: Service, earlier: bytes | None) -> None:
    if earlier is None:
        service.file.unlink(missing_ok=True)
        return
    if service.file.read_bytes() != earlier:  # A full disk has left it as it was.
        write_private(service.file, earlier)
    for step in service.start:
        _run(step)


def remove() -> None:
    service = _service([sys.executable])
    if not service.file.exists():
        raise BadInput("no worker is installed as a service for this user")
    *_, done = map(_run, service.stop)
    service.file.unlink()
    if done.returncode:
        raise BadInput(f"the service's file is removed, but it may still run: {_failure(done)}")


def _failure(done: subprocess.CompletedProcess[str]) -> str:
    return f"`{' '.join(done.args)}` failed: {(done.stderr or done.stdout).strip()}"


def _run(step: list[str]) -> subprocess.CompletedProcess[str]:
    try:
        return subprocess.run(step, capture_output=True, text=True, errors="replace", check=False)
    except FileNotFoundError:
        raise BadInput(f"this system has no `{step[0]}`, so start `shoal worker` another way") from None


def _service(command: list[str]) -> Service:
    kept = {name: os.environ[name] for name in (*PROXIES, *MEANINGS) if name in os.environ}
    trust = {
        name: os.pathsep.join(map(os.path.abspath, os.environ[name].split(os.pathsep)))
        for name in TRUST
        if os.environ.get(name)
    }
    return {"darwin": launchd, "win32": scheduler}.get(sys.platform, systemd)(command, kept | trust)


def systemd(command: list[str], environment: dict[str, str]) -> Service:
    def quote(word: str) -> str:
        return json.dumps(word, ensure_ascii=False).replace("%", "%%")  # Both have C's escapes.

    lines = [
        "[Unit]",
        "Description=Lend this device to Shoal",
        "[Service]",
        "ExecStart=:" + " ".join(map(quote, command)),  # The colon leaves a `$` alone.
        *(f"Environment={quote(f'{name}={value}')}" for name, value in environment.items()),
        # Between services and apps, this counts and niceness doesn't. The usual weight is 100.
        *(["CPUWeight=10"] if "--priority=low" in command else []),
        "Restart=on-failure",
        f"RestartSec={RESTART_S}",
        "[Install]",
        "WantedBy=default.target",
    ]
    file = Path(click.get_app_dir("systemd"), "user", f"{NAME}.service")
    manage = ["systemctl", "--user"]
    start = [[*manage, "daemon-reload"], [*manage, "enable", "--now", NAME]]
    content = "".join(f"{line}\n" for line in lines).encode()
    stop, watch = [[*manage, "disable", "--now", NAME]], f"journalctl --user -u {NAME} -f"
    return Service(file, content, stop, start, watch, lambda word: os.fsencode(quote(word)))


def launchd(command: list[str], environment: dict[str, str]) -> Service:
    file = Path.home() / "Library" / "LaunchAgents" / f"{NAME}.plist"
    log = str(Path.home() / "Library" / "Logs" / f"{NAME}.log")  # The worker's own folder may be away.
    task = {
        "Label": NAME,
        "ProgramArguments": command,
        "EnvironmentVariables": environment,
        "RunAtLoad": True,
        "KeepAlive": {"SuccessfulExit": False},
        "ThrottleInterval": RESTART_S,
        "ProcessType": "Interactive",  # Chats wait for it, and launchd slows all other kinds.
        "StandardErrorPath": log,
    }
    # The older `load` and `unload` exit with 0 even when they fail.
    domain = f"gui/{os.getuid()}"
    stop = [["launchctl", "bootout", f"{domain}/{NAME}"]]
    start = [["launchctl", "enable", f"{domain}/{NAME}"], ["launchctl", "bootstrap", domain, str(file)]]
    watch = command_line("tail", "-f", log)
    return Service(file, plistlib.dumps(task), stop, start, watch, lambda word: f">{escape(word)}<".encode())


def scheduler(command: list[str], environment: dict[str, str]) -> Service:
    """A task has its user's own environment."""
    user = escape(getpass.getuser())
    task = f"""<?xml version="1.0" encoding="UTF-16"?>
<Task version="1.2" xmlns="http://schemas.microsoft.com/windows/2004/02/mit/task">
  <Triggers><LogonTrigger><UserId>{user}</UserId></LogonTrigger></Triggers>
  <Settings>
    <DisallowStartIfOnBatteries>false</DisallowStartIfOnBatteries>
    <StopIfGoingOnBatteries>false</StopIfGoingOnBatteries>
    <ExecutionTimeLimit>PT0S</ExecutionTimeLimit>
    <Priority>5</Priority>
    <RestartOnFailure><Interval>PT1M</Interval><Count>255</Count></RestartOnFailure>
  </Settings>
  <Actions><Exec>
    <Command>{escape(command[0])}</Command>
    <Arguments>{escape(subprocess.list2cmdline(command[1:]))}</Arguments>
  </Exec></Actions>
</Task>
"""
    file = Path(click.get_app_dir("shoal"), f"{NAME}.xml")
    stop = [["schtasks", "/End", "/TN", NAME], ["schtasks", "/Delete", "/F", "/TN", NAME]]
    start = [["schtasks", "/Create", "/F", "/TN", NAME, "/XML", str(file)], ["schtasks", "/Run", "/TN", NAME]]

    def spell(word: str) -> bytes:
        return f"{escape(subprocess.list2cmdline([word]))} ".encode("utf-16-le")

    return Service(file, task.encode("utf-16"), stop, start, "its own window", spell)
