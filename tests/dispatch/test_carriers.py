"""Real carriers' processes beside a dispatcher in this one, and their shared memory."""

import asyncio
import contextlib
import platform
import random
import signal
from dataclasses import replace
from pathlib import Path

import aiohttp
import numpy as np
import psutil
import pytest

from shoal.config.secrets import Secrets
from shoal.config.settings import Settings
from shoal.dispatch import _kernels
from shoal.dispatch import shared_memory as memory
from shoal.dispatch.carriers import backlog, child, crew
from shoal.dispatch.carriers import messages as m
from shoal.dispatch.carriers.carrier import MOST_UNASKED_A_PING
from shoal.dispatch.carriers.crew import Crew, spare_cores
from shoal.dispatch.planning.calls import REPLY
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import pack_items
from shoal.model.experts import work
from shoal.process import handover, supervisor
from shoal.wire import _stream, frames, sockets
from shoal.wire.cluster_map import Cell, ClusterMap, Process
from shoal.wire.row_messages import Priority, Rows
from tests.clusters import eventually
from tests.dispatch.test_ticker import HEARTBEAT, HERE, NAT, Served, count_calls, random_row
from tests.promises.station import SECRET
from tests.promises.toys import toy
from tests.wire.test_sockets import BINARY
from tests.wire.test_sockets import frame as socket_frame


def cluster_of(primaries, here):
    processes = [Process(f"d{at}", "c" if at < here else "far", "", 0, "") for at in range(primaries + 1)]
    cells = [Cell(at, (f"d{at}", f"d{primaries}")) for at in range(primaries)]
    return ClusterMap(1, 1, "c", [], [], processes, cells, [], None)


@pytest.fixture
async def start(monkeypatch, tmp_path):
    monkeypatch.setattr(crew, "PING_S", 0.02)
    for name in "HUNG_PINGS", "START_PINGS", "RESTING_PINGS":
        monkeypatch.setattr(crew, name, 10**6)

    async def start(devices_a_carrier=128, least_wide_row_bytes=0, **options):
        served, settings = (
            Served(),
            Settings(name="c", dir=tmp_path, secret_file=tmp_path, cores=4, api_keys=False, **options),
        )
        await served.open(exits)
        briefing, rules = (
            handover.pack(settings, Secrets.unchanged(SECRET.hex())),
            replace(
                Rules(),
                devices_a_carrier=devices_a_carrier,
                least_carried_devices=devices_a_carrier,
                least_wide_row_bytes=least_wide_row_bytes,
            ),
        )
        secrets, on_socket = m.Secrets(SECRET, SECRET), served.service.on_socket
        its = served.crew = Crew(served.dispatcher, "c/d0", settings, briefing, secrets, on_socket, rules)
        its.follow(cluster_of(1, 1))

        def on_own(*arguments):
            its.on_own((meter := on_socket(*arguments)).session)
            return meter

        port = await sockets.serve(HERE, 0, None, on_own, divert=its.divert)
        served._port = port.sockets[0].getsockname()[1]
        exits.callback(lambda: [(each.child.kill(), each.child.process.wait()) for each in its.members])
        exits.callback(lambda: [task.cancel() for task in its._watchers])
        exits.callback(asyncio.create_task(its.run()).cancel)
        exits.callback(port.close)
        return served

    with contextlib.ExitStack() as exits:
        yield start
    await asyncio.sleep(0.05)


def spread(served):
    return sorted(len(each.remote.sockets) for each in served.crew.members)


@pytest.mark.parametrize(
    ("cores", "primaries", "here", "spare"), [(8, 12, 4, 1), (24, 3, 3, 4), (16, 2, 0, 8), (16, 0, 1, 0)]
)
def test_half_of_the_cores_are_shared_among_the_primaries_here(cores, primaries, here, spare):
    assert (
        spare_cores(
            Settings(name="c", dir=Path(), secret_file=Path(), cores=cores), cluster_of(primaries, here)
        )
        == spare
    )


async def test_carriers_come_with_the_devices_and_go_with_them(start, monkeypatch):
    served = await start(devices_a_carrier=2)
    holder, idle = await served.holder(), await served.stranger(NAT)
    link, heard = await served.engine()
    await served.ask(link, heard)
    assert not served.crew.members
    lines = [await served.stranger(NAT) for _ in range(4)]
    await eventually(idle.closed.is_set)
    assert spread(served) == [2, 2]
    await served.ask(link, heard)
    assert not holder.closed.is_set()  # Its slices have no other holder.
    monkeypatch.setattr(crew, "IDLE_PINGS", 1)
    for line in lines:
        line.close()
    await eventually(lambda: not served.crew.members)
    await served.ask(link, heard)


