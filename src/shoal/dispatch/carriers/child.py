"""A carrier's process, and the door through which it is handed new connections."""

import asyncio
import contextlib
import os
import socket
import subprocess
import sys
from collections import deque
from collections.abc import Callable

from shoal.dispatch.carriers.messages import FromCarrier
from shoal.dispatch.carriers.pipe import link_over
from shoal.dispatch.carriers.remote import CarriedSocket, Listener, RemoteCarrier
from shoal.dispatch.shared_memory import SharedRows, new_ring

MODULE = "shoal.dispatch.carriers"


class Child:
    def __init__(
        self,
        name: str,
        briefing: bytes,
        rows: SharedRows,
        on_socket: Callable[[CarriedSocket, str, str], Listener],
    ) -> None:
        """Raises OSError. It exits by itself when its pipe closes."""
        self.name, self.unhanded = name, deque[socket.socket]()
        with contextlib.ExitStack() as lent, contextlib.ExitStack() as kept:

            def pair() -> tuple[socket.socket, socket.socket]:
                ours, theirs = socket.socketpair()
                return kept.enter_context(ours), lent.enter_context(theirs)

            (pipe, its_pipe), (self._door, its_door), (teller, its_input) = pair(), pair(), pair()
            lent.callback(os.close, ring := new_ring())
            files = its_pipe.fileno(), its_door.fileno(), rows.file, ring
            command = [sys.executable, "-m", MODULE, name, *map(str, (os.getppid(), *files))]
            self.process = subprocess.Popen(command, stdin=its_input.fileno(), pass_fds=files)
            with teller:
                teller.sendall(briefing)
            self.link = link_over(pipe, FromCarrier, blocks=False)
            self.remote = RemoteCarrier(self.link.send, rows, ring, on_socket)
            self.link.on_frame = self.remote.hear
            kept.pop_all()
        self._door.setblocking(False)
        self._loop = asyncio.get_running_loop()

    def hand(self, connection: socket.socket) -> None:
        self.unhanded.append(connection)
        self._loop.add_writer(self._door.fileno(), self._hand_over)

    def kill(self) -> None:
        self.process.kill()
        self._loop.remove_writer(self._door.fileno())
        for each in self._door, *self.unhanded:
            each.close()
        self.link.close()
        self.remote.end()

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
