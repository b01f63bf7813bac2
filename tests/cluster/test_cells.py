"""`cells_per_layer` is raised and lowered on a real cluster, one coordinator at a time, while chats run."""

import asyncio
import itertools
from pathlib import Path

import aiohttp
import pytest
from msgspec.structs import replace

from shoal.client import Client
from shoal.config.settings import load_settings, save_settings
from tests.clusters import TIMEOUT_S, chat_body, eventually, status_when

pytestmark = pytest.mark.cluster


async def chat_forever(cluster, seeds, answered):
    async with aiohttp.ClientSession() as http:
        for seed in seeds:
            body = chat_body(seed, max_tokens=16)
            reply = await Client(http, cluster.urls).complete(body, deadline_s=TIMEOUT_S, first=seed)
            assert (reply.version, reply.text, reply.receipt.logits_digest) == cluster.expected(body)
            answered.append(seed)


async def restart_with(cluster, coordinator, **changes):
    path = Path(coordinator["command"][-1])
    save_settings(replace(load_settings(path), **changes), path)
    await cluster.kill(coordinator)
    cluster.restart(coordinator)
    await status_when(coordinator["url"], lambda status: all(each["live"] for each in status["coordinators"]))


async def serve_in(cells, cluster, answered):
    def every_cell_is_covered(status):
        slots = status["slices"]
        return len({slot["cell"] for slot in slots}) == cells and all(slot["holders"] for slot in slots)

    await status_when(cluster.url, every_cell_is_covered)
    before = len(answered)
    await eventually(lambda: len(answered) >= before + 10)


async def test_cells_per_layer_is_raised_and_lowered_under_load(up):
    cluster = up("--coordinators", 3, "--workers", 6)
    layers = len((await status_when(cluster.url))["cells"])
    answered, seeds = [], itertools.count()
    async with asyncio.TaskGroup() as group:
        load = [group.create_task(chat_forever(cluster, seeds, answered)) for _ in range(2)]
        for count in (2, 1):
            for coordinator in cluster.coordinators:
                await restart_with(cluster, coordinator, cells_per_layer=count)
            await serve_in(count * layers, cluster, answered)
        for task in load:
            task.cancel()
