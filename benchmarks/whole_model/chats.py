"""Runs chats at once on a cluster that serves a seeded model, and records them.

    python -m benchmarks.whole_model.chats URL... [--chats 32] [--tokens 64] [--seed 0] > replies.jsonl

Each line is one that `shoal reference --check` reads, with the time of each token added.
"""

import asyncio
import itertools
import json
import random
import time
from pathlib import Path

import aiohttp
import click
import msgspec
import numpy as np

from shoal.cli.remote import ca_option
from shoal.client import Client
from shoal.model.toy_text import toy_words
from shoal.wire.tls import client_context

PROMPT_WORDS = 4, 16
REPORT_S = 5


def draw_requests(seed: int, chats: int, tokens: int) -> list[dict]:
    rng = random.Random(seed)
    prompts = [" ".join(rng.choices(toy_words(), k=rng.randint(*PROMPT_WORDS))) for _ in range(chats)]
    return [
        {"messages": [{"role": "user", "content": each}], "seed": rng.getrandbits(31), "max_tokens": tokens}
        for each in prompts
    ]


class Recorder:
    def __init__(self, requests: list[dict]) -> None:
        self._requests = requests
        self._started_at = time.time()
        self._token_times: list[list[float]] = [[] for _ in requests]

    @property
    def share_done(self) -> float:
        return sum(map(len, self._token_times)) / sum(each["max_tokens"] for each in self._requests)

    async def run(self, urls: list[str], ca: Path | None = None, api_key: str | None = None) -> list[dict]:
        connector = aiohttp.TCPConnector(ssl=client_context(ca), limit=0)
        async with aiohttp.ClientSession(connector=connector) as session:
            client = Client(session, urls, api_key)
            return await asyncio.gather(*(self._chat(client, n) for n in range(len(self._requests))))

    async def _chat(self, client: Client, index: int) -> dict:
        request, times, attempts = self._requests[index], self._token_times[index], []
        reply = await client.complete(
            request, lambda _: times.append(time.time()), first=index, on_attempt=attempts.append
        )
        response = {
            "system_fingerprint": reply.version,
            "choices": [{"message": {"content": reply.text}, "finish_reason": reply.finish_reason}],
            "shoal": msgspec.to_builtins(reply.receipt),
        }
        errors = [str(each.error) for each in attempts if each.error]
        return {"request": request, "response": response, "token_times": times, "errors": errors}

    def summary(self) -> str:
        times = self._token_times
        firsts = [each[0] - self._started_at for each in times]
        gaps = np.concatenate([np.diff(each) for each in times])
        tokens, seconds = sum(map(len, times)), max(itertools.chain(*times)) - self._started_at
        return (
            f"{tokens} tokens in {seconds:.1f} s. First token: median {np.median(firsts):.1f} s, "
            f"longest {max(firsts):.1f}. Gap: median {np.median(gaps):.2f} s, "
            f"p99 {np.percentile(gaps, 99):.2f}, longest {gaps.max():.2f}"
        )


@click.command()
@click.argument("urls", metavar="URL...", nargs=-1, required=True)
@ca_option
@click.option("--api-key", envvar="SHOAL_API_KEY")
@click.option("--chats", default=32)
@click.option("--tokens", default=64)
@click.option("--seed", default=0)
def main(urls: list[str], ca: Path | None, api_key: str | None, chats: int, tokens: int, seed: int) -> None:
    recorder = Recorder(draw_requests(seed, chats, tokens))

    async def run() -> list[dict]:
        running = asyncio.create_task(recorder.run(urls, ca, api_key))
        while not running.done():
            await asyncio.wait([running], timeout=REPORT_S)
            click.echo(f"{time.strftime('%X')} {recorder.share_done:.0%}", err=True)
        return running.result()

    for line in asyncio.run(run()):
        click.echo(json.dumps(line))
    click.echo(recorder.summary(), err=True)


if __name__ == "__main__":
    main()
