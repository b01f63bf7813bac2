"""Both ends of a porter's lane, and real porters' processes beside a dispatcher in this one."""

import asyncio
import contextlib
import random
import signal
import socket
from collections import Counter, deque
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from shoal.config import secrets, tls
from shoal.config.settings import Settings
from shoal.dispatch import shared_memory as memory
from shoal.dispatch.carriers import crew
from shoal.dispatch.loans import LendingReader
from shoal.dispatch.outbox import Unadded
from shoal.dispatch.porters import messages as m
from shoal.dispatch.porters import staff
from shoal.dispatch.porters.porter import Porter
from shoal.dispatch.porters.remote import RemotePorter
from shoal.dispatch.rules import Rules
from shoal.model.experts.packing import pack
from shoal.process import handover
from shoal.wire import peers
from shoal.wire.row_messages import Attach, Drop, FromDispatcher, Priority, Rows, Stuck, Verdict
from tests.clusters import eventually
from tests.dispatch.test_ticker import HERE, Served
from tests.promises.station import SECRET
from tests.promises.toys import toy


def copy(messages, kinds):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(list(messages)), type=list[kinds])


@pytest.fixture
def hatches():
    first, second = socket.socketpair()
    with first, second:
        yield first, second


async def test_no_sum_is_overwritten_before_its_porter_or_its_dispatcher_has_read_it(monkeypatch, hatches):
    """Carriers write whenever they have room. Answers leave in any order, and the porter is often behind."""
    monkeypatch.setattr(memory, "RING_BYTES", 4096)
    rng, up, down, heard, told, expected = random.Random(2), deque(), deque(), [], [], []
    numbers, waiting, seen = np.random.default_rng(2), [], Counter()
    with memory.new_ring() as rows, memory.new_ring() as totals:
        far = Porter(up.append, rows, totals, hatches[0])
        near = RemotePorter(down.append, rows, totals, hatches[1], lambda *its: heard.append(its))
    link = far.new_link(b"")
    link.send = told.append
    link._on_open(link)
    link._deliver([Attach()])

    def new_carrier():
        with memory.new_ring() as file:
            return memory.RingWriter(file), LendingReader(file)

    def pump():
        seen.update(map(type, down))
        far.obey(copy([down.popleft() for _ in range(len(down))], m.ToPorter))
        near.hear(copy([up.popleft() for _ in range(len(up))], m.FromPorter))

    pump()
    carriers, remote = [new_carrier() for _ in range(2)], heard[0][0]
    for number in range(6000):
        (writer, reader), vector = rng.choice(carriers), pack(numbers.integers(1 << 30, size=32))
        placed = writer.place([(vector, 0)])
        waiting.append((reader.keep(placed)[0][0] if placed else vector, vector))
        seen["full"] += not placed
        writer.taken = reader.newly_taken() or writer.taken
        if len(waiting) > 12 and rng.random() < 0.6:
            parts = [waiting.pop(rng.randrange(len(waiting))) for _ in range(rng.choice([1, 1, 3]))]
            kept, right = ([list(each)] for each in zip(*parts, strict=True))
            seen["copied"] += any(getattr(each, "copy", None) for each in kept[0])
            answer, right = Unadded(number, False, kept, 32), Unadded(number, False, right, 32).added()
            if rng.random() < 0.1:
                assert answer.added() == right
            else:
                remote.send(answer)
                expected.append(right)
        if rng.random() < 0.002:
            carriers.pop(0)[1].end()
            carriers.append(new_carrier())
        if rng.random() < 0.05:
            near.ping()
            pump()
    while down:
        pump()
    assert copy(told, FromDispatcher) == expected
    assert seen[m.Loan] > 500 and seen["full"] > 50 and seen["copied"] > 20 and seen[m.UnmapRing] > 3
    assert len(far._rings) <= 3


async def test_each_links_messages_pass_whole_and_in_order_though_rings_are_full(monkeypatch, hatches):
    monkeypatch.setattr(memory, "RING_BYTES", 4096)
    monkeypatch.setattr(memory, "LEAST_RING_BYTES", 16)
    rng, up, down, heard, ends, were_full = random.Random(1), deque(), deque(), [], [], 0
    vectors = [pack(np.random.default_rng(bits).integers(1 << bits, size=16)) for bits in range(1, 50)]
    with memory.new_ring() as rows, memory.new_ring() as totals:
        far = Porter(up.append, rows, totals, hatches[0])
        near = RemotePorter(down.append, rows, totals, hatches[1], lambda *its: heard.append(its))
    for _ in range(2):
        link = far.new_link(b"")
        end = SimpleNamespace(link=link, asked=[], answered=[], told=[])
        link.send = end.told.append
        link._on_open(link)
        link._deliver([Attach()])
        ends.append(end)

    def pump(count):
        near.hear(copy([up.popleft() for _ in range(min(count, len(up)))], m.FromPorter))
        far.obey(copy([down.popleft() for _ in range(min(count, len(down)))], m.ToPorter))

    pump(2)
    for end, (link, _) in zip(ends, heard, strict=True):
        end.remote = link
    for number in range(2000):
        end, data = rng.choice(ends), rng.randbytes(rng.choice([3, 100, 700, 1024, 1025, 5000]))
        end.asked.append(rng.choice([Rows(number, "v", 0, Priority.REPLY, True, data), Drop(number)]))
        end.link._deliver(copy(end.asked[-1:], m.FromPeer))
        sums = [rng.choices(vectors, k=rng.choice([1, 1, 1, 3])) for _ in range(rng.choice([1, 2, 30]))]
        end.remote.send(answer := rng.choice([Unadded(number, False, sums, 16), Verdict(number, True)]))
        end.answered.append(answer.added() if isinstance(answer, Unadded) else answer)
        were_full += bool(near._lane._waiting and far._lane._waiting)
        pump(rng.choice([0] * 40 + [50]))
    ends[0].link._on_close(ends[0].link)
    ends[0].asked.append(None)
    while up or down:
        pump(50)
    assert were_full > 100
    for end in ends:
        assert [message for link, message in heard if link is end.remote] == [Attach(), *end.asked]
        assert copy(end.told, FromDispatcher) == end.answered[: len(end.told)]
    assert len(ends[1].told) == len(ends[1].answered)


