"""A lone chat's speed on a real model: without drafts, with lookup, and with a small model as well.

    python -m benchmarks.engine.drafts MODEL_DIR DRAFTER_DIR

Each way has a cluster of its own. Its two workers are 15 ms away and hold every slice, so clusters are alike.
All three ways start each prompt together, and every reply must have the reference's text and digest.
Times run from the request to the last token.
"""

import asyncio
import contextlib
import json
import os
import sys
import tempfile
import time
import tomllib
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import aiohttp
import click

from benchmarks.engine.granite import load_reference
from shoal.api.request import parse_request
from shoal.client import Client
from shoal.deploy.local import ProcessGroup
from shoal.model.format import Model
from shoal.system.cores import usable_cores
from shoal.text.request import resolve
from tests.clusters import Cluster, status_when

PROMPTS = tomllib.loads(Path(__file__).with_suffix(".toml").read_text())
WORKERS, WORKER_THREADS, ROUND_TRIP_MS = 2, 4, 15


def bodies(seed: int, every: int, max_tokens: int) -> list[tuple[str, dict]]:
    def body(chat: list[str], number: int) -> dict:
        messages = [{"role": ("user", "assistant")[at % 2], "content": text} for at, text in enumerate(chat)]
        return {"messages": messages, "temperature": 0.7, "max_tokens": max_tokens, "seed": seed + number}

    chats = [(kind, chat) for kind, some in PROMPTS.items() for chat in some]
    return [(kind, body(chat, number)) for number, (kind, chat) in enumerate(chats)][seed % every :: every]


def right_reply(model_dir: Path, body: dict) -> tuple[str, str, str]:
    model, reference = Model.open(model_dir), load_reference(model_dir)
    answer = reference.generate(
        resolve(parse_request(json.dumps(body).encode(), "chat"), reference.text, model)
    )
    return model.version, answer.text, answer.digest.hex()


@contextlib.contextmanager
def far_cluster(model_dir: Path, *options, **settings):
    slices = [info for layer in Model.open(model_dir).manifest.slices for info in layer]
    with tempfile.TemporaryDirectory(dir=model_dir.parent) as name, contextlib.ExitStack() as stack:
        options = ("--model", model_dir, "--workers", 0, *options)
        cluster = stack.enter_context(Cluster(Path(name), *options, **settings))
        budget = len(slices) * max(info.size_bytes for info in slices)
        for number in range(WORKERS):
            slice_cache = Path(name, f"worker-{number}", "slices")
            slice_cache.mkdir(parents=True)
            for info in slices:  # Links spare the disk six copies of the model.
                os.link(model_dir / "files" / info.hash, slice_cache / f"{info.hash}.slice")
            words = ["-m", "benchmarks.engine.far_worker", ROUND_TRIP_MS, cluster.url, "--budget", budget]
            words += ["--dir", f"{name}/worker-{number}", "--cores", WORKER_THREADS]
            worker = ProcessGroup([sys.executable, *map(str, words)], Path(name) / f"worker-{number}.log")
            worker.start()
            stack.callback(worker.kill)
        yield cluster


def has_settled(status: dict) -> bool:
    return status["devices"] == WORKERS and status["settled"] and not status["uncovered_slices"]


async def measure(urls: dict[str, str], asked: list[tuple[str, dict]], answers: list) -> dict[str, Counter]:
    seconds = {way: Counter() for way in urls}

    async def ask(way: str, kind: str, body: dict, answer: tuple) -> None:
        started = time.perf_counter()
        reply = await Client(http, [urls[way]]).complete(body)
        seconds[way].update(dict.fromkeys([kind, "all"], time.perf_counter() - started))
        assert (reply.version, reply.text, reply.receipt.logits_digest) == answer

    async with aiohttp.ClientSession() as http:
        for url in urls.values():
            await status_when(url, has_settled)
            await Client(http, [url]).complete({"prompt": "Once upon a time", "max_tokens": 16})
        for (kind, body), answer in zip(asked, answers, strict=True):
            await asyncio.gather(*(ask(way, kind, body, answer) for way in urls))
    return seconds


@click.command(help=__doc__)
@click.argument("model_dir", type=click.Path(resolve_path=True, path_type=Path))
@click.argument("drafter_dir", type=click.Path(resolve_path=True, path_type=Path))
@click.option("--seed", default=0)
@click.option("--every", default=1, help="Take one prompt in so many; the seed picks which.")
@click.option("--max-tokens", default=128)
def main(model_dir: Path, drafter_dir: Path, seed: int, every: int, max_tokens: int) -> None:
    asked = bodies(seed, every, max_tokens)
    with ProcessPoolExecutor(min(len(asked), usable_cores() // 8 + 1)) as pool:
        answers = list(pool.map(partial(right_reply, model_dir), [body for _, body in asked]))
    with (
        far_cluster(model_dir, modules={"engine": "shoal.lab.baselines.undrafted_engine"}) as none,
        far_cluster(model_dir) as lookup,
        far_cluster(model_dir, "--drafter", drafter_dir) as small,
    ):
        urls = {"none": none.url, "lookup": lookup.url, "small model": small.url}
        seconds = asyncio.run(measure(urls, asked, answers))
    for kind, plain_s in sorted(seconds["none"].items()):
        times = (f"{way} {each[kind]:.1f} s ({plain_s / each[kind]:.2f} x)" for way, each in seconds.items())
        print(f"{kind:14}", *times, sep="  ")


if __name__ == "__main__":
    main()
