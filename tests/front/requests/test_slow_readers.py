"""A reply that is being read is not cut, however far its reader is behind."""

import asyncio
import http.client
import json
import socket
import sys
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from shoal.front import server
from shoal.front.requests import events
from shoal.ingress import arrival
from tests.front.scripted import TIMEOUT_S, Rig, chat, until

LIMIT_S, STEPS = 0.01, 30


class Behind:
    """A connection whose own buffer stays full while its reader takes from the kernel's, until that stops."""

    def __init__(self, monkeypatch):
        self.is_aborted, self.looks = False, 0
        monkeypatch.setattr(events, "taken_bytes", self._take, raising=False)
        monkeypatch.setattr(events, "LAST_READ_S", LIMIT_S)
        request = SimpleNamespace(
            transport=self,
            protocol=None,
            version=events.HttpVersion11,
            writer=SimpleNamespace(drain=asyncio.Event().wait),
        )
        self.stream = events.EventStream(SimpleNamespace(write_eof=asyncio.Event().wait), request)

    def _take(self, connection):
        self.looks += 1
        return min(self.looks, STEPS)

    def get_write_buffer_size(self):
        return events.MAX_UNREAD_BYTES + 1

    def get_extra_info(self, name):
        return SimpleNamespace(setsockopt=lambda *arguments: None)

    def is_closing(self):
        return self.is_aborted

    def abort(self):
        self.is_aborted = True


async def tick_on(stream):
    for _ in range(2 * STEPS):
        stream.tick(str)


async def pace(stream):
    with pytest.raises(ConnectionResetError):
        await stream.pace()


@pytest.mark.parametrize("wait", [tick_on, pace, events.EventStream.close])
async def test_a_reader_is_dropped_only_once_it_has_stopped_taking(monkeypatch, wait):
    reader = Behind(monkeypatch)
    await wait(reader.stream)
    assert reader.is_aborted and reader.looks > STEPS


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux says")
async def test_the_kernel_says_what_a_reader_has_taken():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()),
        server.accept()[0] as sender,
    ):
        before = arrival.taken_bytes(sender)
        sender.sendall(bytes(1000))
        await until(lambda: arrival.taken_bytes(sender) == before + 1000)


async def test_a_front_says_which_versions_its_open_requests_need(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True)) as response:
        stream = await rig.next_stream()
        assert rig.roles[0].busy_versions() == [rig.models[0].version]
        stream.send()
        await response.read()
    await until(lambda: rig.roles[0].busy_versions() == [])


async def ask_narrowly(rig: Rig, body: dict) -> http.client.HTTPConnection:
    """The kernels hold only a few kB of its reply, and it reads nothing yet."""
    link = http.client.HTTPConnection("127.0.0.1", rig.roles[0].public_port)
    link.sock = socket.socket()
    link.sock.settimeout(TIMEOUT_S)
    link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    link.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    link.sock.connect((link.host, link.port))
    link.request("POST", "/v1/chat/completions", json.dumps(body), {"Idempotency-Key": "id"})
    return link


async def read_all(link: http.client.HTTPConnection) -> bytes:
    try:
        return await asyncio.to_thread(lambda: link.getresponse().read())
    finally:
        link.close()


async def test_a_drain_waits_for_the_reader_of_a_whole_reply(rig: Rig, monkeypatch):
    front, unsent, seen = rig.fronts[0], [], asyncio.Event()
    end_all, until_read = front._completions.end_all, getattr(server, "until_read", None)

    def unsent_bytes():
        transports = [each.transport for each in front._runner.server.connections if each.transport]
        return sum(each.get_write_buffer_size() for each in transports)

    monkeypatch.setattr(server, "until_read", lambda each: seen.set() or until_read(each), raising=False)
    front._completions.end_all = lambda: (unsent.append(unsent_bytes()), seen.set(), end_all())
    link = await ask_narrowly(rig, chat(max_tokens=30_000))
    await until(unsent_bytes)
    rig.tasks[0].cancel()
    await seen.wait()
    assert json.loads(await read_all(link))["usage"]["completion_tokens"] == 30_000
    await asyncio.wait(rig.tasks[:1])
    assert unsent == [0]


async def test_a_retry_that_catches_up_may_pause_as_a_first_attempt_may(rig: Rig, monkeypatch):
    rig.script(automatic=False)
    body = chat(max_tokens=5000, stream=True)
    async with await rig.post(body, "id"):
        (await rig.next_stream()).send(4000)
        await until(lambda: rig.roles[0].read_metrics()["streamed_tokens_total"] == 4000)
    await rig.until_metric("open_requests", 0)
    with monkeypatch.context() as patch:
        patch.setattr(events, "LAST_READ_S", LIMIT_S)
        link = await ask_narrowly(rig, body)
        stream = await rig.next_stream()
        assert len(stream.start.reply) == 4000
        await until(lambda: all(each.heading and each.running for each in rig.fronts[0]._replies.open))
    stream.send()
    assert (await read_all(link)).endswith(b"[DONE]\n\n")


async def test_a_drain_waits_for_no_connection_without_a_reply(rig: Rig, monkeypatch):
    monkeypatch.setattr(server, "until_read", waits := AsyncMock())
    assert (await rig.get("/healthz"))[0] == 200 and rig.fronts[0]._runner.server.connections
    rig.tasks[0].cancel()
    await asyncio.wait(rig.tasks[:1])
    assert not waits.called
