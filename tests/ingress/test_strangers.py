"""What an address without a key may cost a public port, and that others still get in."""

import asyncio
import contextlib
import gc
import socket
import ssl
import time
from collections import Counter
from ipaddress import ip_address
from types import SimpleNamespace
from unittest.mock import Mock

import aiohttp
import pytest
import uvloop
from aiohttp import web

from shoal.cluster.bans import Bans
from shoal.config.ports import bind, reserve_ports
from shoal.front import relay
from shoal.ingress import hello, pacer, strangers
from shoal.ingress import port as public_port
from shoal.ingress.fair_queue import has_room
from shoal.ingress.forwarding import Forwarding
from shoal.ingress.strangers import Visit
from shoal.origin import slice_routes
from shoal.wire import messages
from shoal.wire.credentials import Credentials
from shoal.worker.network import relay_url
from tests.clusters import eventually, working_dispatcher
from tests.turns import counting_turns

GREEDY, OTHER, PROXY = "127.0.0.2", "127.0.0.3", "127.0.0.4"


@pytest.fixture
async def served(tmp_path):
    port = public_port.PublicPort(Forwarding([PROXY], None), lambda request: "Key" in request.headers)
    served, writers = SimpleNamespace(port=reserve_ports(1), burnt_s=0.0, chunks=[], met=[]), []
    (tmp_path / "slice").write_bytes(bytes(8 << 20))

    async def burn(request):
        await asyncio.sleep(0)
        until_s = time.thread_time() + 0.005
        while time.thread_time() < until_s:
            pass
        if "preempted" in request.query:
            time.sleep(0.012)
        served.burnt_s += 0.005
        return web.Response()

    async def greet(request):
        served.met.append(Visit.of(request).stranger)
        return web.Response()

    async def refuse(request):
        return web.Response(status=int(request.match_info["status"]))

    async def send(request):
        response = slice_routes.send_to_stranger(request, tmp_path / "slice", True, Bans())
        served.chunks.append((request.remote, request.transport.get_write_buffer_limits()[1]))
        return response

    async def dial(source, data=b""):
        reader, writer = await asyncio.open_connection("127.0.0.1", served.port, local_addr=(source, 0))
        writers.append(writer)
        writer.write(data)
        return reader

    async def get(source, path="/", **headers):
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(local_addr=(source, 0))) as session:
            return (await session.get(f"http://127.0.0.1:{served.port}{path}", headers=headers)).status

    app = web.Application(middlewares=[port.pace])
    app.add_routes([web.get("/", greet), web.get("/burn", burn), web.get("/slice", send)])
    app.add_routes([web.get("/refused/{status}", refuse)])
    port.was_authorized = lambda request: "status" not in request.match_info
    runner = web.AppRunner(app, shutdown_timeout=0.1)
    await runner.setup()
    served.dial, served.get = dial, get
    async with port.listening(runner, bind("127.0.0.1", served.port)):
        yield served
    for writer in writers:
        writer.close()
    await runner.cleanup()


def count_ended(readers):
    return sum(reader.at_eof() or reader.exception() is not None for reader in readers)


@pytest.mark.parametrize("path", ["/burn", "/burn?preempted"])
async def test_a_flood_gets_its_share_of_the_core_and_waits_alone(served, path):
    began_s = time.monotonic()
    flood = asyncio.gather(*(served.get(GREEDY, path) for _ in range(200)))
    await eventually(lambda: served.burnt_s > 0.1)
    assert await served.get(OTHER) == await served.get(GREEDY, Key="k") == 200
    assert served.burnt_s < 0.5  # They did not wait for the flood.
    assert set(await flood) == {200}
    assert served.burnt_s <= pacer.CORE_SHARE * (time.monotonic() - began_s + pacer.BURST_S)


async def test_unfinished_requests_hold_few_bytes_and_the_small_ones_beside_them_stay(served):
    head = b"GET / HTTP/1.1\r\n" + b"X: %b\r\n" % (b"x" * 8000) * 100
    slow_phone = await served.dial(GREEDY, b"GET / HTTP/1.1\r\n")
    large = [await served.dial(GREEDY, head) for _ in range(60)]
    await eventually(lambda: (len(large) - count_ended(large)) * len(head) <= strangers.MAX_UNFINISHED_BYTES)
    assert not count_ended([slow_phone]) and await served.get(GREEDY) == 200


