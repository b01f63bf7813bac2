"""Each bottleneck is made on purpose, in a real cluster, and the status has to name it in its first line."""

import asyncio
import contextlib
import re
import subprocess
import tomllib
from collections import deque
from functools import partial
from pathlib import Path

import aiohttp
import pytest
import tomli_w

from shoal.deploy.local import SHOAL
from shoal.model.toy import make_toy
from tests.clusters import Cluster, chat_body, eventually, status_when

pytestmark = pytest.mark.cluster

SMOKE = tomllib.loads((Path(__file__).parents[3] / "scenarios" / "smoke.toml").read_text())
SAMPLES, AGREEING = 12, 10
TIMEOUT_S = 90
# A device is charged for a compact proof by the experts' width, however quick it is.
COMPACT = {"arithmetic": 2, "full_intermediate": 128}


async def until_it_says(url, cause):
    """Nearly every time for some seconds, so that it is no passing guess."""
    lines = deque(maxlen=SAMPLES)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(TIMEOUT_S):
            while sum(bool(re.search(cause, line)) for line in lines) < AGREEING:
                chats = (await status_when(url))["chats"]
                lines.append(chats["summary"][0])
                await asyncio.sleep(0.3)
            return chats
    pytest.fail("\n".join([*lines, str(chats)]))


@contextlib.asynccontextmanager
async def chatting(url, sessions, words=4, max_tokens=200):
    async def keep_asking(session, number):
        for turn in range(10**6):
            body = chat_body(turn, max_tokens, f"{number} {turn}" + " sea" * words)
            async with session.post(f"{url}/v1/chat/completions", json=body) as response:
                await response.read()
            await asyncio.sleep(0 if response.ok else 0.5)

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        tasks = [asyncio.create_task(keep_asking(session, number)) for number in range(sessions)]
        try:
            yield
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)


@contextlib.contextmanager
def emulated(folder, devices, chats, model=None, options=()):
    """Gives the URL of a cluster with emulated devices, under load."""
    usual = SMOKE["devices"][1] | {"count": 32, "slow_rate": 0}
    scenario = SMOKE | {
        "duration_s": 600,
        "events": [],
        "expect": {},
        "model": SMOKE["model"] | (model or {}),
    }
    long_replies = SMOKE["chats"][0] | {"reply_tokens": [200, 400], "deadline_s": 600, "retry_rate": 0}
    scenario |= {"devices": [usual | devices], "chats": [long_replies | chats]}
    (folder / "scenario.toml").write_text(tomli_w.dumps(scenario))
    command = [*SHOAL, "bench", folder / "scenario.toml", "--out", folder / "out", "--cores", "2", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        try:
            yield next(line for line in bench.stdout if "ready after" in line).split()[-1]
        finally:
            bench.terminate()


async def test_a_missing_slice(tmp_path):
    with Cluster(tmp_path, "--workers", 2) as cluster:
        async with chatting(cluster.url, 4):
            await status_when(cluster.url, lambda status: status["chats"]["gap_p50_s"])
            await cluster.kill(cluster.workers[0])
            chats = await until_it_says(
                cluster.url, r"^No device that answers holds the slice 'layer .*': 4 of 4 chats wait"
            )
        assert (chats["capacity_tokens_per_s"], chats["slowest_layer"]) == (0, None)
        show = partial(subprocess.check_output, [*SHOAL, "status", "--url", cluster.url], text=True)
        await eventually(lambda: show().startswith("No device that answers holds the slice"))


async def test_slow_devices(tmp_path):
    with emulated(tmp_path, {"rtt_ms": [400, 500]}, {"sessions": 4}) as url:
        await until_it_says(url, r"^The devices' speed and distance set the pace: .* waits \d{3} ms")


async def test_full_uplinks(tmp_path):
    with emulated(tmp_path, {"up_mbit": 2}, {"sessions": 60, "prompt_tokens": [2, 3]}) as url:
        await until_it_says(url, "^The devices' uplinks are the limit")


@pytest.mark.alone  # Emulated devices that lack cores would be the limit themselves.
@pytest.mark.parametrize("proofs", [COMPACT, {"arithmetic": 1}], ids=["compact", "exact"])
async def test_a_busy_dispatcher(tmp_path, proofs):
    quick = {"rtt_ms": [1, 2], "up_mbit": 100_000, "down_mbit": 100_000, "expert_ms": 0.001, "count": 64}
    many_picks = {
        "layers": 1,
        "experts": 256,
        "top_k": 64,
        "hidden": 16,
        "intermediate": 128,  # Checks must cost more than the engine's tokens.
        "hot_share": 0.05,
        **proofs,
    }
    # One process needs more time to make the devices' compact proofs than the dispatcher to check them.
    with emulated(tmp_path, quick, {"sessions": 100}, many_picks, ["--fleet-processes", "4"]) as url:
        await until_it_says(url, r"^Dispatcher c0/dispatcher-\d is the limit")


async def test_a_busy_engine(tmp_path):
    """Attention over long prompts is nearly all the work."""
    make_toy(tmp_path / "model", layers=2, experts=2, top_k=1, experts_per_slice=1, context=65536)
    with Cluster(tmp_path, "--workers", 2, "--model", tmp_path / "model") as cluster:
        async with chatting(cluster.url, 8, words=50_000):
            chats = await until_it_says(cluster.url, "^Engine c0/engine-0 is the limit")
        assert "GPU" not in chats["bottleneck"]


async def test_the_kv_cache(tmp_path):
    with Cluster(tmp_path, "--workers", 2, kv_cache_gb=0.001) as cluster:
        async with chatting(cluster.url, 32, words=100):
            await until_it_says(cluster.url, "^The KV cache of c0/engine-0 is full")


async def test_a_long_queue(tmp_path):
    long_prompts = {"sessions": 20, "prompt_tokens": [1500, 2000], "turns": [1, 1]}
    with emulated(tmp_path, {}, long_prompts) as url:
        await until_it_says(url, r"\d+ prompts wait in line, and a long one would wait \d+ s")
