"""Draws how sure a drafter is of each guess, and whether it is right, as in guesses recorded on real text.

`python -m benchmarks.engine.recorded_guesses` gives these numbers. See journal/fitted-drafter.md.
"""

import math
import random
from collections.abc import Iterator
from statistics import NormalDist
from typing import NamedTuple

TENTHS = 10


class Depth(NamedTuple):
    """The recorded guesses at one depth, in tenths from the least sure to the surest."""

    edges: tuple[float, ...]  # The stated chance at which each tenth begins, and at which the last ends.
    right: tuple[float, ...]  # The share of each tenth that was right.


class Luck(NamedTuple):
    """The shares of a variance that last for a whole reply, and for a passage. The rest is one guess's."""

    reply: float
    passage: float


class Draw(NamedTuple):
    is_right: bool
    chance: float  # As the drafter states it.


FITS = {
    "strong": (
        Depth(
            (0.02, 0.49, 0.69, 0.8, 0.87, 0.93, 0.97, 0.98, 0.99, 0.99, 0.99),
            (0.32, 0.59, 0.71, 0.8, 0.89, 0.95, 0.99, 1.0, 1.0, 1.0),
        ),
        Depth(
            (0.02, 0.23, 0.38, 0.51, 0.63, 0.74, 0.84, 0.92, 0.96, 0.97, 0.98),
            (0.16, 0.31, 0.41, 0.6, 0.66, 0.79, 0.88, 0.93, 0.97, 0.99),
        ),
        Depth(
            (0.02, 0.08, 0.12, 0.16, 0.21, 0.25, 0.31, 0.4, 0.53, 0.73, 0.85),
            (0.06, 0.13, 0.14, 0.18, 0.24, 0.27, 0.33, 0.46, 0.59, 0.83),
        ),
    ),
    "weak": (
        Depth(
            (0.02, 0.25, 0.43, 0.56, 0.68, 0.78, 0.88, 0.94, 0.97, 0.97, 0.98),
            (0.17, 0.32, 0.54, 0.6, 0.7, 0.83, 0.9, 0.95, 0.99, 0.99),
        ),
        Depth(
            (0.01, 0.09, 0.19, 0.28, 0.38, 0.48, 0.59, 0.73, 0.86, 0.94, 0.96),
            (0.04, 0.16, 0.23, 0.36, 0.45, 0.52, 0.62, 0.75, 0.92, 0.98),
        ),
        Depth(
            (0.01, 0.03, 0.05, 0.07, 0.1, 0.12, 0.15, 0.2, 0.28, 0.44, 0.62),
            (0.03, 0.06, 0.07, 0.09, 0.11, 0.13, 0.16, 0.24, 0.3, 0.58),
        ),
    ),
}
SEEN = Luck(0.12, 0.4)  # It moves the stated chance,
UNSEEN = Luck(0.01, 0.15)  # and this only whether the guess is right.
PERSISTENCE = 0.6  # The correlation of a passage's luck from one token to the next.

_normal_share = NormalDist().cdf


def guess_reply(fit: str, reply: list[int], seed: int) -> list[list[tuple[int, float]]]:
    """For each token, the token that is guessed at each depth, and its stated chance."""
    draws = draw_reply(FITS[fit], len(reply), random.Random(seed))
    return [
        [(token if is_right else token ^ 1, round(chance, 3)) for is_right, chance in by_depth]
        for token, by_depth in zip(reply, draws, strict=True)
    ]


def draw_reply(
    depths: tuple[Depth, ...], tokens: int, rng: random.Random, seen: Luck = SEEN, unseen: Luck = UNSEEN
) -> list[list[Draw]]:
    """For each token, one for each depth."""
    ranks, dice = _shares(seen, len(depths), rng), _shares(unseen, len(depths), rng)
    return [list(map(_draw, depths, next(ranks), next(dice))) for _ in range(tokens)]


def _shares(luck: Luck, depths: int, rng: random.Random) -> Iterator[list[float]]:
    """For each token, a number for each depth. Over many replies they are uniform from 0 to 1."""
    reply, passage = rng.gauss(0, math.sqrt(luck.reply)), rng.gauss(0, math.sqrt(luck.passage))
    step, own = math.sqrt(luck.passage * (1 - PERSISTENCE**2)), math.sqrt(1 - sum(luck))
    while True:
        yield [_normal_share(reply + passage + rng.gauss(0, own)) for _ in range(depths)]
        passage = PERSISTENCE * passage + rng.gauss(0, step)


def _draw(depth: Depth, rank: float, die: float) -> Draw:
    tenth = min(int(rank * TENTHS), TENTHS - 1)
    low, high = depth.edges[tenth : tenth + 2]
    return Draw(die < depth.right[tenth], low + (high - low) * (rank * TENTHS - tenth))
