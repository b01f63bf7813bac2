"""Finding and checking free ports."""

import contextlib
import random
import socket
from collections.abc import Collection, Iterable, Iterator

from shoal.errors import BadInput
from shoal.system.addresses import EVERY_ADDRESS

# Below Linux's ephemeral range, so that no outgoing connection takes a stopped server's port.
# Above the ports of the recorded clusters in tests/upgrade, and those that browsers refuse.
SEARCHED_PORTS = range(10096, 32768)
PAGE_PORTS = 16

# A UDP socket on the first port of each page tells other processes that search that the page is
# spoken for, also while the TCP servers on it are starting or down.
_reservations: list[socket.socket] = []


def reserve_ports(count: int, host: str = "127.0.0.1", taken: Collection[int] = ()) -> int:
    """The first of `count` free TCP ports in a row, reserved until this process ends or releases them."""
    pages = range(SEARCHED_PORTS.start, SEARCHED_PORTS.stop - count, PAGE_PORTS)
    starts = [start for start in pages if not any(start <= port < start + count for port in taken)]
    random.shuffle(starts)
    for start in starts:
        markers = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(0, count, PAGE_PORTS)]
        try:
            for page, marker in enumerate(markers):
                marker.bind(("127.0.0.1", start + page * PAGE_PORTS))
                # Only now, so that a process that asks to can share the page, and no search can.
                marker.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            check_free(host, range(start, start + count))
        except (OSError, BadInput):
            for marker in markers:
                marker.close()
        else:
            _reservations.extend(markers)
            return start
    raise BadInput(f"found no {count} free ports in a row on {host}")


@contextlib.contextmanager
def releasing_ports() -> Iterator[None]:
    """Ends the reservations made within it. A process that starts many clusters would use up the pages."""
    earlier = len(_reservations)
    try:
        yield
    finally:
        while len(_reservations) > earlier:
            _reservations.pop().close()


def bind(host: str, port: int) -> socket.socket:
    """A TCP socket that does not listen yet."""
    bound = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
    try:
        bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        if host == EVERY_ADDRESS:
            bound.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
        bound.bind((host, port))
    except OSError:
        bound.close()
        raise
    return bound


def check_free(host: str, ports: Iterable[int]) -> None:
    for port in ports:
        try:
            bind(host, port).close()
        except OSError as error:
            raise BadInput(f"cannot listen on port {port} of {host}: {error.strerror}") from None
