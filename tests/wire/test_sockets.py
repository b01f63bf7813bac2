"""The dispatcher's WebSockets, against a client that writes its frames by hand."""

import asyncio
import contextlib
import socket
import struct

import aiohttp
import pytest

from shoal.wire import sockets
from shoal.wire.frames import MAX_FRAME_BYTES
from shoal.worker.machine import Machine, Uplink
from tests.clusters import eventually

CONTINUATION, TEXT, BINARY, CLOSE, PING = 0, 1, 2, 8, 9
UPGRADE = (
    b"GET / HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
    b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nX-Forwarded-For: 192.0.2.1\r\n\r\n"
)


def header(kind, size, last=True):
    """With a mask of zeros."""
    if size < 126:
        return struct.pack(">BB4x", last << 7 | kind, 128 | size)
    if size < 1 << 16:
        return struct.pack(">BBH4x", last << 7 | kind, 128 | 126, size)
    return struct.pack(">BBQ4x", last << 7 | kind, 128 | 127, size)


def frame(kind, payload=b"", last=True):
    return header(kind, len(payload), last) + payload


class Recorder:
    def __init__(self, connection=None, *addresses):
        self.connection, self.addresses, self.frames, self.closes = connection, addresses, [], 0

    def on_frame(self, frame):
        self.frames.append(frame)

    def on_close(self):
        self.closes += 1


@pytest.fixture
async def server():
    accepted = []

    def accept(*arguments):
        accepted.append(Recorder(*arguments))
        return accepted[-1]

    listening = await sockets.serve("127.0.0.1", 0, None, accept)
    yield listening.sockets[0].getsockname(), accepted
    listening.close()


@pytest.fixture
async def client(server):
    address, accepted = server
    reader, writer = await asyncio.open_connection(*address)
    writer.write(UPGRADE)
    await reader.readuntil(b"\r\n\r\n")
    yield writer, await eventually(lambda: accepted and accepted[0])
    writer.transport.abort()


async def test_fragments_become_one_message_even_around_a_ping(client):
    writer, heard = client
    writer.write(frame(BINARY, b"a", False) + frame(PING) + frame(CONTINUATION, b"", False))
    writer.write(frame(CONTINUATION, b"b") + frame(BINARY, b"c"))
    await eventually(lambda: heard.frames == [b"ab", b"c"])
    assert (heard.addresses, heard.closes) == (("127.0.0.1", "192.0.2.1"), 0)


@pytest.mark.parametrize(
    "data",
    [
        pytest.param(frame(TEXT, b"hello"), id="text"),
        pytest.param(frame(CONTINUATION, b"x"), id="stray fragment"),
        pytest.param(frame(BINARY, b"x", False) + frame(BINARY, b"y"), id="interleaved"),
        pytest.param(header(BINARY, MAX_FRAME_BYTES + 1), id="too long"),
        pytest.param(
            frame(BINARY, bytes(MAX_FRAME_BYTES), False) + frame(CONTINUATION, b"x"), id="long in parts"
        ),
        pytest.param(frame(BINARY, last=False) + frame(CONTINUATION, last=False) * 2000, id="endless"),
        pytest.param(frame(PING) * 1000, id="pings"),
        pytest.param(frame(CLOSE), id="goodbye"),
    ],
)
async def test_the_connection_ends_once_and_nothing_after_the_fault_is_heard(client, data):
    writer, heard = client
    writer.write(data + frame(BINARY, b"more"))
    await eventually(lambda: heard.closes)
    assert (heard.frames, heard.closes) == ([], 1)


async def test_a_peer_that_reads_nothing_is_cut_off(client):
    writer, heard = client
    writer.transport.pause_reading()
    for _ in range(3 * sockets.MAX_UNSENT_BYTES // MAX_FRAME_BYTES):
        heard.connection.send(bytes(MAX_FRAME_BYTES))
    await eventually(lambda: heard.closes)
    heard.connection.send(b"too late")
    heard.connection.close()


@pytest.mark.parametrize(
    "said", [b"", UPGRADE[:40], b"\x16\x03\x01 not HTTP\r\n\r\n", b"GET / HTTP/1.1\r\n\r\n"]
)
async def test_a_handshake_that_dies_harms_nobody(server, said):
    (host, port), accepted = server
    reader, writer = await asyncio.open_connection(host, port)
    writer.write(said)
    writer.write_eof()
    with contextlib.suppress(ConnectionResetError):
        await reader.read()
    writer.close()
    heard, largest = Recorder(), bytes(MAX_FRAME_BYTES)
    connection = await sockets.dial(f"ws://{host}:{port}", heard)
    connection.send(largest)
    await eventually(lambda: accepted and accepted[0].frames == [largest])
    accepted[0].connection.send(b"last words")
    accepted[0].connection.close()
    await eventually(lambda: heard.closes)
    assert (len(accepted), heard.frames) == (1, [b"last words"])


@pytest.mark.parametrize("answer", [b"", b"HTTP/1.1 503 Busy\r\n\r\n", b"nonsense\r\n\r\n"])
async def test_dialling_raises_oserror_if_the_server_fails_the_handshake(answer):
    async def fail(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(answer)
        writer.close()

    async with await asyncio.start_server(fail, "127.0.0.1", 0) as server:
        with pytest.raises(OSError):
            await sockets.dial(f"ws://127.0.0.1:{server.sockets[0].getsockname()[1]}", Recorder())


async def test_writing_to_a_connection_that_has_just_broken_logs_nothing(server, caplog):
    address, accepted = server
    with socket.create_connection(address) as peer:
        peer.sendall(UPGRADE)
        await eventually(lambda: accepted)
    for _ in range(100):
        accepted[0].connection.send(b"call")
    await eventually(lambda: accepted[0].closes)
    assert not caplog.records


async def test_a_volunteer_takes_the_largest_message():
    def accept(connection, *addresses):
        connection.send(bytes(MAX_FRAME_BYTES))
        return Recorder()

    heard = Recorder()
    async with (
        await sockets.serve("127.0.0.1", 0, None, accept) as server,
        aiohttp.ClientSession() as session,
    ):
        url = f"ws://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        connection = await Machine([], session, None, None, Uplink(None)).dial(url, heard)
        await eventually(lambda: heard.frames or heard.closes)
        connection.close()
        await asyncio.wait([connection.task])
    assert list(map(len, heard.frames)) == [MAX_FRAME_BYTES]
