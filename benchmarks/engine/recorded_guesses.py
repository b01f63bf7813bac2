"""Holds the fitted drafter of `shoal bench` against the guesses that it was fitted to.

    python -m benchmarks.engine.recorded_guesses [--fit]

`recorded_guesses.npz` has the reply of each of 5,515 tokens, and for each drafter an array of
[token, depth, (was right, stated chance)]. journal/fitted-drafter.md says how they were recorded.
`--fit` prints the tables of `shoal.lab.fitted_guesses`, and searches for its shares of luck.
"""

import argparse
import itertools
import random
from pathlib import Path

import numpy as np

from shoal.lab.fitted_guesses import FITS, SEEN, TENTHS, UNSEEN, Depth, Luck, draw_reply

STRETCH_TOKENS = 20
LAGS = 1, 2, 3


def recorded(name):
    """One array of [token, depth, 2] for each reply."""
    with np.load(Path(__file__).with_suffix(".npz")) as file:
        table, replies = file[name].astype(float), file["replies"]
    return [table[replies == reply] for reply in np.unique(replies)]


def emulated(name, copies, seen=SEEN, unseen=UNSEEN):
    """Replies of the recorded lengths."""
    rng, lengths = random.Random(1), [len(reply) for reply in recorded(name)] * copies
    return [np.array(draw_reply(FITS[name], tokens, rng, seen, unseen), float) for tokens in lengths]


def flat(name, copies, chance=0.7):
    """The same for a scenario's `acceptance`, which also guesses deeper."""
    rng, lengths = np.random.default_rng(1), [len(reply) for reply in recorded(name)] * copies
    return [np.dstack([rng.random((tokens, 6)) < chance, np.full((tokens, 6), chance)]) for tokens in lengths]


def tenths(replies):
    return tuple(
        Depth(
            tuple(np.quantile(chances, np.linspace(0, 1, TENTHS + 1)).round(2).tolist()),
            tuple(
                round(float(part.mean()), 2)
                for part in np.array_split(right[np.argsort(chances, kind="stable")], TENTHS)
            ),
        )
        for right, chances in np.concatenate(replies).transpose(1, 2, 0)
    )


def spread(series):
    """By depth, the deviation of the replies' means, without what their few tokens would give by chance."""
    every, means = np.concatenate(series), np.array([each.mean(0) for each in series])
    within = sum(len(each) * each.var(0) for each in series) / (len(every) - len(series))
    lengths = np.array([len(each) for each in series])
    between = lengths @ (means - every.mean(0)) ** 2 / (len(series) - 1)
    return np.sqrt(np.maximum(between - within, 0) / lengths.mean())


def streaks(series):
    """By lag, the correlation within a reply, as a mean over the depths."""
    centred = np.concatenate([each - each.mean(0) for each in series])
    return np.array([np.mean((centred[lag:] * centred[:-lag]).mean(0) / centred.var(0)) for lag in LAGS])


def passes(reply, bar):
    """For each token, its share of the pass that brought it, if chains are cut at a chance of `bar`."""
    shares, depths = [], np.arange(reply.shape[1])
    while (at := len(shares)) < len(reply):
        chain = depths[: len(reply) - at - 1]
        right, chances = reply[at + chain, chain].T
        tokens = 1 + int((right * (chances.cumprod() >= bar)).cumprod().sum())
        shares += [1 / tokens] * tokens
    return np.array(shares)


def figures(replies):
    right, chances = np.concatenate(replies).transpose(2, 0, 1)
    rights = [reply[..., 0] for reply in replies]
    errors = [reply[..., 0] - reply[..., 1] for reply in replies]
    return {
        "right": right.mean(0),
        "stated": chances.mean(0),
        "skill": 1 - ((right - chances) ** 2).mean(0) / right.var(0),  # Brier's, over one chance a depth.
        "spread": spread(rights),
        "unseen spread": spread(errors),
        "streaks": streaks(rights),
        "unseen streaks": streaks(errors),
    }


def yields(replies, bar):
    """Tokens a pass: in all, and where the worst tenth and the worst hundredth of the stretches begin."""
    shares, stretch = [passes(reply, bar) for reply in replies], np.full(STRETCH_TOKENS, 1 / STRETCH_TOKENS)
    stretches = [np.convolve(each, stretch, "valid") for each in shares if len(each) >= STRETCH_TOKENS]
    return 1 / np.array([np.concatenate(shares).mean(), *np.quantile(np.concatenate(stretches), [0.9, 0.99])])


def misfit(wanted, keys, **luck):
    found = {name: figures(emulated(name, 10, **luck)) for name in FITS}
    return sum(((found[name][key] - wanted[name][key]) ** 2).sum() for name in FITS for key in keys)


def fit():
    """The unseen luck goes first, since the errors depend on it alone."""
    wanted = {name: figures(recorded(name)) for name in FITS}
    for name in FITS:
        print(name, *tenths(recorded(name)), sep="\n")
    grid = itertools.starmap(Luck, itertools.product((0, 0.01, 0.02), (0.1, 0.15, 0.2)))
    unseen = min(grid, key=lambda luck: misfit(wanted, ("unseen spread", "unseen streaks"), unseen=luck))
    grid = itertools.starmap(Luck, itertools.product((0.09, 0.12, 0.15), (0.3, 0.4, 0.5)))
    seen = min(grid, key=lambda luck: misfit(wanted, ("spread", "streaks"), seen=luck, unseen=unseen))
    print("seen", seen, "unseen", unseen)


def compare():
    columns = {f"{name}, recorded": recorded(name) for name in FITS}
    columns |= {f"{name}, emulated": emulated(name, 50) for name in FITS}
    for title, replies in [*sorted(columns.items()), ("acceptance = 0.7", flat("strong", 50))]:
        print(title)
        found = figures(replies) | {f"yield at {bar}": yields(replies, bar) for bar in (0.25, 0.8)}
        for key, values in found.items():
            print(f"  {key:15}", *(f"{value:6.3f}" for value in values))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--fit", action="store_true")
    fit() if parser.parse_args().fit else compare()
