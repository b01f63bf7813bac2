"""The cluster that the control plane must carry, and its limits."""

import asyncio
import time
from collections.abc import Awaitable

from shoal.wire.cluster_map import Process

DEVICES, LAYERS, CELLS_PER_LAYER = 250_000, 60, 5
REQUESTS_PER_S = 120  # Of 25,000 chats.
COORDINATORS = [f"coordinator-{index:02}" for index in range(80)]  # Of eight cores each.
MOST_HELD_S, MOST_CORES, MOST_REPORTS_GBIT = 0.05, 0.7, 0.3


def processes(kind: str, port: int = 1) -> list[Process]:
    return [
        Process(f"{name}/{kind}-{index}", name, "127.0.0.1", port, f"wss://{name}.example.org:{8615 + index}")
        for name in COORDINATORS
        for index in range(4 if kind == "dispatcher" else 2)
    ]


async def longest_hold_s(work: Awaitable[object]) -> float:
    """The most CPU time of one turn of the loop, so that a crowded machine adds little."""
    running, longest_s = asyncio.ensure_future(work), 0.0
    while not running.done():
        began_s = time.thread_time()
        await asyncio.sleep(0.001)
        longest_s = max(longest_s, time.thread_time() - began_s)
    await running
    return longest_s
