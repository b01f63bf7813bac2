"""A new leader tells a dispatcher the credit of its devices on probation, from the ledger alone."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from shoal.ledger.folding import Folder
from shoal.ledger.writer import CreditWriter
from shoal.market.service import MarketService
from shoal.steward.leader import Leader
from shoal.store.base import StoreAway
from shoal.wire.cluster_map import Cell, ClusterMap
from shoal.wire.market_messages import Lead, Report
from tests.clusters import TIMEOUT_S
from tests.market.bazaar import layers
from tests.market.test_service import SECURITY, Dispatcher
from tests.store.fakes import MemoryStore


async def pay(store, device, pieces):
    writer = CreditWriter(store)
    writer.credit(device, *writer.issue(device, pieces), pieces)
    await writer.commit()


@pytest.mark.parametrize("outages", [0, 1])
async def test_a_dispatcher_hears_of_folded_and_recent_work_and_of_no_other_device(outages, monkeypatch):
    store, dispatcher = MemoryStore(), Dispatcher()
    await pay(store, "veteran", 5000)
    await Folder(store).fold(0.0, "2031-01-31")
    for device in "veteran", "unasked":
        await pay(store, device, 7)

    async def network(call, key, effect):
        nonlocal outages
        if key.startswith("credit/") and outages:
            outages -= 1
            raise StoreAway
        return effect()

    for name in "Leader._round", "fold_forever":
        monkeypatch.setattr(f"shoal.steward.leader.{name}", AsyncMock())
    market = MarketService(7, SECURITY, lambda: True)
    cluster_map = ClusterMap(7, 1, "c", [], [], [await dispatcher.start("0")], [Cell(0, ("0",))], ["a"], "a")
    market.follow(cluster_map, {"a": SimpleNamespace(draft_layers=[], slices=layers(1, 2), arithmetic=1)})
    role = SimpleNamespace(settings=SimpleNamespace(fleet="main"))
    term = asyncio.create_task(Leader(role, store.client(network), 7, market, None).run())
    async with asyncio.timeout(TIMEOUT_S):
        assert await dispatcher.inbox.get() == Lead(7)
        while dispatcher.inbox.empty():
            dispatcher.link.send(Report([], [], [], on_probation=["veteran", "new id"]))
            await asyncio.sleep(0.05)
    assert (await dispatcher.inbox.get()).credited == {"veteran": 5007}
    assert not outages and not term.done()
    term.cancel()
    await asyncio.wait([term])
    dispatcher.server.close()
