"""A step's work for one trunk. It holds all that it reads, so it can run in any thread."""

import logging
from typing import NamedTuple

from shoal.model.text.grammar import GrammarFailed
from shoal.model.text.sampler import Pick, Sampler
from shoal.model.trunk.forward import Hidden, Step, Trunk

log = logging.getLogger(__name__)


class Sampling(NamedTuple):
    """The end of a pass: a token from its first scored row, and another from each draft that is kept."""

    hidden: Hidden
    mixed: bytes
    rows: int
    sampler: Sampler
    tokens: list[int]  # A copy of the tape's, drafts and all.
    position: int  # Of the first token to sample.
    digest: bytes


class TrunkWork(NamedTuple):
    trunk: Trunk
    steps: list[Step]
    samplings: list[Sampling]


class Results(NamedTuple):
    rows: list[bytes]  # For each step, its rows for the experts.
    picks: list[list[Pick]]  # For each sampling. None at all if its sampler failed.


def compute(work: TrunkWork) -> Results:
    rows = work.trunk.advance(work.steps) if work.steps else []
    if not work.samplings:
        return Results(rows, [])
    logits = work.trunk.logits([(sampling.hidden, sampling.mixed) for sampling in work.samplings])
    picks, first = [], 0
    for sampling in work.samplings:
        picks.append(_sample(sampling, logits[first : first + sampling.rows]))
        first += sampling.rows
    return Results(rows, picks)


def _sample(sampling: Sampling, logits: Hidden) -> list[Pick]:
    sampler, tokens, digest = sampling.sampler, sampling.tokens, sampling.digest
    picks = []
    for position, row in enumerate(logits, sampling.position):
        try:
            pick = sampler.pick(row, tokens, position, digest)
        except GrammarFailed:
            break
        except Exception:  # These logits may rest on a lie, and one chat's options must not stop the others.
            log.exception("the sampler failed")
            break
        picks.append(pick)
        if tokens[position : position + 1] != [pick.token] or sampler.ends(pick.token, position):
            break
        digest = pick.digest
    return picks
