"""Slices on a real disk, from a real HTTP server that can misbehave."""

import asyncio
import ctypes
import errno
import hashlib
import os
import random
import shutil
import weakref
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import aiohttp
import numpy as np
import psutil
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from shoal.errors import BadInput
from shoal.model.experts.expert import Slice, encode_slice
from shoal.wire.messages import Assignment, Offer
from shoal.worker import disk_cache
from shoal.worker.budget import fit_budget
from shoal.worker.disk_cache import DiskCache
from shoal.worker.downloads import PROGRESS_EVERY_S, Downloader
from shoal.worker.memory_cache import MemoryCache
from shoal.worker.receipts import Awaiting, Receipt, Receipts
from shoal.worker.stranded import rescue_stranded
from tests.clusters import eventually
from tests.model.expert_cases import random_tensors
from tests.promises.toys import toy, weights

ERROR_PAGES = "page", "chunked page", "part of a page", "page as a part"


class Origin:
    def __init__(self, folder):
        self.folder = folder
        self.files = {name: toy().path(name).read_bytes() for name in weights(toy())}
        self.offers = [Offer(name, len(data)) for name, data in self.files.items()]
        self.starts, self.faults, self.most_on_disk_bytes = [], [], 0
        self.fronts, self.lasting_faults, self.pauses_s = [], {}, []

    def slice_cache(self, budget_bytes=1 << 30):
        return DiskCache(self.folder, budget_bytes, self.session, None)

    async def fetch(self, slice_cache, offer):
        await slice_cache.fetch(offer, self.url, lambda loaded_bytes: None)

    def on_disk_bytes(self):
        return sum(path.stat().st_size for path in self.folder.iterdir())

    async def serve(self, request):
        fault = self.faults.pop(0) if self.faults else self.lasting_faults.get(request.path[1:])
        self.encodings = request.headers["Accept-Encoding"]
        self.starts.append(request.http_range.start)
        if fault == "busy":
            raise web.HTTPServiceUnavailable
        if fault in ERROR_PAGES:
            page = web.Response(text="maintenance", status=206 if fault == "page as a part" else 200)
            if fault == "chunked page":
                page.enable_chunked_encoding()
            if fault == "part of a page":
                return web.Response(status=206, text="m", headers={"Content-Range": "bytes 0-0/11"})
            return page
        data = self.files[request.match_info["hash"]]
        if fault == "no ranges":
            return web.Response(body=data)
        data = data[request.http_range.start :]
        if fault not in ("cut", "stall"):
            return web.Response(status=206, body={"corrupt": data[::-1], "long": data * 2}.get(fault, data))
        response = web.StreamResponse(status=206, headers={"Content-Length": str(len(data))})
        await response.prepare(request)
        await response.write(data[:1000])
        if fault == "stall":
            await eventually(lambda: not request.transport)
        else:
            await asyncio.sleep(0.1)
            request.transport.close()
        return response


@pytest.fixture
async def origin(tmp_path):
    origin, app = Origin(tmp_path), web.Application()
    app.router.add_get("/{hash}", origin.serve)
    app.router.add_get("/slices/{hash}", origin.serve)
    async with Server(app) as server, aiohttp.ClientSession() as origin.session:
        origin.url = f"http://{server.host}:{server.port}"
        yield origin


@pytest.mark.parametrize("then", [None, "no ranges"])
async def test_a_cut_download_resumes_after_a_restart(origin, then):
    origin.faults, offer = ["cut", then], origin.offers[0]
    with pytest.raises(OSError):
        await origin.fetch(origin.slice_cache(), offer)
    slice_cache = origin.slice_cache()
    assert not slice_cache.slices
    await origin.fetch(slice_cache, offer)
    assert (origin.starts, list(slice_cache.slices), origin.on_disk_bytes()) == (
        [0, 1000],
        [offer.hash],
        offer.size_bytes,
    )


@pytest.mark.parametrize(("fault", "cause"), [("corrupt", "hash"), ("long", "longer")])
async def test_a_bad_download_is_never_shelved(origin, fault, cause):
    origin.faults, slice_cache, offer = [fault], origin.slice_cache(), origin.offers[0]
    with pytest.raises(BadInput, match=cause):
        await origin.fetch(slice_cache, offer)
    assert not slice_cache.slices
    assert origin.on_disk_bytes() <= offer.size_bytes
    await origin.fetch(slice_cache, offer)
    assert offer.hash in slice_cache.slices


