"""A loopback cluster's tokens/s on a real model, beside `transformers` and llama.cpp on the same cores.

    taskset -c 0-7 python -m benchmarks.engine.granite ibm-granite/granite-3.1-1b-a400m-instruct MODEL_DIR

All get the same prompts, which share no prefix, and each figure includes reading them. Each of the
cluster's replies must have the reference's text and digest. Options after the two arguments go to `shoal up`.
`--command` names another release's `shoal`. `--gguf FILE` adds `llama-server`.
Make the file with llama.cpp's `convert_hf_to_gguf.py --outtype q8_0`.
"""

import asyncio
import contextlib
import functools
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from pydoc_data.topics import topics
from typing import NamedTuple

import aiohttp
import click
import psutil

from shoal.model.experts import expert
from shoal.model.format import Model
from shoal.model.trunk.native import BEST_BUILD, NativeTrunk
from shoal.reference import Reference
from shoal.system.cores import usable_cores
from shoal.text.request import Resolved
from shoal.text.tokenizer import Text
from tests import clusters
from tests.clusters import Cluster


class Load(NamedTuple):
    name: str
    chats: int
    prompt_tokens: int
    reply_tokens: int  # With one, the figure counts the prompt's tokens.


LOADS = Load("1 chat", 1, 16, 64), Load("32 chats", 32, 16, 64), Load("a long prompt", 1, 4000, 1)
ROUNDS = 3

Prompt = tuple[int, ...]
Prompts = dict[Load, list[list[Prompt]]]
Answers = dict[Prompt, tuple[str, str]]  # Text and digest.


def make_prompts(model_dir: Path, loads: Sequence[Load] = LOADS) -> Prompts:
    """For each load, a batch to warm up with and then one for each round."""
    tokens, rng = Text(Model.open(model_dir)).encode(topics["specialnames"]), random.Random(0)
    places = range(len(tokens) - max(load.prompt_tokens for load in LOADS))
    starts = rng.sample(places, len(places))

    def batch(load: Load) -> list[Prompt]:
        return [tuple(tokens[starts.pop() :][: load.prompt_tokens]) for _ in range(load.chats)]

    return {load: [batch(load) for _ in range(ROUNDS + 1)] for load in loads}


@functools.cache
def load_reference(model_dir: Path) -> Reference:
    """With the C trunk, which the tests hold to NumPy's bits. NumPy's would take half a second a token."""
    return Reference(Model.open(model_dir), functools.partial(NativeTrunk, build=BEST_BUILD), expert.compute)


def right_answer(model_dir: Path, prompt: Prompt, reply_tokens: int) -> tuple[str, str]:
    answer = load_reference(model_dir).generate(Resolved(list(prompt), 0.0, 1.0, reply_tokens, [], 0))
    return answer.text, answer.digest.hex()


def right_answers(model_dir: Path, prompts: Prompts) -> Answers:
    lengths = {prompt: load.reply_tokens for load in prompts for batch in prompts[load] for prompt in batch}
    with ProcessPoolExecutor(usable_cores()) as pool:
        answers = pool.map(functools.partial(right_answer, model_dir), lengths, lengths.values())
        return dict(zip(lengths, answers, strict=True))


def report(name: str, generate, prompts: Prompts) -> None:
    """`generate` answers a batch of prompts at once, and returns how many tokens that made."""
    for load, batches in prompts.items():
        rates = []
        for batch in batches:
            start = time.perf_counter()
            made = generate(batch, load.reply_tokens)
            rates.append(
                (made if load.reply_tokens > 1 else load.prompt_tokens) / (time.perf_counter() - start)
            )
        _, *timed = rates
        spread = f"{min(timed):.1f} to {max(timed):.1f}"
        print(f"{name}, {load.name}: {statistics.median(timed):.1f} tokens/s ({spread})", flush=True)


