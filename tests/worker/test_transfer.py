import asyncio
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web

from shoal.model.toy import make_toy
from shoal.worker.transfer import transfer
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
        await transfer(session, None, f"{store.url}/{info.hash}", range(info.size_bytes), write)
    assert got == model.read(info.hash)
    assert 2 <= store.downloads[info.hash] <= 10
