"""A reply that is being read is not cut, however far its reader is behind."""

import asyncio
import socket
import sys
from types import SimpleNamespace

import pytest

from shoal.front.requests import events
from shoal.ingress import arrival
from tests.front.scripted import Rig, chat, until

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