async def test_idle_connections_make_way_for_their_neighbours(served, monkeypatch):
    monkeypatch.setattr(public_port, "MAX_CONNECTIONS", 20)
    monkeypatch.setattr(strangers, "MAX_IDLE_CONNECTIONS", 5)
    monkeypatch.setattr(strangers, "IDLE_S", 1000)
    keyed = await served.dial(GREEDY, b"GET / HTTP/1.1\r\nHost: a\r\nKey: k\r\n\r\n")
    await keyed.readuntil(b"\r\n\r\n")
    idle = [await served.dial(GREEDY) for _ in range(30)]
    await eventually(lambda: count_ended(idle) == 10)
    assert await served.get(OTHER) == 200
    monkeypatch.setattr(strangers, "IDLE_S", 0)
    await eventually(lambda: count_ended(idle) == 25)
    assert await served.get(GREEDY) == 200
    monkeypatch.setattr(strangers, "FIRST_REQUEST_S", 0)
    await eventually(lambda: count_ended(idle) == 30)
    assert not count_ended([keyed])


async def test_unread_downloads_get_ever_smaller_chunks(served):
    for source in [GREEDY] * 300 + [OTHER]:
        await served.dial(source, b"GET /slice HTTP/1.1\r\nHost: a\r\n\r\n")
    await eventually(lambda: len(served.chunks) == 301)
    assert sum(size for _, size in served.chunks) < 25 << 20
    assert (OTHER, 1 << 20) in served.chunks  # It may pass any number of the flood's, which wait their turns.
    assert max([size for source, size in served.chunks if source == GREEDY][-200:]) < 1 << 20


async def test_a_slash_64_is_one_stranger_and_only_a_trusted_proxy_names_another(served):
    asked = [(PROXY, "2001:db8::1"), (PROXY, "2001:db8::2"), (PROXY, "2001:db8:0:1::1")]
    for source, named in [*asked, (GREEDY, "192.0.2.1"), (GREEDY, "192.0.2.2")]:
        head = f"GET / HTTP/1.1\r\nHost: a\r\nX-Forwarded-For: {named}\r\n\r\n"
        await (await served.dial(source, head.encode())).readline()
    assert [served.met.index(each) for each in served.met] == [0, 0, 2, 3, 3]


def test_each_address_leaves_places_for_the_next():
    held = []
    for _ in range(4):
        own = 0
        while has_room(own, sum(held) + own, 2048):
            own += 1
        held.append(own)
    assert held == [1024, 512, 256, 128]


async def test_handshakes_that_fail_or_hang_leave_no_place_taken(monkeypatch):
    monkeypatch.setattr(public_port, "HANDSHAKE_S", 0.2)
    port, number = public_port.PublicPort(Forwarding([], None), lambda request: False), reserve_ports(1)
    runner = web.AppRunner(web.Application())
    await runner.setup()
    async with port.listening(runner, bind("127.0.0.1", number), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)):
        for data in b"", b"GET / HTTP/1.1\r\n\r\n":
            reader, writer = await asyncio.open_connection("127.0.0.1", number)
            writer.write(data)
            with contextlib.closing(writer), contextlib.suppress(ConnectionError):
                await reader.read()
        await eventually(lambda: not port._strangers)
    await runner.cleanup()


def client_hello(records):
    sent = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent, server_hostname="a").do_handshake()
    head, message = sent.read(3), sent.read()[2:]
    parts = [*(message[at : at + 1] for at in range(records - 1)), message[records - 1 :]]
    return b"".join(head + len(part).to_bytes(2) + part for part in parts)


@pytest.mark.parametrize("records", [1, 2, hello.MAX_RECORDS])
def test_a_hello_is_partial_until_its_last_byte(records):
    data = client_hello(records)
    assert [size for size in range(1, len(data) + 1) if hello.whole_hello(data[:size])] == [len(data)]


@pytest.mark.parametrize("records", [0, 1, 2], ids=["silent", "in a record", "in a second record"])
def test_handshakes_that_come_together_are_spread_over_turns_however_slow(records, monkeypatch):
    """The server has no certificate, so each fails at its first message."""
    turn, turns = 0, []
    data = client_hello(records) if records else b"GET / HTTP/1.1\r\n\r\n"
    early, late = (data[:-1], data[-1:]) if records else (b"", data)

    async def count_turns():
        nonlocal turn
        while True:
            turn += 1
            await asyncio.sleep(0)

    class Slow(public_port.MeteredTls):
        def do_handshake(self):
            time.sleep(0.01)  # As on a crowded core.
            try:
                super().do_handshake()
            except ssl.SSLWantReadError:
                raise
            except ssl.SSLError:
                turns.append(turn)
                raise

    async def greet_all():
        port, number = public_port.PublicPort(Forwarding([], None), lambda request: False), reserve_ports(1)
        runner, tls = web.AppRunner(web.Application()), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        monkeypatch.setattr(public_port, "MeteredTls", Slow)
        counting = asyncio.create_task(count_turns())
        await runner.setup()
        async with port.listening(runner, bind("127.0.0.1", number), tls):
            with contextlib.ExitStack() as stack:
                dialled = [
                    stack.enter_context(socket.create_connection(("127.0.0.1", number))) for _ in range(60)
                ]
                for connection in dialled:
                    connection.sendall(early)
                await asyncio.sleep(1.5)
                for connection in dialled:
                    connection.sendall(late)
                await eventually(lambda: len(turns) == len(dialled))
        counting.cancel()
        await runner.cleanup()

    uvloop.run(greet_all())
    assert max(Counter(turns).values()) <= public_port.HANDSHAKES_A_TURN


