"""A refusal lets go of what its own request held, and touches no other."""

import asyncio
import gc
import weakref

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from shoal.front import http
from shoal.front.cache import Cache
from shoal.store.base import StoreAway


@pytest.fixture
def answer(monkeypatch):
    monkeypatch.setattr(http, "_check_site", lambda request: asyncio.sleep(0))
    return lambda handler: http.api_errors(make_mocked_request("GET", "/"), handler)


async def test_a_request_that_shared_a_failed_read_with_a_refused_one_goes_on(answer):
    cache, is_back, failures = Cache(5), asyncio.Event(), asyncio.Queue()

    async def read():
        raise StoreAway("switched off")

    async def patient(request):
        try:
            await cache.get(read)
        except StoreAway:
            failures.put_nowait(None)
            await is_back.wait()
        return web.Response()

    async def impatient(request):
        try:
            await cache.get(read)
        finally:
            await failures.get()

    refused, served = (asyncio.create_task(answer(each)) for each in (impatient, patient))
    assert (await refused).status == 503
    is_back.set()
    assert (await asyncio.wait_for(served, 30)).status == 200


async def test_a_refused_body_is_freed_without_a_collection(answer):
    class Body:
        pass

    bodies = weakref.WeakSet()

    async def refuse(request):
        bodies.add(body := Body())
        error = StoreAway(f"no room for {body}")  # Its traceback holds this frame, which holds it.
        raise error

    gc.disable()
    try:
        assert (await answer(refuse)).status == 503
        assert not bodies
    finally:
        gc.enable()
