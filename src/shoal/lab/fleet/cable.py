"""The network of a paced run: the devices are at the far end of a virtual cable that carries small packets.

Both ends are in network namespaces that the run makes, and that end with it. The near end is the loopback's
127.0.0.1, so no setting changes. It hands over many packets at once, as a card does, and the far end one.
"""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from shoal.errors import BadInput
from shoal.system import libc

CLONE_NEWNET = 0x40000000
OWN_NAMESPACE = "/proc/thread-self/ns/net"
FAR_ADDRESS = "127.1.0.2"
# The cable has no delay of its own, so TCP's window must not be what sets a socket's pace.
WIDE_OPEN = "initcwnd 1000 initrwnd 1000 congctl reno"


class Cable:
    def __init__(self) -> None:
        """Moves this thread, and all that it starts from now on, to the near end."""
        self._far, self._near = _enter_new_namespace(), _enter_new_namespace()
        _configure(
            "near",
            "link set lo up",
            f"link add near up type veth peer name far netns /proc/{os.getpid()}/fd/{self._far}",
            f"route add {FAR_ADDRESS} dev near src 127.0.0.1 table local {WIDE_OPEN}",
        )
        with self.far_end():
            _configure(
                "far",
                "link set far gso_max_segs 1 up",
                f"address add {FAR_ADDRESS} dev far",
                f"route add 127.0.0.1 dev far src {FAR_ADDRESS} {WIDE_OPEN}",
            )

    @contextlib.contextmanager
    def far_end(self) -> Iterator[None]:
        """Processes that are started in the block stay there."""
        libc.call("setns", self._far, CLONE_NEWNET)
        try:
            yield
        finally:
            libc.call("setns", self._near, CLONE_NEWNET)


def _enter_new_namespace() -> int:
    try:
        libc.call("unshare", CLONE_NEWNET)
    except PermissionError:
        raise BadInput(
            "a paced run makes network namespaces: run it as root, or under `unshare -r`"
        ) from None
    return os.open(OWN_NAMESPACE, os.O_RDONLY)


def _configure(end: str, *commands: str) -> None:
    for command in commands:
        subprocess.run(["ip", *command.split()], check=True)
    settings = Path("/proc/sys/net/ipv4")
    (settings / f"conf/{end}/route_localnet").write_text("1")
    (settings / "tcp_slow_start_after_idle").write_text("0")
