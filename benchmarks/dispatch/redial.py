"""A herd of devices redials at once, over TLS, at the one dispatcher of a cluster that is serving chats.

    python -m benchmarks.dispatch.redial --devices 3000

The herd shakes hands, greets and answers pings. It offers no memory, so that the market has no reason
to move a healthy device's lease. It fails if such a lease ends, or if a chat stalls.

A dispatcher takes one TLS handshake for each turn of its loop, so a herd waits while calls go on.
"""

import argparse
import asyncio
import itertools
import logging
import multiprocessing
import os
import resource
import secrets
import statistics
import tempfile
import time
from functools import partial
from pathlib import Path

import aiohttp
import uvloop

from shoal.cli.loopback import LoopbackCluster, Wishes
from shoal.deploy.certificates import make_authority, make_certificate
from shoal.deploy.local import wait_for_status
from shoal.model.experts.expert import compute
from shoal.system.durable import write_private
from shoal.wire import messages, sockets
from shoal.wire.credentials import Credentials
from shoal.wire.tls import client_context
from shoal.worker.core import Worker
from shoal.worker.disk_cache import DiskCache
from shoal.worker.line import Line
from shoal.worker.machine import Machine, Uplink
from shoal.worker.receipts import Receipts

HEALTHY_DEVICES, CHATS, HERD_PROCESSES = 2, 4, 2
BUDGET_BYTES = 1 << 30
LEASE_S = 3.0  # A tenth of the default, so that starved heartbeats would show.
QUIET_S = 5.0
STALL_S = 1.0


async def join(url, secret, tls):
    """Returns the line once it is welcomed, and how many dials that took."""
    for dials in itertools.count(1):
        line = Line(None, Receipts(), lambda assignment: None)
        try:
            connection = await sockets.dial(url, line, tls=tls)
        except OSError:
            continue
        credentials = Credentials(secret)
        line.open(connection, credentials.hello(0, messages.Holdings([])), partial(credentials.sign, url))
        line.heartbeat()
        await line.caught_up.wait()
        if line.welcomed:
            return line, dials


def run_herd(url, count, barrier, dials):
    logging.disable()  # Otherwise each dial that timed out, and is made again, is reported.

    async def play():
        tls, identities = client_context(None), [secrets.token_hex(32) for _ in range(count)]
        first = await asyncio.gather(*(join(url, secret, tls) for secret in identities))
        await asyncio.to_thread(barrier.wait)
        await asyncio.to_thread(barrier.wait)
        for line, _ in first:
            line.close()
        again = await asyncio.gather(*(join(url, secret, tls) for secret in identities))
        dials.put(sum(tries for _, tries in again))
        await asyncio.to_thread(barrier.wait)
        await asyncio.to_thread(barrier.wait)

    uvloop.run(play())


async def chat_forever(session, url, gaps):
    """Records when each gap between a reply's tokens ended, and its length."""
    body = {"messages": [{"role": "user", "content": "the sea"}], "max_tokens": 2000, "stream": True}
    while True:
        async with session.post(f"{url}/v1/chat/completions", json=body) as response:
            assert response.status == 200, await response.text()
            last = None
            async for line in response.content:
                if line.startswith(b"data: {"):
                    assert b'"error"' not in line, line
                    now = time.monotonic()
                    if last:
                        gaps.append((now, now - last))
                    last = now


async def storm(url, devices):
    """Returns when the quiet before it began, when it began and ended, and the dials that it took."""
    context = multiprocessing.get_context("spawn")
    barrier, dials = context.Barrier(HERD_PROCESSES + 1, timeout=120), context.SimpleQueue()
    for _ in range(HERD_PROCESSES):
        arguments = url, devices // HERD_PROCESSES, barrier, dials
        context.Process(target=run_herd, args=arguments, daemon=True).start()
    times = []
    for pause_s in (QUIET_S, 0, 0):
        await asyncio.to_thread(barrier.wait)
        times.append(time.monotonic())
        await asyncio.sleep(pause_s)
    await asyncio.sleep(LEASE_S)
    await asyncio.to_thread(barrier.wait)
    return *times, sum(dials.get() for _ in range(HERD_PROCESSES))


def leases_of(workers):
    return [{line: dict(line.leases) for line in worker.lines.values()} for worker in workers]


async def measure(url, folder, devices):
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=client_context(None))) as session:
        workers, gaps = [], []
        for number in range(HEALTHY_DEVICES):
            slice_cache = DiskCache(folder / f"healthy{number}", BUDGET_BYTES, session, None)
            machine = Machine([url], session, slice_cache, compute, Uplink(None))
            workers.append(Worker(machine, Credentials(secrets.token_hex(32)), BUDGET_BYTES))
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(worker.run()) for worker in workers]
            await wait_for_status([url], lambda s: s["devices"] == len(workers) and s["settled"], ready=True)
            tasks += [group.create_task(chat_forever(session, url, gaps)) for _ in range(CHATS)]
            await asyncio.sleep(QUIET_S)
            leases = leases_of(workers)
            quiet_at, began_at, ended_at, dials = await storm(next(iter(workers[0].lines)), devices)
            leases_kept = leases_of(workers) == leases
            for task in tasks:
                task.cancel()
    usual = [gap for at, gap in gaps if quiet_at + 1 < at < began_at]
    during = [gap for at, gap in gaps if began_at < at and at - gap < ended_at]
    print(f"{devices} devices were back in {ended_at - began_at:.2f} s, with {dials} dials")
    for name, sample in ("usually", usual), ("meanwhile", during):
        median_ms, longest_ms = statistics.median(sample) * 1000, max(sample) * 1000
        print(f"gaps {name}: median {median_ms:.1f} ms, longest {longest_ms:.0f} ms")
    assert leases_kept, "a healthy device lost a lease"
    assert max(during) < STALL_S, "a chat stalled"


async def main(folder, devices):
    authority, key = make_authority()
    (folder / "ca.pem").write_text(authority)
    write_private(folder / "cert.pem", make_certificate("c0", ["127.0.0.1"], authority, key))
    os.environ["SSL_CERT_FILE"] = str(folder / "ca.pem")
    settings = {"tls": True, "ca_file": str(folder / "ca.pem"), "cert_file": str(folder / "cert.pem")}
    settings |= {"cores": 2, "dispatchers": 1, "lease_s": LEASE_S, "api_keys": False}
    cluster = LoopbackCluster(folder, Wishes(port=0, workers=0, settings=settings), lambda news: None)
    try:
        await cluster.start()
        await measure(cluster.coordinators[0].url, folder, devices)
    finally:
        await cluster.stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=3000)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(main(Path(scratch), parser.parse_args().devices))