async def complete(url: str, batch: list[Prompt], reply_tokens: int, socket: str = "") -> list[dict]:
    async def ask(prompt: Prompt) -> dict:
        body = {"prompt": prompt, "max_tokens": reply_tokens, "temperature": 0}
        async with session.post(f"{url}/v1/completions", json=body, raise_for_status=True) as response:
            return await response.json()

    async with aiohttp.ClientSession(connector=aiohttp.UnixConnector(socket) if socket else None) as session:
        return await asyncio.gather(*map(ask, batch))


def count_tokens(replies: list[dict]) -> int:
    return sum(reply["usage"]["completion_tokens"] for reply in replies)


def ask_cluster(url: str, answers: Answers, batch: list[Prompt], reply_tokens: int) -> int:
    replies = asyncio.run(complete(url, batch, reply_tokens))
    for prompt, reply in zip(batch, replies, strict=True):
        assert (reply["choices"][0]["text"], reply["shoal"]["logits_digest"]) == answers[prompt], reply
    return count_tokens(replies)


@contextlib.contextmanager
def serve_llama(gguf: Path, socket: str):
    def generate(batch: list[Prompt], reply_tokens: int) -> int:
        return count_tokens(asyncio.run(complete("http://localhost", batch, reply_tokens, socket)))

    slots = max(load.chats for load in LOADS)
    context = slots * max(load.prompt_tokens + load.reply_tokens for load in LOADS)
    options = "-m", gguf, "--host", socket, "-t", usable_cores(), "-np", slots, "-c", context, "--log-disable"
    with subprocess.Popen(["llama-server", *map(str, options)]) as server, contextlib.ExitStack() as stack:
        stack.callback(server.terminate)
        while server.poll() is None:
            with contextlib.suppress(aiohttp.ClientError):
                generate([(1,)], 1)
                break
            time.sleep(0.1)
        yield generate


def load_transformers(source: str, dtype: str):
    import torch
    from transformers import AutoModelForCausalLM

    torch.set_num_threads(usable_cores())
    peer = AutoModelForCausalLM.from_pretrained(source, dtype=dtype)

    def generate(batch: list[Prompt], reply_tokens: int) -> int:
        tokens, length = torch.tensor(batch), {"min_new_tokens": reply_tokens, "max_new_tokens": reply_tokens}
        out = peer.generate(tokens, attention_mask=torch.ones_like(tokens), do_sample=False, **length)
        return out.numel() - tokens.numel()

    return generate


@click.command(context_settings={"ignore_unknown_options": True})
@click.argument("source")
@click.argument("model_dir", type=click.Path(path_type=Path))
@click.argument("up_options", nargs=-1)
@click.option("--only", type=click.Choice(["shoal", "transformers", "llama.cpp"]))
@click.option("--gguf", type=click.Path(path_type=Path))
@click.option("--load", "names", multiple=True, type=click.Choice([load.name for load in LOADS]))
@click.option("--command")
def main(
    source: str,
    model_dir: Path,
    up_options: tuple[str, ...],
    only: str | None,
    gguf: Path | None,
    names: tuple[str, ...],
    command: str | None,
) -> None:
    prompts = make_prompts(model_dir, [load for load in LOADS if load.name in names or not names])
    if command:
        clusters.SHOAL = [command]
    if only in (None, "shoal"):
        answers, options = right_answers(model_dir, prompts), ["--model", model_dir, *up_options]
        with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), *options) as up:
            report("shoal", functools.partial(ask_cluster, up.url, answers), prompts)
            processes = psutil.Process(up.up.pgid).children(recursive=True)
            print(f"shoal: {sum(each.memory_full_info().pss for each in processes) / 1e6:,.0f} MB")
    if only in (None, "transformers"):
        for dtype in ("float32", "bfloat16"):
            report(f"transformers {dtype}", load_transformers(source, dtype), prompts)
    if only in (None, "llama.cpp") and gguf:
        with tempfile.TemporaryDirectory() as folder, serve_llama(gguf, f"{folder}/llama.sock") as generate:
            report("llama.cpp", generate, prompts)


if __name__ == "__main__":
    main()
