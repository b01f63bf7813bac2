"""A coordinator on this machine, as its operator sees it: a process tree, a folder and a URL."""

import contextlib
import json
import os
import re
import signal
import socket
import ssl
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Sequence
from http.client import HTTPException
from pathlib import Path
from typing import Any

import psutil

from checks.network import Host
from checks.records import now_ms

SHOAL = [sys.executable, "-m", "shoal"]
# By a word in each one's command. A module that stands in for the engine has "drafts" in its name.
# The check also runs 0.2.1, whose steward, origin and store are in another package.
ROLES = {
    "engine": r"-m shoal\.(engine|\S*drafts) ",
    "dispatcher": r"-m shoal\.dispatch ",
    "front": r"-m shoal\.front ",
    "steward": r"-m shoal\.(\w+\.)?steward ",
    "origin": r"-m shoal\.(\w+\.)?origin ",
    "store": r"-m shoal\.(\w+\.)?store_role ",
    "mongod": r"^\S*mongod ",
}
# Their dispatcher looks after them, and not the supervisor.
CARRIER, PORTER = r"-m shoal\.dispatch\.carriers ", r"-m shoal\.dispatch\.porters "
TRUNK = r"-m shoal\.trunk "  # Most runs have none.
TRUNK_ENDED = "TrunkEnded: the trunk's process has ended"
BOOT_MS = 15_000  # A restarted front may stay away this long.
STATUS_S, STOP_S = 2, 120
PORT = 8600


def client_ports(pid: int, port: int | None = PORT) -> list[int]:
    """At any port, if it is None. psutil sees no connections in another network namespace."""
    files, rows = set(), []
    with contextlib.suppress(OSError):
        for link in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                files.add(str(link.readlink()))
        for table in Path(f"/proc/{pid}/net").glob("tcp*"):
            rows += [line.split() for line in table.read_text().splitlines()[1:]]
    own = [row for row in rows if f"socket:[{row[9]}]" in files and port in (None, int(row[1][-4:], 16))]
    return [peer for row in own if (peer := int(row[2][-4:], 16))]


def deaths_in(log: str) -> list[str]:
    """An engine ends with its trunk. That is left out, once for each engine and each of the trunk's ends."""
    lines = [line for line in log.splitlines() if "Traceback" in line or "starting it again" in line]
    trunks_ends = sum(bool(re.search(r"/trunk-\d+ exited", line)) for line in lines)
    deaths, excused, ending = [], Counter[str](), set[str]()
    for line in lines:
        engine = "".join(re.findall(r"/(engine-\d+)", line)[:1])
        if engine and TRUNK_ENDED in line and excused[engine] < trunks_ends:
            excused[engine] += 1
            ending.add(engine)
        elif engine not in ending or "exited with status 1;" not in line:
            deaths.append(line)
        if "starting it again" in line:
            ending.discard(engine)
    return deaths


class Coordinator:
    def __init__(self, host: Host, folder: Path) -> None:
        self.host, self.folder, self.url = host, folder, f"https://{host.address}:{PORT}"
        self.name, self.config = folder.name, folder / "shoal.toml"
        self.data, self.old_data = folder / "data", folder / "old-data"
        self.front_due = 0  # When a front that has started again must be listening.

    def start(self, *options: str, program: Sequence[str] = ("coordinator",)) -> None:
        command = [*self.host.enter, *SHOAL, *program, "--config", str(self.config)]
        with (self.folder / "log").open("ab") as log:
            # Linux shares out its cores by session, so the load can't starve a coordinator.
            self._process = subprocess.Popen(
                [*command, *options], stdout=log, stderr=log, start_new_session=True
            )
        self.front_due = now_ms() + BOOT_MS

    def is_listening(self) -> bool:
        with contextlib.suppress(OSError), socket.create_connection((self.host.address, PORT), STATUS_S):
            return True
        return False

    def signal(self, number: int) -> None:
        os.killpg(self._process.pid, number)

    def processes(self, role: str) -> list[psutil.Process]:
        return self._children(ROLES[role])

    def trunks(self) -> list[psutil.Process]:
        return self._children(TRUNK)

    def busy_carriers(self) -> list[psutil.Process]:
        """Those that have a device."""
        return [each for each in self._children(CARRIER) if client_ports(each.pid, None)]

    def porters(self) -> list[psutil.Process]:
        return self._children(PORTER)

    def _children(self, pattern: str) -> list[psutil.Process]:
        found = []
        for child in psutil.Process(self._process.pid).children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                found += [child] * bool(re.search(pattern, " ".join(child.cmdline())))
        return found

    def clients_beside(self, lost: psutil.Process) -> list[int]:
        """The ports of those that are connected to its other fronts."""
        return [port for each in self.processes("front") if each != lost for port in client_ports(each.pid)]

    def crash(self, role: str) -> None:
        for process in self.processes(role):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        if role == "front":
            self.front_due = now_ms() + BOOT_MS

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        self._process.wait()
        time.sleep(0.3)  # Its children let go of their ports and files.

    def stop(self) -> None:
        self._process.terminate()
        self._process.wait(STOP_S)

    def copy_disk(self) -> None:
        """As a snapshot of a running machine would."""
        self.signal(signal.SIGSTOP)
        time.sleep(0.1)
        subprocess.run(["cp", "-a", "--sparse=always", self.data, self.old_data], check=True)
        self.signal(signal.SIGCONT)

    def set(self, setting: str, value: int | str | list[str]) -> None:
        others = re.sub(rf"(?m)^{setting} = .*\n", "", self.config.read_text())
        draft = self.config.with_suffix(".new")
        draft.write_text(f"{setting} = {json.dumps(value)}\n{others}")
        draft.replace(self.config)

    def deaths(self) -> list[str]:
        return deaths_in((self.folder / "log").read_text(errors="replace"))

    def status(self) -> dict[str, Any]:
        """Empty if it gives none."""
        return dict(json.loads(self.get("/v1/status") or "{}"))

    def get(self, path: str) -> str:
        context = ssl.create_default_context(cafile=self.folder / "ca.pem")
        try:
            with urllib.request.urlopen(self.url + path, timeout=STATUS_S, context=context) as reply:
                return str(reply.read().decode())
        except (OSError, HTTPException):
            return ""
