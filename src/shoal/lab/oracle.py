"""`python -m shoal.lab.oracle LIBRARY` tells an emulated drafter its replies, in lines of JSON."""

import functools
import json
import sys
from array import array
from collections import deque
from pathlib import Path

import msgspec

from shoal.cluster.library import Library
from shoal.lab.fitted_guesses import guess_reply
from shoal.lab.folded import compute_sums, read_slice
from shoal.model.arithmetic import Floats
from shoal.model.expert_layers import ExpertLayers
from shoal.model.format import Model
from shoal.model.trunk.forward import PAGE_TOKENS, KVCache, Trunk
from shoal.model.trunk.sampling import sample
from shoal.reference import ROWS_PER_PASS, run_experts

KEPT_TURNS = 256


class Question(msgspec.Struct):
    version: str
    prompt: list[int]
    reply: list[int]  # So far.
    max_tokens: int
    seed: int
    temperature: float
    top_p: float
    fit: str | None = None  # With one, the answer is that drafter's guesses at the reply.


class Oracle:
    """Works out replies on one machine. It keeps each one's KV, since most prompts begin like another."""

    def __init__(self, model: Model) -> None:
        self._trunk, self._manifest = Trunk(model), model.manifest
        self._layers = list(ExpertLayers(model, read_slice))
        self._turns: deque[tuple[bytes, KVCache]] = deque(maxlen=KEPT_TURNS)  # With the tokens that it holds.

    def reply(self, request: Question) -> list[int]:
        tokens = array("i", [*request.prompt, *request.reply])
        cache, read = self._share_pages(tokens)
        while len(tokens) < len(request.prompt) + request.max_tokens:
            unread = tokens[read : read + ROWS_PER_PASS].tolist()
            logits, read = self._read(cache, unread, read), read + len(unread)
            if read == len(tokens):
                tokens.append(sample(logits, request.seed, read, request.temperature, request.top_p))
        self._turns.appendleft((tokens[:read].tobytes(), cache))
        return tokens[len(request.prompt) :].tolist()

    def _share_pages(self, tokens: "array[int]") -> tuple[KVCache, int]:
        """Only full pages are shared, since nothing writes to them again."""
        wanted, cache = tokens[:-1].tobytes(), self._trunk.new_cache()
        for held, other in self._turns:
            end = (len(cache.pages) + 1) * PAGE_TOKENS * tokens.itemsize
            while end <= len(wanted) and held[:end] == wanted[:end]:
                cache.pages.append(other.pages[len(cache.pages)])
                end += PAGE_TOKENS * tokens.itemsize
        return cache, cache.capacity

    def _read(self, cache: KVCache, tokens: list[int], position: int) -> Floats:
        """Returns the logits after them."""
        cache.reserve(position + len(tokens))
        hidden, expert_output = self._trunk.embed(tokens), None
        for layer, slices in enumerate(self._layers):
            (rows,) = self._trunk.advance([(cache, hidden, position, layer, expert_output)])
            floor, top_k = self._manifest.floors[layer], self._manifest.architecture.top_k
            expert_output = run_experts(slices, floor, rows, top_k, compute_sums)
        logits: Floats = self._trunk.logits([(hidden, expert_output)])[-1]
        return logits


def serve(library: Library) -> None:
    oracle_of = functools.cache(lambda version: Oracle(library.model(version)))
    for line in sys.stdin:
        question = msgspec.json.decode(line, type=Question)
        reply = oracle_of(question.version).reply(question)
        # The luck follows from the request's seed, so a reply keeps it on another engine.
        answer = guess_reply(question.fit, reply, question.seed) if question.fit else reply
        print(json.dumps(answer), flush=True)


if __name__ == "__main__":
    serve(Library(Path(sys.argv[1])))
