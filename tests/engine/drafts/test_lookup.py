import math

from hypothesis import given
from hypothesis import strategies as st

from shoal.engine.drafts.lookup import Lookup


def guessed(tokens, most=6, bar=0.0):
    return [guess.token for guess in Lookup().chain(tokens, most, bar)]


def test_text_that_repeats_nothing_gets_no_guess():
    assert guessed([]) == guessed([1]) == guessed([1, 2, 3, 2]) == []


def test_a_repeat_goes_on_as_before():
    assert guessed([1, 2, 3, 4, 5, 9, 1, 2], most=3) == [3, 4, 5]


def test_the_longest_match_wins_and_then_the_latest():
    assert guessed([7, 1, 2, 3, 0, 1, 2, 4, 7, 1, 2], most=1) == [3]
    assert guessed([1, 2, 3, 0, 1, 2, 4, 7, 1, 2], most=1) == [4]


def test_a_short_cycle_runs_on():
    assert guessed([1, 2, 1, 2]) == [1, 2, 1, 2, 1, 2]


def test_any_token_id_will_do():
    assert guessed([0xD800, 0xDC00, 200_000, 0xD800, 0xDC00], most=1) == [200_000]


@given(st.lists(st.integers(0, 2), max_size=40), st.integers(0, 6), st.floats(0, 1))
def test_a_chain_keeps_within_its_limits(tokens, most, bar):
    guesses = Lookup().chain(tokens, most, bar)
    assert len(guesses) <= most
    assert math.prod(guess.chance for guess in guesses) >= bar


@given(st.lists(st.tuples(st.integers(0, 4), st.integers(0, 2)), max_size=40))
def test_tokens_that_were_undone_are_forgotten(steps):
    lookup, tokens = Lookup(), [0, 1]
    for undone, token in steps:
        tokens = [*tokens[: len(tokens) - undone // 3], token]
        assert lookup.chain(tokens, 6, 0) == Lookup().chain(tokens, 6, 0)
