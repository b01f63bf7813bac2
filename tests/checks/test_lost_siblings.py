"""The loss of a front excuses no request that its sibling had."""

import asyncio
import os
import socket
import ssl

import pytest

from checks.coordinator import client_ports
from checks.exchange import send
from checks.judge_replies import front_was_away
from checks.records import Attempt, FrontLoss, Record
from checks.web import open_session, own_port, post_whole
from tests.clusters import eventually


@pytest.mark.parametrize(("port", "is_excused"), [(40_000, False), (40_001, True), (0, True)])
def test_a_request_at_a_sibling_is_not_excused(port, is_excused):
    attempt = Attempt("id", "a", {}, True, 15, 1000, outcome="broken", ended=3000, port=port)
    assert front_was_away(attempt, Record(front_losses=[FrontLoss("a", 2000, 9000, [40_000])])) == is_excused


async def test_a_connection_belongs_to_no_front_until_one_accepts_it():
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()):
        port = server.getsockname()[1]
        assert client_ports(os.getpid(), port) == []
        accepted, (_, peer) = server.accept()
        with accepted:  # The kernel may skip or repeat a row while other connections come and go.
            await eventually(lambda: client_ports(os.getpid(), port) == [peer])


async def test_both_recorders_know_the_port_that_the_front_sees():
    seen = []

    async def answer(reader, writer):
        await reader.readuntil(b"}")
        seen.append(writer.get_extra_info("peername")[1])
        writer.write(b'HTTP/1.1 400 Bad\r\nContent-Length: 13\r\n\r\n{"error": {}}')
        writer.close()

    async with await asyncio.start_server(answer, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with open_session(None, reuse=False) as session:
            await send(session, attempt := Attempt("id", url, {}, False, 60, 0, "herd"), "", lambda: 0)
        await post_whole(url, {}, {}, ssl.create_default_context())
    assert [attempt.port, own_port.get()] == seen
