"""Stops the parts that `shoal up` started, if it is killed before it can do so itself.

The reaper is a process of its own, so the parts' commands stay fit for a script to run again.
"""

import contextlib
import os
import signal
import subprocess
import sys
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

import psutil

GRACE_S = 10.0


class Reaper:
    def __init__(self, index_file: Path, lock_fds: Sequence[int]) -> None:
        """It shares the folder's lock, so that no new run begins among the remains of this one."""
        self._process = subprocess.Popen(
            [sys.executable, "-m", __name__, str(index_file)],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            bufsize=0,
            pass_fds=lock_fds,
            start_new_session=True,
        )

    def watch(self, pgid: int, turn: int) -> None:
        """Groups with a lower `turn` are stopped first."""
        assert self._process.stdin
        with contextlib.suppress(BrokenPipeError):
            self._process.stdin.write(f"{turn} {pgid}\n".encode())

    def dismiss(self) -> None:
        self._process.kill()
        self._process.communicate()


def _stop(leaders: list[psutil.Process]) -> None:
    """psutil knows a process by its start time too, so it leaves alone one that has only reused the id."""
    for leader in leaders:
        _signal_group(leader, signal.SIGCONT)
        with contextlib.suppress(psutil.NoSuchProcess):
            leader.terminate()
    for leader in psutil.wait_procs(leaders, GRACE_S)[1]:
        _signal_group(leader, signal.SIGKILL)


def _signal_group(leader: psutil.Process, number: int) -> None:
    if leader.is_running():
        with contextlib.suppress(ProcessLookupError):
            os.killpg(leader.pid, number)


def _main(index_file: Path) -> None:
    turns: dict[int, list[psutil.Process]] = defaultdict(list)
    for line in sys.stdin:  # It ends when `shoal up` does.
        turn, pgid = map(int, line.split())
        with contextlib.suppress(psutil.NoSuchProcess):
            turns[turn].append(psutil.Process(pgid))
    index_file.unlink(missing_ok=True)
    for turn in sorted(turns):
        _stop(turns[turn])


if __name__ == "__main__":
    _main(Path(sys.argv[1]))
