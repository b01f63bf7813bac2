"""A download yields to calls: the rule on a modelled link, and its wiring on real sockets."""

import asyncio
import contextlib
import math
import statistics
from unittest.mock import Mock

import aiohttp
import pytest
from aiohttp import WSMsgType, web
from aiohttp.test_utils import TestServer as Server

from shoal.model.experts.work import HEADER
from shoal.wire.messages import Offer
from shoal.worker.disk_cache import DiskCache
from shoal.worker.downlink import LEAST_SHARE, TOLERATED_DELAY_S, Downlink, Throttle
from shoal.worker.machine import Machine, Uplink
from tests.clusters import eventually

STEP_S, QUEUE_S = 0.01, 0.3


def download(link_bytes_per_s, other_delay_s=lambda: 0.0, seconds=120):
    """A sender that fills the queue unless the receiver's window stops it.

    Returns the share of the link that it used, and the delays that calls would have met.
    """
    throttle, delays_s = Throttle(0.0), []
    window_bytes, queued, unread, read = link_bytes_per_s * QUEUE_S, 0.0, 0.0, 0.0
    for step in range(round(seconds / STEP_S)):
        queued = window_bytes - unread
        delivered = min(queued, link_bytes_per_s * STEP_S)
        taken = min(unread + delivered, throttle.bytes_per_s * STEP_S)
        unread, read = unread + delivered - taken, read + taken
        throttle.receive(taken, step * STEP_S)
        if step % 20 == 0:
            delays_s.append((queued - delivered) / link_bytes_per_s)
            throttle.note_delay(delays_s[-1] + other_delay_s())
    return read / (link_bytes_per_s * seconds), delays_s


@pytest.mark.parametrize("link_bytes_per_s", [1e6, 6e6, 60e6])
def test_the_queue_stays_short_and_the_download_keeps_most_of_the_link(link_bytes_per_s):
    share, delays_s = download(link_bytes_per_s)
    assert share > 0.7
    assert statistics.median(delays_s) < TOLERATED_DELAY_S
    assert statistics.quantiles(delays_s, n=10)[-1] < QUEUE_S / 3


def test_a_delay_that_the_download_does_not_cause_does_not_stop_it():
    assert download(6e6, other_delay_s=lambda: 1.0)[0] >= LEAST_SHARE


@pytest.mark.parametrize("stalled_chunks", [{0}, {0, 1}, {0, 40, 80}])
def test_stalls_do_not_lower_the_rate_that_a_delayed_download_keeps(stalled_chunks):
    link_bytes_per_s, chunk_bytes, now, throttle = 8e6, 1 << 16, 0.0, Throttle(0.0)
    for chunk in range(1000):
        throttle.note_delay(0.1)
        throttle.receive(chunk_bytes, now)
        now += chunk_bytes / min(link_bytes_per_s, throttle.bytes_per_s) + 1.5 * (chunk in stalled_chunks)
    assert LEAST_SHARE * link_bytes_per_s / 2 < throttle.bytes_per_s < link_bytes_per_s


def test_one_slow_dispatcher_slows_no_download():
    throttle = Throttle(0.0)
    for step in range(100):
        throttle.note_delay(0.001)
        throttle.note_delay(0.5)
        throttle.receive(1000, step / 10)
    assert throttle.bytes_per_s == math.inf


class Congested:
    """An origin with an endless slice, and a dispatcher whose pongs are late while that is sent."""

    def __init__(self):
        self.sending, self.pings = False, 0

    async def slice(self, request):
        response, self.sending = web.StreamResponse(), True
        await response.prepare(request)
        with contextlib.suppress(ConnectionError):
            while True:
                await response.write(bytes(10_000))
                await asyncio.sleep(0.01)
        return response

    async def line(self, request):
        socket = web.WebSocketResponse(autoping=False)
        await socket.prepare(request)
        async for message in socket:
            if message.type == WSMsgType.PING:
                self.pings += 1
                # Each is later than all before, however slow the machine was for those.
                await asyncio.sleep(0.1 * self.pings * self.sending)
                await socket.pong()
        return socket


async def test_a_real_download_slows_once_the_device_serves(tmp_path):
    link, app, downlink = Congested(), web.Application(), Downlink()
    app.add_routes([web.get("/line", link.line), web.get("/{hash}", link.slice)])
    async with Server(app) as server, aiohttp.ClientSession() as session:
        url, loaded = f"http://{server.host}:{server.port}", []
        slice_cache = DiskCache(tmp_path, 1 << 31, session, downlink)
        machine = Machine([], session, slice_cache, lambda slices, work: (b"", b""), Uplink(None), downlink)
        connection = await machine.dial(f"{url}/line", Mock())
        await eventually(lambda: link.pings)
        fetching = asyncio.create_task(slice_cache.fetch(Offer("0" * 64, 1 << 31), url, loaded.append))
        await eventually(lambda: len(loaded) > 100)
        assert (link.pings, downlink.throttle.bytes_per_s) == (1, math.inf)

        machine.compute((Mock(hidden=16, intermediate=16),), bytes(HEADER.size), Mock())
        await eventually(lambda: downlink.throttle.bytes_per_s < math.inf)
        fetching.cancel()
        connection.close()
        await asyncio.wait([fetching, connection.task])


async def test_under_a_limit_a_large_claim_is_paid_for_in_steps_that_others_overtake(monkeypatch):
    waits, sleep = [], asyncio.sleep
    monkeypatch.setattr(asyncio, "sleep", lambda seconds: waits.append(seconds) or sleep(0))
    uplink = Uplink(1000)
    saving = asyncio.create_task(uplink.save_up(10_000))
    await sleep(0)
    await uplink.admit(20)
    assert sum(waits) < 0.2
    await saving
    await uplink.admit(10_000, is_claim=True)
    assert sum(waits) == pytest.approx(10.02) and max(waits) < 0.1
