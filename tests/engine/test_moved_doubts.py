"""Whatever a model writes under a constraint, and wherever its reply is cut, a move changes nothing."""

import copy
import random

import numpy as np
import pytest

from shoal.model.text.sampler import Sampler
from tests.engine.fleet import Fleet
from tests.engine.test_doubts import ROWS, Held, finish, taken_back, write_rows  # noqa: F401
from tests.model.grammars import script, spelled
from tests.model.test_doubts import CALL, NO_CALLS, ONE_KEY

PHRASES = ["<a>", "<tool_call>", "<get_tide>", CALL, CALL[1:], "Low.", " "]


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
@pytest.mark.parametrize("kind", ["calls", "rows"])
def test_a_reply_that_is_cut_anywhere_is_the_same_after_whichever_token_it_moves(monkeypatch, kind, seed):
    fleet, options = Fleet(seed), NO_CALLS if kind == "calls" else ROWS
    if kind == "calls":
        babble(monkeypatch, PHRASES, seed)
    else:
        write_rows(monkeypatch)
    for max_tokens in random.Random(f"{kind} {seed}").sample(range(2, 16), 4):
        move_after_each_token(fleet, options, seed=seed, max_tokens=max_tokens)


@pytest.mark.parametrize("seed", range(4))
def test_so_is_one_that_is_cut_where_its_look_ahead_ends(monkeypatch, taken_back, seed):  # noqa: F811
    write_rows(monkeypatch, 2)
    fleet = Fleet(seed)
    for max_tokens in range(19, 23):
        move_after_each_token(fleet, ROWS, seed=seed, max_tokens=max_tokens)
    assert taken_back


def test_a_reply_that_is_cut_at_a_comma_in_doubt_can_move(monkeypatch):
    script(monkeypatch, {'{"a":1, "b":2}': 160, '{"a":1}': 140})
    fleet = Fleet()
    texts = [move_after_each_token(fleet, ONE_KEY, max_tokens=cut) for cut in (6, 7, 8, 14, 15)]
    assert texts == ['{"a":1', '{"a":1,', '{"a":1, ', '{"a":1, "b":2}', '{"a":1}']
