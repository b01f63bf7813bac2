"""A loopback cluster's tokens/s on a real model, beside single-process `transformers` on the same cores.

    taskset -c 0-7 python -m benchmarks.granite ibm-granite/granite-3.1-1b-a400m-instruct MODEL_DIR

Both sides get the same prompts, which share no prefix, and each figure includes reading them.
Options after the two arguments go to `shoal up`.
"""

import asyncio
import os
import random
import statistics
import tempfile
import time
from pathlib import Path
from pydoc_data.topics import topics

import aiohttp
import click

from shoal.model.format import Model
from shoal.model.text import Text
from tests.clusters import Cluster

CHATS = (1, 32)
PROMPT_TOKENS = 16
REPLY_TOKENS = 64
ROUNDS = 3


def make_prompts(model_dir: Path) -> dict[int, list[list[list[int]]]]:
    """For each number of chats, a batch to warm up with and then one for each round."""
    tokens, rng = Text(Model.open(model_dir)).encode(topics["specialnames"]), random.Random(0)
    starts = iter(rng.sample(range(len(tokens) - PROMPT_TOKENS), sum(CHATS) * (ROUNDS + 1)))
    return {
        chats: [[tokens[next(starts) :][:PROMPT_TOKENS] for _ in range(chats)] for _ in range(ROUNDS + 1)]
        for chats in CHATS
    }


def report(name: str, generate, prompts: dict[int, list[list[list[int]]]]) -> None:
    """`generate` answers a batch of prompts at once, and returns how many tokens that made."""
    for chats, batches in prompts.items():
        rates = []
        for batch in batches:
            start = time.perf_counter()
            rates.append(generate(batch) / (time.perf_counter() - start))
        _, *timed = rates
        spread = f"{min(timed):.1f} to {max(timed):.1f}"
        print(f"{name:22} {chats:3} chats: {statistics.median(timed):6.1f} tokens/s ({spread})", flush=True)


async def ask_cluster(url: str, batch: list[list[int]]) -> int:
    async def ask(prompt: list[int]) -> int:
        body = {"prompt": prompt, "max_tokens": REPLY_TOKENS, "temperature": 0}
        async with session.post(f"{url}/v1/completions", json=body) as response:
            assert response.status == 200, await response.text()
            return (await response.json())["usage"]["completion_tokens"]

    async with aiohttp.ClientSession() as session:
        return sum(await asyncio.gather(*map(ask, batch)))


def report_transformers(source: str, dtype: str, prompts: dict[int, list[list[list[int]]]]) -> None:
    import torch
    from transformers import AutoModelForCausalLM

    torch.set_num_threads(len(os.sched_getaffinity(0)))
    peer = AutoModelForCausalLM.from_pretrained(source, dtype=dtype)

    def generate(batch: list[list[int]]) -> int:
        tokens, length = torch.tensor(batch), {"min_new_tokens": REPLY_TOKENS, "max_new_tokens": REPLY_TOKENS}
        out = peer.generate(tokens, attention_mask=torch.ones_like(tokens), do_sample=False, **length)
        return out.numel() - tokens.numel()

    report(f"transformers {dtype}", generate, prompts)


@click.command(context_settings={"ignore_unknown_options": True})
@click.argument("source")
@click.argument("model_dir", type=click.Path(path_type=Path))
@click.argument("up_options", nargs=-1)
@click.option("--only", type=click.Choice(["shoal", "transformers"]))
def main(source: str, model_dir: Path, up_options: tuple[str, ...], only: str | None) -> None:
    prompts = make_prompts(model_dir)
    if only != "transformers":
        options = ["--model", model_dir, "--set", f"cores={len(os.sched_getaffinity(0))}", *up_options]
        with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), *options) as up:
            report("shoal", lambda batch: asyncio.run(ask_cluster(up.url, batch)), prompts)
    if only != "shoal":
        for dtype in ("float32", "bfloat16"):
            report_transformers(source, dtype, prompts)


if __name__ == "__main__":
    main()
