"""What Linux counts and dates on a device's socket, and how it paces one."""

import socket
import struct
from collections import Counter

SO_TIMESTAMP, SO_MAX_PACING_RATE = 29, 47
_TCP_INFO = struct.Struct("=120x2Q2I")
_COUNTED = "bytes_from_devices", "bytes_to_devices", "packets_from_devices", "packets_to_devices"


def read_traffic(connection: socket.socket) -> Counter[str]:
    """So far. Bytes are TCP's payload, with TLS and framing. Packets include bare acknowledgements."""
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    return Counter(dict(zip(_COUNTED, _TCP_INFO.unpack(info), strict=True)))


def date_packets(connection: socket.socket) -> None:
    connection.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)


def pace(connection: socket.socket, bytes_per_s: float) -> None:
    connection.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, struct.pack("L", round(bytes_per_s)))
