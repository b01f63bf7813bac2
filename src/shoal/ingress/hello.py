"""A TLS client's first message, which is looked at before the handshake's dear work begins."""

import asyncio
import socket
import struct

MAX_BYTES, MAX_RECORDS = 32 << 10, 16  # A hello with more never counts as whole.
MAX_ENTRIES = 64  # That are read of one list in it.
FIRST_PAUSE_S = 0.002
_HANDSHAKE, _RECORD_HEAD_BYTES, _MESSAGE_HEAD_BYTES = b"\x16", 5, 4
_PEEK = socket.MSG_PEEK | socket.MSG_DONTWAIT
_SESSION_AT = _MESSAGE_HEAD_BYTES + 2 + 32  # After the version and the random bytes.
_SUPPORTED_GROUPS, _KEY_SHARE = 10, 51
_P384, _P521, _X25519 = 24, 25, 29


async def until_hello(connection: socket.socket) -> bytes:
    """Returns it once it is whole, and leaves it unread."""
    try:
        connection.recv(1, _PEEK)
    except BlockingIOError:
        await _until_readable(connection)
    pause_s = FIRST_PAUSE_S
    while (hello := whole_hello(connection.recv(MAX_BYTES, _PEEK))) is None:
        await asyncio.sleep(pause_s)  # It stays readable, so the loop can't tell when more has come.
        pause_s *= 2
    return hello


async def _until_readable(connection: socket.socket) -> None:
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection.fileno(), readable.set)
    try:
        await readable.wait()
    finally:
        loop.remove_reader(connection.fileno())


def whole_hello(data: bytes) -> bytes | None:
    """None while more is to come. Empty for what is no handshake, which TLS will refuse."""
    if not data.startswith(_HANDSHAKE):
        return b""
    message = b""
    for _ in range(MAX_RECORDS):
        end = _RECORD_HEAD_BYTES + int.from_bytes(data[3:_RECORD_HEAD_BYTES])
        if len(data) < end:
            break
        message, data = message + data[_RECORD_HEAD_BYTES:end], data[end:]
        if len(message) >= _MESSAGE_HEAD_BYTES + int.from_bytes(message[1:_MESSAGE_HEAD_BYTES]):
            return message
    return None


def gains_by_x25519(hello: bytes) -> bool:
    """Whether it offers only keys of dear curves, though its client can use X25519 if it is asked to."""
    at = _SESSION_AT
    for length_bytes in 1, 2, 1:  # The session, the ciphers and the compressions.
        at += length_bytes + int.from_bytes(hello[at : at + length_bytes])
    try:
        extensions = _entries(hello[at:])
        groups = struct.iter_unpack(">H", extensions[_SUPPORTED_GROUPS][2 : 2 * MAX_ENTRIES])
        offered = _entries(extensions[_KEY_SHARE]).keys()
    except (KeyError, struct.error):
        return False
    return bool(offered) and offered <= {_P384, _P521} and (_X25519,) in groups


def _entries(listed: bytes) -> dict[int, bytes]:
    """After the list's own length, each has a number, a length and its content."""
    entries, at = {}, 2
    for _ in range(MAX_ENTRIES):
        if at >= len(listed):
            break
        number, size_bytes = struct.unpack_from(">HH", listed, at)
        entries[number] = listed[at + 4 : at + 4 + size_bytes]
        at += 4 + size_bytes
    return entries
