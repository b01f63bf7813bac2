"""A step's work for one trunk. It holds all that it reads, so it can run in any thread."""

import logging
from time import perf_counter
from typing import NamedTuple

import msgspec

from shoal.engine.chat import Pass
from shoal.engine.drafts.multi_token import Chain, Lead, extend_chains, follow_passes
from shoal.model.text.facts import ValueRefused
from shoal.model.text.grammar import GrammarFailed
from shoal.model.text.sampler import Pick
from shoal.model.trunk.forward import Hidden, Last, Step, Trunk

log = logging.getLogger(__name__)


class Sampling(NamedTuple):
    """The end of a pass: a token from its first scored row, and another from each draft that is kept."""

    pass_: Pass
    tokens: list[int]  # The token buffer's, drafts and all.
    digest: bytes


class Batch(msgspec.Struct, gc=False):
    is_urgent: bool
    trunk: Trunk
    advancing: list[Pass]
    steps: list[Step]  # One for each of those.
    samplings: list[Sampling]
    weight: float
    expected_s: float
    is_wide: bool = False  # Then it never runs on the loop, where its threads would wait for messages.
    chains: list[Chain] = []  # Of drafts, whose experts have answered.
    # Once it is computed:
    leads: dict[Pass, Lead] = {}  # For the samplings, if the model has a multi-token module.
    rows: list[bytes] = []  # For each step, its rows for the experts.
    picks: list[list[Pick]] = []  # For each sampling. None at all if its sampler failed.
    took_s: float = 0.0


def compute(batch: Batch) -> None:
    began = perf_counter()
    if batch.steps:
        batch.rows = batch.trunk.advance(batch.steps)
    module = batch.trunk.multi_token
    if module and batch.chains:
        extend_chains(module, batch.chains)
    if batch.samplings:
        logits = batch.trunk.logits([_scored(each.pass_) for each in batch.samplings if each.pass_.scored])
        first = 0
        for sampling in batch.samplings:
            batch.picks.append(_sample(sampling, logits, first))
            first += sampling.pass_.scored
        if module:
            ended = zip(batch.samplings, batch.picks, strict=True)
            batch.leads = follow_passes(module, [(each.pass_, each.tokens, picks) for each, picks in ended])
    batch.took_s = perf_counter() - began


def _scored(pass_: Pass) -> Last:
    """A multi-token module needs all rows of the experts' float32 output, and the head only the last."""
    output = pass_.expert_output
    return pass_.hidden, output and output[-4 * pass_.scored * pass_.version.width :]


def _sample(sampling: Sampling, logits: Hidden, first: int) -> list[Pick]:
    pass_, tokens, digest = sampling
    sampler = pass_.chat.sampler
    picks: list[Pick] = []
    for row, position in enumerate(range(pass_.end - pass_.scored + 1, pass_.end + 1), first):
        try:
            pick = sampler.pick(logits[row], tokens, position, digest)
        except ValueRefused as refusal:
            pass_.refusal = "" if picks else str(refusal)
            break
        except GrammarFailed:
            break
        except Exception:  # These logits may rest on a lie, and one chat's options must not stop the others.
            log.exception("the sampler failed")
            pass_.is_engines_fault = not picks
            break
        picks.append(pick)
        if tokens[position : position + 1] != [pick.token] or sampler.ends(pick.token, position):
            break
        digest = pick.digest
    return picks
