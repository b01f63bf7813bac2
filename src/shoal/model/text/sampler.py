"""One reply's sampler, for the reference and the engines alike.

A token is a pure function of its logits and the tokens before it. So a caller may roll back, try
drafts, or begin in the middle of a reply, and need never say so.

Under a grammar, a pick may raise `TakeBack`. A caller that is sure of its logits passes that to `doubts`.
It may also raise `ValueRefused`, which ends the reply.
"""

from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.model.arithmetic import TABLE_STEPS, Floats
from shoal.model.text.constraints import Constraint
from shoal.model.text.doubts import Dictation, Doubts, TakeBack
from shoal.model.text.facts import Facts, ValueRefused
from shoal.model.text.grammar import Allowed, Follower, Vocabulary
from shoal.model.text.options import Options
from shoal.model.text.scores import least_of_best, score
from shoal.model.text.steps import has_long_steps
from shoal.model.trunk import native
from shoal.model.trunk.sampling import MIN_TEMPERATURE, chain, sample
from shoal.model.trunk.softmax import EXP, softmax_levels

_CUT = "what the model wrote breaks the schema, and max_tokens cut it off before it could be mended"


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
        most_tokens: int | None = None,
    ) -> None:
        """`most_tokens` is the length, with the prompt, at which the reply is cut."""
        self._most_tokens = most_tokens
        self._vocabulary, self._draw = vocabulary, draw
        self._seed, self._temperature, self._top_p = seed, temperature, top_p
        self._is_plain = not options
        self._options = Options.unpack(options)
        self._dictation_start = prompt_tokens
        self._reply_start = prompt_tokens + len(self._options.dictated)
        self._prompt_seen: NDArray[np.bool_] | None = None
        self.doubts = Doubts(vocabulary, self._options, self._reply_start)

    def pick(self, logits: Floats, tokens: Sequence[int], position: int, digest: bytes) -> Pick:
        """The token at `position`. Only `tokens[:position]` is read. May wait, or fail with its grammar."""
        if position < self._reply_start:
            token = self._options.dictated[position - self._dictation_start]
        elif (dictation := self.doubts.dictation) and position in dictation.positions:
            token = self._dictate(dictation, tokens, position)
            digest = dictation.digest if self.ends(token, position) else b""
        else:
            digest = chain(digest, logits)
            token = self._choose(logits, tokens, position, digest)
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
        if (dictation := self.doubts.dictation) and position in dictation.positions:
            return dictation.tokens[position - dictation.position :]
        return list(self._options.dictated[position - self._dictation_start :])

    @cached_property
    def _end_tokens(self) -> list[int]:
        return self._vocabulary.end_tokens(self._options)

    @cached_property
    def _follower(self) -> Follower:
        return Follower(self._vocabulary, self._options)

    @cached_property
    def _facts(self) -> Facts | None:
        if not (self._options.grammar and self._vocabulary.means_values):
            return None
        return Facts(self._vocabulary, Constraint.unpack(self._options.grammar))

    def _choose(self, logits: Floats, tokens: Sequence[int], position: int, digest: bytes) -> int:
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
            return self._write_on(token, tokens, reply, digest)
        left = self.doubts.left(allowed, position)
        if facts := self._facts:
            token = facts.opening(reply, self._own(facts, token, int(logits.argmax()), left, reply), left)
            if not allowed[token] and facts.is_in_answer(reply, token):
                self._depart(facts, token, allowed, tokens, reply)
                return self._write_on(token, tokens, reply, digest)
        if not left[token]:
            choices = np.where(self._vocabulary.plainest(left, reply, token), logits, np.float32(-np.inf))
            token = self._draw_from_best(
                choices, ~self._seed, position
            )  # The first draw's seed would bias it.
            self.doubts.check_push(tokens, position, float(logits.max() - logits[token]))
        self.doubts.check(tokens, position, token)
        self._check_end(reply, token)
        return token

    def _own(self, facts: Facts, drawn: int, likeliest: int, allowed: Allowed, reply: list[int]) -> int:
        """Only the likeliest token may leave the grammar. An unlucky draw gives way to it."""
        self.doubts.forget_draws(reply)
        if drawn == likeliest or self._options.uncalled:
            return drawn
        if not allowed[drawn] or self.doubts.tries(self._reply_start + len(reply)):
            return likeliest
        if allowed[likeliest] and (string := facts.limited_string(reply)):
            self.doubts.note_unlucky([*reply, drawn], string + self._vocabulary.spell(drawn))
        return drawn

    def _depart(
        self, facts: Facts, token: int, allowed: Allowed, tokens: Sequence[int], reply: list[int]
    ) -> None:
        """The model is to leave its grammar with this token, unless nothing could be made of that."""
        if facts.is_doomed(allowed, reply, token):
            position = self._reply_start + len(reply)
            if (unlucky := self.doubts.first_unlucky(tokens, position)) is not None:
                raise TakeBack(unlucky, b"", position - unlucky)
            if (tools := facts.tools_called(reply)) is not None:
                raise facts.refusal_at(allowed, reply, token, tools)
        self.doubts.depart([*reply, token])

    def _write_on(self, token: int, tokens: Sequence[int], reply: list[int], digest: bytes) -> int:
        """Outside its grammar, the model finishes its own answer. That is then taken back, and mended."""
        position, own = self._reply_start + len(reply), [*reply, token]
        start = self.doubts.departure([*tokens[:position], token], position + 1)
        if start is None or not self._facts:  # A wrong draft has led here.
            return token
        if token in self._end_tokens or self._facts.has_stopped(own):
            kept, answer = start - self._reply_start, reply if token in self._end_tokens else own
            rest, tools = self._facts.mended(answer[:kept], answer[kept:])
            dictation = Dictation(start, [*rest, self._end_tokens[0]], tools, digest)
            raise TakeBack(start, b"", position - start, dictation)
        is_cut = position + 1 == self._most_tokens
        if is_cut or (position - start).bit_count() == 1:  # Each time its length has doubled.
            self._facts.check_readable(own)
        if is_cut:
            raise ValueRefused(_CUT)
        return token

    def _dictate(self, dictation: Dictation, tokens: Sequence[int], position: int) -> int:
        reply, token = (
            list(tokens[self._reply_start : position]),
            dictation.tokens[position - dictation.position],
        )
        allowed = self._follower.allowed_after(reply)
        if self._facts and allowed is not None and not allowed[token]:
            raise self._facts.refusal_at(allowed, reply, token, dictation.tools)
        self._check_end(reply, token)
        return token

    def _check_end(self, reply: list[int], token: int) -> None:
        if token in self._end_tokens and has_long_steps(self._options.grammar):  # Also for a toy.
            Facts(self._vocabulary, Constraint.unpack(self._options.grammar)).check_steps(reply)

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
