"""A loopback cluster's tokens/s on a real model, beside single-process `transformers` on the same cores.

    taskset -c 0-7 python -m benchmarks.engine.granite ibm-granite/granite-3.1-1b-a400m-instruct MODEL_DIR

Both sides get the same prompts, which share no prefix, and each figure includes reading them. Each of the
cluster's replies must have the reference's text and digest. Options after the two arguments go to `shoal up`.
"""

import asyncio
import functools
import random
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from pydoc_data.topics import topics

import aiohttp
import click

from shoal.cores import usable_cores
from shoal.model.experts import expert
from shoal.model.format import Model
from shoal.model.reference import Reference
from shoal.model.text.request import Resolved
from shoal.model.text.tokenizer import Text
from shoal.model.trunk.native import BEST_BUILD, NativeTrunk
from tests.clusters import Cluster

CHATS = (1, 32)
PROMPT_TOKENS = 16
REPLY_TOKENS = 64
ROUNDS = 3

Prompt = tuple[int, ...]
Prompts = dict[int, list[list[Prompt]]]
Answers = dict[Prompt, tuple[str, str]]  # Text and digest.


def make_prompts(model_dir: Path) -> Prompts:
    """For each number of chats, a batch to warm up with and then one for each round."""
    tokens, rng = Text(Model.open(model_dir)).encode(topics["specialnames"]), random.Random(0)
    starts = rng.sample(range(len(tokens) - PROMPT_TOKENS), sum(CHATS) * (ROUNDS + 1))
    prompts = (tuple(tokens[start : start + PROMPT_TOKENS]) for start in starts)
    return {chats: [[next(prompts) for _ in range(chats)] for _ in range(ROUNDS + 1)] for chats in CHATS}


@functools.cache
def load_reference(model_dir: Path) -> Reference:
    """With the C trunk, which the tests hold to NumPy's bits. NumPy's would take half a second a token."""
    return Reference(Model.open(model_dir), functools.partial(NativeTrunk, build=BEST_BUILD), expert.compute)


def right_answer(model_dir: Path, prompt: Prompt) -> tuple[str, str]:
    answer = load_reference(model_dir).generate(Resolved(list(prompt), 0.0, 1.0, REPLY_TOKENS, [], 0))
    return answer.text, answer.digest.hex()


def right_answers(model_dir: Path, prompts: Prompts) -> Answers:
    every = [prompt for batches in prompts.values() for batch in batches for prompt in batch]
    with ProcessPoolExecutor(usable_cores()) as pool:
        return dict(zip(every, pool.map(functools.partial(right_answer, model_dir), every), strict=True))


def report(name: str, generate, prompts: Prompts) -> None:
    """`generate` answers a batch of prompts at once, and returns how many tokens that made."""
    for chats, batches in prompts.items():
        rates = []
        for batch in batches:
            start = time.perf_counter()
            rates.append(generate(batch) / (time.perf_counter() - start))
        _, *timed = rates
        spread = f"{min(timed):.1f} to {max(timed):.1f}"
        print(f"{name:22} {chats:3} chats: {statistics.median(timed):6.1f} tokens/s ({spread})", flush=True)


async def ask_cluster(url: str, batch: list[Prompt], answers: Answers) -> int:
    async def ask(prompt: Prompt) -> int:
        body = {"prompt": prompt, "max_tokens": REPLY_TOKENS, "temperature": 0}
        async with session.post(f"{url}/v1/completions", json=body) as response:
            assert response.status == 200, await response.text()
            reply = await response.json()
        assert (reply["choices"][0]["text"], reply["shoal"]["logits_digest"]) == answers[prompt], reply
        return reply["usage"]["completion_tokens"]

    async with aiohttp.ClientSession() as session:
        return sum(await asyncio.gather(*map(ask, batch)))


def load_transformers(source: str, dtype: str):
    import torch
    from transformers import AutoModelForCausalLM

    torch.set_num_threads(usable_cores())
    peer = AutoModelForCausalLM.from_pretrained(source, dtype=dtype)

    def generate(batch: list[Prompt]) -> int:
        tokens, length = torch.tensor(batch), {"min_new_tokens": REPLY_TOKENS, "max_new_tokens": REPLY_TOKENS}
        out = peer.generate(tokens, attention_mask=torch.ones_like(tokens), do_sample=False, **length)
        return out.numel() - tokens.numel()

    return generate


@click.command(context_settings={"ignore_unknown_options": True})
@click.argument("source")
@click.argument("model_dir", type=click.Path(path_type=Path))
@click.argument("up_options", nargs=-1)
@click.option("--only", type=click.Choice(["shoal", "transformers"]))
def main(source: str, model_dir: Path, up_options: tuple[str, ...], only: str | None) -> None:
    prompts = make_prompts(model_dir)
    if only != "transformers":
        answers, options = right_answers(model_dir, prompts), ["--model", model_dir, *up_options]
        with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), *options) as up:
            report("shoal", lambda batch: asyncio.run(ask_cluster(up.url, batch, answers)), prompts)
    if only != "shoal":
        for dtype in ("float32", "bfloat16"):
            report(f"transformers {dtype}", load_transformers(source, dtype), prompts)


if __name__ == "__main__":
    main()
