"""Open bugs of downloads, of the market and of the engine's shares."""

import numpy as np
import pytest
from msgspec.structs import replace

from shoal.market.far_market import FarMarket
from shoal.wire.market_messages import Report
from shoal.worker.memory_cache import MemoryCache
from tests.clusters import eventually
from tests.dispatch.test_policy import throttle
from tests.market.bazaar import STEP_S, Bazaar, layers, volunteer
from tests.promises.rig import Rig
from tests.promises.toys import Reply
from tests.worker import test_slice_cache

origin = test_slice_cache.origin


def is_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@is_open("journal/bugs/a-broken-download-cost-a-slice.md")
async def test_a_device_without_files_keeps_its_slice_if_a_download_breaks_off(origin):
    old, new = origin.offers[:2]
    assign, downloads = test_slice_cache.follow(
        origin, slice_cache := MemoryCache(origin.session, None), old.size_bytes
    )
    assign(old)
    await eventually(lambda: old.hash in slice_cache.slices)
    origin.faults, origin.lasting_faults = [None, "cut"], dict.fromkeys(origin.files, "busy")
    assign(new, old)
    await eventually(lambda: "Service Unavailable" in downloads.trouble)
    assert list(slice_cache.slices) == [old.hash]


@is_open("journal/bugs/a-cut-left-new-devices-without-slices.md")
def test_each_of_two_far_sides_gets_every_slice():
    side = Bazaar(layers(1, 2))
    side.market = FarMarket(side.market)
    side.offer("a", a=layers(1, 2))
    for device in side.join("here", 2, slices=1):
        device.cached = ["a/0/0"]
    others = [replace(volunteer(name, 1), cached=["a/0/1"], proven=["a/0/1"]) for name in ("x", "y")]
    side.market.report("third site", Report(others, [], []), side.now)
    side.market.clear(side.now + STEP_S / 2)
    side.run(60)
    assert min(side.holders())


def p99_gap_s(batch_lines):
    rig, chats = Rig(), []
    for _ in range(2):
        throttle(rig.device(delay_s=0.02), 0.002)
    rig.warm_up()
    for at in range(batch_lines):
        line = Reply([7 + at, 6], 100)
        line.is_batch = True
        line.start_on(rig.engine, rig.now)
    for seed in range(10):
        chats.append(rig.chat([5, 6], 40, seed))
        rig.run(2)
    rig.run_until(lambda: all(chat.done for chat in chats))
    return np.percentile(np.concatenate([np.diff(chat.heard_at) for chat in chats]), 99)


@is_open("journal/one-budget.md")
def test_a_batch_lengthens_the_gaps_of_chats_on_a_small_fleet_by_a_tenth_at_most():
    assert p99_gap_s(batch_lines=40) <= 1.1 * p99_gap_s(batch_lines=0)