async def handshakes_before_anothers(monkeypatch, herd: list[str]) -> int:
    """How many of a herd from these addresses go first, once another has dialled in their midst."""
    monkeypatch.setattr(public_port, "HANDSHAKES_A_TURN", 1)
    monkeypatch.setattr(public_port, "HANDSHAKE_CPU_S", 0)
    port, number = public_port.PublicPort(Forwarding([], None), lambda request: False), reserve_ports(1)
    runner, greeted, dialled = web.AppRunner(web.Application()), [], contextlib.ExitStack()

    def dial(source):
        connection = socket.create_connection(("127.0.0.1", number), source_address=(source, 0))
        dialled.enter_context(connection).sendall(b"no hello")

    def greet(visit):
        greeted.append(str(visit.address))
        if len(greeted) == 50:
            dial(OTHER)
        raise ConnectionAbortedError

    monkeypatch.setattr(public_port, "METER", SimpleNamespace(set=greet))
    await runner.setup()
    async with port.listening(runner, bind("127.0.0.1", number), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)):
        with dialled:
            for source in herd:
                dial(source)
            await eventually(lambda: len(greeted) > len(herd))
    await runner.cleanup()
    return greeted.index(OTHER) - 50


@pytest.mark.parametrize(("addresses", "each"), [(1, 120), (40, 8), (254, 1)])
async def test_another_addresss_handshake_passes_a_herds(monkeypatch, addresses, each):
    herd = [f"127.0.1.{1 + number}" for number in range(addresses)] * each
    assert await handshakes_before_anothers(monkeypatch, herd) < 8


@pytest.mark.cluster
async def test_a_carriers_phones_all_get_through_the_relay(up):
    cluster = up("--workers", 0)
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, local_addr=(GREEDY, 0))
    ) as session:
        dispatcher, began_s = await working_dispatcher(cluster.url), time.monotonic()

        async def dial():
            """Again only once the relay may have given up on a slow dispatcher. A limit refuses sooner."""
            while True:
                try:
                    return await session.ws_connect(relay_url(cluster.url, dispatcher))
                except aiohttp.WSServerHandshakeError as refusal:
                    assert refusal.status == 503 and time.monotonic() - began_s > relay.DIAL_TIMEOUT.total / 2

        async def join(index):
            socket, phone = await dial(), Credentials(f"{index:064}")
            await socket.send_bytes(messages.encode(phone.hello(1, messages.Holdings([]))))
            challenge = messages.decode_to_device(await socket.receive_bytes())
            await socket.send_bytes(messages.encode(phone.sign(dispatcher, challenge, cluster.url)))
            return socket, type(messages.decode_to_device(await socket.receive_bytes()))

        assert {answer for _, answer in await asyncio.gather(*map(join, range(500)))} == {messages.Welcome}


async def test_a_burst_with_keys_loses_no_request_however_long_a_turn_takes(served, monkeypatch):
    def slow_read(visit, data, read=Visit.data_received):
        read(visit, data)
        time.sleep(0.001)

    monkeypatch.setattr(Visit, "data_received", slow_read)
    monkeypatch.setattr(strangers, "MAX_UNFINISHED_BYTES", 50_000)
    request = b"GET / HTTP/1.1\r\nHost: a\r\nKey: k\r\nContent-Length: 5000\r\n\r\n" + bytes(5000)
    streams = [await asyncio.open_connection("127.0.0.1", served.port) for _ in range(100)]
    for _, writer in streams:
        writer.write(request)
    for reader, writer in streams:
        with contextlib.closing(writer):
            assert await reader.readline() == b"HTTP/1.1 200 OK\r\n"


async def test_the_wait_for_a_handshake_is_not_idling(monkeypatch):
    monkeypatch.setattr(strangers, "MAX_IDLE_CONNECTIONS", 0)
    monkeypatch.setattr(strangers, "IDLE_S", 20)
    stranger = strangers.Stranger(pacer.Pacer(1))
    visit = Visit(asyncio.Protocol(), ip_address(GREEDY), 0.0, pacer.Pacer(1))
    visit.count_for(stranger)
    visit.active_s -= 100
    visit.connection_made(SimpleNamespace(abort=lambda: None))
    stranger.drop_idle(time.monotonic())
    assert stranger.visits
    stranger.drop_idle(time.monotonic() + 21)
    assert not stranger.visits


