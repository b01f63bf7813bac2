"""No collection scans all of a front's open requests, unless garbage has piled up."""

import asyncio
import gc
import weakref

import pytest

from shoal.front import collector
from tests.front.scripted import until


class Cycle:
    def __init__(self):
        self.itself = self


@pytest.fixture
async def open_requests(monkeypatch):
    monkeypatch.setattr(collector, "PERIOD_S", 0.01)
    monkeypatch.setattr(collector, "PERIODS_A_LOOK", 1)
    monkeypatch.setattr(collector, "MOST_GROWTH_BLOCKS", 50_000)
    gc.collect()
    requests = []
    collecting = asyncio.create_task(collector.collect_forever(requests.__len__))
    await asyncio.sleep(0)
    yield requests
    collecting.cancel()
    await asyncio.wait([collecting])


def is_young(thing):
    return any(each is thing for generation in (0, 1) for each in gc.get_objects(generation))


async def test_what_lives_on_grows_old_though_the_heap_does_not_grow(open_requests):
    request = Cycle()
    await until(lambda: not is_young(request))


async def test_old_garbage_goes_once_open_requests_do_not_explain_it(open_requests):
    open_requests += [[Cycle() for _ in range(200)] for _ in range(1000)]
    one = weakref.ref(open_requests[-1][-1])
    await until(lambda: not is_young(one()))
    for each in open_requests:
        each.clear()
    await asyncio.sleep(0.1)
    assert one()
    open_requests.clear()
    await until(lambda: not one())
