"""Drafters that know the answer, and tell it as well or as badly as they are asked to."""

import random
from functools import cache

from shoal.engine.drafter import Guess
from shoal.model.experts.expert import compute
from shoal.model.trunk.native import BEST_BUILD, NativeTrunk
from shoal.model.trunk.sampling import sample
from shoal.reference import Reference
from tests.promises.toys import toy


@cache
def quick_reference(version):
    model = next(model for model in (toy(), toy(1)) if model.version == version)
    return Reference(model, lambda weights: NativeTrunk(weights, BEST_BUILD), compute)


@cache
def true_tokens(version, prompt, seed, temperature, top_p, max_tokens):
    tokens = list(prompt)
    for _ in range(max_tokens):
        (logits,) = quick_reference(version).logits(tokens, len(tokens) - 1)
        tokens.append(sample(logits, seed, len(tokens), temperature, top_p))
    return tokens


class Oracle:
    """Each guess is right with `acceptance`, and is said to be with `chance`. `defer` takes late offers."""

    def __init__(self, acceptance=1.0, chance=0.95, defer=None, dies=0.0, seed=0):
        self.acceptance, self.chance, self.defer, self.dies = acceptance, chance, defer, dies
        self.rng, self.open_chats = random.Random(seed), 0

    def open(self, request):
        self.open_chats += 1
        asked = request.seed, request.temperature, request.top_p, request.max_tokens
        return KnowingGuesser(self, true_tokens(request.version, tuple(request.prompt), *asked))


class KnowingGuesser:
    def __init__(self, oracle, truth):
        self._oracle, self._truth = oracle, truth

    def guess(self, tokens, most, bar, offer):
        oracle, rng = self._oracle, self._oracle.rng
        if rng.random() < oracle.dies:
            raise RuntimeError("the drafter died")
        guesses = [
            Guess(token if rng.random() < oracle.acceptance else (token + 1) % 200, oracle.chance)
            for token in self._truth[len(tokens) : len(tokens) + most]
        ]
        if oracle.defer and rng.random() < 0.7:
            oracle.defer(lambda: offer(guesses))
        else:
            offer(guesses)

    def close(self):
        self._oracle.open_chats -= 1
