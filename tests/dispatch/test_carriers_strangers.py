"""What one stranger, or a change of plan, can do to the other devices of a real carrier."""

import asyncio
import contextlib

import pytest

from shoal.dispatch.carriers import crew
from shoal.dispatch.carriers import messages as m
from shoal.dispatch.carriers.carrier import MOST_UNASKED_A_PING
from tests.clusters import eventually
from tests.dispatch.test_carriers import start as start
from tests.dispatch.test_ticker import HERE

UPGRADE = (
    b"GET / HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n"
)


@pytest.mark.parametrize("name", [b"X-Forwarded-For", b"Forwarded", b"X-Real-IP", b"Origin"])
@pytest.mark.parametrize(
    "value",
    [b"\xff\xfe", b"\xed\xa0\x80", b"", b"\0", b"[" * 9000, b"relay ab", b"::1%\xc3\xa9"],
    ids=lambda v: repr(v[:9]),
)
async def test_no_header_ends_a_carrier(start, name, value):
    served = await start(carriers=1)
    holder, [member] = await served.holder(), served.crew.members
    reader, writer = await asyncio.open_connection(HERE, served._port)
    writer.write(UPGRADE + name + b": " + value + b"\r\n\r\n")
    await asyncio.wait([asyncio.ensure_future(reader.read(100))], timeout=1)
    writer.close()
    pings = member.remote.pings
    await eventually(lambda: member.remote.pongs > pings or holder.closed.is_set())
    assert served.crew.members == [member] and not holder.closed.is_set()
    await served.ask(*await served.engine())


def empty_frames(*first_bytes):
    return b"".join(bytes([first, 0x80, 0, 0, 0, 0]) for first in first_bytes)


@pytest.mark.parametrize(
    "message",
    [empty_frames(0x82), empty_frames(0x02, *[0] * 1000, 0x80), empty_frames(*[0x89] * 99, 0x82)],
    ids=["messages", "fragments", "pings"],
)
async def test_a_flood_ends_at_the_carrier_before_its_dispatcher_has_heard_of_it(start, message, monkeypatch):
    monkeypatch.setattr(crew, "PING_S", 1e6)
    served = await start(carriers=1)
    await served.holder()
    reader, writer = await asyncio.open_connection(HERE, served._port)
    writer.write(UPGRADE + b"\r\n")
    await reader.readuntil(b"\r\n\r\n")
    [member], news = served.crew.members, []
    member.child.link.on_frame = news.extend
    writer.write(message * (60 * MOST_UNASKED_A_PING // len(message) + 1) + empty_frames(0x88))
    with contextlib.suppress(ConnectionError):
        await reader.read()
    writer.close()
    await eventually(lambda: any(isinstance(each, m.Closed) for each in news))
    assert (
        sum(isinstance(each, m.Frame | m.Chatter) and each.socket == 1 for each in news)
        == MOST_UNASKED_A_PING
    )


async def test_a_device_that_began_to_move_is_hung_up_on_though_no_carrier_is_wanted(start, monkeypatch):
    served = await start(devices_a_carrier=100)
    for _ in range(8):
        await served.holder()
    await served.engine(holders=8)
    devices, moving = served.dispatcher._lease_manager.devices.values(), []

    def wanted_until_one_moves(*_, **__):
        moving.extend(each for each in devices if each.is_moving)
        return int(not moving)

    monkeypatch.setattr(served.crew, "_wanted", wanted_until_one_moves)
    await eventually(lambda: moving and not any(each.connected for each in moving))
