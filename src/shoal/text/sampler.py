"""One reply's sampler, for the reference and the engines alike.

A token is a pure function of its logits and the tokens before it. So a caller may roll back, try
drafts, or begin in the middle of a reply, and need never say so.

Under a grammar, a pick may raise `ValueRefused`, which ends the reply.
"""

from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.model.arithmetic import TABLE_STEPS, Floats
from shoal.model.trunk import native
from shoal.model.trunk.sampling import MIN_TEMPERATURE, chain, sample
from shoal.model.trunk.softmax import EXP, softmax_levels
from shoal.text.facts import Facts, ValueRefused
from shoal.text.grammar import Allowed, Follower, Vocabulary
from shoal.text.options import Options
from shoal.text.scores import least_of_best, score

_BROKEN = "the thinking budget ran out amid a character, so the reply cannot go on"


class Pick(NamedTuple):
    token: int
    digest: bytes  # The logits digest up to and including this token. Empty where no other can take over.
    scores: bytes = b""  # Packed `Scores`, if they were asked for.


class Sampler:
    """A position is an index into the whole sequence, prompt included. For one thread at a time."""

    def __init__(
        self,
        vocabulary: Vocabulary,
        prompt_tokens: int,
        seed: int,
        temperature: float,
        top_p: float,
        options: bytes = b"",
        draw: native.Draw = sample,
    ) -> None:
        self._vocabulary, self._draw = vocabulary, draw
        self._seed, self._temperature, self._top_p = seed, temperature, top_p
        self._is_plain = not options
        self._options = Options.unpack(options)
        self._dictation_start = prompt_tokens
        self._reply_start = prompt_tokens + len(self._options.dictated)
        self._prompt_seen: NDArray[np.bool_] | None = None

    def pick(self, logits: Floats, tokens: Sequence[int], position: int, digest: bytes) -> Pick:
        """The token at `position`. Only `tokens[:position]` is read. May wait, or fail with its grammar."""
        if position < self._reply_start:
            token = self._options.dictated[position - self._dictation_start]
        else:
            digest = chain(digest, logits)
            token = self._choose(logits, tokens, position)
        count = self._options.logprobs
        return Pick(token, digest, b"" if count is None else score(logits, token, count).pack())

    def is_ready(self, tokens: Sequence[int], position: int, count: int) -> bool:
        """Whether so many picks, from `position` on, would not have to wait. Asking sets the work going."""
        start, last = self._reply_start, position + count - 1
        if not self._options.grammar or last < start:
            return True
        return self._follower.is_ready(list(tokens[start:last]), max(position - start, 0))

    def ends(self, token: int, position: int) -> bool:
        return position >= self._reply_start and token in self._end_tokens

    def dictated(self, position: int) -> list[int]:
        """The tokens from `position` on that are known without their logits."""
        return list(self._options.dictated[position - self._dictation_start :])

    @cached_property
    def _end_tokens(self) -> list[int]:
        return self._vocabulary.end_tokens(self._options)

    @cached_property
    def _follower(self) -> Follower:
        return Follower(self._vocabulary, self._options)

    @cached_property
    def _facts(self) -> Facts:
        return Facts(self._vocabulary, self._options.grammar, self._options.uncalled)

    def _choose(self, logits: Floats, tokens: Sequence[int], position: int) -> int:
        """A grammar steps in only if the model's own token breaks it."""
        if self._is_plain:
            return self._draw(logits, self._seed, position, self._temperature, self._top_p)
        reply = list(tokens[self._reply_start : position])
        budget = self._options.thinking_budget
        if budget and (forced := budget.forced(reply, self._vocabulary.spell)) is not None:
            return forced
        logits = self._steer(logits, tokens, reply)
        token = self._draw_from_best(logits.copy(), self._seed, position)
        if not self._options.grammar:
            return token
        if (allowed := self._follower.allowed_after(reply)) is None:
            raise ValueRefused(_BROKEN)  # Or a wrong draft has led here, and nobody hears of it.
        if self._vocabulary.means_values:
            token = self._own(token, int(logits.argmax()), allowed, reply)
        elif not allowed[token]:
            choices = np.where(self._vocabulary.plainest(allowed, reply, token), logits, np.float32(-np.inf))
            token = self._draw_from_best(choices, ~self._seed, position)  # The same seed would bias it.
        self._facts.check(reply, token, token in self._end_tokens)
        return token

    def _own(self, token: int, likeliest: int, allowed: Allowed, reply: list[int]) -> int:
        """A refused draw gives way to the likeliest token, unless that would change what the model says."""
        facts, end = self._facts, self._end_tokens[0]
        if not (allowed[token] or facts.is_in_value(reply, token) or facts.ends_after_words(reply, token)):
            token = likeliest
        if allowed[token]:
            return token
        if allowed[end] and facts.is_over(allowed, reply, token):
            return end
        raise facts.refusal_at(allowed, reply, token)

    def _steer(self, logits: Floats, tokens: Sequence[int], reply: list[int]) -> Floats:
        """Each step is one rounded float32 operation, so every machine gets the same bits."""
        options, logits = self._options, logits.copy()
        if options.logit_bias:
            biased, biases = zip(*options.logit_bias, strict=True)
            logits[list(biased)] += np.array(biases, np.float32)
        if options.repetition_penalty != 1:
            self._penalize_repeats(logits, tokens, reply)
        if options.frequency_penalty or options.presence_penalty:
            used, counts = np.unique(np.array(reply, np.intp), return_counts=True)
            logits[used] -= counts.astype(np.float32) * np.float32(options.frequency_penalty)
            logits[used] -= np.float32(options.presence_penalty)
        return logits

    def _draw_from_best(self, logits: Floats, seed: int, position: int) -> int:
        options = self._options
        if options.min_p and self._temperature >= MIN_TEMPERATURE:
            weights = EXP[softmax_levels(logits, np.float32(TABLE_STEPS / self._temperature))]
            logits[weights < np.float32(options.min_p) * EXP[0]] = -np.inf
        if options.top_k:
            logits[logits < least_of_best(logits, options.top_k)] = -np.inf
        return self._draw(logits, seed, position, self._temperature, self._top_p)

    def _penalize_repeats(self, logits: Floats, tokens: Sequence[int], reply: list[int]) -> None:
        if self._prompt_seen is None:
            self._prompt_seen = np.zeros(len(logits), np.bool_)
            self._prompt_seen[list(tokens[: self._reply_start])] = True
        seen = self._prompt_seen.copy()
        seen[reply] = True
        penalty, repeated = np.float32(self._options.repetition_penalty), logits[seen]
        logits[seen] = np.where(repeated > 0, repeated / penalty, repeated * penalty)
