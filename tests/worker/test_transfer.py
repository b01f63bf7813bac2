import asyncio
import contextlib
import random
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from shoal.model.toy import make_toy
from shoal.wire.messages import Assignment, Offer
from shoal.worker.downloads import Downloader
from shoal.worker.host import Crawling
from shoal.worker.memory_cache import MemoryCache
from shoal.worker.receipts import Receipts
from shoal.worker.transfer import Pace, transfer
from tests.clusters import eventually
from tests.promises.toys import toy, weights
from tests.slice_stores import FaultyStore, in_parts, trickling


async def test_a_slice_may_come_in_parts(tmp_path):
    model, chunks = make_toy(tmp_path, layers=1, experts=16), {}
    [[info]] = model.manifest.slices
    async with FaultyStore(model) as store, aiohttp.ClientSession() as session:
        store.fault = in_parts
        await transfer(session, None, f"{store.url}/{info.hash}", range(info.size_bytes), chunks.__setitem__)
    assert b"".join(chunks.values()) == model.read(info.hash)


async def whole(request, data):
    return web.Response(body=data)


@pytest.mark.parametrize("line", ["fast", "slow"])
async def test_a_crawling_connection_is_left_but_a_slow_line_gets_to_the_end(tmp_path, monkeypatch, line):
    """The store ignores ranges. On the slow line each chunk takes seconds."""
    model, got, readings = make_toy(tmp_path, layers=1, experts=16), bytearray(), iter(range(0, 10**9, 5))
    [[info]] = model.manifest.slices
    monkeypatch.setattr("shoal.worker.transfer.time", SimpleNamespace(monotonic=readings.__next__))
    monkeypatch.setattr("shoal.worker.transfer.CHUNK_BYTES", 1000 if line == "slow" else 1 << 20)

    def write(offset, chunk):
        got[offset:] = chunk
        store.fault = whole

    async with FaultyStore(model) as store, aiohttp.ClientSession() as session, asyncio.timeout(60):
        store.fault = trickling
        pace = Pace()
        while len(got) < info.size_bytes:
            with contextlib.suppress(Crawling):
                await transfer(session, None, f"{store.url}/{info.hash}", range(info.size_bytes), write, pace)
    assert got == model.read(info.hash)
    assert 2 <= store.downloads[info.hash] <= 10


@pytest.mark.parametrize("fronts_crawl", [False, True])
@pytest.mark.parametrize("manner", ["in parts", "ignoring ranges", "breaking off"])
async def test_a_source_that_crawls_on_every_connection_is_left(monkeypatch, manner, fronts_crawl):
    """If all crawl, it is the line that is slow. Then the slices come all the same."""
    files, now_s, asked = {name: toy().path(name).read_bytes() for name in list(weights(toy()))[:2]}, 0, []
    step_bytes = min(map(len, files.values())) // 20

    def monotonic():
        nonlocal now_s
        now_s += 20 if fronts_crawl or asked[-1:] == ["cdn"] else 0
        return now_s

    async def send(request):
        asked.append(source := request.match_info["source"])
        data, start = files[request.match_info["hash"]], request.http_range.start
        if source == "slices":
            return web.Response(status=206, body=data[start:])
        if manner == "ignoring ranges":
            return web.Response(body=data)
        if manner == "in parts":
            return web.Response(status=206, body=data[start:][:step_bytes])
        response = web.StreamResponse(status=206, headers={"Content-Length": str(len(data) - start)})
        await response.prepare(request)
        await response.write(data[start:][:step_bytes])
        await eventually(lambda: downloads.loaded_bytes != start or not request.transport)
        response.force_close()
        return response

    monkeypatch.setattr("shoal.worker.transfer.time", SimpleNamespace(monotonic=monotonic))
    monkeypatch.setattr("shoal.worker.transfer.CHUNK_BYTES", step_bytes)
    (app := web.Application()).router.add_get("/{source}/{hash}", send)
    async with Server(app) as server, aiohttp.ClientSession() as session:
        url, cache = f"http://127.0.0.1:{server.port}", MemoryCache(session, None)
        host = SimpleNamespace(slice_cache=cache, sleep=lambda seconds: asyncio.sleep(seconds / 200))
        downloads = Downloader(host, 1 << 30, random.Random(0), Receipts(), lambda: None, lambda: [url])
        downloads.follow(
            Assignment((), [Offer(name, len(data)) for name, data in files.items()], [], [f"{url}/cdn"])
        )
        running = asyncio.create_task(downloads.run())
        await eventually(lambda: len(cache.slices) == 2)
        running.cancel()
    assert asked[0] == "cdn" and "slices" in asked
    assert fronts_crawl or (asked.count("cdn") <= 2 and asked[-2:] == ["slices"] * 2)