@pytest.mark.parametrize("then", [None, "no ranges"])
async def test_a_slice_cache_in_memory_refuses_bad_bytes_resumes_and_notices_damage(origin, then):
    slice_cache, offer = MemoryCache(origin.session, None), origin.offers[0]
    origin.faults = ["corrupt", "cut", "long", then]
    for error in BadInput, OSError, BadInput:
        with pytest.raises(error):
            await origin.fetch(slice_cache, offer)
        assert not slice_cache.slices
    await origin.fetch(slice_cache, offer)
    await slice_cache.recheck()
    assert (origin.starts[:3], slice_cache.size_bytes(offer.hash)) == ([0, 0, 1000], offer.size_bytes)
    slice_cache.slices[offer.hash].down[0, 0, 0] ^= 1
    await slice_cache.recheck()
    assert not slice_cache.slices


async def test_a_file_that_has_its_hash_but_is_no_slice_is_not_kept(origin):
    data = b"of a format that this worker does not know"
    offer = Offer(hashlib.sha256(data).hexdigest(), len(data))
    origin.files[offer.hash] = data
    with pytest.raises(BadInput):
        await origin.fetch(origin.slice_cache(), offer)
    assert origin.on_disk_bytes() == 0
    (origin.folder / f"{offer.hash}.slice").write_bytes(data)
    assert (origin.slice_cache().slices, origin.on_disk_bytes()) == ({}, 0)


async def test_a_restart_keeps_the_newest_whole_slices_that_fit(origin):
    slice_cache, offers = origin.slice_cache(), origin.offers[:4]
    for age, offer in enumerate(offers):
        await origin.fetch(slice_cache, offer)
        os.utime(origin.folder / f"{offer.hash}.slice", (0, 1000 - age))
    assert origin.slice_cache().slices.keys() == {offer.hash for offer in offers}
    (origin.folder / f"{offers[0].hash}.slice").write_bytes(bytes(offers[0].size_bytes))
    budget_bytes = offers[1].size_bytes + offers[2].size_bytes
    assert origin.slice_cache(budget_bytes).slices.keys() == {offers[1].hash, offers[2].hash}
    assert origin.on_disk_bytes() == budget_bytes


@pytest.mark.parametrize("seed", range(3))
async def test_the_budget_holds_whatever_is_assigned_and_however_downloads_fail(origin, seed):
    rng, budget_bytes = random.Random(seed), 3 * max(offer.size_bytes for offer in origin.offers) + 500
    origin.faults = rng.choices([None, None, "cut", "corrupt", "long", "busy"], k=12)
    slice_cache, sizes = origin.slice_cache(budget_bytes), []
    host = SimpleNamespace(slice_cache=slice_cache, sleep=lambda seconds: asyncio.sleep(seconds / 200))
    downloads = Downloader(host, budget_bytes, rng, Receipts(), lambda: sizes.append(origin.on_disk_bytes()))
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
    assert (len(origin.starts), len(slice_cache.slices)) == (downloaded, 3)
    assert budget_bytes / 2 < max(sizes) <= budget_bytes


def follow(origin, slice_cache, budget_bytes=1 << 30, receipts=None):
    async def sleep(seconds):
        origin.pauses_s.append(seconds)
        await asyncio.sleep(seconds / 200)

    host = SimpleNamespace(slice_cache=slice_cache, sleep=sleep)
    host.compute = lambda slices, work, done: done(b"sums", b"proofs")
    downloads = Downloader(
        host, budget_bytes, random.Random(0), receipts or Receipts(), lambda: None, lambda: origin.fronts
    )
    origin.running = asyncio.create_task(downloads.run())
    return lambda *offers: downloads.follow(Assignment((), list(offers), [], [origin.url])), downloads


@pytest.mark.parametrize("harm", [lambda path: path.write_bytes(bytes(100)), Path.unlink])
async def test_a_damaged_slice_is_found_after_a_refusal_and_fetched_again(origin, harm):
    slice_cache, (damaged, whole) = origin.slice_cache(), origin.offers[:2]
    assign, downloads = follow(origin, slice_cache)
    assign(damaged, whole)
    await eventually(lambda: len(slice_cache.slices) == 2)
    harm(origin.folder / f"{damaged.hash}.slice")
    downloads.suspect_damage()
    await eventually(lambda: len(origin.starts) == 3 and len(slice_cache.slices) == 2)
    assert (origin.folder / f"{damaged.hash}.slice").read_bytes() == origin.files[damaged.hash]


