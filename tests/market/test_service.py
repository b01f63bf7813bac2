"""The service against scripted dispatchers, over real links."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from shoal.market.catalogue import Offering
from shoal.market.service import MarketService
from shoal.market.stand_in import StandIn
from shoal.wire import peers
from shoal.wire.cluster_map import CELL_STRIDE, Cell, ClusterMap, Process
from shoal.wire.market_messages import FromMarket, Grant, Grants, Lead, Report
from tests.market.bazaar import layers, volunteer

SECURITY = peers.Security(b"secret")


class Dispatcher:
    def __init__(self):
        self.inbox = asyncio.Queue()

    async def start(self, name):
        self.server = await peers.serve("127.0.0.1", 0, SECURITY, FromMarket, self._hear)
        return Process(name, "coordinator", "127.0.0.1", self.server.sockets[0].getsockname()[1])

    def _hear(self, link, message):
        self.link = link
        self.inbox.put_nowait(message)

    async def slots(self):
        message = await asyncio.wait_for(self.inbox.get(), 30)
        assert isinstance(message, Grants)
        return message.grants[0].slots


@pytest.fixture
def election():
    return SimpleNamespace(is_sure=True)


@pytest.fixture
async def cluster(election):
    dispatchers = [Dispatcher(), Dispatcher()]
    processes = [await dispatcher.start(str(n)) for n, dispatcher in enumerate(dispatchers)]
    service = MarketService(7, SECURITY, may_decide=lambda: election.is_sure)
    service.origin_bytes_per_s = 1e12
    cluster_map = ClusterMap(7, 1, "coordinator", [], [], processes, [Cell(0, ("0", "1"))], ["a"], "a")
    service.follow(cluster_map, {"a": SimpleNamespace(draft_layers=[], slices=layers(1, 2), arithmetic=1)})
    running = asyncio.create_task(service.run())
    for dispatcher in dispatchers:
        assert await asyncio.wait_for(dispatcher.inbox.get(), 30) == Lead(7)
    yield service, *dispatchers
    running.cancel()
    await asyncio.wait([running])
    for dispatcher in dispatchers:
        dispatcher.server.close()


async def test_no_download_is_ordered_until_every_dispatcher_has_reported(cluster):
    service, first, second = cluster
    newcomer, holder = volunteer("newcomer", 1), volunteer("holder", 1)
    holder.cached, holder.granted, holder.proven = ["a/0/0"], [(0, "a/0/0")], ["a/0/0"]
    first.link.send(Report([newcomer], [], []))
    assert await first.slots() == []
    await asyncio.sleep(1)
    assert first.inbox.empty()
    second.link.send(Report([holder], [], []))
    assert await first.slots() == [(0, "a/0/1")]
    assert [info.hash for info in service.uncovered("a")] == ["a/0/1"]
    assert service.status()["devices"] == 2


async def test_a_grant_reaches_each_dispatcher_that_shows_another(cluster):
    _, first, second = cluster
    device = volunteer("device", 1)
    device.cached = ["a/0/1"]
    first.link.send(Report([device], [], []))
    assert await first.slots() == [(0, "a/0/1")]
    second.link.send(Report([device], [], []))
    assert await second.slots() == [(0, "a/0/1")]


async def test_dispatchers_hear_when_the_market_may_no_longer_decide_and_when_it_may_again(cluster, election):
    _, *dispatchers = cluster
    for is_sure in False, True:
        election.is_sure = is_sure
        for dispatcher in dispatchers:
            message = await asyncio.wait_for(dispatcher.inbox.get(), 30)
            assert (message.grants, message.confirms_only) == ([], not is_sure)


async def test_a_stand_in_grants_only_what_a_device_without_a_grant_has():
    dispatcher = Dispatcher()
    process = await dispatcher.start("1")
    cells = [Cell(0, ("0",)), Cell(0, ("0", "1"))]
    cluster_map = ClusterMap(7, 1, "gone", [], [], [process], cells, ["a"], "a")
    stand_in = StandIn(cluster_map, Offering([0, CELL_STRIDE], {"a": layers(1, 3)}, "a"), [process], SECURITY)
    assert await asyncio.wait_for(dispatcher.inbox.get(), 30) == Lead(7, stands_in=True)
    assert await asyncio.wait_for(dispatcher.inbox.get(), 30) == Grants(0, [], confirms_only=True)
    redialled, granted, empty = (volunteer(name, 3) for name in ("redialled", "granted", "empty"))
    redialled.cached, redialled.loading = ["retired", "a/0/0"], "a/0/1"
    granted.cached, granted.granted = ["a/0/0"], []
    dispatcher.link.send(Report([redialled, granted, empty], [], []))
    message = await asyncio.wait_for(dispatcher.inbox.get(), 30)
    slots = [(CELL_STRIDE, "a/0/0"), (CELL_STRIDE, "a/0/1")]
    assert message == Grants(0, [Grant("redialled", slots)], confirms_only=True)
    stand_in.close()
    dispatcher.server.close()


async def test_a_stand_in_beyond_a_cut_follows_what_devices_download():
    dispatcher = Dispatcher()
    process = await dispatcher.start("1")
    cluster_map = ClusterMap(7, 1, "beyond", [], [], [process], [Cell(0, ("0", "1"))], ["a"], "a")
    offering = Offering([0], {"a": layers(1, 3)}, "a")
    stand_in = StandIn(cluster_map, offering, [process], SECURITY, market_runs=True)
    for _ in Lead, Grants:
        await asyncio.wait_for(dispatcher.inbox.get(), 30)
    moved, steady, new, loading = (volunteer(name, 2) for name in ("moved", "steady", "new", "loading"))
    moved.cached, moved.granted = ["a/0/1"], [(0, "a/0/0")]
    steady.cached, steady.granted = ["retired", "a/0/0"], [(0, "a/0/0")]
    new.cached, loading.loading = ["a/0/2"], "a/0/2"
    dispatcher.link.send(Report([moved, steady, new, loading], [], []))
    message = await asyncio.wait_for(dispatcher.inbox.get(), 30)
    assert message.grants == [Grant("moved", [(0, "a/0/1")]), Grant("new", [(0, "a/0/2")])]
    stand_in.close()
    dispatcher.server.close()


async def test_no_download_is_ordered_while_a_dispatcher_has_more_holders_to_report(cluster):
    service, first, second = cluster
    second.link.send(Report([volunteer("newcomer", 1)], [], []))
    for number in range(50):
        holder = volunteer(f"holder{number}", 1)
        holder.cached, holder.granted, holder.proven = ["a/0/0"], [(0, "a/0/0")], ["a/0/0"]
        first.link.send(Report([holder], [], [], is_partial=True))
        await asyncio.sleep(0.02)
        assert not service.status()["rebuilt"]
    assert await second.slots() == []
    assert await second.slots() == [(0, "a/0/1")]


async def test_the_markets_own_pause_is_not_the_dispatchers_silence(cluster):
    service, *dispatchers = cluster
    for number, dispatcher in enumerate(dispatchers):
        dispatcher.link.send(Report([volunteer(f"device{number}", 1)], [], []))
    while service.status()["devices"] < 2:
        await asyncio.sleep(0)
    service._round(time.monotonic() + 60)
    assert not service.status()["rebuilt"]
