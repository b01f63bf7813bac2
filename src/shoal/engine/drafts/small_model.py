"""Guesses with a small dense model, which runs on the trunk's kernels. Nothing here waits or does I/O."""

from collections.abc import Generator, Sequence
from typing import NamedTuple

import numpy as np

from shoal.engine.drafter import Guess
from shoal.engine.drafts.translation import Spelled, Translator
from shoal.engine.kv.prefixes import common_length
from shoal.engine.rules import WINDOW_TOKENS, Rules
from shoal.errors import BadInput
from shoal.model.arithmetic import Floats
from shoal.model.format import Model
from shoal.model.trunk.forward import KVCache, Trunk


class Read(NamedTuple):
    """Tokens for the model, and after how many of the last it should give logits."""

    cache: KVCache
    position: int
    tokens: list[int]
    logits: int


Drafting = Generator[Read, Floats, list[Guess]]


def require_dense(model: Model) -> None:
    if model.manifest.slices:
        raise BadInput(f"{model.manifest.name} has experts, and a drafter must be a dense model")


class SmallModel:
    def __init__(self, model: Model, threads: int) -> None:
        require_dense(model)
        self.model, self.trunk = model, Trunk(model, threads)
        self.window = min(WINDOW_TOKENS, model.manifest.architecture.context // 2)

    def step(self, reads: Sequence[Read]) -> list[Floats]:
        """All at once, so that the weights are read once."""
        hiddens = [self.trunk.embed(read.tokens) for read in reads]
        pairs = list(zip(reads, hiddens, strict=True))
        self.trunk.advance([(read.cache, hidden, read.position, 0, None) for read, hidden in pairs])
        logits = self.trunk.logits([(hidden[-read.logits :], None) for read, hidden in pairs if read.logits])
        return np.split(logits, np.cumsum([read.logits for read in reads])[:-1])


class Reader:
    """The small model's view of one chat."""

    def __init__(self, small: SmallModel, translator: Translator, prompt: Sequence[int]) -> None:
        self._small, self._translator = small, translator
        self._prompt = translator.prompt(prompt[-small.window :])
        self._cache = small.trunk.new_cache()
        self._cached: list[int] = []
        self._skipped = 0  # Tokens that lie before the window.

    def draft(self, reply: Sequence[int], most: int, bar: float) -> Drafting:
        """Yields what the model must read, is sent its logits, and returns the guesses after `reply`."""
        text = self._windowed(self._prompt + self._translator.reply(reply))
        if len(text) < 2:
            return []
        before, after = yield from self._read(text, logits=2)
        if not most:
            return []
        text, piece = self._first_piece(text, before, after)
        pieces: list[Spelled] = []
        guesses: list[Guess] = []
        all_right = piece.chance
        while all_right >= bar and text[-1] not in self._small.model.manifest.stop_tokens:
            pieces.append(piece)
            guesses = self._translator.guesses(pieces)
            if len(guesses) >= most or len(pieces) > most:
                break
            (logits,) = yield from self._read(text, logits=1)
            token, chance = _likeliest(logits)
            text, piece = [*text, token], Spelled(self._translator.spell(token), chance)
            all_right *= chance
        return guesses[:most]

    def _first_piece(self, text: list[int], before: Floats, after: Floats) -> tuple[list[int], Spelled]:
        """The served model may have stopped in the middle of what is one token here."""
        spell, last = self._translator.spell, text[-1]
        candidates = np.append(self._translator.longer(last), last)
        chances = _chances(before[candidates])
        following, chance = _likeliest(after)
        chances[-1] *= chance
        best = int(candidates[chances.argmax()])
        if best == last:
            return [*text, following], Spelled(spell(following), float(chances.max()))
        return [*text[:-1], best], Spelled(spell(best).removeprefix(spell(last)), float(chances.max()))

    def _windowed(self, text: list[int]) -> list[int]:
        """It moves on by half a window, since all that is left must be read again."""
        if len(text) - self._skipped > self._small.window:
            self._skipped = len(text) - self._small.window // 2
        return text[self._skipped :]

    def _read(self, text: list[int], logits: int) -> Generator[Read, Floats, Floats]:
        cached = self._cached
        del cached[common_length(cached, text[:-logits]) :]
        self._cache.reserve(len(text))
        while len(text) - len(cached) > Rules.chunk_tokens + logits:
            tokens = text[len(cached) : len(cached) + Rules.chunk_tokens]
            yield Read(self._cache, len(cached), tokens, 0)
            cached += tokens
        tokens = text[len(cached) :]
        rows = yield Read(self._cache, len(cached), tokens, logits)
        cached += tokens
        return rows


def _chances(logits: Floats) -> Floats:
    weights = np.exp(logits - logits.max())
    chances: Floats = weights / weights.sum()
    return chances


def _likeliest(logits: Floats) -> tuple[int, float]:
    token = int(logits.argmax())
    return token, float(_chances(logits)[token])