@pytest.mark.parametrize("fault", ["busy", *ERROR_PAGES])
async def test_no_slice_is_deleted_for_one_that_is_not_sent(origin, fault):
    old, new = origin.offers[:2]
    assign, downloads = follow(origin, slice_cache := origin.slice_cache(old.size_bytes), old.size_bytes)
    assign(old)
    await eventually(lambda: old.hash in slice_cache.slices)
    origin.lasting_faults[new.hash] = fault
    assign(new, old)
    await eventually(lambda: downloads.trouble)
    assert list(slice_cache.slices) == [old.hash]
    origin.lasting_faults.clear()
    await eventually(lambda: list(slice_cache.slices) == [new.hash])


@pytest.mark.parametrize("goes_on", [False, True])
@pytest.mark.parametrize("fault", ["cut", "corrupt"])
async def test_no_slice_is_deleted_for_one_whose_download_breaks_off(origin, fault, goes_on):
    old, new = origin.offers[:2]
    assign, downloads = follow(origin, slice_cache := origin.slice_cache(old.size_bytes), old.size_bytes)
    assign(old)
    await eventually(lambda: old.hash in slice_cache.slices)
    origin.faults, origin.lasting_faults = [None, fault], dict.fromkeys(origin.files, "busy")
    assign(new, old)
    await eventually(lambda: "Service Unavailable" in downloads.trouble)
    await slice_cache.recheck()
    assert list(slice_cache.slices) == [old.hash] and origin.on_disk_bytes() <= old.size_bytes

    if goes_on:
        del origin.lasting_faults[new.hash]
    assign(kept := new if goes_on else old)
    await eventually(
        lambda: kept.hash in slice_cache.slices and (origin.folder / f"{kept.hash}.slice").exists()
    )
    assert origin.on_disk_bytes() == kept.size_bytes
    assert list(slice_cache.slices) == list(origin.slice_cache().slices) == [kept.hash]


async def test_one_origin_that_fails_costs_no_pause(origin):
    slice_cache = origin.slice_cache()
    _, downloads = follow(origin, slice_cache)
    downloads.follow(Assignment((), origin.offers, [], [f"{origin.url}/no/such/origin", origin.url]))
    await eventually(lambda: len(slice_cache.slices) == len(origin.offers))
    assert set(origin.pauses_s) == {PROGRESS_EVERY_S}


async def test_it_goes_on_when_its_cache_is_cleaned(origin):
    slice_cache, (first, second) = origin.slice_cache(), origin.offers[:2]
    assign, _ = follow(origin, slice_cache, first.size_bytes)
    assign(first)
    await eventually(lambda: first.hash in slice_cache.slices)
    shutil.rmtree(origin.folder)
    assign(second)
    await eventually(lambda: list(slice_cache.slices) == [second.hash])


async def test_a_file_that_cannot_be_deleted_yet_is_deleted_later(origin, monkeypatch):
    slice_cache, (first, second, third) = origin.slice_cache(), origin.offers[:3]
    await origin.fetch(slice_cache, first)
    with monkeypatch.context() as windows:
        windows.setattr(Path, "unlink", Mock(side_effect=PermissionError))
        slice_cache.remove(first.hash)
        await origin.fetch(slice_cache, second)
    await origin.fetch(slice_cache, third)
    assert (
        {path.stem for path in origin.folder.iterdir()}
        == {second.hash, third.hash}
        == slice_cache.slices.keys()
    )


async def test_a_large_slice_holds_no_file_open_and_outlives_its_file(origin):
    data = encode_slice(0, 0, **random_tensors(np.random.default_rng(0), 4, 512, 256))
    path = origin.folder / f"{hashlib.sha256(data).hexdigest()}.slice"
    path.write_bytes(data)
    (held,) = origin.slice_cache().slices.values()
    assert str(path) not in [each.path for each in psutil.Process().open_files()]
    path.write_bytes(b"")
    assert (held.down == Slice.from_bytes(data).down).all()


