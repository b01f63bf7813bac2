"""Whatever a model writes under a constraint, and wherever its reply is cut, a move changes nothing."""

import copy
import random

import numpy as np
import pytest

from shoal.model.text.options import Options
from shoal.model.text.sampler import Sampler
from tests.engine.fleet import Fleet
from tests.engine.test_doubts import Held, finish
from tests.model.grammars import grammar_of, script, spelled
from tests.model.test_doubts import CALL, CENTS, INTEGER, NO_CALLS, NUMBER, RATES, SHARE, STEPS


def list_of(item):
    return Options(grammar=grammar_of({"type": "array", "items": item, "minItems": 60}))


FRACTIONS, ZEROS = (
    ["[", ",", "0.5", "1/2", "25/2", "7/", "120/60"],
    ["[", ",", "007", "000", "0.5", "12", "0/0"],
)
KINDS = {
    "fractions": (list_of(NUMBER), FRACTIONS),
    "whole fractions": (list_of(INTEGER), FRACTIONS),
    "steps": (list_of(STEPS), FRACTIONS),
    "zeros": (list_of(INTEGER), ZEROS),
    "bounds": (list_of(SHARE), [*FRACTIONS, "80", "100", "5.5", "e-3"]),
    "cents": (list_of(CENTS), [*ZEROS, "15", "1/3"]),
    "listed": (list_of(RATES), [*ZEROS, "20.00", "e-2", "1/5"]),
    "addresses": (
        list_of({"type": "string", "format": "uri"}),
        ["[", '"a.b"', '"a/', '"http:a"', ",", "1/2"],
    ),
    "calls": (NO_CALLS, ["<a>", "<tool_call>", "<get_tide>", CALL, CALL[1:], "Low.", " "]),
}


def babble(monkeypatch, phrases, seed):
    """Makes every model string these phrases together, by logits that are drawn for each reply so far."""

    def steer(sampler, logits, tokens, reply):
        rng, drawn = random.Random(repr((seed, reply))), np.full_like(logits, -30)
        drawn[sampler._end_tokens] = 0
        for phrase in map(spelled, phrases):
            done = max(count for count in range(len(phrase)) if not count or reply[-count:] == phrase[:count])
            drawn[phrase[done]] = max(drawn[phrase[done]], rng.uniform(0, 6) + 2 * min(done, 3))
        return drawn

    monkeypatch.setattr(Sampler, "_steer", steer)


def move_after_each_token(fleet, options, **more):
    """As a retry from an older checkpoint does too. Under another account, the engine knows nothing of it."""
    first = Held(options, **more)
    finish(fleet, first)
    for count in range(1, len(first.tokens)):
        moved = copy.copy(first)
        moved.account, moved.digests = f"after {count}", []
        moved.tokens, moved.digest = first.tokens[:count], first.digests[count - 1]
        finish(fleet, moved)
    return first.right.text


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("kind", KINDS)
def test_a_reply_that_is_cut_anywhere_is_the_same_after_whichever_token_it_moves(monkeypatch, kind, seed):
    fleet, (options, phrases) = Fleet(seed), KINDS[kind]
    babble(monkeypatch, phrases, seed)
    for max_tokens in random.Random(f"{kind} {seed}").sample(range(2, 16), 4):
        move_after_each_token(fleet, options, seed=seed, max_tokens=max_tokens)


@pytest.mark.parametrize(
    ("wishes", "expected"),
    [
        ({"120/80": 160, "120": 140}, ["120/", "120/8", "120/80", "120"]),
        ({"3/4": 160, "0/100": 140, "0": 130, "3": 120}, ["0/10", "0/100", "3", "3"]),
    ],
    ids=["at the first try", "at the second"],
)
def test_a_reply_that_is_cut_within_a_fraction_can_move(monkeypatch, wishes, expected):
    script(monkeypatch, wishes)
    fleet, options = Fleet(), Options(grammar=grammar_of(NUMBER))
    assert [move_after_each_token(fleet, options, max_tokens=cut) for cut in range(4, 8)] == expected
