"""Drafts with the model's own multi-token module, whose experts the fleet serves as one more layer.

Every row that leaves the model goes through the module's attention, drafts or no drafts. So its keys and
values are written before their position is settled, and are shared, mirrored and undone with the others.

Only a guess needs its experts, for one round trip. The real token does not wait for that: the chain is made
beside it, and follows it. A chain that is unfinished when that token has come through is dropped.
"""

from collections.abc import Callable

from shoal.engine.chat import Chat, Lead, Pass
from shoal.engine.drafter import Guess, Offer
from shoal.engine.drafts.confidence import Confidence, grade
from shoal.engine.remote.bundles import Bundles
from shoal.engine.remote.routes import Routes
from shoal.engine.rules import MODULE_CHANCES
from shoal.model.arithmetic import Floats
from shoal.model.trunk.sampling import sample
from shoal.text.sampler import Pick


class Chain(Pass, kw_only=True):
    """One row that goes round the module's experts, head and attention. Its `layer` is after the head's.

    Its `start` is its lead's `end`, which is the position that its attention writes.
    """

    most: int
    bar: float
    offer: Offer
    confidence: Confidence
    guesses: list[Guess]
    grades: list[int]

    def guess(self, logits: Floats) -> Pick:
        """With the draw that the model's own logits will get, a good guess is right at any temperature."""
        request = self.chat.request
        token = sample(logits, request.seed, self.start + 1, request.temperature, request.top_p)
        self.grades.append(grade(logits, token))
        self.guesses.append(Guess(token, self.confidence.chances(len(self.guesses))[self.grades[-1]]))
        return Pick(token, b"")

    def is_worth_more(self) -> bool:
        """Each further guess holds up those before it by a round trip, and must be able to repay that too."""
        if len(self.guesses) >= min(self.most, len(MODULE_CHANCES)):
            return False
        all_right = tokens = 1.0
        for guess in self.guesses:
            all_right *= guess.chance
            tokens += all_right
        at_best = all_right * max(self.confidence.chances(len(self.guesses)))
        return at_best >= max(self.bar, tokens / self.version.layers)


class ModuleDrafter:
    def __init__(self, routes: Routes, bundles: Bundles, on_ready: Callable[[Pass], None]) -> None:
        self.leads: dict[Chat, Lead] = {}  # From each one's newest sampled token.
        self._chains: dict[Chat, Chain] = {}
        self._confidence = Confidence()
        self._routes, self._bundles, self._on_ready = routes, bundles, on_ready

    def guess(self, chat: Chat, most: int, bar: float, offer: Offer, now: float) -> bool:
        """As a `Guesser` does. Returns False if another must stand in."""
        lead, version = self.leads.get(chat), chat.version
        if lead is None or not self._routes.is_covered(version.layers):
            return False
        self.drop(chat)
        (position, guesses, grades), token_buffer = chat.drafts.last_chain, chat.token_buffer
        self._confidence.learn(guesses, grades, token_buffer.tokens[position : token_buffer.sampled])
        place = chat, version, lead.end, lead.end + 1, 1
        chain = Chain(
            *place,
            is_reply=True,
            scored=1,
            weight=3,
            layer=version.layers + 1,
            lead=lead,
            most=most,
            bar=bar,
            offer=offer,
            confidence=self._confidence,
            guesses=[],
            grades=[],
        )
        chat.drafts.last_chain = lead.end + 1, chain.guesses, chain.grades
        if chain.is_worth_more():
            self._chains[chat] = chain
            self.commit(chain, now)
        return True

    def commit(self, chain: Chain, now: float) -> None:
        """It is new, or has come from the trunk."""
        assert chain.lead
        chain.give_back_slots()  # Its state is in its lead, and its next order may need a later page.
        if chain.picks is None or chain.lead.end > chain.start:
            chain.picks, chain.answered_at = None, now
            chain.start, chain.end = chain.lead.end, chain.lead.end + 1
            self._bundles.ask(chain, chain.version.layers, chain.lead.row, now)
        elif chain.is_worth_more() and chain.start < chain.chat.sequence.cache.capacity:
            self._on_ready(chain)
        else:
            chain.offer(chain.guesses)

    def drop(self, chat: Chat) -> None:
        """Its token buffer is cut, or a real row is about to take the place of its guesses in the cache."""
        self.leads.pop(chat, None)
        if chain := self._chains.pop(chat, None):
            chain.abandon()
            self._bundles.cancel(chain)
