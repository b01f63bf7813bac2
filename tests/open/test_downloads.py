"""Open bugs of downloads that fail. Each test asks for the right behaviour."""

from unittest.mock import Mock

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from shoal.market.roster import Roster
from shoal.worker.transfer import first_byte
from tests.market.test_sparing import rollout_beside_a_lost_slice


def is_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@is_open("its stalled downloads keep their devices")
def test_a_serving_slice_that_nobody_can_fetch_does_not_hold_up_its_successor():
    bazaar = rollout_beside_a_lost_slice(0)
    bazaar.run(60)
    assert bazaar.market.carries("b")


@is_open("the length of the answer is not looked at")
async def test_an_error_page_is_not_the_first_byte_of_a_slice():
    async def apologize(request):
        return web.Response(text="maintenance")

    app, failure = web.Application(), None
    app.router.add_get("/slice", apologize)
    async with Server(app) as server, aiohttp.ClientSession() as session:
        try:
            await first_byte(session, str(server.make_url("/slice")))
        except ConnectionError as error:
            failure = error
    assert failure


@is_open("it adds up budgets, and not whole slices")
def test_three_devices_of_a_slice_and_a_half_have_no_room_for_four():
    devices = [Mock(reports={"near": Mock(answering=True, budget_bytes=150)}) for _ in range(3)]
    roster = Mock(_by_dispatcher={"near": devices})
    layers = [[Mock(size_bytes=100)] * 4]
    roster._holdings.catalogue.offering = Mock(serving="a", versions=["a"], needed_layers=lambda _: layers)
    assert not Roster.has_room_at(roster, {"near"})
