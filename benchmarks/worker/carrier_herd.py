"""3,000 phones behind four addresses return together over TLS, a third of them wiped, while chats run.

    python -m benchmarks.worker.carrier_herd [--seed N]

Three real coordinators serve chats on devices that stay. The phones are real workers, which keep one copy of
the slices for each process. Those with caches must answer a call within 15 s, and the chats' p99 gap must
stay within 1.2 times their usual one. Downloads must fill the origins' `origin_gbit` as far as the market
offers it. It needs about 24 cores. journal/carrier-herd.md has the figures.
"""

import argparse
import asyncio
import gc
import logging
import math
import mmap
import multiprocessing
import random
import resource
import secrets
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import aiohttp
import numpy as np
import uvloop

from benchmarks.dispatch.redial import chat_forever
from benchmarks.front.three_fronts import child, tls_settings
from shoal.config.secrets import admin_key, new_secret
from shoal.deploy.local import LocalCoordinator, plan_cluster, wait_for_status, wait_until_ready
from shoal.market.rules import Rules
from shoal.model.experts.expert import compute
from shoal.model.experts.slices import Slice, view_tensors
from shoal.model.format import Model
from shoal.model.toy import make_toy
from shoal.origin.publishing import publish
from shoal.wire.credentials import Credentials
from shoal.wire.tls import client_context
from shoal.worker.core import Worker
from shoal.worker.downlink import Downlink
from shoal.worker.machine import Machine, Uplink
from shoal.worker.transfer import transfer

# Six layers give each about as many devices as the 60 of the collective have. A slice takes a phone 8 s.
MODEL = {"layers": 6, "experts": 256, "experts_per_slice": 128, "hidden": 256, "intermediate": 512}
ADDRESS_SHARES = {"127.1.0.1": 0.4, "127.2.0.1": 0.3, "127.3.0.1": 0.2, "127.4.0.1": 0.1}
PHONE_BYTES_PER_S, ROUND_TRIPS_S, ORIGIN_GBIT = 50e6 / 8, (0.02, 0.08), 10.0
SETTLE_S, CALM_S, HERD_S, AFTER_S = 20.0, 15.0, 1.0, 45.0
MOST_RETURN_S, MOST_SLOWDOWN, LEAST_FILL = 15.0, 1.2, 0.9


@dataclass
class Phone:
    address: str
    at_s: float
    cached: str | None
    round_trip_s: float
    served_s: float = math.inf  # When it answered its first call, which is its lease's probe.
    loads: list[tuple[float, int]] = field(default_factory=list)  # When it got how many bytes.
    failed_downloads: int = 0
    is_relayed: bool = False


class SharedSliceCache:
    """Downloads are real, and are compared with the one copy that is kept."""

    def __init__(self, phone, files, session, downlink):
        self._phone, self._files, self._session, self._downlink = phone, files, session, downlink
        self.slices = {phone.cached: files[phone.cached][1]} if phone.cached else {}
        self.remove = self.slices.pop

    def size_bytes(self, name):
        return len(self._files[name][0])

    async def fetch(self, offer, origin, on_progress):
        def write(offset, chunk):
            assert data[offset : offset + len(chunk)] == chunk
            self._phone.loads.append((time.monotonic(), len(chunk)))
            on_progress(offset + len(chunk))

        (data, whole), url = self._files[offer.hash], f"{origin}/{offer.hash}"
        try:
            await transfer(self._session, self._downlink, url, range(len(data)), write)
        except OSError:
            self._phone.failed_downloads += 1
            raise
        self.slices[offer.hash] = whole


async def lend(phone, urls, tls, files):
    class Host(Machine):
        async def dial(self, url, listener):
            connection = await super().dial(url, listener)
            phone.is_relayed = "/relay/" in url
            return connection

        def compute(self, slices, work, done):
            phone.served_s = min(phone.served_s, time.monotonic() + phone.round_trip_s)
            asyncio.get_running_loop().call_later(phone.round_trip_s, done, *compute(slices, work))

    await asyncio.sleep(phone.at_s - time.monotonic())
    connector, downlink = (
        aiohttp.TCPConnector(ssl=tls, local_addr=(phone.address, 0)),
        Downlink(PHONE_BYTES_PER_S),
    )
    async with aiohttp.ClientSession(connector=connector) as session:
        host = Host(urls, session, SharedSliceCache(phone, files, session, downlink), compute, Uplink(None))
        budget_bytes = max(len(data) for data, _ in files.values()) * 3 // 2
        await Worker(host, Credentials(secrets.token_hex(32)), budget_bytes, fronts=lambda: host.fronts).run()


def play(phones, urls, folder, until_s):
    async def lend_all():
        model, tls, files = Model.open(folder / "model"), client_context(folder / "ca.pem"), {}
        tls.set_ecdh_curve("X25519")  # As phones' browsers do.
        for name in model.manifest.slices_by_hash():
            with (model.files / name).open("rb") as file:
                data = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
            files[name] = data, Slice(view_tensors(data))
        lending = [asyncio.create_task(lend(phone, urls, tls, files)) for phone in phones]
        for failed in (await asyncio.wait(lending, timeout=until_s - time.monotonic()))[0]:
            failed.result()

    logging.disable()
    gc.disable()
    uvloop.new_event_loop().run_until_complete(lend_all())
    return phones


async def watch(origins, readings):
    """The CPU time of their event loops."""
    while True:
        loops = [origin.threads()[0] for origin in origins]
        readings.append((time.monotonic(), np.mean([each.user_time + each.system_time for each in loops])))
        await asyncio.sleep(0.5)


