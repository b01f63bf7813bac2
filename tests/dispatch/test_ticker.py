"""A dispatcher on real sockets: its ticker and service, a worker's line, and an engine's link."""

import asyncio
import contextlib
import math
import random
from functools import partial
from types import SimpleNamespace

import pytest

from shoal.cluster.bans import Bans
from shoal.dispatch import clock, limits
from shoal.dispatch.devices.handshake import Venue
from shoal.dispatch.dispatcher import Dispatcher
from shoal.dispatch.judging.keyring import Keyring
from shoal.dispatch.rules import Rules
from shoal.dispatch.service import DispatcherService
from shoal.ledger.writer import CreditWriter
from shoal.model.experts.expert import compute
from shoal.wire import messages, peers, sockets
from shoal.wire.cluster_map import Cell, ClusterMap, Coordinator, Process
from shoal.wire.credentials import Credentials
from shoal.wire.market_messages import Grant, Grants, Lead
from shoal.wire.row_messages import Attach, ExpertOutput, FromDispatcher, Health, Priority, Rows, ToDispatcher
from shoal.worker.line import Line
from shoal.worker.receipts import Receipts
from tests.clusters import eventually
from tests.dispatch.asking import random_row
from tests.engine.hosting import Link
from tests.promises.station import SECRET, read_keys
from tests.promises.toys import HIDDEN, toy, weights
from tests.store.fakes import MemoryStore

HERE, SECURITY, HEARTBEAT = "127.0.0.1", peers.Security(b"token"), messages.encode(messages.Heartbeat())
NAT, ELSEWHERE = "203.0.113.7", "198.51.100.1"  # Only named, in a trusted proxy's header.


def strengths(heard):
    return {cell.strength for each in heard if isinstance(each, Health) for cell in each.cells}


class Served:
    security = SECURITY

    async def open(self, exits, has_map=True):
        self._exits, self._rng, self._asked = exits, random.Random(0), 0
        parts = CreditWriter(MemoryStore()), Keyring(SECRET, read_keys), [SECRET], Venue("d0", SECRET)
        self.dispatcher, self.slice_cache = (
            Dispatcher(*parts, 30.0, Rules()),
            SimpleNamespace(slices=weights(toy())),
        )
        role = SimpleNamespace(
            name="d0",
            bans=Bans(),
            settings=SimpleNamespace(trusted_proxies=[HERE], prefix_table=None, dir=None),
            secret=lambda purpose: SECRET,
            library=SimpleNamespace(model=lambda version: toy()),
        )
        service = self.service = DispatcherService(role, self.dispatcher, Rules())
        processes, cells = [Process("d0", "c", "", 0, "d0")], [Cell(0, ("d0",))]
        coordinators = [Coordinator("c", "", "origin")]
        cluster = ClusterMap(1, 1, "c", coordinators, [], processes, cells, [toy().version], None)
        self.give_map = partial(service.on_map, cluster)
        if has_map:
            self.give_map()
        ticker = self.ticker = service.ticker
        on_close = partial(ticker.put, item=None)
        for_engines = await peers.serve(HERE, 0, SECURITY, ToDispatcher, ticker.put, on_close)
        for_devices = await sockets.serve(HERE, 0, None, service.on_socket)
        self._peer_port, self._port = (
            each.sockets[0].getsockname()[1] for each in (for_engines, for_devices)
        )
        exits.callback(for_engines.close)
        exits.callback(for_devices.close)
        self._market = Link(lambda report: None)
        ticker.put(self._market, Lead(1))

    async def stranger(self, address):
        credentials, host = (
            Credentials(self._rng.randbytes(32).hex()),
            SimpleNamespace(slice_cache=self.slice_cache),
        )
        host.compute = lambda slices, work, done: done(*compute(slices, work))
        line = Line(host, Receipts(), lambda assignment: None)
        connection = await sockets.dial(f"ws://{HERE}:{self._port}", line, {"X-Forwarded-For": address})
        self._exits.callback(line.close)
        hello = credentials.hello(1 << 30, messages.Holdings(list(self.slice_cache.slices)))
        line.open(connection, hello, partial(credentials.sign, "d0"))
        await eventually(lambda: line.welcomed or line.closed.is_set())
        line.id, line.host = credentials.id, host
        return line

    async def holder(self, address=ELSEWHERE):
        line = await self.stranger(address)
        slots = [(0, info.hash) for info in toy().manifest.slices[0]]
        self.ticker.put(self._market, Grants(1, [Grant(line.id, slots)]))
        return line

    async def engine(self, holders=1):
        """A link and what it hears, once there are so many holders."""
        heard, strength = [], holders * len(toy().manifest.slices[0])
        dialer = peers.Dialer(
            HERE,
            self._peer_port,
            self.security,
            FromDispatcher,
            lambda _, each: heard.append(each),
            timeout_s=60,
        )
        self._exits.callback(dialer.close)
        link = await eventually(lambda: dialer.link)
        link.send(Attach())
        await eventually(lambda: strength in strengths(heard))
        return link, heard

    async def ask(self, link, heard, row=None):
        """Returns once a row has been answered and checked."""
        bundle = self._asked = self._asked + 1
        link.send(Rows(bundle, toy().version, 0, Priority.REPLY, False, row or random_row(self._rng)))
        await eventually(
            lambda: any(isinstance(each, ExpertOutput) and each.bundle == bundle for each in heard)
        )


