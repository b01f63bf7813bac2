"""One reply's sampler, for the reference and the engines alike.

A token is a pure function of its logits and the tokens before it. So a caller may roll back, try
drafts, or begin in the middle of a reply, and need never say so.

Under a grammar, a pick may raise `TakeBack`. A caller that is sure of its logits passes that to `doubts`.
It may also raise `ValueRefused`, which ends the reply.
"""

import statistics
from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.model.arithmetic import TABLE_STEPS, Floats
from shoal.model.text import lookahead
from shoal.model.text.constraints import Constraint
from shoal.model.text.doubts import Doubts, TakeBack
from shoal.model.text.facts import Facts, Place, ValueRefused, refusal_for
from shoal.model.text.grammar import Allowed, Follower, Vocabulary
from shoal.model.text.meant import Rewrite
from shoal.model.text.options import Options
from shoal.model.text.parameter_facts import ParameterFacts
from shoal.model.text.scores import least_of_best, score
from shoal.model.text.steps import has_long_steps
from shoal.model.trunk import native
from shoal.model.trunk.sampling import MIN_TEMPERATURE, chain, sample
from shoal.model.trunk.softmax import EXP, softmax_levels

_TRIED_TOKENS = 64


class Pick(NamedTuple):
    token: int
    digest: bytes  # The logits digest up to and including this token.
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
        self.doubts = Doubts(vocabulary, self._options, self._reply_start)

    def pick(self, logits: Floats, tokens: Sequence[int], position: int, digest: bytes) -> Pick:
        """The token at `position`. Only `tokens[:position]` is read. May wait, or fail with its grammar."""
        if position < self._reply_start:
            token = self._options.dictated[position - self._dictation_start]
        else:
            token = self._choose(logits, tokens, position)
            digest = chain(digest, logits)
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
    def _facts(self) -> Facts | None:
        if not (self._options.grammar and self._vocabulary.means_values):
            return None
        constraint = Constraint.unpack(self._options.grammar)
        return (ParameterFacts if constraint.markup.style == "xml" else Facts)(self._vocabulary, constraint)

    def _choose(self, logits: Floats, tokens: Sequence[int], position: int) -> int:
        """A grammar steps in only if the model's own token breaks it. It changes no reply that meets it."""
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
            return self._look_ahead(int(logits.argmax()), tokens, position)
        try:
            held = self._hold(token, self.doubts.left(allowed, position), logits, tokens, reply)
        except ValueRefused:
            if (unlucky := self.doubts.first_unlucky(tokens, position)) is None:
                raise
            raise TakeBack(unlucky, b"", position - unlucky) from None
        if allowed[held]:
            self.doubts.check_rewrites(
                tokens, position, held, int(logits.argmax()) if held == token else held
            )
        return held

    def _hold(
        self, token: int, left: Allowed, logits: Floats, tokens: Sequence[int], reply: list[int]
    ) -> int:
        """To its grammar, and to what the model has meant."""
        position, likeliest = self._reply_start + len(reply), int(logits.argmax())
        self.doubts.forget_draws(reply)
        if self._facts and token != likeliest and left[token] and left[likeliest]:
            is_retry = self.doubts.tries(position) and not self._options.uncalled
            if is_retry or self._facts.may_have_pattern(reply):
                token = likeliest
            elif string := self._facts.limited_string(reply):
                self.doubts.note_unlucky([*reply, token], string + self._vocabulary.spell(token))
        if self._facts and self._facts.is_in_json(reply):
            # Only the likeliest token ends a reply with an error. An unlucky draw gives way to it.
            token = self._in_json(self._facts, token if left[token] else likeliest, left, logits, reply)
        elif not left[token] and isinstance(self._facts, ParameterFacts) and self._facts.is_in_tags(reply):
            token = likeliest
            if not left[token]:
                token = self._pushed(self._facts.for_tags(left, reply, token), logits, position)
        elif not left[token]:
            token = self._pushed(self._vocabulary.plainest(left, reply, token), logits, position)
            self.doubts.check_push(tokens, position, float(logits.max() - logits[token]))
        self.doubts.check(tokens, position, token)
        if token in self._end_tokens and has_long_steps(self._options.grammar):  # Also for a toy.
            Facts(self._vocabulary, Constraint.unpack(self._options.grammar)).check_steps(reply)
        return token

    def _in_json(self, facts: Facts, token: int, allowed: Allowed, logits: Floats, reply: list[int]) -> int:
        """A refused token is returned only to begin a look ahead."""
        position, second_try = self._reply_start + len(reply), facts.second_try(reply)
        rewrites = [each for each in (self.doubts.rewrites.get(position), second_try) if each]

        def as_meant(*more: Rewrite) -> int:
            return self._as_meant(facts, token, allowed, logits, reply, [*more, *rewrites])

        if allowed[token]:
            if not (second_try and (lost := second_try.loss(self.doubts.spell([token])))):
                return token
            # Only the model can say that a value belongs under another key.
            if not second_try.meant.covers(lost.path) and second_try.loss(
                self.doubts.spell([int(logits.argmax())])
            ):
                raise refusal_for(second_try.meant.fields, lost)
            return as_meant()
        place = facts.place(allowed, reply, token)
        is_known = second_try and not place.is_after_comma and second_try.meant.covers(place.cursor.path)
        if is_known or position in self.doubts.rewrites:
            return as_meant()
        if not self.doubts.tries(position):
            try:
                rewrite = place.judge(self._vocabulary.spell(token), token in self._end_tokens)
            except lookahead.Undecided:
                return self._depart(token, reply, place)
            if rewrite:
                kept = as_meant(rewrite)  # If no token will do, an unlucky draw may still be taken back.
                return kept if token in self._end_tokens else self._depart(token, reply, place)
        # It wants prose, so its wish is the likeliest beginning of a value, unless that was prose too.
        plain = self._vocabulary.plainest(allowed, reply, token)
        wish = int(np.where(facts.for_push(place, allowed, plain), logits, -np.inf).argmax())
        if allowed[wish] or self.doubts.tries(position) > 1:
            return self._pushed(plain, logits, position)
        return self._depart(wish, reply, facts.place(allowed, reply, wish))

    def _pushed(self, choices: Allowed, logits: Floats, position: int) -> int:
        """The first draw's seed would bias it."""
        return self._draw_from_best(np.where(choices, logits, np.float32(-np.inf)), ~self._seed, position)

    def _depart(self, token: int, reply: list[int], place: Place) -> int:
        self.doubts.depart([*reply, token], place)
        return token

    def _look_ahead(self, likeliest: int, tokens: Sequence[int], position: int) -> int:
        """The reply has left its grammar. The model goes on until it has said what it means."""
        if not (departure := self.doubts.departure(tokens, position)):
            return likeliest
        start, place = departure
        ahead = b"".join(map(self._vocabulary.spell, [*tokens[start:position], likeliest]))
        try:
            rewrite = place.judge(
                ahead, likeliest in self._end_tokens, position - start >= lookahead.MOST_TOKENS
            )
        except lookahead.Undecided:
            return likeliest
        raise TakeBack(start, b"", position - start, rewrite)

    def _as_meant(
        self,
        facts: Facts,
        wanted: int,
        allowed: Allowed,
        logits: Floats,
        reply: list[int],
        rewrites: list[Rewrite],
    ) -> int:
        """The likeliest token that changes no value. Beyond the first few, one byte must do."""
        vocabulary, candidates = self._vocabulary, np.flatnonzero(allowed)
        ranked = candidates[np.argsort(-logits[candidates], kind="stable")]
        plain = ranked[vocabulary.plainest(allowed, reply, wanted)[ranked]]
        tried = *plain[:_TRIED_TOKENS], *ranked[:_TRIED_TOKENS], *ranked[vocabulary.single_bytes[ranked]]
        may_be_blank = facts.is_in_quotes(reply)  # Elsewhere it would only put the question off.
        for token in dict.fromkeys(map(int, tried)):
            is_padding = vocabulary.spell(token).isspace() and not may_be_blank
            if not (is_padding or any(each.loss(self.doubts.spell([token])) for each in rewrites)):
                return token
        raise refusal_for(rewrites[0].meant.fields, self._blamed(plain[:_TRIED_TOKENS].tolist(), rewrites))

    def _blamed(self, tried: Sequence[int], rewrites: list[Rewrite]) -> lookahead.Lost:
        """What most of these tokens would lose."""
        losses = [each.loss(self.doubts.spell([token])) for token in tried for each in rewrites]
        path, limits = statistics.mode(
            [(tuple(lost.path), lost.limits) for lost in losses if lost] or [((), "")]
        )
        return lookahead.Lost(list(path), limits)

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
