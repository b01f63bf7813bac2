"""What a device's socket does and holds besides whole messages is charged to its address."""

import asyncio
import contextlib
from functools import partial

import pytest

from shoal.dispatch import limits
from shoal.wire import _stream, frames, sockets
from tests.clusters import eventually
from tests.dispatch.test_ticker import ELSEWHERE, HEARTBEAT, NAT, Served
from tests.wire.test_sockets import BINARY, CONTINUATION, PING, frame

MIB = 1 << 20
BEFORE_SILENCE_S = 20  # Later, a line that sends no heartbeats ends anyway.


@pytest.fixture
async def served(monkeypatch):
    monkeypatch.setattr(limits, "UNASKED_BYTES", 16 * MIB, raising=False)
    monkeypatch.setattr(limits, "BLOCK_CHATTER", (200.0, 0.001))
    monkeypatch.setattr(
        sockets, "MAX_SOCKET_PINGS_PER_MESSAGE", 10**6
    )  # Or the client ends it, for the pongs.
    with contextlib.ExitStack() as exits:
        await (served := Served()).open(exits)
        yield served
    await asyncio.sleep(0.05)


async def sender(served, address, monkeypatch):
    """A line that has signed in and says no more, and a way to write bytes to its socket."""
    dialled = []

    async def dial(real, *arguments):
        dialled.append(await real(*arguments))
        return dialled[0]

    with monkeypatch.context() as patch:
        patch.setattr(sockets, "dial", partial(dial, sockets.dial))
        line = await served.stranger(address)
    dialled[0].send = lambda frame: None
    return line, partial(dialled[0]._write, _stream.RAW)


@pytest.mark.parametrize(
    "data",
    [
        frame(BINARY, HEARTBEAT, False) + frame(CONTINUATION, last=False) * 99 + frame(CONTINUATION),
        frame(PING) * 100 + frame(BINARY, HEARTBEAT),
    ],
    ids=["fragments", "pings"],
)
async def test_fragments_and_pings_are_paid_for(served, monkeypatch, data):
    line, write = await sender(served, NAT, monkeypatch)
    write(data * 50)
    await asyncio.wait_for(line.closed.wait(), BEFORE_SILENCE_S)
    assert (await served.stranger(NAT)).welcomed


@pytest.mark.parametrize(
    "data",
    [
        frame(BINARY, bytes(MIB))[:-1],
        frame(BINARY, last=False) + frame(CONTINUATION, bytes(4096), False) * 256,
        frame(BINARY, bytes([frames.PART]) + bytes(frames.PART_BYTES)) * 32,
    ],
    ids=["frame", "fragments", "parts"],
)
async def test_the_address_that_holds_the_most_loses_its_largest_connections(served, monkeypatch, data):
    neighbour, greedy = await served.stranger(NAT), []
    other, write = await sender(served, ELSEWHERE, monkeypatch)
    write(data)
    for _ in range(24):
        line, write = await sender(served, NAT, monkeypatch)
        write(data)
        greedy.append(line)
    async with asyncio.timeout(BEFORE_SILENCE_S):
        await eventually(lambda: sum(not line.closed.is_set() for line in greedy) <= 16)
    assert not (neighbour.closed.is_set() or other.closed.is_set())