@pytest.fixture
async def served():
    with contextlib.ExitStack() as exits:
        served = Served()
        await served.open(exits)
        yield served
    await asyncio.sleep(0.05)


def count_calls(owner, name):
    calls, original = [], getattr(owner, name)
    setattr(owner, name, lambda *arguments: (calls.append(arguments), original(*arguments))[1])
    return calls


async def test_a_call_that_gets_no_answer_is_hedged_with_no_frame_to_wake_the_ticker(served):
    lines, held, row = [await served.holder() for _ in range(2)], [], random_row(random.Random(1))
    engine = await served.engine(holders=2)

    def hold_the_first(slices, work, done):
        if held or row[:HIDDEN] not in work:
            done(*compute(slices, work))
        else:
            held.append(work)

    for line in lines:
        line.host.compute = hold_the_first
    await served.ask(*engine, row)
    assert held


async def test_frames_that_come_together_share_one_tick(served):
    line, ticks = await served.stranger(ELSEWHERE), count_calls(served.dispatcher, "tick")
    before = served.ticker.metrics()["frames_total"]
    for _ in range(100):
        line.send(HEARTBEAT)
    await eventually(lambda: served.ticker.metrics()["frames_total"] >= before + 100)
    assert len(ticks) < 20


async def test_a_reply_passes_other_work_that_never_ends(served):
    await served.holder()
    engine, dispatcher = await served.engine(), served.dispatcher
    work, turns = dispatcher.work, count_calls(dispatcher, "tick")

    def endless(now):
        work(now)
        dispatcher.due_at = now
        return True

    dispatcher.work = endless
    await eventually(lambda: len(turns) > 100)
    await served.ask(*engine)
    dispatcher.work = work


async def test_other_work_gets_as_long_as_a_turns_frames_took(served, monkeypatch):
    dispatcher, parts, now = served.dispatcher, [], [clock.now() + 1]

    def take(seconds):
        now[0] += seconds
        dispatcher.due_at = -math.inf
        parts.append(seconds)
        return True

    with monkeypatch.context() as patch:
        patch.setattr(clock, "now", lambda: now[0])
        patch.setattr(dispatcher, "tick", lambda _: take(0.0095))
        patch.setattr(dispatcher, "work", lambda _: take(0.001))
        served.ticker._turn()
    assert parts == [0.0095] + 10 * [0.001]


async def test_an_idle_dispatcher_wakes_only_for_its_chores(served):
    await served.holder()
    await served.ask(*await served.engine())
    await asyncio.sleep(2.5)
    ticks, began = count_calls(served.dispatcher, "tick"), clock.now()
    await eventually(lambda: len(ticks) >= 20)
    assert clock.now() - began > 0.2


