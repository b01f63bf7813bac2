import asyncio
import contextlib
import struct

import msgspec
import pytest

from shoal.wire import peers
from shoal.wire.row_messages import Drop, Mixed
from tests.clusters import eventually

SECURITY = peers.Security(b"t" * 32)


def frame(*messages):
    body = msgspec.msgpack.encode(messages)
    return struct.pack("<I", len(body)) + body


@pytest.fixture
async def server(monkeypatch):
    """It echoes, and records what it hears and loses."""
    monkeypatch.setattr(peers, "TICK_S", 0.02)
    heard, lost = [], []

    def echo(link, message):
        heard.append(message)
        link.send(message)

    listening = await peers.serve("127.0.0.1", 0, SECURITY, Drop | Mixed, echo, lost.append)
    yield listening.sockets[0].getsockname(), heard, lost
    listening.close()


async def say_until_closed(address, data):
    reader, writer = await asyncio.open_connection(*address)
    writer.write(data)
    with contextlib.suppress(ConnectionResetError):
        await reader.read()
    writer.close()


@pytest.mark.parametrize("chunk_bytes", [1, 3, 37, 10_000])
async def test_messages_arrive_whole_and_in_order_however_the_bytes_are_cut(server, chunk_bytes):
    address, heard, _ = server
    said = [Drop(1), Mixed(2, True, bytes(range(200))), Drop(3)]
    data = SECURITY.token + frame() + frame(*said[:2]) + frame() + frame(said[2])
    _, writer = await asyncio.open_connection(*address)
    for start in range(0, len(data), chunk_bytes):
        writer.write(data[start : start + chunk_bytes])
        await asyncio.sleep(0.001)
    await eventually(lambda: heard == said)
    writer.close()


@pytest.mark.parametrize(
    "data",
    [
        pytest.param(b"u" * 32 + frame(Drop(1)), id="another token"),
        pytest.param(frame(*[Drop(1)] * 10), id="no token"),
        pytest.param(SECURITY.token + struct.pack("<I", peers.MAX_FRAME_BYTES + 1), id="too long"),
        pytest.param(SECURITY.token + frame("nonsense") + frame(Drop(1)), id="malformed"),
    ],
)
async def test_a_bad_peer_is_cut_off_unheard(server, data):
    address, heard, _ = server
    await say_until_closed(address, data)
    assert heard == []


@pytest.mark.parametrize("data", [b"", SECURITY.token + frame()])
async def test_a_silent_peer_is_cut_off(server, monkeypatch, data):
    monkeypatch.setattr(peers, "SERVER_PATIENCE_S", 0.2)
    address, _, lost = server
    await say_until_closed(address, data)
    await eventually(lambda: len(lost) == bool(data))


async def test_an_idle_link_lasts_and_a_lost_one_is_dialled_again(server):
    address, _, lost = server
    echoes, links = [], []
    dialer = peers.Dialer(
        *address,
        SECURITY,
        Drop | Mixed,
        lambda _, message: echoes.append(message),
        links.append,
        patience_s=0.5,
    )
    await eventually(lambda: dialer.link)
    await asyncio.sleep(1.5)
    large = Mixed(1, True, bytes(5 << 20))
    dialer.link.send(large)
    await eventually(lambda: echoes == [large])
    assert len(links) == 1
    dialer.link.close()
    await eventually(lambda: len(links) == 2)
    dialer.close()
    await eventually(lambda: len(lost) == 2)
