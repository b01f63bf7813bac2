"""What the kernel knows of the time that a client has waited, and of what it has read. Only Linux says.

It knows when bytes reached this machine, which may be long before a busy process reads them, and how long a
round trip takes. It can't know of a packet that was lost on its way here, or of a wait at a proxy.
"""

import contextlib
import socket
import struct
import time

KERNEL_TICK_S = 0.01  # At most.

_TCP_INFO = struct.Struct(
    "52xI92xI"
)  # Milliseconds since the last data; the least round trip, in microseconds.
_ACKNOWLEDGED = struct.Struct("120xQ")
_SO_MEMINFO, _SEND_BUFFER = 55, struct.Struct("12xI4xI")  # Its size, and what it holds.
_CLOSED, _CLOSE_WAIT = b"\x07", b"\x08"  # States of a connection.
_UNMEASURED_US = 2**32 - 1
_UNTOLD = AttributeError, OSError, struct.error, ValueError  # The last is uvloop's, once it has closed.


def sent_s(connection: socket.socket) -> float:
    """When its last bytes were sent, set back further by the time that an answer needs to get there."""
    heard_s, round_trip_s = _read(connection)
    return heard_s - round_trip_s


def dialled_s(connection: socket.socket) -> float:
    """The same for one that has just been accepted, whose client spent a round trip on opening it."""
    heard_s, round_trip_s = _read(connection)
    return heard_s - 2 * round_trip_s


def taken_bytes(connection: socket.socket) -> int:
    """What the other end has acknowledged, or 0 if the kernel does not say."""
    with contextlib.suppress(*_UNTOLD):
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _ACKNOWLEDGED.size)
        return int(_ACKNOWLEDGED.unpack(info)[0])
    return 0


def room_bytes(connection: socket.socket) -> int:
    """What the kernel would take to send now, or 0 if it does not say."""
    size_bytes, held_bytes = _send_buffer(connection)
    return max(size_bytes - held_bytes, 0)


def untaken_bytes(connection: socket.socket) -> int:
    """What the kernel holds until the other end acknowledges it, or 0 if it does not say."""
    return _send_buffer(connection)[1]


def _send_buffer(connection: socket.socket) -> tuple[int, int]:
    with contextlib.suppress(*_UNTOLD):
        info = connection.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _SEND_BUFFER.size)
        return _SEND_BUFFER.unpack(info)
    return 0, 0


def check_open(connection: socket.socket) -> None:
    """Raises if the other end has hung up, though what it sent before is still unread."""
    state = b""
    with contextlib.suppress(*_UNTOLD):
        state = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)
    if state in (_CLOSED, _CLOSE_WAIT):
        raise ConnectionResetError


def _read(connection: socket.socket) -> tuple[float, float]:
    ago_ms = round_trip_us = 0
    with contextlib.suppress(*_UNTOLD):
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        ago_ms, round_trip_us = _TCP_INFO.unpack(info)
    heard_s = time.monotonic() - max(ago_ms / 1000 - KERNEL_TICK_S, 0.0)
    return heard_s, 0.0 if round_trip_us == _UNMEASURED_US else round_trip_us / 1e6