async def test_it_leaves_part_of_the_disk_free(origin, monkeypatch):
    offer = origin.offers[0]
    usage = SimpleNamespace(total=10**8, free=10**7 + offer.size_bytes - 1)
    monkeypatch.setattr(shutil, "disk_usage", lambda folder: usage)
    with pytest.raises(BadInput, match="nearly full"):
        await origin.fetch(origin.slice_cache(), offer)
    assert origin.on_disk_bytes() == 0
    assert fit_budget(10**8, origin.folder, for_gpu=False) == offer.size_bytes - 1


async def test_a_slice_that_a_receipt_needs_goes_last_and_leaves_only_the_result(origin):
    slice_cache, (used, idle, *new), receipts = origin.slice_cache(), origin.offers[:4], Receipts()
    for offer in (used, idle):
        await origin.fetch(slice_cache, offer)
    receipts.keep(Awaiting(), 1, receipt := Receipt(bytes(44), bytes.fromhex(used.hash), b""))
    held = weakref.ref(slice_cache.slices[used.hash])
    assign, _ = follow(origin, slice_cache, 2 * used.size_bytes, receipts)
    assign(new[0])
    await eventually(lambda: slice_cache.slices.keys() == {used.hash, new[0].hash})
    assign(*new)
    await eventually(lambda: slice_cache.slices.keys() == {offer.hash for offer in new})
    assert (held(), receipt.result) == (None, (b"sums", b"proofs"))


async def test_a_paused_download_resumes_where_it_was(origin):
    slice_cache, offer, origin.faults = origin.slice_cache(), origin.offers[0], ["stall"]
    assign, downloads = follow(origin, slice_cache)
    assign(offer)
    await eventually(lambda: downloads.loaded_bytes == 1000)
    assign()
    await eventually(lambda: not downloads.loading)
    assign(offer)
    await eventually(lambda: offer.hash in slice_cache.slices)
    assert origin.starts == [0, 1000]


async def test_it_downloads_through_the_owners_proxy(origin, monkeypatch):
    """The test's server takes a proxy's requests too, so only by it can this host be reached."""
    monkeypatch.setenv("http_proxy", origin.url)
    monkeypatch.setenv("no_proxy", "")
    slice_cache = origin.slice_cache()
    await slice_cache.fetch(origin.offers[0], "http://origin.invalid", lambda loaded_bytes: None)
    assert slice_cache.slices


async def test_a_silent_origin_is_waited_for_once_and_not_for_each_slice(origin, monkeypatch):
    """Here it is a proxy that never answers the request for a tunnel."""
    dials, slice_cache, offers = [], origin.slice_cache(), origin.offers[:4]
    async with await asyncio.start_server(lambda _, writer: dials.append(writer), "127.0.0.1", 0) as proxy:
        monkeypatch.setenv("https_proxy", f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}")
        monkeypatch.setenv("no_proxy", "")
        origin.fronts = [origin.url]
        follow(origin, slice_cache)[1].follow(Assignment((), offers, [], ["https://127.0.0.1:1"]))
        try:
            await eventually(lambda: len(slice_cache.slices) == len(offers))
        finally:
            for writer in dials:
                writer.close()
    assert len(dials) == 1


async def test_a_recheck_loads_no_slice_a_second_time_and_finds_damage_in_memory(origin):
    slice_cache, (whole, damaged) = origin.slice_cache(), origin.offers[:2]
    for offer in (whole, damaged):
        await origin.fetch(slice_cache, offer)
    held = slice_cache.slices[whole.hash]
    ctypes.c_int8.from_address(slice_cache.slices[damaged.hash].down.ctypes.data).value ^= 1
    await slice_cache.recheck()
    assert slice_cache.slices == {whole.hash: held}


async def test_its_owners_files_are_left_alone(origin):
    own = [origin.folder / name for name in ("holiday.mkv.part", "scan.slice", f"{'a' * 64}.mkv.part")]
    for path in own:
        path.write_bytes(bytes(1000))
    await origin.fetch(origin.slice_cache(10), origin.offers[0])
    await origin.fetch(origin.slice_cache(), origin.offers[1])
    assert all(path.exists() for path in own)


async def test_it_starts_though_its_cache_is_cleaned_meanwhile(origin, monkeypatch):
    slice_cache, from_bytes = origin.slice_cache(), Slice.from_bytes
    for offer in origin.offers[:3]:
        await origin.fetch(slice_cache, offer)
    monkeypatch.setattr(Slice, "from_bytes", lambda data: shutil.rmtree(origin.folder) or from_bytes(data))
    assert len(origin.slice_cache().slices) == 1


