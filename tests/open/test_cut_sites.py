import pytest

from shoal.wire.market_messages import Report
from tests.clusters import eventually
from tests.market.bazaar import volunteer
from tests.market.test_detours import cut
from tests.market.test_service import Dispatcher


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the market has one book for both sides")
async def test_the_market_serves_the_far_side_of_a_cut_though_its_own_has_room():
    async with cut(near := Dispatcher()) as (market, *_):
        await near.inbox.get()
        near.link.send(Report([volunteer("near", 1)], [], []))
        await eventually(lambda: market.status()["devices"])
        assert market._needs_detours()
