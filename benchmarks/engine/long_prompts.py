"""What long prompts do to the chats beside them, under `shoal up`.

    python -m benchmarks.engine.long_prompts flood             # the toy: 64 prompts of 8,000 tokens at once
    python -m benchmarks.engine.long_prompts needle MODEL_DIR  # a fact in the middle of 30,000 tokens
    python -m benchmarks.engine.long_prompts burst MODEL_DIR   # a running chat meets 12 prompts of 1,900

Each exits 1 if it misses its limit. Further options go to `shoal up`.
"""

import asyncio
import itertools
import json
import random
import tempfile
import time
from pathlib import Path
from pydoc_data.topics import topics
from statistics import median

import aiohttp
import click
import numpy as np

from shoal.model.format import Model
from shoal.text.tokenizer import Text
from tests.clusters import Cluster

PASSES_ON = {"ignore_unknown_options": True}
FACT, QUESTION, ANSWER = (
    "The lighthouse keeper's cat is named Barnaby.",
    "What is the keeper's cat named?",
    "Barnaby",
)


async def stream(session: aiohttp.ClientSession, body: dict) -> tuple[str, list[float]]:
    """The reply, and the times of its start and of each of its pieces."""
    path = "/v1/completions" if "prompt" in body else "/v1/chat/completions"
    text, times = "", [time.perf_counter()]
    async with session.post(path, json=body | {"stream": True}) as response:
        assert response.status == 200, await response.text()
        async for line in response.content:
            if line.startswith(b"data: {"):
                (choice,) = json.loads(line.removeprefix(b"data: "))["choices"]
                if piece := choice.get("text") or choice.get("delta", {}).get("content"):
                    text += piece
                    times.append(time.perf_counter())
    return text, times


def connect(url: str) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        url, connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout()
    )


async def run_flood(url: str, prompts: int, tokens: int) -> bool:
    rng = random.Random()
    pauses, firsts = [], []

    async def chat() -> None:
        while not documents.done():
            _, times = await stream(session, {"prompt": rng.choices(range(200), k=30), "max_tokens": 500})
            firsts.append(times[1] - times[0])
            pauses.extend(later - earlier for earlier, later in itertools.pairwise(times[1:]))

    async with connect(url) as session:
        bodies = [{"prompt": rng.choices(range(200), k=tokens), "max_tokens": 4} for _ in range(prompts)]
        documents = asyncio.gather(*(stream(session, body) for body in bodies))
        await asyncio.gather(*(chat() for _ in range(4)))
        waits = sorted(times[1] - times[0] for _, times in await documents)
    print(f"documents: first {waits[0]:.1f} s, median {median(waits):.1f}, last {waits[-1]:.1f}")
    print(f"chats: median gap {median(pauses) * 1e3:.1f} ms, longest {max(pauses):.2f} s")
    print(f"their first tokens: median {median(firsts):.2f} s, longest {max(firsts):.2f} s")
    return max(pauses) <= 1


async def run_needle(url: str, document: str) -> bool:
    async def chat_s() -> float:
        question = f"Tell me about the number {random.randrange(10**6)}."
        _, times = await stream(session, ask(question) | {"max_tokens": 32, "ignore_eos": True})
        return times[-1] - times[0]

    def ask(content: str) -> dict:
        return {"messages": [{"role": "user", "content": content}], "temperature": 0, "max_tokens": 24}

    async with connect(url) as session:
        alone = [await chat_s() for _ in range(8)][1:]
        reading = asyncio.create_task(stream(session, ask(f"{document}\n\n{QUESTION}")))
        beside = []
        while not reading.done():
            beside.append(await chat_s())
            await asyncio.wait([reading], timeout=5)
        text, times = await reading
    alone_s = median(alone)
    print(f"first token after {times[1] - times[0]:.0f} s: {text!r}")
    print(f"a short chat: {alone_s:.2f} s alone; beside it {median(beside):.2f}, at most {max(beside):.2f}")
    return ANSWER in text and max(beside) <= 3 * alone_s


async def run_burst(url: str, documents: list[list[int]], stop_tokens: list[int]) -> bool:
    """A token without text sends no piece, and so doubles a gap. The chat is steered away from those."""

    async def gaps_s() -> list[float]:
        body = {
            "prompt": f"The story of number {random.randrange(10**6)}:",
            "max_tokens": 200,
            "temperature": 0.7,
            "logit_bias": dict.fromkeys(stop_tokens, -100),
        }
        _, times = await stream(session, body)
        textless.append(body["max_tokens"] + 1 - len(times))
        return [later - earlier for earlier, later in itertools.pairwise(times[1:])]

    async def read() -> list[float]:
        await asyncio.sleep(1)
        replies = await asyncio.gather(
            *(stream(session, {"prompt": each, "max_tokens": 4}) for each in documents)
        )
        return sorted(times[-1] - times[0] for _, times in replies)

    textless: list[int] = []
    async with connect(url) as session:
        await gaps_s()
        alone, beside, reading = await gaps_s(), [], asyncio.create_task(read())
        while not reading.done():
            beside += await gaps_s()
    print(f"documents: first {reading.result()[0]:.1f} s, last {reading.result()[-1]:.1f}")
    print("tokens without text, by reply:", *textless[1:])
    for name, gaps in ("alone", alone), ("beside them", beside):
        print(f"gap {name}: median, p99 and longest", np.quantile(gaps, [0.5, 0.99, 1]).round(3))
    return np.quantile(beside, 0.99) <= 3 * np.quantile(alone, 0.99)


@click.group()
def main() -> None:
    pass


@main.command(context_settings=PASSES_ON)
@click.argument("up_options", nargs=-1)
@click.option("--prompts", default=64)
@click.option("--tokens", default=8000)
def flood(up_options: tuple[str, ...], prompts: int, tokens: int) -> None:
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), *up_options) as up:
        passed = asyncio.run(run_flood(up.url, prompts, tokens))
        losses = (Path(folder) / "c0" / "log").read_text().count("lost engine")
    print(f"engines lost: {losses}")
    raise SystemExit(not passed or losses > 0)


@main.command(context_settings=PASSES_ON)
@click.argument("model_dir", type=click.Path(path_type=Path))
@click.argument("up_options", nargs=-1)
@click.option("--tokens", default=30_000)
def needle(model_dir: Path, up_options: tuple[str, ...], tokens: int) -> None:
    manual = "\n".join(dict.fromkeys(topics.values()))
    half = round(len(manual) * tokens / len(Text(Model.open(model_dir)).encode(manual)) / 2)
    document = f"{manual[:half]}\n\n{FACT}\n\n{manual[half : 2 * half]}"
    print(len(Text(Model.open(model_dir)).encode(document)), "tokens", flush=True)
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder), "--model", model_dir, *up_options) as up,
    ):
        raise SystemExit(not asyncio.run(run_needle(up.url, document)))


@main.command(context_settings=PASSES_ON)
@click.argument("model_dir", type=click.Path(path_type=Path))
@click.argument("up_options", nargs=-1)
@click.option("--prompts", default=12)
@click.option("--tokens", default=1900)
def burst(model_dir: Path, up_options: tuple[str, ...], prompts: int, tokens: int) -> None:
    model = Model.open(model_dir)
    manual = Text(model).encode("\n".join(dict.fromkeys(topics.values())))
    documents = [manual[start : start + tokens] for start in range(0, prompts * tokens, tokens)]
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder), "--model", model_dir, *up_options) as up,
    ):
        raise SystemExit(not asyncio.run(run_burst(up.url, documents, model.manifest.stop_tokens)))


if __name__ == "__main__":
    main()
