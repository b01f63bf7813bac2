"""How `shoal worker status`, `pause` and `resume` reach a worker: by two small files in its folder.

A pause is a file, so it outlasts a restart. The worker writes its status only when that file is missing, so
a command asks by deleting it, and a worker that nobody asks leaves the disk alone.
"""

import contextlib
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
from filelock import FileLock, Timeout

from shoal.errors import BadInput
from shoal.system.durable import write_whole
from shoal.worker.identity import FILE_NAME

PAUSE_FILE, STATUS_FILE = "worker-pause.msgpack", "worker-status.msgpack"
LOOK_EVERY_S = 0.25
DRAIN_S = 8.0  # For how long a worker settles its credit, before it rests or stops.
ANSWER_S, POLL_S = 10.0, 0.02
LOCK_WAIT_S = 1.0  # A command may be looking at the lock just as a worker starts.


class Status(msgspec.Struct):
    device: str
    state: str  # As the worker's own output says it.
    resting: bool  # It has left the cluster, and has given its memory back.
    credit: int | None  # In all, once the cluster has said.
    run_credit: int
    unsettled_calls: int
    slices_bytes: int
    budget_bytes: int
    today_bytes: int
    daily_cap_bytes: int | None
    month_bytes: int
    monthly_cap_bytes: int | None
    hours: str | None
    cpu_percent: float | None


def folder_lock(folder: Path, wait_s: float = LOCK_WAIT_S) -> FileLock:
    """A worker holds it for as long as it runs."""
    if (lock := folder / "lock").is_file() and lock.stat().st_size:
        raise BadInput(f"{lock} is not a worker's, and would be emptied: use another --dir")
    return FileLock(lock, wait_s)


def is_running(folder: Path) -> bool:
    try:
        with folder_lock(folder, POLL_S):  # Another command may be looking too.
            return False
    except Timeout:
        return True


def write_pause(folder: Path, until: float) -> None:
    """In Unix time. It may be infinite."""
    write_whole(folder / PAUSE_FILE, msgspec.msgpack.encode(until))


def end_pause(folder: Path) -> None:
    (folder / PAUSE_FILE).unlink(missing_ok=True)


def read_pause(folder: Path) -> float | None:
    """None while nobody can tell, as when the folder's drive is away."""
    try:
        (folder / FILE_NAME).stat()
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            return msgspec.msgpack.decode((folder / PAUSE_FILE).read_bytes(), type=float)
        (folder / FILE_NAME).stat()  # The drive may have gone meanwhile.
    except OSError:
        return None
    return 0.0


def is_asked(folder: Path) -> bool:
    return not (folder / STATUS_FILE).exists()


def answer(folder: Path, status: Status) -> None:
    """A disk that fails stops no call."""
    with contextlib.suppress(OSError):
        (folder / STATUS_FILE).write_bytes(msgspec.msgpack.encode(status))


def ask(folder: Path) -> Status | None:
    """None if no worker runs there."""
    path, end = folder / STATUS_FILE, time.monotonic() + ANSWER_S
    path.unlink(missing_ok=True)
    while is_running(folder):
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):  # It may be half written.
            return msgspec.msgpack.decode(path.read_bytes(), type=Status)
        if time.monotonic() > end:
            raise BadInput(
                f"the worker in {folder} does not answer. It may be suspended, have a full disk, "
                "or need a restart after an upgrade"
            )
    return None


def ask_until(folder: Path, holds: Callable[[Status], bool], most_s: float) -> Status | None:
    end = time.monotonic() + most_s
    while (status := ask(folder)) and not holds(status) and time.monotonic() < end:
        time.sleep(POLL_S)
    return status
