"""5,000 new TLS chats within a second at three coordinators, beside 3,000 streams that are running.

    python -m benchmarks.front.herd [--seed N]

Each chat must be served, or get an error, by its deadline, and the running streams' p99 gap must stay within
1.5 times their usual one. Meanwhile another address sends requests with a deadline of half a second, each on
a new connection. It needs about 24 cores. docs/performance.md has the figures.
"""

import argparse
import asyncio
import contextlib
import gc
import multiprocessing
import os
import random
import re
import ssl
import time
import uuid
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np
import psutil
import uvloop

from benchmarks.front.three_fronts import three_fronts

GAP_S = 0.35  # The roofline's, with drafts. A longer one would hide more.
RAMP_S, CALM_S, HERD_S, AFTER_S = 10.0, 6.0, 1.0, 15.0
DEADLINES_S, PROBE_DEADLINE_S, PROBES = (5, 12, 12, 12), 0.5, 100
ADDRESSES, MOST_TOKENS = 250, 40  # The longest replies outlast any of those deadlines.
OVERDUE_S, WINDOW_S, MOST_SLOWDOWN = 2.0, 2.0, 1.5


@dataclass
class Chat:
    port: int
    source: str
    at_s: float
    tokens: int
    deadline_s: float
    key: str = "none"
    sent_s: float = 0.0
    ended_s: float = np.inf
    outcome: str = "unanswered"
    tokens_s: list[float] = field(default_factory=list)

    @property
    def is_late(self) -> bool:
        return self.ended_s - self.sent_s > self.deadline_s

    def request(self) -> bytes:
        messages = [{"role": "user", "content": f"chat {self.at_s}" + " the" * 40}]
        body = msgspec.json.encode({"messages": messages, "max_tokens": self.tokens, "stream": True})
        return (
            f"POST /v1/chat/completions HTTP/1.1\r\nHost: shoal\r\nIdempotency-Key: {uuid.uuid4().hex}\r\n"
            f"Authorization: Bearer {self.key}\r\n"
            f"X-Deadline-Seconds: {self.deadline_s}\r\nContent-Length: {len(body)}\r\n\r\n"
        ).encode() + body


async def ask(chat: Chat, tls: ssl.SSLContext) -> None:
    await asyncio.sleep(chat.at_s - time.monotonic())
    chat.sent_s = time.monotonic()
    with contextlib.suppress(OSError):
        async with asyncio.timeout(chat.deadline_s + OVERDUE_S):
            reader, writer = await asyncio.open_connection(
                "127.0.0.1", chat.port, ssl=tls, local_addr=(chat.source, 0)
            )
            with contextlib.closing(writer):
                writer.write(chat.request())
                await listen(chat, reader)


async def listen(chat: Chat, reader: asyncio.StreamReader) -> None:
    while data := await reader.read(1 << 20):
        chat.tokens_s += [time.monotonic()] * data.count(b'"content":" the"')
        if error := re.search(rb'"code":"(\w+)"', data):
            chat.outcome = error[1].decode()
        elif b"[DONE]" in data:
            chat.outcome = "served" if len(chat.tokens_s) == chat.tokens else "wrong"
        else:
            continue
        chat.ended_s = time.monotonic()
        return


def play(chats: list[Chat], ca: Path, curve: str = "") -> list[Chat]:
    async def ask_all() -> None:
        tls = ssl.create_default_context(cafile=ca)
        if curve:
            tls.set_ecdh_curve(curve)
        await asyncio.gather(*(ask(chat, tls) for chat in chats))

    gc.disable()
    uvloop.run(ask_all())
    return chats


def p99_gap_s(streams: list[Chat], from_s: float, until_s: float) -> float:
    """Of those that end in that time."""
    ends_s = np.concatenate([each.tokens_s[1:] for each in streams])
    gaps_s = np.concatenate([np.diff(each.tokens_s) for each in streams])
    gaps_s = gaps_s[(from_s <= ends_s) & (ends_s < until_s)]
    return float(np.quantile(gaps_s, 0.99)) if len(gaps_s) else until_s - from_s


