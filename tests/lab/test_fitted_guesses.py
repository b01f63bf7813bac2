"""The fitted drafter, against the guesses that were recorded."""

from concurrent.futures import Future

import numpy as np
import pytest

from benchmarks.engine.recorded_guesses import emulated, figures, recorded, tenths, yields
from shoal.lab.fitted_guesses import FITS, guess_reply
from shoal.lab.guests.emulated_drafts import FittedGuesser


@pytest.fixture(scope="module", params=FITS)
def both(request):
    return recorded(request.param), emulated(request.param, 10)


@pytest.mark.parametrize("name", FITS)
def test_the_tables_are_the_recordings(name):
    assert FITS[name] == tenths(recorded(name))


@pytest.mark.parametrize(
    ("figure", "within"), [("right", 0.015), ("stated", 0.015), ("spread", 0.025), ("streaks", 0.03)]
)
def test_guesses_are_like_the_recorded_ones(both, figure, within):
    real, drawn = (figures(replies)[figure] for replies in both)
    assert drawn == pytest.approx(real, abs=within)


def test_a_stated_chance_tells_no_more_than_a_recorded_one_and_little_less(both):
    real, drawn = (figures(replies)["skill"] for replies in both)
    assert np.all(drawn <= real) and np.all(drawn > real - 0.04)


@pytest.mark.parametrize("bar", [0.25, 0.8])
def test_neither_the_mean_nor_the_worst_stretches_yield_more_than_recorded(both, bar):
    real, drawn = (yields(replies, bar) for replies in both)
    assert np.all(drawn <= 1.005 * real) and np.all(drawn > 0.8 * real)


def test_the_seed_decides_a_replys_luck():
    reply = list(range(100))
    assert guess_reply("weak", reply, 1) == guess_reply("weak", reply, 1) != guess_reply("weak", reply, 2)


def test_a_chain_takes_each_tokens_guess_at_its_own_depth():
    guesses, offers = Future(), []
    guesser = FittedGuesser(2, guesses)
    guesser.guess([7, 7, 7], 6, 0.0, offers.append)
    assert not offers
    guesses.set_result([[(10 * token + depth, 0.5) for depth in range(3)] for token in range(6)])
    for known, most in (1, 6), (1, 2), (5, 6):
        guesser.guess([7] * (2 + known), most, 0.0, offers.append)
    assert [[guess.token for guess in chain] for chain in offers] == [[10, 21, 32], [10, 21], [50]]