async def test_requests_and_hang_ups_of_many_addresses_are_spread_over_turns(served, monkeypatch):
    herd = [
        socket.create_connection(("127.0.0.1", served.port), source_address=(f"127.0.1.{1 + index % 200}", 0))
        for index in range(12 * public_port.STEPS_A_TURN)
    ]
    await served.get(OTHER)
    for step, name in (
        (lambda connection: connection.sendall(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n"), "data_received"),
        (socket.socket.close, "connection_lost"),
    ):
        with counting_turns() as turns:
            monkeypatch.setattr(web.RequestHandler, name, turns.noting(getattr(web.RequestHandler, name)))
            for connection in herd:
                step(connection)
            await eventually(lambda turns=turns: turns.calls.total() >= len(herd))
        assert turns.most <= 2 * public_port.STEPS_A_TURN
        await eventually(lambda: len(served.met) == len(herd) + 1)


@pytest.mark.parametrize("is_collection", [False, True])
async def test_a_dear_read_ends_its_connection_unless_a_collection_made_it_dear(is_collection, steady_clock):
    class Dear:
        def __del__(self):
            until_s = time.thread_time() + strangers.MAX_OWED_S
            while time.thread_time() < until_s:
                pass

    def read(data):
        garbage = [Dear()]
        if is_collection:
            garbage.append(garbage)
        del garbage
        gc.collect()

    steps, transport = pacer.Pacer(100), Mock(get_extra_info=lambda name: None)
    visit = Visit(Mock(data_received=read), ip_address(GREEDY), 0.0, steps)
    visit.connection_made(transport)
    visit.count_for(strangers.Stranger(steps))
    visit.begin_request()
    visit.data_received(b"a body")
    assert transport.abort.called != is_collection


async def test_only_a_proxys_forwarding_headers_are_read(served, monkeypatch):
    read = []
    monkeypatch.setattr(public_port, "forwarded_for", lambda headers: read.append(headers) or "")
    assert (await served.get(GREEDY, Forwarded=",,,"), len(read)) == (200, 0)
    assert (await served.get(PROXY, Forwarded=",,,"), len(read)) == (200, 1)


@pytest.mark.parametrize("is_pipelined", [False, True])
async def test_a_key_buys_no_room_for_unfinished_headers(served, is_pipelined):
    keyed = b"GET / HTTP/1.1\r\nHost: a\r\nKey: k\r\n\r\n"
    endless = b"GET / HTTP/1.1\r\n" + b"X: %b\r\n" % (b"x" * 8000) * 20
    reader, writer = await asyncio.open_connection("127.0.0.1", served.port)
    with contextlib.closing(writer):
        writer.write(keyed + endless * is_pipelined)
        assert b" 200 " in await reader.readuntil(b"\r\n\r\n")
        writer.write(endless * (not is_pipelined))
        await eventually(lambda: count_ended([reader]))


@pytest.mark.parametrize("status", [400, 401, 503])
@pytest.mark.parametrize("body", [b"", b"Content-Length: 9\r\n"])
async def test_the_headers_of_requests_whose_keys_proved_nothing_hold_few_bytes(served, status, body):
    head = b"GET /refused/%d HTTP/1.1\r\nHost: a\r\nKey: k\r\n%b" % (status, body)
    head += b"X: %b\r\n" % (b"x" * 8000) * (100 if body else 7) + b"\r\n"
    parked = []
    while len(parked) * len(head) < 1.5 * strangers.MAX_UNFINISHED_BYTES:
        parked.append(reader := await served.dial(GREEDY, head))
        with contextlib.suppress(ConnectionError, asyncio.IncompleteReadError):
            await reader.readuntil(b"\r\n\r\n")
    assert await served.get(GREEDY) == 200
    counted_bytes = len(head) - strangers.ORDINARY_REQUEST_BYTES
    assert (len(parked) - count_ended(parked)) * counted_bytes <= strangers.MAX_UNFINISHED_BYTES


@pytest.mark.parametrize(("status", "pays"), [(400, 1), (401, 1), (403, 1), (429, 0), (503, 0)])
async def test_a_key_that_was_never_checked_pays_for_its_own_faults_alone(served, status, pays, monkeypatch):
    charges = []
    monkeypatch.setattr(strangers.Stranger, "charge", lambda self, cpu_s, now_s: charges.append(cpu_s))
    assert await served.get(GREEDY, f"/refused/{status}", Key="k") == status
    assert charges.count(public_port.WRONG_KEY_CPU_S) == pays
