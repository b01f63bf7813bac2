"""Feeds `_stream` whole and spoiled frames, cut anywhere, and holds it to a plain reader of RFC 6455."""

import contextlib
import socket
import ssl
import struct
import tempfile
from functools import cache
from pathlib import Path

from shoal.deploy.deployment import add_coordinators
from shoal.wire import _stream
from tests.dispatch.fuzzing import mangle_bytes

HEAD, MOST_BYTES, BINARY = b"GET / HTTP/1.1\r\n\r\n", 100_000, 0x82
SIZES = 0, 1, 7, 125, 126, 127, 4000, 16376, 16384, 65535, 65536, MOST_BYTES


@cache
def contexts():
    """A server's and a client's, for 127.0.0.1."""
    with tempfile.TemporaryDirectory() as folder:
        (certified,) = add_coordinators(Path(folder), ["127.0.0.1"], {})
        server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server.load_cert_chain(certified.cert_file)
        return server, ssl.create_default_context(cafile=certified.ca_file)


def sessions():
    """A server's and a client's, each with its two BIOs."""
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    server = contexts()[0].wrap_bio(up, down, server_side=True)
    client = contexts()[1].wrap_bio(down, up, server_hostname="127.0.0.1")
    for end in client, server, client, server:
        with contextlib.suppress(ssl.SSLWantReadError):
            end.do_handshake()
    with contextlib.suppress(ssl.SSLWantReadError):
        client.read()
    return (up, server, down), (down, client, up)


def methods_of(incoming, session, outgoing):
    return incoming.write, session.read, session.write, outgoing.read


def masked(payload, mask):
    pad = (mask * (len(payload) // 4 + 1))[: len(payload)]
    return (int.from_bytes(payload) ^ int.from_bytes(pad)).to_bytes(len(payload))


def plain_reading(data, is_client):
    """What `read` must give for the bytes after the head."""
    while len(data) >= 2:
        first, has_mask, size = data[0], data[1] > 127, data[1] & 127
        mask_at = {126: 4, 127: 10}.get(size, 2)
        if len(data) < (start := mask_at + 4 * has_mask):
            return
        size = int.from_bytes(data[2:mask_at]) if mask_at > 2 else size
        if first & 0x70 or has_mask == is_client or (first & 8 and (size > 125 or first < 128)):
            yield _stream.MALFORMED, None
            return
        if size > MOST_BYTES:
            yield _stream.TOO_LONG, None
        if size > MOST_BYTES or len(data) < start + size:
            return
        payload = masked(data[start : start + size], data[mask_at:start] or bytes(4))
        yield payload if first == BINARY else (first, payload)
        data = data[start + size :]


def written(frames, is_client, seed, *tls):
    """All that a stream sends for them, though its socket takes only a little."""
    near, far = socket.socketpair()
    with near, far:
        near.setblocking(False)
        near.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 20_000)
        stream = _stream.Stream(near.fileno(), is_client, MOST_BYTES, seed, *tls)
        rests = [stream.write(*frame) or b"" for frame in frames]
        near.close()
        return far.makefile("rb").read() + b"".join(rests)


def heard(data, is_client, rng, *tls):
    near, far = socket.socketpair()
    with near, far:
        stream, news = _stream.Stream(near.fileno(), is_client, MOST_BYTES, 0, *tls), []
        while data:
            data = data[far.send(data[: rng.choice([1, 2, 5, 1448, 20_000, 100_000])]) :]
            news += stream.read() + stream.read()
        return [each for each in news if isinstance(each, bytes) or each[0] != _stream.HELD]


def fuzz_stream(rng):
    """Returns whether the stream was refused."""
    is_client, has_tls = rng.random() < 0.3, rng.random() < 0.5
    kinds = [rng.choice([BINARY, BINARY, 0x02, 0x00, 0x80, 0x89]) for _ in range(rng.randint(1, 6))]
    frames = [
        (kind, rng.randbytes(rng.choice(SIZES[: 4 if kind & 8 else rng.choice([4, 12])]))) for kind in kinds
    ]
    data = written(frames, not is_client, rng.getrandbits(64))
    assert list(plain_reading(data, is_client)) == [each[1] if each[0] == BINARY else each for each in frames]
    if rng.random() < 0.5:
        at = rng.choice([0, 0, rng.randrange(len(data))])
        odd = rng.choice([mangle_bytes(data[at : at + 14], rng), struct.pack(">BBQ", BINARY, 255, 2**64 - 1)])
        data = data[:at] + odd + data[at + 14 :]
    expected, data, tls = [(_stream.HEAD, HEAD), *plain_reading(data, is_client)], HEAD + data, ()
    if has_tls:
        tls, other = (methods_of(*each) for each in sessions()[:: -1 if is_client else 1])
        cut = rng.randrange(len(data))
        data = written([(_stream.RAW, data[:cut]), (_stream.RAW, data[cut:])], not is_client, 0, *other)
        if rng.random() < 0.3:  # Nothing that was changed on its way may be heard.
            at = rng.choice([0, 3, rng.randrange(len(data))])
            news = heard(data[:at] + mangle_bytes(data[at:], rng), is_client, rng, *tls)
            news = [
                each
                for each in news
                if isinstance(each, bytes) or each[0] not in (_stream.ENDED, _stream.TLS_SPOKE)
            ]
            assert news == expected[: len(news)]
            return len(news) < len(expected)
    assert heard(data, is_client, rng, *tls) == expected
    return expected[-1][1:] == (None,)
