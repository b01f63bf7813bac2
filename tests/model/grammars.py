"""What the tests of grammars share. The toy spells any text, a byte a token."""

import numpy as np

from shoal.model.text.constraints import Constraint, Shape, key_order
from shoal.model.text.dialect import TAGGED
from shoal.model.text.doubts import TakeBack
from shoal.model.text.facts import Facts, ValueRefused
from shoal.model.text.grammar import Follower, Vocabulary
from shoal.model.text.markup import NO_MARKUP
from shoal.model.text.options import Options
from shoal.model.text.sampler import Sampler
from shoal.model.text.steps import has_long_steps
from shoal.model.toy_text import toy_words


def grammar_of(schema, is_strict=True):
    shape = Shape(schema, is_strict)
    return Constraint(shape, {}, False, key_order([shape]), TAGGED, NO_MARKUP).pack()


def spelled(text):
    return [len(toy_words()) + byte for byte in text.encode()]


def allows(vocabulary, grammar, text):
    """As a whole reply."""
    options = Options(grammar=grammar)
    allowed = Follower(vocabulary, options).allowed_after(spelled(text))
    if allowed is None or not allowed[vocabulary.end_tokens(options)[0]]:
        return False
    try:
        if has_long_steps(grammar):
            Facts(vocabulary, Constraint.unpack(grammar)).check_steps(spelled(text))
    except ValueRefused:
        return False
    return True


def writes(vocabulary, options, tokens):
    """Whether a model that wants these tokens gets them, and keeps them."""
    sampler = Sampler(vocabulary, 0, 0, 0.0, 1.0, options.pack())
    wishes = np.eye(vocabulary.model.manifest.architecture.vocab, dtype="f4") * 50
    try:
        return all(
            sampler.pick(wishes[token], tokens, at, b"").token == token for at, token in enumerate(tokens)
        )
    except (TakeBack, ValueRefused):
        return False


def script(monkeypatch, wishes):
    """Makes every model want to write one of these texts. Each has its logit, beside the model's own."""

    def steer(sampler, logits, tokens, reply):
        (end,), wanted = sampler._end_tokens, np.zeros_like(logits)
        for text, logit in wishes.items():
            whole = [*spelled(text), end]
            if whole[: len(reply)] == reply:
                wanted[whole[len(reply)]] = max(wanted[whole[len(reply)]], logit)
        return wanted + logits / 100

    steer_with(monkeypatch, steer)


def steer_with(monkeypatch, steer):
    """The toy then means what it writes, as a real model does."""
    monkeypatch.setattr(Sampler, "_steer", steer)
    monkeypatch.setattr(Vocabulary, "means_values", True)
