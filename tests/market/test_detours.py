"""The market cannot dial a dispatcher, but both sides reach the store."""

import asyncio
import contextlib
import math
import socket
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from shoal.market import detour, service
from shoal.market.catalogue import Offering
from shoal.market.far_market import FarMarket
from shoal.market.stand_in import StandIn
from shoal.wire.cluster_map import Cell, ClusterMap
from shoal.wire.market_messages import STAND_IN_SERIAL, Grant, Grants, Report
from tests.clusters import eventually
from tests.market.bazaar import layers, volunteer
from tests.market.test_service import SECURITY, Dispatcher
from tests.store.fakes import MemoryStore, away, direct


async def first_slices(dispatcher, device):
    """Reports the device on every new link."""
    while True:
        message = await asyncio.wait_for(dispatcher.inbox.get(), 30)
        if not isinstance(message, Grants):
            dispatcher.link.send(Report([device], [], []))
        elif slots := [each.slots for each in message.grants if each.device == device.device and each.slots]:
            assert not message.confirms_only
            return slots[0]


@contextlib.asynccontextmanager
async def cut(*near):
    """One layer, whose dispatchers are these and a far one."""
    store, far = MemoryStore(), Dispatcher()
    process, *direct = [await each.start(str(at)) for at, each in enumerate([far, *near])]
    with socket.socket() as shut:
        shut.bind(("127.0.0.1", 0))
        dialled = [replace(process, port=shut.getsockname()[1]), *direct]
        cells = [Cell(0, tuple(each.name for each in dialled))]
        cluster_map = ClusterMap(7, 1, "far", [], [], dialled, cells, ["a"], "a")
        manifests = {"a": SimpleNamespace(draft_layers=[], slices=layers(1, 1), arithmetic=1)}
        market = service.MarketService(7, SECURITY, may_decide=lambda: True)
        market.origin_bytes_per_s = 1e12
        market.follow(cluster_map, manifests)
        running = [asyncio.create_task(each) for each in (market.run(), market.answer_detours(store))]
        stand_in = StandIn(cluster_map, Offering.of(cluster_map, manifests), [process], SECURITY, True, store)
        try:
            yield market, stand_in, store, far
        finally:
            stand_in.close()
            for task in running:
                task.cancel()
            await asyncio.wait(running)
            for each in far, *near:
                each.server.close()


@pytest.mark.parametrize("part_bytes", [detour.PART_BYTES, 16])
async def test_a_new_device_gets_a_slice_beyond_a_cut(part_bytes, monkeypatch):
    monkeypatch.setattr(detour, "PART_BYTES", part_bytes)
    monkeypatch.setattr(detour, "POLL_S", 0.01)
    async with cut() as (market, stand_in, store, far):
        assert await first_slices(far, volunteer("new", 1)) == [(0, "a/0/0")]
        store.network = away
        await eventually(lambda: not market._links and not stand_in._led)
        store.network = direct
        assert await first_slices(far, volunteer("later", 1)) == [(0, "a/0/0")]


async def test_the_market_serves_the_far_side_of_a_cut_though_its_own_has_room():
    async with cut(near := Dispatcher()) as (market, _, _, far):
        assert await first_slices(near, volunteer("near", 1)) == [(0, "a/0/0")]
        assert await first_slices(far, volunteer("far", 1)) == [(0, "a/0/0")]
        assert market.status()["devices"] == 1


async def test_a_holder_beyond_a_cut_hides_no_gap_on_the_leaders_side():
    async with cut(near := Dispatcher()) as (market, _, _, far):
        await near.inbox.get()
        near.link.send(Report([], [], []))
        held = await first_slices(far, device := volunteer("far", 1))
        far.link.send(Report([replace(device, cached=["a/0/0"], granted=held, proven=["a/0/0"])], [], []))
        await eventually(lambda: market.carries("a"))
        assert market.uncovered("a")


async def test_a_device_on_both_sides_is_only_confirmed_beyond_the_cut():
    async with cut(near := Dispatcher()) as (_, _, _, far):
        both = volunteer("both", 1)
        assert await first_slices(near, both)
        assert await first_slices(far, volunteer("far", 1))
        far.link.send(Report([replace(both, cached=["a/0/0"])], [], []))
        said = Grants(1, [])
        while all(each.device != "both" for each in said.grants):
            said = await asyncio.wait_for(far.inbox.get(), 30)
        assert said == Grants(STAND_IN_SERIAL, [Grant("both", [(0, "a/0/0")])])


async def test_no_version_takes_over_while_a_far_side_that_served_is_briefly_unheard(monkeypatch):
    monkeypatch.setattr(service, "SIDE_AWAITED_S", math.inf)
    async with cut(near := Dispatcher()) as (market, stand_in, store, far):
        assert await first_slices(near, volunteer("near", 1))
        assert await first_slices(far, volunteer("far", 1))
        monkeypatch.setattr(market._market, "carries", lambda version: True)
        store.network = away
        stand_in.close()
        await eventually(lambda: list(market._links) == ["1"])
        assert market.carries("a") and not market.carries("b")

        store.network = direct
        monkeypatch.setattr(service, "SIDE_AWAITED_S", 2.0)
        await eventually(lambda: market.carries("b"))


async def test_no_version_takes_over_while_the_leaders_side_is_briefly_out_of_service(monkeypatch):
    monkeypatch.setattr(service, "SIDE_AWAITED_S", math.inf)
    monkeypatch.setattr(FarMarket, "serves", True)
    monkeypatch.setattr(FarMarket, "carries", lambda self, version: True)
    async with cut(near := Dispatcher()) as (market, _, _, far):
        held = await first_slices(near, device := volunteer("near", 1))
        near.link.send(Report([replace(device, cached=["a/0/0"], granted=held, proven=["a/0/0"])], [], []))
        assert await first_slices(far, volunteer("far", 1))
        await eventually(lambda: not market.uncovered("a"))
        assert not market.carries("b")

        def report_on_each_new_link(message):
            if not isinstance(message, Grants):
                far.link.send(Report([], [], []))

        monkeypatch.setattr(far.inbox, "put_nowait", report_on_each_new_link)
        near.link.close()
        await eventually(lambda: market.uncovered("a") and market._beyond)
        assert market.carries("a") and not market.carries("b")

        monkeypatch.setattr(service, "SIDE_AWAITED_S", 2.0)
        await eventually(lambda: market.carries("b"))


async def test_no_version_takes_over_before_the_far_side_of_a_new_cut_has_spoken(monkeypatch):
    async with cut(near := Dispatcher()) as (market, stand_in, *_):
        stand_in.close()
        await first_slices(near, volunteer("near", 1))
        monkeypatch.setattr(market._market, "carries", lambda version: True)
        assert not market.carries("b")
        market.unfit = ["0"]  # Its heartbeats have stopped too.
        assert market.carries("b")
