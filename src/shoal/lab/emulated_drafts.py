"""An engine whose drafter is right with a given chance, since a toy's random weights can't be guessed.

It learns each reply beforehand, in another process, and spoils guesses at random.
The `drafter` setting names a file that holds the chance. Every figure from it is emulated.
"""

import asyncio
import functools
import multiprocessing
import os
import random
from array import array
from collections import deque
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from shoal.cluster.library import Library
from shoal.engine import service
from shoal.engine.drafter import Guess, Offer
from shoal.model.arithmetic import Floats
from shoal.model.expert_layers import ExpertLayers
from shoal.model.format import Model
from shoal.model.reference import run_experts
from shoal.model.trunk.forward import KVCache, Trunk
from shoal.model.trunk.sampling import sample
from shoal.process.role import Role, run_role
from shoal.wire.chat_messages import Start

NICENESS = 19  # The oracle runs on what the coordinator leaves.
KEPT_TURNS = 256


class EmulatedDrafter:
    def __init__(self, role: Role) -> None:
        assert role.settings.drafter
        self._acceptance, self._library = float(role.settings.drafter.read_text()), role.settings.library_dir
        context = multiprocessing.get_context("spawn")
        self._pool = ProcessPoolExecutor(1, context, _step_aside, (os.sched_getaffinity(os.getppid()),))

    def open(self, request: Start) -> "EmulatedGuesser":
        reply = asyncio.wrap_future(self._pool.submit(_true_reply, self._library, request))
        return EmulatedGuesser(len(request.prompt), reply, self._acceptance)


class EmulatedGuesser:
    def __init__(self, prompt_tokens: int, reply: asyncio.Future[list[int]], acceptance: float) -> None:
        self._prompt_tokens, self._reply, self._acceptance = prompt_tokens, reply, acceptance

    def guess(self, tokens: Sequence[int], most: int, bar: float, offer: Offer) -> None:
        if self._reply.done():
            start, chance = len(tokens) - self._prompt_tokens, self._acceptance
            right = self._reply.result()[start : start + most]
            offer([Guess(token if random.random() < chance else token ^ 1, chance) for token in right])

    def close(self) -> None:
        self._reply.cancel()


def _step_aside(cores: set[int]) -> None:
    os.nice(NICENESS)
    os.sched_setaffinity(0, cores)  # The engine may be pinned to one.


class Oracle:
    """Works out replies on one machine. It keeps each one's KV, since most prompts go on from a reply."""

    def __init__(self, model: Model) -> None:
        self._trunk, self._manifest, self._layers = Trunk(model), model.manifest, list(ExpertLayers(model))
        self._turns: deque[tuple[bytes, KVCache]] = deque(maxlen=KEPT_TURNS)  # With the tokens that it holds.

    def reply(self, request: Start) -> list[int]:
        tokens = array("i", [*request.prompt, *request.reply])
        cache, read = self._take_turn(tokens)
        while len(tokens) < len(request.prompt) + request.max_tokens:
            logits, read = self._read(cache, tokens[read:].tolist(), read), len(tokens)
            tokens.append(sample(logits, request.seed, read, request.temperature, request.top_p))
        self._turns.appendleft((tokens[:read].tobytes(), cache))
        return tokens[len(request.prompt) :].tolist()

    def _take_turn(self, tokens: "array[int]") -> tuple[KVCache, int]:
        wanted = tokens[:-1].tobytes()
        for place, (held, cache) in enumerate(self._turns):
            if wanted.startswith(held):
                del self._turns[place]
                return cache, len(held) // tokens.itemsize
        return self._trunk.new_cache(), 0

    def _read(self, cache: KVCache, tokens: list[int], position: int) -> Floats:
        """Returns the logits after them."""
        cache.reserve(position + len(tokens))
        hidden, expert_output = self._trunk.embed(tokens), None
        for layer, slices in enumerate(self._layers):
            (rows,) = self._trunk.advance([(cache, hidden, position, layer, expert_output)])
            expert_output = run_experts(
                slices, self._manifest.floors[layer], rows, self._manifest.architecture.top_k
            )
        logits: Floats = self._trunk.logits([(hidden, expert_output)])[-1]
        return logits


@functools.cache
def _oracle(library: Path, version: str) -> Oracle:
    return Oracle(Library(library).model(version))


def _true_reply(library: Path, request: Start) -> list[int]:
    return _oracle(library, request.version).reply(request)


if __name__ == "__main__":
    run_role("engine", functools.partial(service.main, drafter=EmulatedDrafter))
