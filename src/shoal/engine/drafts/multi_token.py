"""Drafts with the model's own multi-token module, whose experts the fleet serves as one more layer.

Every row that leaves the model goes through the module's attention, drafts or no drafts. So its keys and
values are written before their position is settled, and are shared, mirrored and undone with the others.

Only a guess needs its experts, for one round trip. The real token does not wait for that: the chain is made
beside it, and follows it. A chain that is unfinished when that token has come through is dropped.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from shoal.engine.chat import Chat, Pass
from shoal.engine.drafter import Guess, Offer
from shoal.engine.remote.bundles import Bundles
from shoal.engine.remote.routes import Routes
from shoal.engine.rules import MODULE_CHANCES
from shoal.model.text.sampler import Pick
from shoal.model.trunk.forward import Hidden
from shoal.model.trunk.multi_token import DraftStep, MultiToken
from shoal.model.trunk.sampling import sample


class Lead(NamedTuple):
    """The module's last row, up to its experts. Their answer gives a guess at the token after `end`."""

    end: int
    hidden: Hidden
    row: bytes


class Chain(Pass, kw_only=True):
    """One row that goes through the module again and again. Its `layer` is the one after the head's."""

    lead: Lead | None  # None once it has all its guesses.
    length: int
    offer: Offer
    guesses: list[Guess]


class ModuleDrafter:
    def __init__(self, routes: Routes, bundles: Bundles) -> None:
        self.leads: dict[Chat, Lead] = {}  # From each one's newest sampled token.
        self._chains: dict[Chat, Chain] = {}
        self._routes, self._bundles = routes, bundles

    def guess(self, chat: Chat, most: int, bar: float, offer: Offer, now: float) -> bool:
        """As a `Guesser` does. Returns False if another must stand in."""
        lead, version = self.leads.get(chat), chat.version
        if lead is None or not self._routes.is_covered(version.layers):
            return False
        self.drop(chat)
        if length := chain_length(most, bar, version.layers):
            place = chat, version, chat.sequence.cache, lead.end - 1, lead.end, lead.hidden
            chain = self._chains[chat] = Chain(
                *place,
                is_reply=True,
                scored=1,
                weight=3 * (1 + version.head_weight),
                layer=version.layers + 1,
                lead=lead,
                length=length,
                offer=offer,
                guesses=[],
            )
            self.commit(chain, now)
        return True

    def commit(self, chain: Chain, now: float) -> None:
        if chain.live and chain.lead:
            chain.answered_at = now
            self._bundles.ask(chain, chain.version.layers, chain.lead.row, now)
        elif chain.live:
            chain.offer(chain.guesses)

    def drop(self, chat: Chat) -> None:
        """Its token buffer is cut, as at the end of every decode."""
        self.leads.pop(chat, None)
        if chain := self._chains.pop(chat, None):
            chain.live = False
            self._bundles.cancel(chain)


def chain_length(most: int, bar: float, layers: int) -> int:
    """Each further guess holds up those before it by a round trip, and must be worth that too."""
    tokens = 1.0
    for length in range(1, min(most, len(MODULE_CHANCES)) + 1):
        all_right = math.prod(MODULE_CHANCES[:length])
        if all_right < max(bar, tokens / layers):
            return length - 1
        tokens += all_right
    return min(most, len(MODULE_CHANCES))


def follow_passes(
    module: MultiToken, ended: Sequence[tuple[Pass, list[int], list[Pick]]]
) -> dict[Pass, Lead]:
    """In a batch. Each pass comes with its chat's tokens and its picks. Rejected drafts are left out."""
    steps: dict[Pass, DraftStep] = {}
    for pass_, known, picks in ended:
        assert pass_.expert_output is not None
        if tokens := known[pass_.start + 1 : pass_.end - pass_.scored + 1] + [pick.token for pick in picks]:
            hidden = pass_.hidden[: len(tokens)]
            steps[pass_] = DraftStep(
                pass_.cache, pass_.start, hidden, pass_.expert_output[: hidden.nbytes], tokens
            )
    return _leads(steps, module.follow_model(list(steps.values())))


def extend_chains(module: MultiToken, chains: Sequence[Chain]) -> None:
    """In a batch, before its passes: what a guess leaves in the cache must not replace a real row's."""
    steps: dict[Pass, DraftStep] = {}
    leads = [(chain.lead, chain.expert_output) for chain in chains if chain.lead and chain.expert_output]
    all_logits = module.logits([(lead.hidden, expert_output) for lead, expert_output in leads])
    for chain, (lead, expert_output), logits in zip(chains, leads, all_logits, strict=True):
        request = chain.chat.request
        # With the draw that the model's own logits will get, a good guess is right at any temperature.
        token = sample(logits, request.seed, lead.end + 1, request.temperature, request.top_p)
        chain.guesses.append(Guess(token, MODULE_CHANCES[len(chain.guesses)]))
        if len(chain.guesses) < chain.length and lead.end < chain.cache.capacity:
            steps[chain] = DraftStep(chain.cache, lead.end, lead.hidden, expert_output, [token])
    further = _leads(steps, module.follow_itself(list(steps.values())))
    for chain in chains:
        chain.lead = further.get(chain)


def _leads(steps: dict[Pass, DraftStep], results: list[tuple[Hidden, bytes]]) -> dict[Pass, Lead]:
    return {
        pass_: Lead(step.position + len(hidden), hidden[-1:], rows[-len(rows) // len(hidden) :])
        for (pass_, step), (hidden, rows) in zip(steps.items(), results, strict=True)
    }
