"""Waits, without reading it, for all of a TLS client's first message. Its last byte starts the dear work."""

import asyncio
import socket

MAX_BYTES, MAX_RECORDS = 32 << 10, 16  # A hello with more never counts as whole.
FIRST_PAUSE_S = 0.002
_HANDSHAKE, _RECORD_HEAD_BYTES, _MESSAGE_HEAD_BYTES = b"\x16", 5, 4


async def until_hello(connection: socket.socket) -> None:
    loop, readable, pause_s = asyncio.get_running_loop(), asyncio.Event(), FIRST_PAUSE_S
    loop.add_reader(connection.fileno(), readable.set)
    try:
        await readable.wait()
    finally:
        loop.remove_reader(connection.fileno())
    while is_partial(connection.recv(MAX_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)):
        await asyncio.sleep(pause_s)  # It stays readable, so the loop can't tell when more has come.
        pause_s *= 2


def is_partial(data: bytes) -> bool:
    """What is no handshake is not, since TLS refuses it."""
    if not data.startswith(_HANDSHAKE):
        return False
    message = b""
    for _ in range(MAX_RECORDS):
        end = _RECORD_HEAD_BYTES + int.from_bytes(data[3:_RECORD_HEAD_BYTES])
        if len(data) < end:
            break
        message, data = message + data[_RECORD_HEAD_BYTES:end], data[end:]
        if len(message) >= _MESSAGE_HEAD_BYTES + int.from_bytes(message[1:_MESSAGE_HEAD_BYTES]):
            return False
    return True
