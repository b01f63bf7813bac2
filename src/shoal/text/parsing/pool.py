"""Starts one version's parsers, and talks to them without ever having to wait."""

import contextlib
import select
import socket
import subprocess
import sys
import weakref
from collections.abc import Callable, Iterator

import msgspec
import psutil

from shoal.runtime.threads import WatchedThreads
from shoal.text.parsing.messages import LENGTH, Ask, Mask, Tokens, framed

KEPT_GRAMMARS = 32  # Compiled, for the next reply. Running replies don't need them.
SEND_TIMEOUT_S = 10.0


class Lost(Exception):
    pass


class Line:
    """To one reply's process."""

    def __init__(self, link: socket.socket) -> None:
        link.setblocking(False)
        self._link = link
        self._unsent, self._unread = bytearray(), bytearray()
        self.close = weakref.finalize(self, link.close)

    def ask(self, ask: Ask) -> None:
        self._unsent += framed(ask)

    def masks(self) -> Iterator[Mask]:
        """Those that have come. Raises `Lost` after the last, if the process is gone."""
        with contextlib.suppress(OSError):  # If it is gone, the reading finds out.
            while self._unsent:
                del self._unsent[: self._link.send(self._unsent)]
        try:
            while data := self._link.recv(1 << 16):
                self._unread += data
                while len(self._unread) >= LENGTH.size:
                    end = LENGTH.size + LENGTH.unpack_from(self._unread)[0]
                    if len(self._unread) < end:
                        break
                    packed, self._unread = self._unread[LENGTH.size : end], self._unread[end:]
                    yield msgspec.msgpack.decode(packed, type=Mask)
        except BlockingIOError:
            return
        except OSError:
            pass
        raise Lost

    def wait(self, timeout_s: float) -> None:
        poll = select.poll()
        poll.register(self._link, select.POLLIN | (select.POLLOUT if self._unsent else 0))
        poll.poll(timeout_s * 1000)


class Parsers:
    def __init__(self, tokens: Callable[[], Tokens]) -> None:
        self._tree = _Tree(tokens)
        self._thread = WatchedThreads(1, "parsers")  # All that may block is done there, in order.

    def open(self, grammar: str) -> Line:
        near, far = socket.socketpair()
        self._thread.submit(self._tree.attach, grammar, far)
        return Line(near)

    def are_computing(self) -> bool:
        """Whether one of the processes runs or waits for a core, and none is stopped."""
        statuses = set()
        for root in self._tree.roots:
            with contextlib.suppress(psutil.NoSuchProcess):
                parent = psutil.Process(root.pid)
                for process in (parent, *parent.children(recursive=True)):
                    with contextlib.suppress(psutil.NoSuchProcess):
                        statuses.add(process.status())
        return psutil.STATUS_RUNNING in statuses and psutil.STATUS_STOPPED not in statuses

    def start_over(self) -> None:
        """One of the processes may be frozen."""
        self._thread.submit(self._tree.drop)


class _Tree:
    def __init__(self, tokens: Callable[[], Tokens]) -> None:
        self._tokens = tokens
        self._root: socket.socket | None = None
        self._grammars: dict[str, socket.socket] = {}  # The least recently used first.
        self.roots: list[subprocess.Popen[bytes]] = []
        self._close: Callable[[], object] = lambda: None

    def attach(self, grammar: str, reply: socket.socket) -> None:
        """Should it fail, the reply's socket just closes."""
        with reply:
            known = self._grammars.pop(grammar, None)
            if not (known and _hand_over(known, reply)):
                known = self._compile(grammar)
                if not _hand_over(known, reply):
                    return
            self._grammars[grammar] = known
            if len(self._grammars) > KEPT_GRAMMARS:
                self._grammars.pop(next(iter(self._grammars))).close()

    def drop(self) -> None:
        self._close()
        self._root = None

    def _compile(self, grammar: str) -> socket.socket:
        near, far = _pair()
        with far:
            if not (self._root and _hand_over(self._root, far)):
                _hand_over(self._start(), far)
        with contextlib.suppress(OSError):
            near.sendall(framed(grammar))
        return near

    def _start(self) -> socket.socket:
        self.drop()
        self._root, far = _pair()
        self._close = weakref.finalize(self, _close_all, self._root, self._grammars)
        self.roots = [root for root in self.roots if root.poll() is None]
        with far:
            command = [sys.executable, "-P", "-m", "shoal.text.parsing.process"]
            # What a crash prints could quote a schema.
            quiet = subprocess.DEVNULL
            self.roots.append(subprocess.Popen(command, stdin=far.fileno(), stdout=quiet, stderr=quiet))
        self._root.sendall(framed(self._tokens()))
        return self._root


def _pair() -> tuple[socket.socket, socket.socket]:
    near, far = socket.socketpair()
    near.settimeout(SEND_TIMEOUT_S)
    return near, far


def _hand_over(link: socket.socket, handed: socket.socket) -> bool:
    try:
        socket.send_fds(link, [b"."], [handed.fileno()])
    except OSError:
        link.close()
        return False
    return True


def _close_all(root: socket.socket, grammars: dict[str, socket.socket]) -> None:
    for link in (root, *grammars.values()):
        link.close()
    grammars.clear()
