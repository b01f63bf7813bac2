"""Runs the worker with the volunteer's choices, and starts it again if it ends or they change."""

import contextlib
import logging
import subprocess
import sys
import threading
from logging.handlers import RotatingFileHandler
from pathlib import Path
from typing import Any

import psutil
from filelock import FileLock, Timeout

from shoal.cli.desktop import choices
from shoal.cli.traffic_cap import FILE_NAME as CAP_NAME
from shoal.errors import BadInput
from shoal.worker import control, login_service
from shoal.worker.identity import CLUSTER_KEY_NAME
from shoal.worker.upgrading import command_line

LOG_NAME, LOCK_NAME = "worker.log", "keeper.lock"
WORKER_LOCK_NAME = "kept-worker.lock"  # The keeper holds it while its own worker runs.
LOG_BYTES = 1_000_000
LOOK_S, RESTART_S = 0.5, 10.0
OPTIONS = "-X", "utf8", "-P", "-m"


def spawn(*words: str, **options: Any) -> "subprocess.Popen[str]":
    """Under `pythonw` it has no window either."""
    command = [sys.executable, *OPTIONS, *words]
    return subprocess.Popen(command, stdin=subprocess.DEVNULL, encoding="utf-8", errors="replace", **options)


def start(folder: Path) -> None:
    """A second keeper ends at once."""
    spawn("shoal.cli.desktop", f"--dir={folder}", "keep", start_new_session=True)


def obstacle(folder: Path) -> str:
    """Why the window's choices can't be in force. Another's worker has options that the window lacks."""
    if login_service.uses(folder):
        remove = command_line(sys.executable, "-m", "shoal", "worker", "--remove-service")
        return (
            f"A service lends from this folder, with its own options. To choose here instead, run: {remove}"
        )
    try:  # It looks twice, since the keeper's worker may start or end meanwhile.
        if not _has_worker(folder) and control.is_running(folder) and not _has_worker(folder):
            return (
                "A terminal's worker lends from this folder, with its own options. To choose here, stop it."
            )
    except BadInput as error:
        return str(error)
    return ""


def _has_worker(folder: Path) -> bool:
    try:
        with FileLock(folder / WORKER_LOCK_NAME, control.POLL_S):
            return False
    except Timeout:
        return True


def put_in_force(folder: Path, typed: choices.Choices) -> str:
    """As `choices.save`, but refused if they would not reach the worker, whose cap and key they'd change."""
    if why := obstacle(folder):
        raise BadInput(why)
    note = choices.save(folder, typed)
    start(folder)
    return note


def last_words(folder: Path) -> str:
    """Of the latest worker, which say why it ended."""
    with contextlib.suppress(OSError, IndexError):
        return (folder / LOG_NAME).read_text("utf-8", "replace").strip().splitlines()[-1]
    return ""


def keep(folder: Path, ended: threading.Event, restart_s: float = RESTART_S) -> None:
    if not choices.load(folder):
        return
    with contextlib.suppress(Timeout), FileLock(folder / LOCK_NAME, 0):
        _end_orphans(folder)
        log = RotatingFileHandler(folder / LOG_NAME, maxBytes=LOG_BYTES, backupCount=1, encoding="utf-8")
        log.setFormatter(logging.Formatter("%(asctime)s %(message)s"))
        with contextlib.closing(log):
            while not ended.is_set():
                stamps = _stamps(folder)
                if (chosen := choices.load(folder)) and not obstacle(folder):
                    with FileLock(folder / WORKER_LOCK_NAME):
                        _run_once(folder, chosen, stamps, log, ended)
                if stamps == _stamps(folder):
                    ended.wait(restart_s)


def _end_orphans(folder: Path) -> None:
    """A killed keeper's worker would hold the folder, and go on with its old cap and budget."""
    opening = [*OPTIONS, "shoal", "worker"]
    for process in psutil.process_iter(["cmdline"]):
        words = (process.info["cmdline"] or [])[1:]
        if words[: len(opening)] == opening and words[-1] == f"--dir={folder}":
            _kill(process.pid)


def _kill(pid: int) -> None:
    """Windows has no gentle signal. A worker's receipts are on the disk, and the next one claims them."""
    with contextlib.suppress(psutil.NoSuchProcess):
        parent = psutil.Process(pid)
        for process in (parent, *parent.children(recursive=True)):
            process.kill()


def _stamps(folder: Path) -> list[int]:
    files = (folder / name for name in (choices.FILE_NAME, choices.CA_NAME, CAP_NAME, CLUSTER_KEY_NAME))
    return [file.stat().st_mtime_ns for file in files if file.exists()]


def _run_once(
    folder: Path, chosen: choices.Choices, stamps: list[int], log: logging.Handler, ended: threading.Event
) -> None:
    words = "shoal", "worker", *chosen.arguments(folder), f"--dir={folder}"
    with spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as worker:
        reader = threading.Thread(target=_copy_lines, args=(worker, log))
        reader.start()
        while worker.poll() is None and stamps == _stamps(folder) and not ended.wait(LOOK_S):
            pass
        if worker.poll() is None:
            _kill(worker.pid)
        reader.join()


def _copy_lines(worker: "subprocess.Popen[str]", log: logging.Handler) -> None:
    for line in worker.stdout or ():
        log.handle(logging.makeLogRecord({"msg": line.rstrip()}))
