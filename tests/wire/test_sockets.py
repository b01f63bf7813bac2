"""The dispatcher's WebSockets, against a client that writes its frames by hand."""

import asyncio
import contextlib
import random
import socket
import ssl
import struct
import sys
from functools import partial

import aiohttp
import pytest
import uvloop

from shoal.wire import sockets
from shoal.wire.frames import MAX_FRAME_BYTES
from shoal.worker.machine import Machine, Uplink
from tests.clusters import eventually
from tests.wire.streams import SIZES, contexts, fuzz_stream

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


@pytest.mark.parametrize("last", [frame(BINARY, b"result"), header(BINARY, 9000)], ids=["whole", "begun"])
def test_a_reset_behind_unread_bytes_ends_the_connection_at_once(last):
    """uvloop tells of a socket's error only once, and then no longer watches it."""

    async def play():
        accepted = []
        listening = await sockets.serve(
            "127.0.0.1", 0, None, lambda *arguments: accepted.append(Recorder(*arguments)) or accepted[-1]
        )
        with socket.create_connection(listening.sockets[0].getsockname()) as peer:
            peer.sendall(UPGRADE)
            await eventually(lambda: accepted)
            peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            peer.send(last, socket.MSG_DONTWAIT)
        listening.close()
        await eventually(lambda: accepted[0].closes)
        accepted[0].connection.send(b"call")

    uvloop.run(play())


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
    server = await sockets.serve("127.0.0.1", 0, None, accept)
    async with aiohttp.ClientSession() as session:
        url = f"ws://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        connection = await Machine([], session, None, None, Uplink(None)).dial(url, heard)
        await eventually(lambda: heard.frames or heard.closes)
        connection.close()
        await asyncio.wait([connection.task])
    server.close()
    assert list(map(len, heard.frames)) == [MAX_FRAME_BYTES]


@pytest.mark.parametrize("seed", range(4))
def test_frames_are_read_as_the_standard_says_wherever_they_are_cut(seed):
    rng = random.Random(seed)
    assert 0 < sum(fuzz_stream(rng) for _ in range(60)) < 60


async def test_firefox_s_request_is_understood(server):
    reader, writer = await asyncio.open_connection(*server[0])
    writer.write(UPGRADE.replace(b"Connection: Upgrade", b"Connection: keep-alive, Upgrade"))
    assert (await reader.readline()).split()[1] == b"101"
    writer.close()


async def test_an_endless_head_is_cut_off(server):
    reader, writer = await asyncio.open_connection(*server[0])
    writer.write(UPGRADE[:-2] + b"Padding: x\r\n" * 2000)
    with contextlib.suppress(ConnectionResetError):
        assert not await reader.read()
    assert not server[1]
    writer.close()


@pytest.fixture(params=[ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
async def secure(request):
    """Its port, and its connections."""
    accepted = []

    def accept(*arguments):
        accepted.append(Recorder(*arguments))
        return accepted[-1]

    contexts()[1].maximum_version = request.param
    listening = await sockets.serve("127.0.0.1", 0, contexts()[0], accept)
    yield listening.sockets[0].getsockname()[1], accepted
    contexts()[1].maximum_version = ssl.TLSVersion.MAXIMUM_SUPPORTED
    listening.close()


async def test_another_library_exchanges_every_size_under_tls_and_hears_the_last_words(secure):
    port, accepted = secure
    messages = [random.Random(size).randbytes(size) for size in (*SIZES, MAX_FRAME_BYTES)]
    async with (
        aiohttp.ClientSession() as session,
        session.ws_connect(f"wss://127.0.0.1:{port}", ssl=contexts()[1], max_msg_size=0) as peer,
    ):
        for message in messages:
            await peer.send_bytes(message)
        await eventually(lambda: len(accepted[0].frames) == len(messages))
        for message in accepted[0].frames:
            accepted[0].connection.send(message)
        accepted[0].connection.close()
        assert [(await peer.receive()).data for _ in range(len(messages) + 1)] == [*messages, 1000]
    await eventually(lambda: accepted[0].closes)


async def test_dialling_refuses_a_certificate_that_it_does_not_trust(secure):
    url = f"wss://127.0.0.1:{secure[0]}"
    with pytest.raises(ssl.SSLCertVerificationError):
        await sockets.dial(url, Recorder(), tls=ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    with pytest.raises(ssl.SSLCertVerificationError):
        await sockets.dial(url.replace("127.0.0.1", "127.1"), Recorder(), tls=contexts()[1])
    (await sockets.dial(url, Recorder(), tls=contexts()[1])).close()
    assert len(secure[1]) == 1


@pytest.mark.skipif(sys.platform != "linux", reason="other systems wake for every packet")
async def test_a_socket_wakes_for_the_rest_of_a_frame_and_then_for_any_byte_again(client):
    writer, heard = client
    data = frame(BINARY, bytes(20_000))
    awaited = partial(heard.connection.tcp.getsockopt, socket.SOL_SOCKET, socket.SO_RCVLOWAT)
    writer.write(data[:1000])
    await eventually(lambda: awaited() == len(data) - 1000)
    writer.write(data[1000:])
    await eventually(lambda: heard.frames)
    writer.write(frame(BINARY, b"x") + data[:1000])
    writer.write_eof()
    await eventually(lambda: heard.closes)
    assert list(map(len, heard.frames)) == [20_000, 1]
