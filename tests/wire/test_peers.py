import asyncio
import contextlib
import socket
import ssl
import struct
from unittest.mock import AsyncMock, Mock

import aiofastnet
import msgspec
import pytest
import uvloop

from shoal.deploy.certificates import make_authority, make_certificate
from shoal.wire import peers
from shoal.wire.chat_messages import Failed, FromEngine, Start, Stop, ToEngine, Token
from shoal.wire.row_messages import Drop, ExpertOutput
from tests.clusters import eventually
from tests.cycles import no_collector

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

    listening = await peers.serve("127.0.0.1", 0, SECURITY, Drop | ExpertOutput, echo, lost.append)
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
    said = [Drop(1), ExpertOutput(2, True, bytes(range(200))), Drop(3)]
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
    monkeypatch.setattr(peers, "SERVER_TIMEOUT_S", 0.2)
    address, _, lost = server
    await say_until_closed(address, data)
    await eventually(lambda: len(lost) == bool(data))


async def test_an_idle_link_lasts_and_a_lost_one_is_dialled_again(server):
    address, _, lost = server
    echoes, links = [], []
    dialer = peers.Dialer(
        *address,
        SECURITY,
        Drop | ExpertOutput,
        lambda _, message: echoes.append(message),
        links.append,
        timeout_s=0.5,
    )
    await eventually(lambda: dialer.link)
    await asyncio.sleep(1.5)
    large = ExpertOutput(1, True, bytes(5 << 20))
    dialer.link.send(large)
    await eventually(lambda: echoes == [large])
    assert len(links) == 1
    dialer.link.close()
    await eventually(lambda: len(links) == 2)
    dialer.close()
    await eventually(lambda: len(lost) == 2)


def keep_alives(link, *heard):
    """How many it writes in 10 s, while its peer's come at every tick."""
    link.connection_made(transport := Mock(is_closing=lambda: False, get_write_buffer_size=lambda: 0))
    link.data_received(SECURITY.token * bool(link._awaited_token) + frame(*heard))
    transport.write.reset_mock()
    for _ in range(round(10 / peers.TICK_S) + 1):
        link._timer.cancel()
        link.data_received(frame())
        link._tick()
    link.connection_lost(None)
    assert {bytes(call.args[0]) for call in transport.write.call_args_list} == {frame()}
    return transport.write.call_count


@pytest.mark.parametrize(
    ("options", "heard", "count"),
    [
        ({}, [], 50),
        ({"dialer_timeout_s": 5}, [Drop(1)], 10),
        ({"is_probed": True}, [], 16),
        ({"is_probed": True}, [Drop(1)], 50),
    ],
)
async def test_a_server_speaks_as_often_as_its_diallers_need(monkeypatch, options, heard, count):
    monkeypatch.setattr(aiofastnet, "create_server", listen := AsyncMock())
    await peers.serve("127.0.0.1", 0, SECURITY, Drop, lambda *_: None, **options)
    assert keep_alives(listen.call_args.args[1](), *heard) == count


async def test_a_dialler_speaks_as_often_as_a_server_needs(monkeypatch):
    monkeypatch.setattr(peers.Dialer, "_keep", keep := AsyncMock())
    peers.Dialer("127.0.0.1", 0, SECURITY, Drop, print).close()
    assert keep_alives(keep.call_args.args[0]()) == 5


async def test_a_dial_that_is_cancelled_as_it_succeeds_leaves_no_transport_on_a_closed_socket(
    tmp_path, monkeypatch
):
    authority, key = make_authority()
    (tmp_path / "own.pem").write_text("".join(make_certificate("own", ["127.0.0.1"], authority, key)))
    server_tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_tls.load_cert_chain(tmp_path / "own.pem")
    security = peers.Security(SECURITY.token, server_tls, ssl.create_default_context(cadata=authority))

    class Deaf(asyncio.Protocol):
        def connection_made(self, transport):
            transport.pause_reading()
            transports.append(transport)

    def cancel_the_dial(link, transport):
        dialled.append((transport, transport.get_extra_info("socket")))
        link._timer = loop.call_later(0, int)
        dialer.close()

    loop, transports, dialled = asyncio.get_running_loop(), [], []
    listening = await aiofastnet.create_server(loop, Deaf, "127.0.0.1", 0, ssl=server_tls)
    monkeypatch.setattr(peers.Link, "connection_made", cancel_the_dial)
    dialer = peers.Dialer(*listening.sockets[0].getsockname(), security, Drop, print)
    await asyncio.wait([dialer._task])
    ((transport, own_socket),) = dialled
    assert own_socket.fileno() >= 0  # The transport still waits for the peer's goodbye.
    for each in (transport, *transports):
        each.abort()
    listening.close()


async def test_a_message_that_cannot_be_encoded_fails_only_its_stream():
    at_engine, at_front, lost = [], [], []

    def answer(link, message):
        at_engine.append(message)
        if isinstance(message, Start):
            link.send(Failed(1, "grammar", refusal="\ud83d") if message.stream == 1 else Token(2, 7, b""))

    engine = await peers.serve("127.0.0.1", 0, SECURITY, ToEngine, answer, lost.append)
    address = engine.sockets[0].getsockname()
    front = peers.Dialer(*address, SECURITY, FromEngine, lambda _, said: at_front.append(said), timeout_s=60)
    with contextlib.closing(engine), contextlib.closing(front):
        await eventually(lambda: front.link)
        for stream, seed in enumerate([1 << 64, 0, 0]):
            front.link.send(Start(stream, b"", "", "", [], seed, 1.0, 1.0, 1, [], b"", None))
        await eventually(lambda: lost or len(at_front) == 3)
        broken = [Failed(stream, "grammar", is_engines_fault=True) for stream in (0, 1)]
        assert at_front == [*broken, Token(2, 7, b"")]
        assert Stop(1) in at_engine and not lost


async def test_a_turns_messages_may_weigh_more_than_a_frame_and_a_single_one_may_not(
    server, monkeypatch, caplog
):
    monkeypatch.setattr(peers, "MAX_FRAME_BYTES", 4_000_000)
    monkeypatch.setattr(peers, "LARGE_FRAME_BYTES", 1_000_000)
    address, heard, lost = server
    dialer = peers.Dialer(*address, SECURITY, Drop | ExpertOutput, lambda *_: None, timeout_s=60)
    with contextlib.closing(dialer):
        link = await eventually(lambda: dialer.link)
        for message in (said := [ExpertOutput(at, True, bytes(500_000 * at)) for at in range(8)]):
            link.send(message)
        await eventually(lambda: lost or heard == said)
        assert not lost
        link.send(ExpertOutput(8, True, bytes(4_000_000)))
        await eventually(lambda: lost)
        assert "ExpertOutput could not be encoded" in caplog.text


def test_dials_that_fail_leave_no_cycles(monkeypatch):
    async def dial_in_vain():
        with socket.socket() as unheard, no_collector() as garbage:
            unheard.bind(("127.0.0.1", 0))
            dialer = peers.Dialer(*unheard.getsockname(), SECURITY, Drop, print)
            await eventually(lambda: len(failures) > 5)
            dialer.close()
            return garbage()

    failures = []
    monkeypatch.setattr(peers, "REDIAL_S", (0.0, 0.0))
    monkeypatch.setattr(peers.log, "log", lambda *_: failures.append(None))
    assert "builtins.ConnectionRefusedError" not in uvloop.run(dial_in_vain())
