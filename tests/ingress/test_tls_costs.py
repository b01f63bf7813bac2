"""What TLS and downloads cost a public port counts against the address, like its handlers' work."""

import asyncio
import contextlib
import gc
import random
import socket
import ssl
import struct
import time
from types import SimpleNamespace

import pytest
import uvloop
from aiohttp import web
from aiohttp.http import StreamWriter
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from shoal.cluster.bans import Bans
from shoal.config import tls
from shoal.config.ports import bind, reserve_ports
from shoal.deploy.certificates import make_authority, make_certificate
from shoal.deploy.local import plan_coordinator
from shoal.ingress import hello, pacer, strangers
from shoal.ingress import port as public_port
from shoal.ingress.forwarding import Forwarding
from shoal.ingress.metered_tls import METER
from shoal.origin import slice_routes
from shoal.system.durable import write_private
from tests.clusters import eventually
from tests.ingress.test_strangers import GREEDY, OTHER, client_hello
from tests.turns import Turns, counting_turns

KEY_SHARE, P384, X25519 = 51, 24, 29


@pytest.fixture
async def served(tmp_path):
    async with serving(tmp_path) as served:
        yield served


@contextlib.asynccontextmanager
async def serving(tmp_path):
    (authority, key), own, ca = make_authority(), tmp_path / "own.pem", tmp_path / "ca.pem"
    served = SimpleNamespace(port=reserve_ports(1), trust=ssl.create_default_context(cadata=authority))
    write_private(own, make_certificate("own", ["127.0.0.1"], authority, key))
    ca.write_text(authority)
    settings = plan_coordinator(tmp_path, "c", {"tls": True, "ca_file": str(ca), "cert_file": str(own)})
    contexts = tls.public_tls(settings), tls.x25519_tls(settings)
    (tmp_path / "slice").write_bytes(bytes(8 << 20))

    async def take(request):
        async for _ in request.content.iter_any():
            pass
        return web.Response()

    async def send(request):
        return slice_routes.send_to_stranger(request, tmp_path / "slice", True, Bans())

    def dial(source):
        connection = socket.create_connection(("127.0.0.1", served.port), 60, (source, 0))
        return stack.enter_context(connection)

    port = public_port.PublicPort(Forwarding([], None), lambda request: "Key" in request.headers)
    app = web.Application(middlewares=[port.pace])
    app.add_routes([web.post("/", take), web.get("/slice", send)])
    runner = web.AppRunner(app, shutdown_timeout=0.1)
    await runner.setup()
    served.dial, served.public_port = dial, port
    served.greet = lambda source: served.trust.wrap_socket(dial(source), server_hostname="127.0.0.1")
    with contextlib.ExitStack() as stack:
        async with port.listening(runner, bind("127.0.0.1", served.port), *contexts):
            yield served
    await runner.cleanup()


def is_answered(connection, *parts):
    """Each part is a record of its own."""
    with connection, contextlib.suppress(OSError):
        for part in parts:
            connection.sendall(part)
        return connection.recv(12) == b"HTTP/1.1 200"
    return False