async def test_a_disk_that_has_filled_up_gives_up_a_spare_slice(origin, monkeypatch):
    slice_cache, (kept, spare, new) = origin.slice_cache(), origin.offers[:3]
    for offer in (kept, spare):
        await origin.fetch(slice_cache, offer)
    room_bytes = origin.on_disk_bytes()
    monkeypatch.setattr(disk_cache, "disk_room_bytes", lambda folder: room_bytes - origin.on_disk_bytes())
    assign, _ = follow(origin, slice_cache)
    assign(kept, new)
    await eventually(lambda: slice_cache.slices.keys() == {kept.hash, new.hash})


@pytest.mark.parametrize("budget_slices", [1, 2])
async def test_no_slice_goes_for_one_that_the_disk_would_still_have_no_room_for(
    origin, monkeypatch, budget_slices
):
    old, new = origin.offers[:2]
    await origin.fetch(slice_cache := origin.slice_cache(budget_slices * old.size_bytes), old)
    monkeypatch.setattr(disk_cache, "disk_room_bytes", lambda folder: -1 - origin.on_disk_bytes())
    assign, downloads = follow(origin, slice_cache, budget_slices * old.size_bytes)
    assign(new)
    await eventually(lambda: "nearly full" in downloads.trouble)
    assert list(slice_cache.slices) == [old.hash] and origin.on_disk_bytes() == old.size_bytes


async def test_a_disk_that_fills_during_a_download_costs_no_slice_in_memory(origin, monkeypatch):
    old, new = origin.offers[:2]
    await origin.fetch(slice_cache := origin.slice_cache(old.size_bytes), old)
    monkeypatch.setattr(disk_cache, "disk_room_bytes", lambda folder: origin.on_disk_bytes())
    assign, downloads = follow(origin, slice_cache, old.size_bytes)
    assign(new)
    await eventually(lambda: "nearly full" in downloads.trouble)
    assert list(slice_cache.slices) == [old.hash]


@pytest.mark.parametrize("code", [errno.EDQUOT, errno.ENOSPC])
async def test_a_write_that_finds_no_room_means_a_full_disk(origin, monkeypatch, code):
    slice_cache, (spare, new), real_open = origin.slice_cache(), origin.offers[:2], Path.open
    await origin.fetch(slice_cache, spare)

    def open_within_quota(path, *arguments, **options):
        if path.suffix == ".part" and spare.hash in slice_cache.slices:
            raise OSError(code, os.strerror(code))
        return real_open(path, *arguments, **options)

    monkeypatch.setattr(Path, "open", open_within_quota)
    follow(origin, slice_cache)[0](new)
    await eventually(lambda: slice_cache.slices.keys() == {new.hash})


async def test_it_holds_no_more_slices_than_it_may_list(origin, monkeypatch):
    slice_cache = origin.slice_cache()
    for offer in origin.offers[:4]:
        await origin.fetch(slice_cache, offer)
    for module in ("disk_cache", "downloads"):
        monkeypatch.setattr(f"shoal.worker.{module}.MAX_SLICES", 3, raising=False)
    slice_cache = origin.slice_cache()
    assert len(slice_cache.slices) == 3
    assign, _ = follow(origin, slice_cache)
    assign(*origin.offers[4:8])
    await eventually(lambda: slice_cache.slices.keys() == {offer.hash for offer in origin.offers[4:7]})


@pytest.mark.parametrize("fault", ["busy", "corrupt"])
async def test_a_slice_that_its_origin_fails_to_give_comes_from_a_front(origin, fault):
    slice_cache, offer = origin.slice_cache(), origin.offers[0]
    origin.fronts, origin.lasting_faults = [origin.url], {offer.hash: fault}
    follow(origin, slice_cache)[0](offer)
    await eventually(lambda: offer.hash in slice_cache.slices)


async def test_a_beginning_that_the_origin_spoils_each_time_is_not_held_against_the_front(origin):
    async def spoil(request):
        if request.http_range.start:
            raise web.HTTPServiceUnavailable
        response = web.StreamResponse(headers={"Content-Length": str(offer.size_bytes)})
        await response.prepare(request)
        await response.write(b"<html>Please log in</html>")
        await eventually(lambda: downloads.loaded_bytes == 26)
        request.transport.close()
        return response

    slice_cache, offer, app = origin.slice_cache(), origin.offers[0], web.Application()
    app.router.add_get("/{hash}", spoil)
    async with Server(app) as cdn:
        origin.fronts, origin.url = [origin.url], f"http://{cdn.host}:{cdn.port}"
        assign, downloads = follow(origin, slice_cache)
        assign(offer)
        await eventually(lambda: offer.hash in slice_cache.slices or len(origin.starts) > 2)
    assert (list(slice_cache.slices), origin.starts) == ([offer.hash], [26, 0])