def report(streams: list[Chat], herd: list[Chat], probes: list[Chat], herd_s: float) -> bool:
    for name, chats in ("streams", streams), ("herd", herd), ("short deadlines", probes):
        print(f"{name}: {dict(Counter(c.outcome for c in chats))}; {sum(c.is_late for c in chats)} late")
    firsts_s = np.quantile(
        [each.tokens_s[0] - each.sent_s for each in herd if each.tokens_s] or [np.nan], [0.5, 0.99]
    )
    print(f"the herd came within {max(each.sent_s for each in herd) - herd_s:.2f} s")
    print(f"its first tokens: median {firsts_s[0]:.2f} s, p99 {firsts_s[1]:.2f} s")
    calm_s = p99_gap_s(streams, herd_s - CALM_S / 2, herd_s)
    windows_s = np.arange(herd_s, herd_s + AFTER_S - WINDOW_S, WINDOW_S / 2)
    worst_s = max(p99_gap_s(streams, at_s, at_s + WINDOW_S) for at_s in windows_s)
    print(f"streams' p99 gap: {calm_s:.3f} s, and {worst_s:.3f} s in the worst 2 s: {worst_s / calm_s:.2f} x")
    are_kept = not any(each.is_late or each.outcome == "wrong" for each in herd + streams)
    return are_kept and worst_s <= MOST_SLOWDOWN * calm_s


async def main(options: argparse.Namespace) -> bool:
    os.environ["FRONT_ENGINE_GAP_S"], rng = str(GAP_S), random.Random(options.seed)
    async with three_fronts(tls=True, cores=options.cores, engines=1) as coordinators:
        ports, ca = [each.settings.port for each in coordinators], coordinators[0].settings.ca_file
        began_s = time.monotonic() + 3
        herd_s = began_s + RAMP_S + CALM_S
        streams = []
        for index in range(options.streams):
            at_s = began_s + rng.uniform(0, RAMP_S)
            streams.append(
                Chat(ports[index % 3], "127.0.2.1", at_s, int((herd_s + AFTER_S - at_s) / GAP_S), 90)
            )
        herd = [
            Chat(
                rng.choices(ports, [3, 2, 1])[0],
                f"127.0.1.{int(ADDRESSES ** rng.random())}",  # A few addresses have most of it.
                herd_s + rng.uniform(0, HERD_S),
                int(MOST_TOKENS ** rng.random()),
                rng.choice(DEADLINES_S),
            )
            for _ in range(options.herd)
        ]
        probes = [
            Chat(ports[0], "127.0.3.1", herd_s + index / 10, MOST_TOKENS, PROBE_DEADLINE_S)
            for index in range(PROBES)
        ]
        groups = (streams, 2), (herd, options.clients), (probes, 1)
        with ProcessPoolExecutor(options.clients + 3, multiprocessing.get_context("spawn")) as pool:
            playing = [[pool.submit(play, chats[at::n], ca) for at in range(n)] for chats, n in groups]
            streams, herd, probes = ([chat for part in parts for chat in part.result()] for parts in playing)
        for each in coordinators:
            fronts = [
                child for child in psutil.Process(each.pgid).children() if "shoal.front" in child.cmdline()
            ]
            print(
                f"{each.settings.name}: fronts' CPU", *(f"{sum(f.cpu_times()[:2]):.1f}" for f in fronts), "s"
            )
    return report(streams, herd, probes, herd_s)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--herd", type=int, default=5000)
    parser.add_argument("--streams", type=int, default=3000)
    parser.add_argument(
        "--cores", type=int, default=16, help="each coordinator's setting, which fronts follow"
    )
    parser.add_argument("--clients", type=int, default=12, help="processes that send the herd")
    if not uvloop.run(main(parser.parse_args())):
        raise SystemExit("a target was missed")