async def test_devices_move_to_carriers_when_rows_become_wide_and_back_when_they_are_narrow(
    start, monkeypatch
):
    served = await start(devices_a_carrier=1, least_wide_row_bytes=Rules.least_wide_row_bytes)
    lines = [await served.stranger(NAT) for _ in range(4)]
    assert served.dispatcher.widest_row_bytes and not served.crew.members
    with monkeypatch.context() as wider:
        wider.setattr(type(served.dispatcher), "widest_row_bytes", Rules.least_wide_row_bytes)
        await eventually(lambda: all(line.closed.is_set() for line in lines))
        lines = [await served.stranger(NAT) for _ in range(4)]
        assert spread(served) == [2, 2]
    await eventually(lambda: all(line.closed.is_set() for line in lines))
    monkeypatch.setattr(crew, "IDLE_PINGS", 1)
    await served.holder()
    await eventually(lambda: not served.crew.members)
    await served.ask(*await served.engine())


async def test_a_working_device_moves_to_a_carrier_when_others_can_stand_in(start):
    served = await start(devices_a_carrier=1)
    first = await served.holder()
    link, heard = await served.engine()
    for _ in range(8):
        await served.holder()
    while not first.closed.is_set():
        await served.ask(link, heard)
    assert not first.refusal and spread(served) == [4, 4]


@pytest.mark.parametrize("was_late", [True, False])
async def test_no_device_is_blamed_for_the_calls_that_die_with_its_carrier(start, monkeypatch, was_late):
    served = await start(carriers=1)
    await served.holder()
    (link, _), process = await served.engine(), served.crew.members[0].child.process
    process.send_signal(signal.SIGSTOP)
    if was_late:
        await eventually(lambda: served.crew.members[0].is_late)
    else:
        monkeypatch.setattr(crew, "LATE_PINGS", 10**6)
        served.dispatcher._timeouts.is_over = lambda *_: False
    blamed = count_calls(served.dispatcher._planner.probation, "on_unanswered")
    link.send(Rows(99, toy().version, 0, Priority.REPLY, False, random_row(random.Random(1))))
    owed = served.dispatcher._planner.caller.owed
    await eventually(lambda: any(call.purpose is REPLY for calls in owed.values() for call in calls.values()))
    process.kill()
    await eventually(lambda: not any(owed.values()))
    assert not blamed


async def test_a_carrier_that_cannot_start_leaves_the_sockets_to_the_dispatcher(start, monkeypatch):
    monkeypatch.setattr(child, "MODULE", "no.such.module")
    served = await start(carriers=1)
    with pytest.raises(ConnectionError):
        await served.holder()
    await eventually(lambda: not served.crew.members)
    await served.holder()
    await served.ask(*await served.engine())


async def test_so_does_a_system_that_refuses_the_shared_memory(start, monkeypatch):
    monkeypatch.setattr(memory, "REGION_BYTES", 1 << 60)
    served = await start(carriers=1)
    await served.holder()
    await served.ask(*await served.engine())
    assert not served.crew.members


@pytest.mark.parametrize("frame", [HEARTBEAT, frames.pack_result(7, b"", b""), bytes([frames.RESULT])])
async def test_a_carried_stranger_is_limited_too_and_a_neighbour_still_serves(start, frame):
    served = await start(carriers=1)
    await served.holder()
    engine, stranger = await served.engine(), await served.stranger(NAT)
    while not stranger.closed.is_set():
        for _ in range(500):
            stranger._connection.send(frame)
        await served.ask(*engine)
    assert stranger.refusal


async def test_a_carrier_that_ends_a_flood_before_its_dispatcher_would_says_why(start, monkeypatch):
    served = await start(carriers=1)
    stranger = await served.stranger(NAT)
    [member] = served.crew.members
    monkeypatch.setattr(member.remote, "ping", lambda: None)
    monkeypatch.setattr(member.child.link, "on_frame", lambda news: None)
    for _ in range(2 * MOST_UNASKED_A_PING):
        stranger._connection.send(HEARTBEAT)
    await eventually(stranger.closed.is_set)
    assert stranger.refusal and "too many messages" in stranger.refusal.reason


async def test_a_carrier_turns_other_sites_pages_away(start):
    served = await start(carriers=1)
    async with aiohttp.ClientSession() as http:
        with pytest.raises(aiohttp.WSServerHandshakeError, match="403"):
            await http.ws_connect(f"ws://{HERE}:{served._port}", origin="https://example.org")


