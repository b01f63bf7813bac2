"""What one stranger, or a change of plan, can do to the other devices of a real carrier."""

import asyncio
import contextlib
import signal

import pytest

from shoal.dispatch import clock
from shoal.dispatch.carriers import crew, pipe
from shoal.dispatch.carriers import messages as m
from shoal.dispatch.carriers.carrier import MOST_UNASKED_A_PING
from shoal.dispatch.planning.ranking import ENOUGH_HOLDERS
from shoal.wire import peers
from tests.clusters import eventually
from tests.dispatch.test_carriers import start as start
from tests.dispatch.test_ticker import HERE, NAT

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


async def test_a_carrier_that_hangs_as_it_starts_keeps_no_device_waiting(start, monkeypatch):
    served = await start(carriers=1)
    served.crew._start_up_to(1)
    [member] = served.crew.members
    member.child.process.send_signal(signal.SIGSTOP)
    first = asyncio.create_task(served.holder())
    await eventually(lambda: member.arrivals._since)
    monkeypatch.setattr(crew, "HUNG_PINGS", 3)
    with pytest.raises(ConnectionError):
        await first
    await served.holder()
    await served.ask(*await served.engine())
    monkeypatch.setattr(crew, "HUNG_PINGS", 10**6)
    member.child.process.send_signal(signal.SIGCONT)
    await eventually(lambda: member.remote.pongs)
    await served.stranger(NAT)
    assert member.remote.sockets


async def test_a_slice_keeps_enough_holders_while_its_others_move(start):
    served = await start(carriers=0)
    for _ in range(ENOUGH_HOLDERS + 1):
        await served.holder()
    await served.engine(holders=ENOUGH_HOLDERS + 1)
    served.crew._move(served.crew._own, clock.now())
    assert sum(each.is_moving for each in served.dispatcher._lease_manager.devices.values()) == 1


async def test_no_number_of_keys_is_too_much_for_a_carrier(start, monkeypatch):
    served = await start(carriers=1)
    holder, [member] = await served.holder(), served.crew.members
    engine, link = await served.engine(), member.child.link
    [policy] = served.dispatcher._planner.policies.values()
    keys = m.Keys(policy.pool.number, 0, policy.pool.layer.stored_keys[0])
    monkeypatch.setattr(peers, "MAX_UNSENT_BYTES", 4 * pipe.READ_BYTES)
    member.child.process.send_signal(signal.SIGSTOP)
    for _ in range(count := 2 * peers.MAX_UNSENT_BYTES // len(keys.stored)):
        member.remote._send_keys(keys)
    link.flush()
    link._tick()
    assert not link._transport.is_closing()
    news, link.on_frame = [], lambda some: (news.extend(some), member.remote.hear(some))
    member.child.process.send_signal(signal.SIGCONT)
    await served.ask(*engine)
    assert served.crew.members == [member] and not holder.closed.is_set()
    assert sum(isinstance(each, m.Pong) for each in news) >= count  # So it never seems to hang.
