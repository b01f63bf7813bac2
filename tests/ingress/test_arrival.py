"""What the kernel is asked of a connection."""

import asyncio
import socket

import uvloop

from shoal.ingress import arrival


def test_a_connection_that_uvloop_has_closed_tells_nothing_and_raises_nothing():
    async def closed_socket():
        ours, theirs = socket.socketpair()
        with theirs:
            _, writer = await asyncio.open_connection(sock=ours)
            connection = writer.get_extra_info("socket")
            writer.close()
            await writer.wait_closed()
        return connection

    connection = uvloop.run(closed_socket())
    sizes = arrival.room_bytes, arrival.taken_bytes, arrival.untaken_bytes
    assert [size(connection) for size in sizes] == [0, 0, 0]
    assert arrival.sent_s(connection) <= arrival.dialled_s(connection)
    arrival.check_open(connection)
