"""What one greedy address or account costs a front and an origin, and a bystander's reply meanwhile.

    python -m benchmarks.front.greed

It starts `shoal up` with the toy, and loads it from 127.0.0.2. It exits with 1 if a process grows by over
300 MB, or a reply of 8 tokens takes over a second. The figures are in journal/greed.md.
"""

import asyncio
import contextlib
import json
import math
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
import psutil

from shoal.config.settings import load_settings
from shoal.model.toy import make_toy

MOST_GROWTH_MB, SLOWEST_REPLY_S, SPELL_S = 300, 1.0, 5.0
SMALL = {"prompt": "the sea", "max_tokens": 8, "ignore_eos": True}
LARGE = {"messages": [{"role": "user", "content": "the sea"}], "max_tokens": 150, "ignore_eos": True}
LARGE |= {"n": 128, "logprobs": True, "top_logprobs": 20}
HEAD = "{} HTTP/1.1\r\nHost: localhost\r\n{}\r\n"


async def connect(port: int) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    own = socket.socket()
    own.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    own.setblocking(False)
    own.bind(("127.0.0.2", 0))
    await asyncio.get_running_loop().sock_connect(own, ("127.0.0.1", port))
    return await asyncio.open_connection(sock=own, limit=4096)


async def crowd(count: int, port: int, data: bytes, again: bool = False) -> None:
    """Each sends `data`, and then reads nothing. With `again` it reads, and sends it over and over."""

    async def one() -> None:
        reader, writer = await connect(port)
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            writer.write(data)
            while again and (got := await reader.read(1 << 20)):
                writer.write(data * got.count(b"HTTP/1.1 "))
            await asyncio.sleep(SPELL_S)

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(SPELL_S):
            await asyncio.gather(*(one() for _ in range(count)))


async def answers(session: aiohttp.ClientSession, url: str) -> bool:
    with contextlib.suppress(aiohttp.ClientError):
        async with session.post(f"{url}/v1/completions", json=SMALL, raise_for_status=True) as response:
            return bool(await response.read())
    return False


async def fresh(supervisor: psutil.Process, role: str, url: str) -> psutil.Process:
    """A process that has freed memory before would not have to grow."""

    def find() -> psutil.Process:
        return next(child for child in supervisor.children() if child.cmdline()[2].endswith(role))

    find().kill()
    await asyncio.sleep(SPELL_S)
    async with aiohttp.ClientSession() as session:
        while not await answers(session, url):
            await asyncio.sleep(0.2)
    return find()


async def watch(name: str, process: psutil.Process, url: str, load: Callable[[], Awaitable[object]]) -> bool:
    before = most = process.memory_info().rss
    slowest_s, loading = 0.0, asyncio.ensure_future(load())

    async def weigh() -> None:
        nonlocal most
        while not loading.done():
            most = max(most, process.memory_info().rss)
            await asyncio.sleep(0.05)

    weighing = asyncio.create_task(weigh())
    async with aiohttp.ClientSession() as session:
        while not loading.done():
            began_s = time.monotonic()
            is_answered = await answers(session, url)
            slowest_s = max(slowest_s, time.monotonic() - began_s if is_answered else math.inf)
            await asyncio.sleep(0.1)
    await asyncio.gather(loading, weighing)
    growth_mb = (most - before) / 1e6
    print(f"{name:44} grew by {growth_mb:5.0f} MB; slowest reply {slowest_s:5.2f} s", flush=True)
    return growth_mb <= MOST_GROWTH_MB and slowest_s <= SLOWEST_REPLY_S


async def play(url: str, supervisor: psutil.Process, origin_port: int, slice_hash: str) -> bool:
    port, body = urlsplit(url).port or 0, json.dumps(LARGE)

    async def ask_large() -> None:
        async with aiohttp.ClientSession(raise_for_status=True, timeout=aiohttp.ClientTimeout()) as session:
            named = {"Idempotency-Key": "large"}
            async for _ in (
                await session.post(f"{url}/v1/chat/completions", data=body, headers=named)
            ).content.iter_any():
                pass
        await asyncio.sleep(2)  # For it to be stored.

    def sent(
        count: int, line: str, more: str = "", rest: str = "", to: int = port, again: bool = False
    ) -> Callable[[], Awaitable[None]]:
        return lambda: crowd(count, to, (HEAD.format(line, more) + rest).encode(), again)

    retry = f"Idempotency-Key: large\r\nContent-Length: {len(body)}\r\n"
    attestation, megabyte = f"POST /v1/deeds/{'a' * 24}/{'b' * 64}", "Content-Length: 1000000\r\n"
    endless_head = ("GET / HTTP/1.1\r\n" + f"X: {'x' * 8000}\r\n" * 120).encode()
    loads = {
        "front: 400 unread slices": sent(400, f"GET /slices/{slice_hash}"),
        "origin: 400 unread slices": sent(400, f"GET /{slice_hash}", to=origin_port),
        "front: 400 unfinished bodies": sent(400, attestation, megabyte, "x" * 999_999),
        "front: 400 unfinished heads": lambda: crowd(400, port, endless_head),
        "front: 200 connections that ask for metrics": sent(200, "GET /metrics", again=True),
        "front: 128 choices with 20 logprobs": ask_large,
        "front: 30 unread retries of that": sent(30, "POST /v1/chat/completions", retry, body),
    }
    held = []
    for name, load in loads.items():
        held.append(await watch(name, await fresh(supervisor, name.split(":")[0], url), url, load))
    return all(held)


def main(folder: Path) -> bool:
    model = make_toy(folder / "toy", layers=1, experts=64, top_k=2, hidden=512, intermediate=1024)
    largest = max(model.manifest.slices[0], key=lambda info: info.size_bytes)
    options = (
        "--dir",
        folder,
        "--model",
        folder / "toy",
        "--port",
        0,
        "--workers",
        2,
        "--set",
        "api_keys=false",
    )
    with subprocess.Popen([sys.executable, "-m", "shoal", "up", *map(str, options)]) as up:
        try:
            while up.poll() is None and not (folder / "cluster.json").exists():
                time.sleep(0.1)
            (coordinator,) = json.loads((folder / "cluster.json").read_text())["coordinators"]
            supervisor = psutil.Process(coordinator["pgid"])
            origin_port = load_settings(folder / "c0" / "shoal.toml").public_port("origin", 0)
            return asyncio.run(play(coordinator["url"], supervisor, origin_port, largest.hash))
        finally:
            up.terminate()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        sys.exit(not main(Path(scratch)))