async def test_a_slice_that_is_always_damaged_holds_up_no_other_and_is_tried_ever_more_seldom(origin):
    slice_cache, (bad, *others) = origin.slice_cache(), origin.offers[:3]
    origin.lasting_faults = {bad.hash: "corrupt"}
    follow(origin, slice_cache)[0](bad, *others)
    await eventually(lambda: len(slice_cache.slices) == 2 and max(origin.pauses_s) >= 32)


async def test_an_unfinished_download_outlasts_the_next_and_is_never_compressed(origin):
    origin.faults, slice_cache, (first, second) = ["cut"], origin.slice_cache(), origin.offers[:2]
    with pytest.raises(OSError):
        await origin.fetch(slice_cache, first)
    for offer in (second, first):
        await origin.fetch(slice_cache, offer)
    assert (origin.starts, origin.encodings) == ([0, 0, 1000], "identity")


async def test_a_slice_stays_while_its_receipts_results_would_fill_the_memory(origin):
    slice_cache, (used, new), receipts, work = (
        origin.slice_cache(),
        origin.offers[:2],
        Receipts(),
        bytes(1 << 20),
    )
    await origin.fetch(slice_cache, used)
    for call in range(100):
        receipts.keep(Awaiting(), call, Receipt(bytes(44), bytes.fromhex(used.hash), work))
    follow(origin, slice_cache, used.size_bytes, receipts)[0](new)
    await eventually(lambda: len(origin.pauses_s) > 3 or new.hash in slice_cache.slices)
    assert list(slice_cache.slices) == [used.hash]
    for receipt in list(receipts.all)[1:]:
        receipts.forget(receipt)
    await eventually(lambda: list(slice_cache.slices) == [new.hash])


async def test_but_not_for_another_clusters_receipts(origin):
    slice_cache, (used, new), receipts, work = (
        origin.slice_cache(),
        origin.offers[:2],
        Receipts(),
        bytes(1 << 20),
    )
    await origin.fetch(slice_cache, used)
    receipts.restore(Receipt(bytes(44), bytes.fromhex(used.hash), work, cluster="first") for _ in range(100))
    receipts.follow("second")
    follow(origin, slice_cache, used.size_bytes, receipts)[0](new)
    await eventually(lambda: len(origin.pauses_s) > 3 or new.hash in slice_cache.slices)
    assert list(slice_cache.slices) == [new.hash]


@pytest.mark.parametrize("fault", [None, "corrupt"])
async def test_stranded_receipts_get_their_results_within_the_budget_and_the_grant_returns(origin, fault):
    slice_cache, receipts, (granted, retired, *needed) = origin.slice_cache(), Receipts(), origin.offers[:5]
    budget_bytes = 2 * granted.size_bytes
    await origin.fetch(slice_cache, granted)
    needs = [[retired], needed, needed[:2], needed[1:], needed[:1]]
    stored = [Receipt(bytes(44), bytes.fromhex("".join(o.hash for o in need)), b"work") for need in needs]
    receipts.restore(stored)
    origin.faults = [fault]

    async def find_slice(slice_hash):
        if slice_hash == retired.hash:
            raise ConnectionError
        return next(offer for offer in needed if offer.hash == slice_hash)

    async def strand_and_sleep(seconds):
        receipts.stranded = [each for each in stored if not each.result]
        await asyncio.sleep(seconds / 200)

    assign, downloads = follow(origin, slice_cache, budget_bytes, receipts)
    assign(granted)
    rescue = asyncio.create_task(rescue_stranded(receipts, downloads, find_slice, strand_and_sleep))
    await eventually(lambda: all(each.result or each.slices_in(slice_cache.slices) for each in stored[2:]))
    await eventually(lambda: granted.hash in slice_cache.slices)
    rescue.cancel()
    assert receipts.count == len(stored) and origin.most_on_disk_bytes <= budget_bytes