@pytest.mark.parametrize(
    ("header", "part_bytes", "is_served"), [(b"A", 1, False), (b"Key", 1, True), (b"A", 10_000, True)]
)
async def test_only_a_keyless_upload_in_tiny_records_is_dropped(
    served, monkeypatch, header, part_bytes, is_served
):
    monkeypatch.setattr(strangers.Stranger, "owed_s", 0.0)
    connection = await asyncio.to_thread(served.greet, GREEDY)
    head = b"POST / HTTP/1.1\r\nHost: a\r\n%b: k\r\nExpect: 100-continue\r\n" % header
    connection.sendall(head + b"Content-Length: 50000\r\n\r\n")
    await asyncio.to_thread(connection.recv, 100)
    await asyncio.sleep(0.1)
    monkeypatch.setattr(strangers.Stranger, "owed_s", 0.1)
    monkeypatch.setattr(strangers.Stranger, "turn", lambda stranger: asyncio.sleep(0))
    parts = [bytes(part_bytes)] * (50_000 // part_bytes)
    assert await asyncio.to_thread(is_answered, connection, *parts) == is_served


@pytest.mark.parametrize("run", [uvloop.run, asyncio.run], ids=["uvloop", "asyncio"])
def test_keyless_uploads_that_come_together_are_decrypted_over_many_turns(tmp_path, monkeypatch, run):
    monkeypatch.setattr(public_port, "STEPS_A_TURN", 4)
    monkeypatch.setattr(strangers, "MAX_WASTED_S", 1000)
    count, size_bytes, records = 20, 3 << 14, Turns()
    head = b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n" % (2 * size_bytes)

    async def upload():
        def note(visit, cpu_s, size_bytes, on_decrypted=strangers.Visit.on_decrypted):
            records.calls[turns.number] += size_bytes > 0
            on_decrypted(visit, cpu_s, size_bytes)

        async with serving(tmp_path) as served:
            with contextlib.ExitStack() as stack:
                herd = [
                    stack.enter_context(await asyncio.to_thread(served.greet, GREEDY)) for _ in range(count)
                ]
                turns = stack.enter_context(counting_turns())
                monkeypatch.setattr(strangers.Visit, "on_decrypted", note)
                for connection in herd:
                    connection.sendall(head + bytes(size_bytes))
                await eventually(lambda: records.calls.total() >= 4 * count)
                for connection in herd:
                    assert await asyncio.to_thread(is_answered, connection, bytes(size_bytes))

    run(upload())
    assert records.most <= count + 2 * public_port.STEPS_A_TURN


async def test_clients_that_gave_up_in_line_cost_no_handshake(served, monkeypatch):
    greeted, charged = [], []
    monkeypatch.setattr(
        public_port, "METER", SimpleNamespace(set=lambda visit: greeted.append(METER.set(visit)))
    )
    monkeypatch.setattr(strangers.Stranger, "charge", lambda stranger, cpu_s, now_s: charged.append(cpu_s))
    for _ in range(50):
        with served.dial(GREEDY) as connection:
            connection.sendall(client_hello(1))
    head = b"POST / HTTP/1.1\r\nHost: a\r\n\r\n"
    assert await asyncio.to_thread(lambda: is_answered(served.greet(GREEDY), head))
    assert len(greeted) == charged.count(public_port.HANDSHAKE_CPU_S) == 1


def two_hellos(trust, key=b""):
    """The first offers no key, or this one, so that the server asks for the second, with just one."""
    sent = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        trust.wrap_bio(ssl.MemoryBIO(), sent, server_hostname="a").do_handshake()
    hello = sent.read()
    return with_keys(hello, lambda _: key), with_keys(
        hello, lambda keys: keys[: 4 + int.from_bytes(keys[2:4])]
    )


def with_keys(hello, replace):
    at = 43
    for length_bytes in 1, 2, 1:  # The session, the ciphers and the compressions.
        at += length_bytes + int.from_bytes(hello[at : at + length_bytes])
    kept, rest = b"", hello[at + 2 :]
    while rest:
        kind, size = struct.unpack_from(">HH", rest)
        if kind == KEY_SHARE:
            keys = replace(rest[6 : 4 + size])
            kept += struct.pack(">HHH", kind, 2 + len(keys), len(keys)) + keys
        else:
            kept += rest[: 4 + size]
        rest = rest[4 + size :]
    body = hello[9:at] + len(kept).to_bytes(2) + kept
    return hello[:3] + (len(body) + 4).to_bytes(2) + b"\1" + len(body).to_bytes(3) + body


async def test_second_hellos_that_are_lined_up_are_refused_past_an_addresss_share(served, monkeypatch):
    monkeypatch.setattr(pacer, "BURST_S", 0.0)
    monkeypatch.setattr(pacer, "CORE_SHARE", 1e-6)  # One second hello is all of it.
    monkeypatch.setattr(strangers.Stranger, "charge", lambda stranger, cpu_s, now_s: None)
    first, second = two_hellos(served.trust)
    connections = [served.dial(source) for source in [GREEDY] * 20 + [OTHER]]

    def answers(hello):
        for connection in connections:
            connection.sendall(hello)
        sizes = []
        for connection in connections:
            with contextlib.suppress(ConnectionError):
                sizes.append(0)
                sizes[-1] = len(connection.recv(10_000))
        return sizes

    assert all(await asyncio.to_thread(answers, first))
    *greedy, other = [size > 500 for size in await asyncio.to_thread(answers, second)]
    assert sum(greedy) == 1 and other


def p384_key():
    key = ec.generate_private_key(ec.SECP384R1()).public_key()
    point = key.public_bytes(Encoding.X962, PublicFormat.UncompressedPoint)
    return struct.pack(">HH", P384, len(point)) + point


async def test_those_who_offer_p384_are_asked_for_x25519_but_only_so_many_at_once(served, monkeypatch):
    monkeypatch.setattr(public_port, "MAX_ASKED_FOR_X25519", 3)
    first, _ = two_hellos(served.trust, p384_key())

    def is_asked(source):
        (connection := served.dial(source)).sendall(first)
        return struct.pack(">HHH", KEY_SHARE, 2, X25519) in connection.recv(10_000)

    asked = [await asyncio.to_thread(is_asked, source) for source in [GREEDY] * 4 + [OTHER]]
    assert asked == [True, True, True, False, True]


@pytest.mark.parametrize("curve", ["secp384r1", "secp521r1", "prime256v1", "X25519", "TLS 1.2"])
async def test_a_client_that_has_one_curve_or_an_older_tls_is_served(served, curve):
    if curve == "TLS 1.2":
        served.trust.maximum_version = ssl.TLSVersion.TLSv1_2
    else:
        served.trust.set_ecdh_curve(curve)
    head = b"POST / HTTP/1.1\r\nHost: a\r\n\r\n"
    assert await asyncio.to_thread(lambda: is_answered(served.greet(OTHER), head))


def test_a_hello_that_is_cut_or_spoiled_is_left_to_tls():
    whole, rng = hello.whole_hello(two_hellos(ssl.create_default_context(), p384_key())[0]), random.Random(0)
    spoiled = [whole[:at] + rng.randbytes(2) + whole[at + 2 :] for at in range(len(whole))]
    cut = [whole[:at] for at in range(len(whole))]
    assert set(map(hello.gains_by_x25519, spoiled + cut)) == {False, True}


@pytest.mark.parametrize("has_company", [False, True])
async def test_a_download_counts_against_its_address_unless_that_is_alone(served, monkeypatch, has_company):
    def download():
        with served.greet(GREEDY) as connection, connection.makefile("rb") as reader:
            connection.sendall(b"GET /slice HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")
            return len(reader.read())

    async def write(writer, chunk, write=StreamWriter.write, **more):
        until_s = time.thread_time() + 0.02
        while time.thread_time() < until_s:
            pass
        await write(writer, chunk, **more)

    charged = []
    monkeypatch.setattr("aiohttp.web_fileresponse.NOSENDFILE", True)  # As under uvloop.
    monkeypatch.setattr(StreamWriter, "write", write)
    monkeypatch.setattr(strangers.Stranger, "charge", lambda stranger, cpu_s, now_s: charged.append(cpu_s))
    if has_company:
        served.dial(OTHER).sendall(b"\x16")
    assert await asyncio.to_thread(download) > 8 << 20
    assert (sum(cpu_s >= 0.02 for cpu_s in charged) >= 8) == has_company


def test_a_closed_connection_is_freed_without_a_collection(tmp_path):
    def count_visits():
        return sum(type(each) is strangers.Visit for each in gc.get_objects())

    async def visit():
        async with serving(tmp_path) as served:
            before = count_visits()
            request = b"POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n"
            assert await asyncio.to_thread(lambda: is_answered(served.greet(OTHER), request))
            await eventually(lambda: count_visits() <= before)

    gc.disable()
    try:
        uvloop.run(visit())
    finally:
        gc.enable()
