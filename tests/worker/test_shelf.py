"""Slices on a real disk, from a real HTTP server that can misbehave."""

import asyncio
import hashlib
import os
import random
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from shoal.errors import BadInput
from shoal.wire.messages import Assignment, Offer
from shoal.worker.disk_shelf import DiskShelf
from shoal.worker.downloads import Downloads
from tests.clusters import eventually
from tests.promises.toys import toy, weights


class Origin:
    def __init__(self, folder):
        self.folder = folder
        self.files = {name: toy().path(name).read_bytes() for name in weights(toy())}
        self.offers = [Offer(name, len(data)) for name, data in self.files.items()]
        self.starts, self.faults, self.most_on_disk_bytes = [], [], 0

    def shelf(self, budget_bytes=1 << 30):
        return DiskShelf(self.folder, budget_bytes, self.session, None)

    async def fetch(self, shelf, offer):
        await shelf.fetch(offer, self.url, lambda loaded_bytes: None)

    def on_disk_bytes(self):
        return sum(path.stat().st_size for path in self.folder.iterdir())

    async def serve(self, request):
        fault = self.faults.pop(0) if self.faults else None
        self.starts.append(request.http_range.start)
        if fault == "busy":
            raise web.HTTPServiceUnavailable
        data = self.files[request.match_info["hash"]]
        if fault == "no ranges":
            return web.Response(body=data)
        data = data[request.http_range.start :]
        if fault != "cut":
            return web.Response(status=206, body={"corrupt": data[::-1], "long": data * 2}.get(fault, data))
        response = web.StreamResponse(status=206, headers={"Content-Length": str(len(data))})
        await response.prepare(request)
        await response.write(data[:1000])
        await asyncio.sleep(0.1)
        request.transport.close()
        return response


@pytest.fixture
async def origin(tmp_path):
    origin, app = Origin(tmp_path), web.Application()
    app.router.add_get("/{hash}", origin.serve)
    async with Server(app) as server, aiohttp.ClientSession() as origin.session:
        origin.url = f"http://{server.host}:{server.port}"
        yield origin


@pytest.mark.parametrize("then", [None, "no ranges"])
async def test_a_cut_download_resumes_after_a_restart(origin, then):
    origin.faults, offer = ["cut", then], origin.offers[0]
    with pytest.raises(OSError):
        await origin.fetch(origin.shelf(), offer)
    shelf = origin.shelf()
    assert not shelf.slices
    await origin.fetch(shelf, offer)
    assert (origin.starts, list(shelf.slices), origin.on_disk_bytes()) == (
        [0, 1000],
        [offer.hash],
        offer.size_bytes,
    )


@pytest.mark.parametrize(("fault", "cause"), [("corrupt", "hash"), ("long", "longer")])
async def test_a_bad_download_is_never_shelved(origin, fault, cause):
    origin.faults, shelf, offer = [fault], origin.shelf(), origin.offers[0]
    with pytest.raises(BadInput, match=cause):
        await origin.fetch(shelf, offer)
    assert not shelf.slices
    assert origin.on_disk_bytes() <= offer.size_bytes
    await origin.fetch(shelf, offer)
    assert offer.hash in shelf.slices


async def test_a_file_that_has_its_hash_but_is_no_slice_is_not_kept(origin):
    data = b"of a format that this worker does not know"
    offer = Offer(hashlib.sha256(data).hexdigest(), len(data))
    origin.files[offer.hash] = data
    with pytest.raises(BadInput):
        await origin.fetch(origin.shelf(), offer)
    assert origin.on_disk_bytes() == 0
    (origin.folder / f"{offer.hash}.slice").write_bytes(data)
    assert (origin.shelf().slices, origin.on_disk_bytes()) == ({}, 0)


async def test_a_restart_keeps_the_newest_whole_slices_that_fit(origin):
    shelf, offers = origin.shelf(), origin.offers[:4]
    for age, offer in enumerate(offers):
        await origin.fetch(shelf, offer)
        os.utime(origin.folder / f"{offer.hash}.slice", (0, 1000 - age))
    assert origin.shelf().slices.keys() == {offer.hash for offer in offers}
    (origin.folder / f"{offers[0].hash}.slice").write_bytes(bytes(offers[0].size_bytes))
    budget_bytes = offers[1].size_bytes + offers[2].size_bytes
    assert origin.shelf(budget_bytes).slices.keys() == {offers[1].hash, offers[2].hash}
    assert origin.on_disk_bytes() == budget_bytes


@pytest.mark.parametrize("seed", range(3))
async def test_the_budget_holds_whatever_is_assigned_and_however_downloads_fail(origin, seed):
    rng, budget_bytes = random.Random(seed), 3 * max(offer.size_bytes for offer in origin.offers) + 500
    origin.faults = rng.choices([None, None, "cut", "corrupt", "long", "busy"], k=12)
    shelf, sizes = origin.shelf(budget_bytes), []
    host = SimpleNamespace(shelf=shelf, sleep=lambda seconds: asyncio.sleep(seconds / 200))
    downloads = Downloads(host, budget_bytes, rng, lambda: sizes.append(origin.on_disk_bytes()))
    running = asyncio.create_task(downloads.run())
    for _ in range(12):
        offers = rng.sample(origin.offers, 5)
        downloads.follow(Assignment((), offers, [], [origin.url]))
        await asyncio.sleep(rng.random() / 10)
    await eventually(lambda: set(downloads.holdings().cached) == {offer.hash for offer in offers[:3]})
    downloaded = len(origin.starts)
    downloads.follow(Assignment((), [], [], [origin.url]))
    downloads.follow(Assignment((), offers[:2], [], [origin.url]))
    await asyncio.sleep(0.05)
    running.cancel()
    assert (len(origin.starts), len(shelf.slices)) == (downloaded, 3)
    assert budget_bytes / 2 < max(sizes) <= budget_bytes
