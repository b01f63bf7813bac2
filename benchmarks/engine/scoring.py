"""Scoring multiple-choice questions with `echo`, as lm-eval does, beside float32 `transformers`.

    taskset -c 0-7 python -m benchmarks.engine.scoring ibm-granite/granite-3.1-1b-a400m-instruct MODEL_DIR

Each question has four endings, which both sides score in turn. Worked examples may come before it.
"""

import asyncio
import random
import tempfile
import time
from pathlib import Path
from pydoc_data.topics import topics

import aiohttp
import click
import numpy as np

from shoal.model.format import Model
from shoal.system.cores import usable_cores
from shoal.text.tokenizer import Text
from tests.clusters import Cluster

QUESTION_TOKENS, ENDING_TOKENS, ENDINGS, EXAMPLE_TOKENS = 60, 20, 4, (0, 400)


def make_texts(manual: list[int], questions: int, example_tokens: int) -> list[list[int]]:
    def some(count: int) -> list[int]:
        start = random.randrange(len(manual) - count)
        return manual[start : start + count]

    examples = some(example_tokens)
    contexts = [examples + some(QUESTION_TOKENS) for _ in range(questions)]
    return [context + some(ENDING_TOKENS) for context in contexts for _ in range(ENDINGS)]


async def score_in_cluster(url: str, texts: list[list[int]]) -> list[float]:
    means = []
    async with aiohttp.ClientSession() as session:
        for text in texts:
            body = {"prompt": [text], "max_tokens": 1, "temperature": 0, "logprobs": 1, "echo": True}
            async with session.post(f"{url}/v1/completions", json=body) as response:
                assert response.status == 200, await response.text()
                (choice,) = (await response.json())["choices"]
            means.append(np.mean(choice["logprobs"]["token_logprobs"][-1 - ENDING_TOKENS : -1]))
    return means


def load_transformers(source: str):
    import torch
    from transformers import AutoModelForCausalLM

    torch.set_num_threads(usable_cores())
    peer = AutoModelForCausalLM.from_pretrained(source, dtype="float32")

    @torch.no_grad()
    def score(text: list[int]) -> float:
        logprobs = peer(torch.tensor([text[:-1]])).logits[0, -ENDING_TOKENS:].log_softmax(-1)
        return logprobs[range(ENDING_TOKENS), text[-ENDING_TOKENS:]].mean().item()

    return score


@click.command(help=__doc__)
@click.argument("source")
@click.argument("model_dir", type=click.Path(path_type=Path))
@click.option("--questions", default=5)
@click.option("--rounds", default=3)
def main(source: str, model_dir: Path, questions: int, rounds: int) -> None:
    manual = Text(Model.open(model_dir)).encode("\n".join(dict.fromkeys(topics.values())))
    score = load_transformers(source)
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), "--model", model_dir) as up:
        asyncio.run(score_in_cluster(up.url, make_texts(manual, 1, 0)))
        score(manual[:100])
        for example_tokens in EXAMPLE_TOKENS * rounds:
            texts, began = make_texts(manual, questions, example_tokens), time.perf_counter()
            ours, between = asyncio.run(score_in_cluster(up.url, texts)), time.perf_counter()
            theirs, ended = [score(text) for text in texts], time.perf_counter()
            apart = np.abs(np.subtract(ours, theirs)).mean()
            assert apart < 0.2
            times = f"shoal {between - began:.1f} s, transformers {ended - between:.1f} s"
            print(f"{example_tokens:3} tokens of examples: {times}; {apart:.3f} nats apart", flush=True)


if __name__ == "__main__":
    main()