def test_no_sum_is_overwritten_in_the_ring_before_it_is_taken(monkeypatch):
    monkeypatch.setattr(memory, "RING_BYTES", 4096)
    rng, waiting, refused = random.Random(1), [], 0
    with memory.new_ring() as file:
        writer, reader = memory.RingWriter(file), memory.RingReader(file)
    for _ in range(5000):
        parts = [
            (rng.randbytes(rng.choice([1, 100, 1500, 4096, 5000])), at) for at in range(rng.randint(1, 3))
        ]
        if placed := writer.place(parts):
            waiting.append((placed, parts))
        refused += not placed
        while waiting and rng.random() < 0.2:
            placed, parts = waiting.pop(0)
            assert reader.take(placed) == parts
            writer.taken = reader.taken
    assert refused and reader.taken > 100 * 4096


def test_work_is_written_from_rows_at_their_slots_and_from_nowhere_else():
    rng, hidden, picks = random.Random(2), 16, 5
    size, input_bytes = work.row_bytes(hidden, picks), work.input_bytes(hidden)
    chosen = [[(rng.randrange(99), 0.5) for _ in range(picks)] for _ in range(9)]
    values = [np.frombuffer(rng.randbytes(hidden), "i1") for _ in chosen]
    rows = memoryview(
        b"".join(work.encode_row(work.Row(1.0, *each)) for each in zip(values, chosen, strict=True))
    )
    for _ in range(2000):
        slots = [rng.choice([-1, 9, 1 << 60, *range(9), *range(9)]) for _ in range(rng.randint(1, 3))]
        masks = [rng.choice([1 << picks, 1 << 63, *range(1, 1 << picks)]) for _ in slots]
        arguments = rows, size, input_bytes, -3, work.PROOFS, pack_items(slots, masks)
        if max(masks) >> picks or not set(slots) <= set(range(9)):
            with pytest.raises(ValueError, match="no such"):
                _kernels.write_work(*arguments)
            continue
        wanted = [
            work.Row(1.0, values[slot], [pick for at, pick in enumerate(chosen[slot]) if mask >> at & 1])
            for slot, mask in zip(slots, masks, strict=True)
        ]
        assert _kernels.write_work(*arguments) == work.encode_work(work.Work(-3, work.PROOFS, wanted))
    for sizes in (0, 0), (size, size), (-1, 4), (size, -1):
        with pytest.raises(ValueError, match="no such"):
            _kernels.write_work(rows, *sizes, 0, work.SUMS, pack_items([0], [1]))


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only its allocator is told to keep memory")
async def test_a_carrier_gives_back_the_memory_of_a_flood_of_partial_frames(start, monkeypatch):
    for name, value in supervisor.ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    served = await start(carriers=1)
    await served.holder()
    process = psutil.Process(served.crew.members[0].child.process.pid)
    before_bytes, lines = process.memory_info().rss, [await served.stranger(NAT) for _ in range(50)]
    for line in lines:
        line._connection._write(_stream.RAW, socket_frame(BINARY, bytes(3 << 20))[:-1])
        line._connection.send = lambda frame: None
    await eventually(lambda: process.memory_info().rss > before_bytes + (120 << 20))
    for line in lines:
        line._connection.drop()
    await eventually(lambda: process.memory_info().rss < before_bytes + (20 << 20))


def test_sums_wait_for_room_in_order_and_nothing_piles_up_behind_them(monkeypatch):
    monkeypatch.setattr(memory, "RING_BYTES", 4096)
    with memory.new_ring() as file:
        ring, told = memory.RingWriter(file), []
    held, pong = backlog.Backlog(ring, told.append), m.Frame(1, b"pong")
    answers = [m.Answer(1, call, [], [(bytes(1024), 0)], [], 0.0) for call in range(5)]
    ring.place([(bytes(3072), 0)])
    held.tell(answers[0], True), held.tell(answers[1], True), held.tell(pong), held.tell(m.Frame(2, b""))
    assert told == [answers[0], m.Frame(2, b"")]
    ring.taken = 1024
    held.on_room()
    assert told[2:] == [answers[1], pong] and answers[1].placed
    answers[2].parts *= 2  # There might never be room for these.
    held.tell(answers[2], True)
    assert told[4].parts and not told[4].placed
    for answer, behind in (
        (answers[3], [pong] * backlog.MOST_WAITING),
        (answers[4], [m.Frame(1, bytes(2000))]),
    ):
        told.clear()
        held.tell(answer, True)
        for frame in behind:
            held.tell(frame)
        assert told == [answer, *behind]


async def test_a_child_whose_dispatcher_died_before_briefing_it_ends_quietly(capfd):
    orphan = child.Child(child.MODULE, "c/d0/carrier-0", b"", (), m.FromCarrier)
    assert await asyncio.to_thread(orphan.process.wait) == 0 and not capfd.readouterr().err
    orphan.kill()
