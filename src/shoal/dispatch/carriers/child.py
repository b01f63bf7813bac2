"""A dispatcher's child process, and the door through which it is handed new connections."""

import asyncio
import contextlib
import gc
import os
import signal
import socket
import subprocess
import sys
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

import msgspec
import uvloop

from shoal.config import secrets
from shoal.dispatch import _kernels
from shoal.dispatch.carriers.pipe import link_over
from shoal.process import handover
from shoal.process.logs import start_logging
from shoal.system import libc
from shoal.system.cores import unpin
from shoal.system.heap import give_back_forever
from shoal.system.renewal import renew_forever

MODULE = "shoal.dispatch.carriers"
PR_SET_PDEATHSIG = 1
GC_THRESHOLDS = 100_000, 10, 100


def run_child(main: Callable[..., Awaitable[None]]) -> None:
    """The child's side. `main` gets the settings, and the numbers of its pipe, its door and its files."""
    name, (supervisor, *files) = sys.argv[1], map(int, sys.argv[2:])

    async def run() -> None:
        with socket.socket(fileno=sys.stdin.fileno()) as briefing:
            try:
                settings, secret = handover.receive(briefing)
            except msgspec.DecodeError:  # Its dispatcher died while starting it.
                return
        secrets.keep(settings.secret_file, secret)
        start_logging(name, settings.log_level)
        if settings.pinned_cores:
            unpin(supervisor)
        chores = [asyncio.create_task(each) for each in (renew_forever(), give_back_forever())]
        await main(settings, *files)
        for chore in chores:
            chore.cancel()

    if sys.platform == "linux":  # One that hangs would not see its pipe close.
        libc.call("prctl", PR_SET_PDEATHSIG, signal.SIGKILL)
    _kernels.use_huge_pages()
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    uvloop.run(run())


class Child:
    def __init__(self, module: str, name: str, briefing: bytes, files: Sequence[int], tells: Any) -> None:
        """Raises OSError. Set its link's `on_frame`. It exits by itself when its pipe closes."""
        self.name, self.unhanded = name, deque[socket.socket]()
        with contextlib.ExitStack() as lent, contextlib.ExitStack() as kept:

            def pair() -> tuple[socket.socket, socket.socket]:
                ours, theirs = socket.socketpair()
                return kept.enter_context(ours), lent.enter_context(theirs)

            (pipe, its_pipe), (self._door, its_door), (teller, its_input) = pair(), pair(), pair()
            files = its_pipe.fileno(), its_door.fileno(), *files
            command = [sys.executable, "-m", module, name, *map(str, (os.getppid(), *files))]
            self.process = subprocess.Popen(command, stdin=its_input.fileno(), pass_fds=files)
            with teller:
                teller.sendall(briefing)
            self.link = link_over(pipe, tells, blocks=False)
            kept.pop_all()
        self._door.setblocking(False)
        self._loop = asyncio.get_running_loop()

    def hand(self, *connections: socket.socket) -> None:
        """These, and any that were put in `unhanded`."""
        self.unhanded += connections
        self._loop.add_writer(self._door.fileno(), self._hand_over)

    def close_unhanded(self) -> None:
        while self.unhanded:
            self.unhanded.pop().close()

    def kill(self) -> None:
        self.process.kill()
        self._loop.remove_writer(self._door.fileno())
        self._door.close()
        self.close_unhanded()
        self.link.on_frame = None
        self.link.close()

    def _hand_over(self) -> None:
        while self.unhanded:
            try:
                socket.send_fds(self._door, [b"."], [self.unhanded[0].fileno()])
            except BlockingIOError:
                return
            except OSError:  # Its device dials again.
                pass
            self.unhanded.popleft().close()
        self._loop.remove_writer(self._door.fileno())
