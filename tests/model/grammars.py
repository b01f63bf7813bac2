"""What the tests of grammars share. The toy spells any text, a byte a token."""

import numpy as np

from shoal.model.toy_text import toy_words
from shoal.text.constraints import Constraint
from shoal.text.dialect import TAGGED
from shoal.text.facts import Facts, ValueRefused
from shoal.text.grammar import Follower, Vocabulary
from shoal.text.markup import NO_MARKUP
from shoal.text.options import Options
from shoal.text.request import Resolved
from shoal.text.sampler import Sampler
from shoal.text.shapes import Shape, key_order
from tests.promises.toys import reference, toy


def grammar_of(schema, is_strict=True, is_loose=False):
    shape = Shape(schema, is_strict)
    return Constraint(shape, {}, False, key_order([shape]), TAGGED, NO_MARKUP, is_loose=is_loose).pack()


def generate(options, max_tokens=80, stop=()):
    markup = Constraint.unpack(options.grammar).markup
    return reference(toy()).generate(
        Resolved([5, 6, 7], 0.0, 1.0, max_tokens, list(stop), 1, options, markup)
    )


def spelled(text):
    return [len(toy_words()) + byte for byte in text.encode()]


def allows(vocabulary, grammar, text):
    """As a whole reply."""
    options = Options(grammar=grammar)
    allowed = Follower(vocabulary, options).allowed_after(spelled(text))
    if allowed is None or not allowed[vocabulary.end_tokens(options)[0]]:
        return False
    try:
        Facts(vocabulary, grammar).check(spelled(text), 0, is_end=True)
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
    except ValueRefused:
        return False


def script(monkeypatch, wishes):
    """Makes every model want to write one of these texts. Each has its logit, beside the model's own."""

    def steer(sampler, logits, tokens, reply):
        end, wanted = sampler._end_tokens[0], np.zeros_like(logits)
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
