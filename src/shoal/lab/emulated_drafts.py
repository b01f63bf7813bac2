"""An engine whose drafter is right with a given chance, since a toy's random weights can't be guessed.

It learns each reply beforehand from the reference, in another process, and spoils guesses at random.
The `drafter` setting names a file that holds the chance. Every figure from it is emulated.
"""

import asyncio
import functools
import multiprocessing
import os
import random
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from shoal.cluster.library import Library
from shoal.cluster.role import Role, run_role
from shoal.engine import service
from shoal.engine.drafter import Guess, Offer
from shoal.model.experts import expert
from shoal.model.reference import Reference
from shoal.model.trunk.native import BEST_BUILD, NativeTrunk
from shoal.model.trunk.sampling import sample
from shoal.wire.chat_messages import Start

NICENESS = 19  # The reference runs on what the coordinator leaves.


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


@functools.cache
def _reference(library: Path, version: str) -> Reference:
    assert BEST_BUILD
    kernels = functools.partial(NativeTrunk, build=BEST_BUILD)
    return Reference(Library(library).model(version), kernels, expert.compute)


def _true_reply(library: Path, request: Start) -> list[int]:
    reference, tokens = _reference(library, request.version), [*request.prompt, *request.reply]
    while len(tokens) < len(request.prompt) + request.max_tokens:
        (logits,) = reference.logits(tokens, len(tokens) - 1)
        tokens.append(sample(logits, request.seed, len(tokens), request.temperature, request.top_p))
    return tokens[len(request.prompt) :]


if __name__ == "__main__":
    run_role("engine", functools.partial(service.main, drafter=EmulatedDrafter))
