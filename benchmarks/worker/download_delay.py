"""What a download does to its device's calls, over real TCP on a link with a deep queue.

    unshare -rn python -m benchmarks.worker.download_delay [--mbit 50] [--seconds 40]

Linux only. It shapes the loopback of the network namespace that `unshare` makes, with a queue of 300 ms.

One run of 30 s each, on an AMD EPYC VM:

    link Mbit/s   a call's way down, median and p99 ms   download Mbit/s
                  unpaced       paced                    unpaced   paced
    10            279, 828      54, 270                  8.4       5.0
    50            260, 662      21, 75                   47        37
    150           131, 172      9, 50                    142       113
"""

import argparse
import asyncio
import contextlib
import socket
import subprocess
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import aiohttp
import numpy as np
import psutil
from aiohttp import web

from shoal.wire.messages import Offer
from shoal.worker.disk_cache import DiskCache
from shoal.worker.downlink import Downlink
from shoal.worker.machine import Machine, Uplink

PORT = 8600
QUEUE_MS = 300
CALL_BYTES, CALL_EVERY_S = 7200, 0.05
ENDLESS_BYTES = 1 << 32


def shape_downlink(mbit: int) -> None:
    """Only what the server sends is shaped."""
    if psutil.net_if_stats()["lo"].isup:  # In a new namespace it is down.
        raise SystemExit("run it under `unshare -rn`")
    # The queue is on the way in: a sender holds back when it is its own machine's.
    for command in (
        "ip link set lo mtu 1500 gso_max_size 1500 up",
        "ip link add name shaped up type ifb",
        f"tc qdisc add dev shaped root tbf rate {mbit}mbit burst 32k latency {QUEUE_MS}ms",
        "tc qdisc add dev lo ingress",
        f"tc filter add dev lo ingress protocol ip u32 match ip sport {PORT} 0xffff"
        " action mirred egress redirect dev shaped",
    ):
        subprocess.run(command.split(), check=True)


async def send_slice(request: web.Request) -> web.StreamResponse:
    response = web.StreamResponse()
    # The usual default, which fills the queue. The host's may be another.
    request.transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    await response.prepare(request)
    with contextlib.suppress(ConnectionError):
        while True:
            await response.write(bytes(1 << 16))
    return response


async def measure(throttled: bool, seconds: float) -> str:
    calls_s, loaded, downlink = [], [0], Downlink()

    async def call(request: web.Request) -> web.WebSocketResponse:
        line = web.WebSocketResponse()
        await line.prepare(request)

        async def send_calls() -> None:
            while True:
                await asyncio.sleep(CALL_EVERY_S)
                await line.send_bytes(np.float64(time.monotonic()).tobytes().ljust(CALL_BYTES))

        sending = asyncio.create_task(send_calls())
        async for _ in line:
            pass
        sending.cancel()
        return line

    def on_call(frame: bytes) -> None:
        downlink.note_call()
        calls_s.append(time.monotonic() - np.frombuffer(frame, np.float64, 1)[0])

    app = web.Application()
    app.add_routes([web.get("/line", call), web.get("/{hash}", send_slice)])
    runner, url = web.AppRunner(app, shutdown_timeout=1), f"http://127.0.0.1:{PORT}"
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", PORT).start()
    with tempfile.TemporaryDirectory() as folder:
        async with aiohttp.ClientSession() as session:
            slice_cache = DiskCache(Path(folder), ENDLESS_BYTES, session, downlink if throttled else None)
            machine = Machine([], session, slice_cache, None, Uplink(None), downlink)
            line = await machine.dial(f"{url}/line", SimpleNamespace(on_frame=on_call, on_close=lambda: None))
            await asyncio.sleep(1)
            calls_s.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(seconds):
                    await slice_cache.fetch(Offer("0" * 64, ENDLESS_BYTES), url, loaded.append)
            line.close()
    await runner.cleanup()
    p50, p90, p99 = np.percentile(calls_s, [50, 90, 99]) * 1000
    return f"| {throttled} | {loaded[-1] / seconds / 125_000:.1f} | {p50:.0f} | {p90:.0f} | {p99:.0f} |"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mbit", type=int, default=50)
    parser.add_argument("--seconds", type=float, default=40)
    options = parser.parse_args()
    shape_downlink(options.mbit)
    print("| throttled | download Mbit/s | a call's way down: median ms | p90 | p99 |")
    for throttled in (False, True):
        print(asyncio.run(measure(throttled, options.seconds)), flush=True)
