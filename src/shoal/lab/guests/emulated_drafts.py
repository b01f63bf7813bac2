"""An engine whose drafter is right by chance, since a toy's random weights can't be guessed.

It learns each reply beforehand from the oracle, and spoils guesses at random.
The `drafter` setting names a file that holds a scenario's `[drafts]` as JSON.
Every figure from it is emulated.
"""

import asyncio
import functools
import json
import os
import random
import subprocess
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from shoal.engine import service
from shoal.engine.drafter import Guess, Guesser, Offer
from shoal.process.role import Role, run_role
from shoal.wire.chat_messages import Start

LAB_SOURCE = Path(__file__).parents[3]
NICENESS = 19  # The oracle runs on what the coordinator leaves.
ASKED = "version", "prompt", "reply", "max_tokens", "seed", "temperature", "top_p"


class EmulatedDrafter:
    def __init__(self, role: Role) -> None:
        assert role.settings.drafter
        drafts = json.loads(role.settings.drafter.read_text())
        self._acceptance, self._fit, self._turns = drafts["acceptance"], drafts["fit"], ThreadPoolExecutor(1)
        self._oracle = subprocess.Popen(
            [sys.executable, "-m", "shoal.lab.oracle", role.settings.library_dir],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env=os.environ | {"PYTHONPATH": str(LAB_SOURCE)},
        )
        os.setpriority(os.PRIO_PROCESS, self._oracle.pid, NICENESS)
        cores = os.sched_getaffinity(os.getppid())  # The engine may be pinned to one.
        os.sched_setaffinity(self._oracle.pid, cores)

    def open(self, request: Start) -> Guesser:
        reply = asyncio.wrap_future(self._turns.submit(self._ask, request))
        if self._fit:
            return FittedGuesser(len(request.prompt), reply)
        return EmulatedGuesser(len(request.prompt), reply, self._acceptance)

    def _ask(self, request: Start) -> Any:
        assert self._oracle.stdout
        question = {key: getattr(request, key) for key in ASKED} | {"fit": self._fit}
        print(json.dumps(question), file=self._oracle.stdin, flush=True)
        return json.loads(self._oracle.stdout.readline())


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


class FittedGuesser:
    """Each token's guess at each depth is drawn beforehand, so asking again never brings better luck."""

    def __init__(self, prompt_tokens: int, guesses: asyncio.Future[list[list[tuple[int, float]]]]) -> None:
        self._prompt_tokens, self._guesses = prompt_tokens, guesses

    def guess(self, tokens: Sequence[int], most: int, bar: float, offer: Offer) -> None:
        if self._guesses.done():
            start = len(tokens) - self._prompt_tokens
            ahead = self._guesses.result()[start : start + most]
            offer([Guess(*each[depth]) for depth, each in enumerate(ahead) if depth < len(each)])

    def close(self) -> None:
        self._guesses.cancel()


if __name__ == "__main__":
    run_role("engine", functools.partial(service.main, drafter=EmulatedDrafter))
