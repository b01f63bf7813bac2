"""Whatever a model writes under a constraint, and wherever its reply is cut, a move changes nothing."""

import copy
import random

import numpy as np
import pytest

from shoal.model.text.facts import ValueRefused
from shoal.model.text.sampler import Sampler
from tests.engine.fleet import Fleet
from tests.engine.test_doubts import ROWS, Held, finish, taken_back, write_rows  # noqa: F401
from tests.model.grammars import script, spelled
from tests.model.test_doubts import CALL, NO_CALLS, ONE_KEY
from tests.promises.toys import Reply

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
        moved.resume(first, count)
        finish(fleet, moved)
    return first.right.text


def cut_rows_and_move(fleet, **more):
    """A cut amid the model's own answer is an error, and then the same one after any move."""

    def ask(tokens):
        reply = Reply(account=f"refused after {len(tokens)}", **more)
        reply.options, reply.tokens = ROWS.pack(), tokens
        fleet.start(reply)
        fleet.run_until(lambda: reply.failure)
        assert fleet.metric("chats") == fleet.metric("kv_promised_bytes") == 0
        return reply.refusal, reply.tokens

    try:
        move_after_each_token(fleet, ROWS, **more)
    except ValueRefused as references:
        _, shown = ask([])
        for count in range(len(shown) + 1):
            assert ask(shown[:count]) == (str(references), shown)


@pytest.mark.parametrize("seed", range(4))
def test_a_reply_that_is_cut_anywhere_is_the_same_after_whichever_token_it_moves(monkeypatch, seed):
    fleet = Fleet(seed)
    babble(monkeypatch, PHRASES, seed)
    for max_tokens in random.Random(f"calls {seed}").sample(range(2, 16), 4):
        move_after_each_token(fleet, NO_CALLS, seed=seed, max_tokens=max_tokens)


@pytest.mark.parametrize("seed", range(4))
def test_so_is_one_of_rows(monkeypatch, seed):
    fleet = Fleet(seed)
    write_rows(monkeypatch)
    for max_tokens in random.Random(f"rows {seed}").sample(range(2, 16), 4):
        cut_rows_and_move(fleet, seed=seed, max_tokens=max_tokens)


@pytest.mark.parametrize("seed", range(4))
def test_so_is_one_that_is_mended(monkeypatch, taken_back, seed):  # noqa: F811
    write_rows(monkeypatch, 2)
    fleet = Fleet(seed)
    for max_tokens in 9, 16, 22:
        move_after_each_token(fleet, ROWS, seed=seed, max_tokens=max_tokens)
    for max_tokens in range(19, 22):
        cut_rows_and_move(fleet, seed=seed, max_tokens=max_tokens)
    assert taken_back


def test_so_is_one_that_is_cut_while_it_is_dictated(monkeypatch):
    script(monkeypatch, {"{a:1}": 160})
    fleet = Fleet()
    texts = [move_after_each_token(fleet, ONE_KEY, max_tokens=cut) for cut in (6, 7, 8, 9)]
    assert texts == ['{"a": ', '{"a": 1', '{"a": 1}', '{"a": 1}']
