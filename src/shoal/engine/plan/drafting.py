"""Which guesses are worth their rows. The bar for a chain's chance rises as the fleet fills.

It is never below the share by which a draft slows its pass, which is large where devices are next door, nor
below the share of a pass that is spent in queues, which shows whatever is scarce and has no gauge.

A drafter whose guesses turn out worse than it says is believed less. Guesses that come late follow as a job
of their own.
"""

import logging
import math
from collections.abc import Sequence

from shoal.engine.chat import Chat, GuessRecord
from shoal.engine.drafter import Drafter, Guess, Offer
from shoal.engine.rules import CHAT_DOUBT, CHAT_MEMORY, ENGINE_DOUBT, ENGINE_MEMORY, Rules

log = logging.getLogger(__name__)


class Slope:
    """A fading least-squares fit of y to x. It is 0 until x has varied."""

    def __init__(self) -> None:
        self._mean_x = self._mean_y = self._xx = self._xy = 0.0
        self._count = 0.0

    def add(self, x: float, y: float) -> None:
        self._count = ENGINE_MEMORY * self._count + 1
        dx = x - self._mean_x
        self._mean_x += dx / self._count
        self._mean_y += (y - self._mean_y) / self._count
        self._xx = ENGINE_MEMORY * self._xx + dx * (x - self._mean_x)
        self._xy = ENGINE_MEMORY * self._xy + dx * (y - self._mean_y)

    @property
    def value(self) -> float:
        return self._xy / (self._xx + CHAT_DOUBT)

    @property
    def at_zero(self) -> float:
        return self._mean_y - self.value * self._mean_x


class Drafting:
    def __init__(self, rules: Rules, drafter: Drafter | None) -> None:
        self.bar = rules.least_bar
        self.splits_chains = False
        self.drafts = self.kept_drafts = 0
        self._rules, self._drafter = rules, drafter
        self._record = GuessRecord()
        self._fullness = 0.0
        self._slowing = Slope()  # The share by which each draft lengthens a stride.

    def review_splitting(self, chats: int, trunk_share: float) -> None:
        """A chain in one job waits for its slowest row at every layer, even if its first draft is wrong."""
        rules = self._rules
        is_cheap = chats <= rules.few_chats and trunk_share < rules.split_trunk_share
        self.splits_chains = is_cheap and self._fullness < rules.drafts_end_at / 2

    def review(self, fullness: float, of_idle: float, weight: float) -> None:
        """`of_idle` is a stride over an idle fleet's, and `weight` the share of the past to forget."""
        rules = self._rules
        crowding = max(of_idle * min(self._slowing.at_zero, 1.0), 1.0)  # That of a pass without drafts.
        self._fullness += weight * (min(max(fullness, crowding - 1), 2.0) - self._fullness)
        risen = (self._fullness / rules.drafts_end_at) ** rules.bar_power
        least = min(max(rules.least_bar, self._slowing.value, 1 - 1 / crowding), 1.0)
        self.bar = math.inf if risen >= 1 else least + (1 - least) * risen

    def add_stride(self, chat: Chat, of_usual: float) -> None:
        self._slowing.add(chat.drafts, min(of_usual, self._rules.most_drafts + 1))
        chat.drafts = 0

    def open(self, chat: Chat) -> None:
        """A drafter may read the whole prompt, so it hears of a chat only once drafts are wanted."""
        if self._drafter and self.bar <= 1 and chat.most_tokens - chat.sequence.known > 2:
            chat.is_drafted = True
            try:
                chat.guesser = self._drafter.open(chat.request)
            except Exception:
                log.exception("the drafter failed")

    def close(self, chat: Chat) -> None:
        guesser, chat.guesser = chat.guesser, None
        try:
            if guesser:
                guesser.close()
        except Exception:
            log.exception("the drafter failed")

    def ask(self, chat: Chat, offer: Offer) -> None:
        if not chat.is_drafted:
            self.open(chat)
        most = min(self._rules.most_drafts, chat.most_tokens - chat.tape.sampled - 1)
        chat.record.fade(CHAT_MEMORY)
        self._record.fade(ENGINE_MEMORY)
        bar = self.bar / self._trust(chat)
        if chat.guesser and most > 0 and bar <= 1:
            try:
                chat.guesser.guess(chat.tape.tokens.copy(), most, bar, offer)
            except Exception:
                log.exception("the drafter failed")
                self.close(chat)

    def cut(self, chat: Chat, guesses: Sequence[Guess]) -> list[Guess]:
        """The start of the chain that is likely enough, by the drafter's chances and by its record."""
        most = min(self._rules.most_drafts, chat.most_tokens - chat.tape.sampled - 1)
        trust = self._trust(chat)
        chain: list[Guess] = []
        all_right = 1.0
        for token, chance in guesses[:most]:
            all_right *= trust * chance
            if not (0 <= token < chat.version.shape.vocab and 0 < chance <= 1 and all_right >= self.bar):
                break
            chain.append(Guess(int(token), chance))
        self.drafts += len(chain)
        chat.drafts = len(chain)
        return chain

    def judge(self, chat: Chat, chance: float, kept: bool) -> None:
        self.kept_drafts += kept
        for record in chat.record, self._record:
            record.kept += kept
            record.expected += chance

    def _trust(self, chat: Chat) -> float:
        return chat.record.trust(self._record.trust(1.0, ENGINE_DOUBT), CHAT_DOUBT)
