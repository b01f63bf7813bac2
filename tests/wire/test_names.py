"""Links to a peer that is known by name, while the name server is slow or down."""

import asyncio
import socket
import uuid

import pytest

from shoal.wire import peers
from shoal.wire.row_messages import Drop
from tests.clusters import eventually
from tests.wire.test_peers import SECURITY


class NameServer:
    def __init__(self):
        self.address, self.delay_s, self.is_down = "127.0.0.1", 0.0, False

    async def getaddrinfo(self, host, port, **_):
        await asyncio.sleep(self.delay_s)
        if self.is_down:
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        return [(socket.AF_INET, socket.SOCK_STREAM, 6, "", (self.address, port))]


@pytest.fixture
async def peer(monkeypatch):
    """The name server, and a function that dials the peer by a new name."""
    listening = await peers.serve("127.0.0.1", 0, SECURITY, Drop, print, print)
    names, dialers = NameServer(), []
    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", names.getaddrinfo)

    def dial():
        port = listening.sockets[0].getsockname()[1]
        dialers.append(peers.Dialer(f"{uuid.uuid4().hex}.test", port, SECURITY, Drop, print))
        return dialers[-1]

    yield names, dial
    for dialer in dialers:
        dialer.close()
    listening.close()


async def test_a_look_up_may_take_longer_than_a_dial(peer):
    names, dial = peer
    names.delay_s = peers.DIAL_TIMEOUT_S + 0.5
    dialer = dial()
    await eventually(lambda: dialer.link)


@pytest.mark.parametrize("trouble", [{"is_down": True}, {"delay_s": 3600}], ids=["down", "silent"])
async def test_a_link_comes_back_without_the_name_server(peer, trouble):
    names, dial = peer
    dialer = dial()
    first = await eventually(lambda: dialer.link)
    vars(names).update(trouble)
    first.close()
    await eventually(lambda: dialer.link not in (None, first))


async def test_a_name_that_has_moved_is_followed(peer, caplog):
    names, dial = peer
    names.address = "127.0.0.9"
    caplog.set_level("DEBUG", peers.log.name)
    dialer = dial()
    await eventually(lambda: "cannot reach" in caplog.text)
    names.address = "127.0.0.1"
    await eventually(lambda: dialer.link)