@pytest.mark.parametrize(
    "rows", [b"short", b"\xff" * len(random_row(random.Random(0)))], ids=["size", "experts"]
)
async def test_an_engines_bad_message_ends_only_its_own_link(served, rows):
    await served.holder()
    (link, _), bystander = await served.engine(), await served.engine()
    link.send(Rows(1, toy().version, 0, Priority.REPLY, False, rows))
    await link.closed.wait()
    await served.ask(*bystander)
    assert not served.ticker.failure.done()


class Unwritable:
    def __init__(self, transport):
        self._transport = transport

    def __getattr__(self, name):
        return (lambda *_: 1 / 0) if name in ("send", "write") else getattr(self._transport, name)


async def test_a_call_that_cannot_be_written_ends_only_its_devices_connection(served):
    await served.holder(), await served.holder()
    engine, devices = await served.engine(holders=2), served.dispatcher._lease_manager.devices
    caller = served.dispatcher._planner.caller

    def break_and_send(holder, *arguments):
        del caller.send
        holder.device.connection._stream = Unwritable(holder.device.connection._stream)
        caller.send(holder, *arguments)

    caller.send = break_and_send
    await served.ask(*engine)
    assert len(devices) == 1 and not served.ticker.failure.done()


async def test_an_answer_that_cannot_be_written_ends_only_its_engines_link(served):
    await served.holder()
    link, _ = await served.engine()
    (its_end,) = served.dispatcher._bundles.clients
    bystander = await served.engine()
    its_end._transport = Unwritable(its_end._transport)
    link.send(Rows(1, toy().version, 0, Priority.REPLY, True, random_row(random.Random(0))))
    await eventually(link.closed.is_set)
    await served.ask(*bystander)
    assert not served.ticker.failure.done()


async def test_closed_connections_leave_nothing_behind(served):
    line = await served.holder()
    link, _ = await served.engine()
    line.host.compute = lambda slices, work, done: None
    link.send(Rows(1, toy().version, 0, Priority.REPLY, False, random_row(random.Random(0))))
    await eventually(lambda: served.ticker.metrics()["jobs"])
    link.close()
    line.close()
    await eventually(lambda: not (served.ticker.metrics()["jobs"] or served.dispatcher.connections))


async def test_after_a_tick_has_failed_no_frame_is_handled(served, caplog):
    line = await served.stranger(ELSEWHERE)
    served.dispatcher.tick = lambda now: 1 / 0
    with pytest.raises(ZeroDivisionError):
        await served.ticker.failure
    line.heartbeat()
    await asyncio.sleep(0.2)
    assert (line.unanswered_heartbeats, caplog.records) == (1, [])


@pytest.mark.parametrize(
    "chatter", [HEARTBEAT, messages.encode(messages.Pong(1))], ids=["heartbeats", "pongs"]
)
async def test_two_hundred_chatterers_share_one_allowance_and_a_neighbour_still_serves(served, chatter):
    """Each sends 1,000 messages a second, which one alone may. What is handled is counted, and not timed."""
    neighbour, began = await served.holder(NAT), clock.now()
    engine = await served.engine()
    lines = await asyncio.gather(*(served.stranger(NAT) for _ in range(200)))
    sessions = served.dispatcher._rounds._sessions.values()
    handled = [count_calls(session, "_on_control") for session in sessions]
    asking = asyncio.create_task(served.ask(*engine))
    for _ in range(40):
        for line in lines:
            for _ in range(50):
                line.send(chatter)
        await asyncio.sleep(0.05)
    await asking
    elapsed_s = clock.now() - began
    (shared, shared_per_s), (own, _) = limits.BLOCK_CHATTER, limits.CONNECTION_CHATTER
    assert sum(map(len, handled)) < shared + shared_per_s * elapsed_s + 200 * (own + 5 * elapsed_s + 5)
    assert any("too many messages" in line.refusal.reason for line in lines if line.refusal)
    neighbour.heartbeat()
    await served.ask(*engine)
    assert not neighbour.closed.is_set()


async def test_a_dispatcher_without_a_map_hangs_up_and_holds_nothing_against_the_device():
    async with contextlib.AsyncExitStack() as exits:
        served = Served()
        await served.open(exits, has_map=False)
        early = await served.stranger(ELSEWHERE)
        assert not early.welcomed and not early.refusal
        served.give_map()
        assert (await served.stranger(ELSEWHERE)).welcomed