def report(herd, gaps, herd_s, readings):
    returns_s = sorted(phone.served_s - herd_s for phone in herd if phone.cached)
    wiped_s = sorted(phone.served_s - herd_s for phone in herd if not phone.cached)
    for name, times_s in ("with caches", returns_s), ("wiped", wiped_s):
        median_s, p99_s = times_s[len(times_s) // 2], times_s[len(times_s) * 99 // 100]
        print(f"{name}: median {median_s:.1f} s, p99 {p99_s:.1f} s, last {times_s[-1]:.1f} s")
    times_s, sizes = np.array(sorted(load for phone in herd for load in phone.loads)).T
    first_s, last_s = times_s[np.searchsorted(sizes.cumsum(), np.array([0.1, 0.9]) * sizes.sum())]
    fill = 0.8 * sizes.sum() * 8e-9 / (last_s - first_s) / (3 * ORIGIN_GBIT)
    failed, relayed = sum(each.failed_downloads for each in herd), sum(each.is_relayed for each in herd)
    (cores,) = np.diff(np.interp([first_s, last_s], *np.transpose(readings))) / (last_s - first_s)
    print(f"each origin used {cores:.2f} of a core")
    print(f"downloads: {3 * ORIGIN_GBIT * fill:.1f} Gbit/s; {failed} failed; {relayed} relayed")
    calm_s = np.quantile([gap_s for at_s, gap_s in gaps if herd_s - CALM_S < at_s < herd_s], 0.99)
    windows_s = np.arange(herd_s, herd_s + AFTER_S - CALM_S, CALM_S / 3)
    p99s_s = [
        np.quantile([gap for at, gap in gaps if t < at < t + CALM_S] or [CALM_S], 0.99) for t in windows_s
    ]
    print(f"p99 gap: {calm_s:.3f} s, and in each 15 s", *(f"{each / calm_s:.2f}" for each in p99s_s), "x")
    is_filled = fill >= LEAST_FILL * Rules().spare_share and not failed
    return returns_s[-1] <= MOST_RETURN_S and is_filled and max(p99s_s) <= MOST_SLOWDOWN * calm_s


async def measure(options, urls, folder, slices, origins):
    rng, began_s, ca = random.Random(options.seed), time.monotonic(), folder / "ca.pem"
    herd_s = began_s + SETTLE_S + CALM_S
    staying = [
        Phone(
            f"127.{10 + n % 200}.{n // 200}.1", began_s, slices[n % len(slices)], rng.uniform(*ROUND_TRIPS_S)
        )
        for n in range(options.staying)
    ]
    addresses = rng.choices(list(ADDRESS_SHARES), ADDRESS_SHARES.values(), k=options.phones)
    herd = [
        Phone(
            address,
            herd_s + rng.uniform(0, HERD_S),
            rng.choice(slices) if n % 3 else None,
            rng.uniform(*ROUND_TRIPS_S),
        )
        for n, address in enumerate(addresses)
    ]
    # Phones that download would hold up those that serve, if they shared a process.
    groups = staying, [each for each in herd if each.cached], [each for each in herd if not each.cached]
    counts = 4, options.processes // 2, options.processes // 2
    parts = [group[n::count] for group, count in zip(groups, counts, strict=True) for n in range(count)]
    with ProcessPoolExecutor(len(parts), multiprocessing.get_context("spawn")) as pool:
        playing, gaps = [pool.submit(play, part, urls, folder, herd_s + AFTER_S + 1) for part in parts], []
        async with asyncio.timeout(SETTLE_S + CALM_S / 2):
            await wait_for_status(urls, lambda status: status["devices"] >= len(staying), ca=ca, ready=True)
        connector = aiohttp.TCPConnector(ssl=client_context(ca), limit=0)
        async with aiohttp.ClientSession(connector=connector) as session, asyncio.TaskGroup() as tasks:
            running = [tasks.create_task(watch(origins, readings := []))]
            for index in range(options.chats):
                running.append(tasks.create_task(chat_forever(session, urls[index % 3], gaps)))
                await asyncio.sleep(SETTLE_S / 3 / options.chats)
            await asyncio.sleep(herd_s + AFTER_S - time.monotonic())
            for task in running:
                task.cancel()
        return report([phone for part in playing[4:] for phone in part.result()], gaps, herd_s, readings)


async def main(options, folder):
    model, secret = make_toy(folder / "model", **MODEL), new_secret()
    settings = tls_settings(folder) | {"api_keys": False, "store_cache_gb": 0.25, "cores": 8, "engines": 1}
    plan = plan_cluster(folder, [settings | {"origin_gbit": ORIGIN_GBIT}] * 3)
    coordinators = [LocalCoordinator(each, secret) for each in plan]
    try:
        for coordinator in coordinators:
            coordinator.bootstrap()
        await wait_until_ready(coordinators)
        await publish(folder / "model", plan[0].url, admin_key(plan[0]), ca=plan[0].ca_file)
        urls, origins = [each.url for each in plan], [child(each, "shoal.origin") for each in coordinators]
        return await measure(options, urls, folder, list(model.manifest.slices_by_hash()), origins)
    finally:
        for coordinator in coordinators:
            coordinator.kill()


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    for option, default in {"seed": 1, "phones": 3000, "staying": 400, "chats": 50, "processes": 16}.items():
        parser.add_argument(f"--{option}", type=int, default=default)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as scratch:
        if not uvloop.run(main(parser.parse_args(), Path(scratch))):
            raise SystemExit("a target was missed")