@pytest.fixture
async def served(monkeypatch, tmp_path):
    """Its porters start once `carriers` has five."""
    monkeypatch.setattr(crew, "PING_S", 0.02)
    for name in "LATE_PINGS", "HUNG_PINGS", "START_PINGS", "RESTING_PINGS":
        monkeypatch.setattr(crew, name, 10**6)
    settings = Settings(name="c", dir=tmp_path, secret_file=tmp_path, api_keys=False)
    secrets.keep(tmp_path, secret := secrets.Secrets.unchanged(SECRET.hex()))
    with contextlib.ExitStack() as exits:
        await (served := Served()).open(exits)
        served.carriers, served.security, put = [], tls.peer_security(settings), served.ticker.put
        its = served.staff = staff.Staff(
            served.dispatcher,
            SimpleNamespace(members=served.carriers, lend_sums=lambda: None),
            "c/d0",
            handover.pack(settings, secret),
            put,
            replace(Rules(), least_wide_row_bytes=0),
        )
        port = await peers.serve(
            HERE, 0, served.security, m.FromPeer, put, lambda link: put(link, None), its.divert
        )
        served._peer_port = port.sockets[0].getsockname()[1]
        exits.callback(lambda: [(each.child.kill(), each.child.process.wait()) for each in its.members])
        exits.callback(asyncio.create_task(its.run()).cancel)
        exits.callback(port.close)
        await served.holder()
        yield served
    await asyncio.sleep(0.05)


async def ported_engine(served):
    served.carriers[:] = range(5)
    await eventually(lambda: any(each.is_ready for each in served.staff.members))
    link, heard = await served.engine()
    await served.ask(link, heard)
    assert served.staff.members[0].remote.links
    return link, heard


async def test_an_engine_that_came_before_the_porter_is_made_to_dial_again(served):
    link, heard = await served.engine()
    await served.ask(link, heard)
    assert not served.staff.members
    await ported_engine(served)
    await eventually(link.closed.is_set)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
async def test_a_dead_or_hung_porters_bundles_are_dropped_and_another_starts(served, monkeypatch, number):
    link, _ = await ported_engine(served)
    [first] = served.staff.members
    first.child.process.send_signal(number)
    monkeypatch.setattr(crew, "HUNG_PINGS", first.remote.silent_pings + 3)
    await eventually(lambda: first not in served.staff.members)
    monkeypatch.setattr(crew, "HUNG_PINGS", 10**6)
    await eventually(link.closed.is_set)
    await eventually(lambda: not served.dispatcher.engine_links)
    await ported_engine(served)


@pytest.mark.parametrize("later_bytes", [0, memory.RING_BYTES // 2 + 1])
async def test_a_silent_porter_is_killed_early_if_its_loans_would_fill_a_carriers_ring(served, later_bytes):
    await ported_engine(served)
    [first] = served.staff.members
    with memory.new_ring() as file:
        writer, reader = memory.RingWriter(file), LendingReader(file)
    first.child.process.send_signal(signal.SIGSTOP)
    vectors = pack(np.arange(32)), bytes(later_bytes), b"."
    lent, *_ = [each for each, _ in reader.keep(writer.place([(vector, 0) for vector in vectors]))]
    next(iter(first.remote.links.values())).send(Unadded(99, False, [[lent]], 32))
    assert lent.borrower and not reader.newly_taken()
    pings = first.remote.pings
    await eventually(lambda: first not in served.staff.members or first.remote.pings > pings + 10)
    assert (first in served.staff.members, bool(reader.newly_taken())) == (not later_bytes, bool(later_bytes))


async def test_a_message_that_cannot_be_handled_or_sent_ends_only_its_link(served):
    (bad, _), (unsent, _), (link, heard) = [await ported_engine(served) for _ in range(3)]
    bad.send(Rows(9, toy().version, 0, Priority.REPLY, False, b"no row"))
    list(served.dispatcher.engine_links)[1].send(Stuck(1, "\ud800"))
    await eventually(lambda: bad.closed.is_set() and unsent.closed.is_set())
    await served.ask(link, heard)


async def test_a_porter_sends_no_keep_alive_for_a_dispatcher_that_does_not_ping():
    written = []
    with memory.new_ring() as rows, memory.new_ring() as totals:
        porter = Porter(lambda news: None, rows, totals, None)
    link = porter.new_link(b"")
    link._transport = SimpleNamespace(write=written.append, is_closing=lambda: False)
    link._on_open(link)
    for pings in 0, 0, 0, 1, 0:
        porter.obey([m.Ping(1)] * pings)
        link.flush()
    assert len(written) == 2


async def test_without_a_porter_that_can_start_the_dispatcher_keeps_its_links(served, monkeypatch):
    monkeypatch.setattr(staff, "MODULE", "no.such.module")
    link, heard = await served.engine()
    served.carriers[:] = range(5)
    await eventually(lambda: served.staff._resting_pings)
    await served.ask(link, heard)
    await served.ask(*await served.engine())
