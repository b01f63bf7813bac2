"""What the tests of grammars share. The toy spells any text, a byte a token."""

from shoal.model.text.constraints import Constraint, Shape, key_order
from shoal.model.text.dialect import TAGGED
from shoal.model.text.grammar import Follower
from shoal.model.text.markup import NO_MARKUP
from shoal.model.text.options import Options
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
    return allowed is not None and bool(allowed[vocabulary.end_tokens(options)[0]])
